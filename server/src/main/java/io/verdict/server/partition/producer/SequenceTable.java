package io.verdict.server.partition.producer;

import io.verdict.protocol.InvariantViolation;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Maps producer ids to their {@link SequenceState}, in one array with linear probing. A node holds
 * millions of these entries, and an object for each would dominate its heap and garbage collection.
 * The array is 64% to 80% full while it grows, and shrinks, so that its size follows the entry
 * count.
 */
public final class SequenceTable {
  /**
   * A slot is: producer id; epoch, {@link #TIMED_BIT} and length of the contiguous run; next
   * sequence; base offset.
   */
  private static final int SLOT_LENGTH = 4;

  private static final int EPOCH_AND_RUN = 1;
  private static final int NEXT_SEQUENCE = 2;
  private static final int LAST_BASE_OFFSET = 3;

  /** Marks a state whose writes have ascending timed sequences, so that it can expire. */
  private static final long TIMED_BIT = 1L << 31;

  /** The same mark in an encoded epoch, of which earlier releases read only the low 32 bits. */
  private static final long ENCODED_TIMED_BIT = 1L << 32;

  private long[] slots = createSlots(0);
  private int size;

  /** Selects states without creating them. */
  @FunctionalInterface
  public interface Filter {
    boolean matchesState(long producerId, long nextSequence, long lastBaseOffset);
  }

  /** Receives one entry. It must not modify the table. */
  @FunctionalInterface
  public interface Visitor {
    void visitProducer(long producerId, SequenceState state);
  }

  public static SequenceTable decodeTable(long[] values) {
    SequenceTable table = new SequenceTable();
    // The values are in hash order, so inserting them into a growing table would be quadratic.
    table.slots = createSlots(values.length / 5);
    for (int index = 0; index < values.length; index += 5) {
      table.putState(
          values[index],
          new SequenceState(
              (int) values[index + 1],
              values[index + 2],
              values[index + 2] + values[index + 3],
              values[index + 4]),
          (values[index + 1] & ENCODED_TIMED_BIT) != 0);
    }
    return table;
  }

  /** Returns five values per producer, each small enough to suit a varint. */
  public long[] encodeTable() {
    long[] values = new long[size * 5];
    int index = 0;
    for (int slot = 0; slot < slots.length; slot += SLOT_LENGTH) {
      if (isOccupied(slot)) {
        values[index++] = slots[slot];
        values[index++] = getEpoch(slot) | (isTimed(slot) ? ENCODED_TIMED_BIT : 0);
        values[index++] = slots[slot + NEXT_SEQUENCE] - getRunLength(slot);
        values[index++] = getRunLength(slot);
        values[index++] = slots[slot + LAST_BASE_OFFSET];
      }
    }
    return values;
  }

  long getArrayBytes() {
    return (long) Long.BYTES * slots.length;
  }

  public int getSize() {
    return size;
  }

  public @Nullable SequenceState getState(long producerId) {
    int slot = findSlot(producerId);
    return isOccupied(slot) ? readSlot(slot) : null;
  }

  public void putState(long producerId, SequenceState state) {
    putState(producerId, state, /* hasTimedSequence= */ false);
  }

  /**
   * A state can expire only if a bound at its next sequence rejects every write that it replaces,
   * also those of earlier epochs.
   */
  public void putState(long producerId, SequenceState state, boolean hasTimedSequence) {
    writeSlot(
        findSlot(producerId),
        producerId,
        state.epoch(),
        state.nextSequence() - state.firstSequence(),
        state.nextSequence(),
        state.lastBaseOffset(),
        hasTimedSequence);
  }

  /**
   * Stores the result of {@link SequenceState#advanceState} for an applied write, without an
   * object.
   *
   * @return how many sequences the write skips after its epoch's previous write
   */
  public long advanceState(
      long producerId,
      int epoch,
      long sequence,
      int sequenceCount,
      long baseOffset,
      boolean hasTimedSequence) {
    int slot = findSlot(producerId);
    long skippedCount = 0;
    long runLength = sequenceCount;
    if (isOccupied(slot) && epoch <= getEpoch(slot)) {
      skippedCount = sequence - slots[slot + NEXT_SEQUENCE];
      InvariantViolation.check(
          epoch == getEpoch(slot) && skippedCount >= 0,
          "Duplicate or fenced write in the log: producerId=%d, epoch=%d, sequence=%d",
          producerId,
          epoch,
          sequence);
      runLength += skippedCount == 0 ? getRunLength(slot) : 0;
    }
    writeSlot(
        slot, producerId, epoch, runLength, sequence + sequenceCount, baseOffset, hasTimedSequence);
    return skippedCount;
  }

  private void writeSlot(
      int foundSlot,
      long producerId,
      int epoch,
      long runLength,
      long nextSequence,
      long lastBaseOffset,
      boolean hasTimedSequence) {
    int slot = foundSlot;
    boolean isTimed =
        hasTimedSequence
            && (!isOccupied(slot)
                || (isTimed(slot) && nextSequence >= slots[slot + NEXT_SEQUENCE]));
    if (!isOccupied(slot) && isOverloaded(++size)) {
      resizeSlots();
      slot = findSlot(producerId);
    }
    slots[slot] = producerId;
    slots[slot + EPOCH_AND_RUN] =
        (long) epoch << 32 | (isTimed ? TIMED_BIT : 0) | Math.min(runLength, Integer.MAX_VALUE);
    slots[slot + NEXT_SEQUENCE] = nextSequence;
    slots[slot + LAST_BASE_OFFSET] = lastBaseOffset;
  }

  /**
   * Reads the first two slots in which a producer's state may be, and returns an arbitrary value.
   */
  public long prefetchState(long producerId) {
    int slot = getHomeSlot(producerId);
    return slots[slot] + slots[getNextSlot(slot) + NEXT_SEQUENCE];
  }

  public void removeState(long producerId) {
    int slot = findSlot(producerId);
    if (!isOccupied(slot)) {
      return;
    }
    size--;
    slots[slot + NEXT_SEQUENCE] = 0;
    // Reinsert the rest of the probe chain, which the empty slot would otherwise make unreachable.
    for (slot = getNextSlot(slot); isOccupied(slot); slot = getNextSlot(slot)) {
      int targetSlot = findSlot(slots[slot]);
      if (targetSlot != slot) {
        System.arraycopy(slots, slot, slots, targetSlot, SLOT_LENGTH);
        slots[slot + NEXT_SEQUENCE] = 0;
      }
    }
    if (slots.length / SLOT_LENGTH > getCapacity(size + size / 4) + 2) {
      resizeSlots();
    }
  }

  public boolean hasTimedState(Filter filter) {
    for (int slot = 0; slot < slots.length; slot += SLOT_LENGTH) {
      if (matchesTimedState(slot, filter)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the highest next sequence among the removed states, or 0. */
  public long removeTimedStates(Filter filter) {
    long maxNextSequence = 0;
    for (int slot = 0; slot < slots.length; slot += SLOT_LENGTH) {
      if (matchesTimedState(slot, filter)) {
        maxNextSequence = Math.max(maxNextSequence, slots[slot + NEXT_SEQUENCE]);
        slots[slot + NEXT_SEQUENCE] = 0;
        size--;
      }
    }
    // This also repairs the probe chains.
    resizeSlots();
    return maxNextSequence;
  }

  private boolean matchesTimedState(int slot, Filter filter) {
    return isOccupied(slot)
        && isTimed(slot)
        && filter.matchesState(
            slots[slot], slots[slot + NEXT_SEQUENCE], slots[slot + LAST_BASE_OFFSET]);
  }

  private boolean isTimed(int slot) {
    return (slots[slot + EPOCH_AND_RUN] & TIMED_BIT) != 0;
  }

  public void visitProducers(Visitor visitor) {
    for (int slot = 0; slot < slots.length; slot += SLOT_LENGTH) {
      if (isOccupied(slot)) {
        visitor.visitProducer(slots[slot], readSlot(slot));
      }
    }
  }

  private SequenceState readSlot(int slot) {
    long nextSequence = slots[slot + NEXT_SEQUENCE];
    return new SequenceState(
        getEpoch(slot),
        nextSequence - getRunLength(slot),
        nextSequence,
        slots[slot + LAST_BASE_OFFSET]);
  }

  private int getEpoch(int slot) {
    return (int) (slots[slot + EPOCH_AND_RUN] >>> 32);
  }

  private long getRunLength(int slot) {
    return slots[slot + EPOCH_AND_RUN] & Integer.MAX_VALUE;
  }

  /** A stored state follows at least one write, so its next sequence is positive. */
  private boolean isOccupied(int slot) {
    return slots[slot + NEXT_SEQUENCE] != 0;
  }

  private boolean isOverloaded(int entryCount) {
    return entryCount > slots.length / SLOT_LENGTH * 4 / 5;
  }

  private static int getCapacity(int entryCount) {
    return entryCount * 25 / 16 + 4;
  }

  private static long[] createSlots(int entryCount) {
    return new long[getCapacity(entryCount) * SLOT_LENGTH];
  }

  private int getNextSlot(int slot) {
    return slot + SLOT_LENGTH == slots.length ? 0 : slot + SLOT_LENGTH;
  }

  private int getHomeSlot(long producerId) {
    return Math.floorMod(Hashing.hash(producerId), slots.length / SLOT_LENGTH) * SLOT_LENGTH;
  }

  private int findSlot(long producerId) {
    int slot = getHomeSlot(producerId);
    while (isOccupied(slot) && slots[slot] != producerId) {
      slot = getNextSlot(slot);
    }
    return slot;
  }

  private void resizeSlots() {
    long[] previousSlots = slots;
    slots = createSlots(size);
    for (int slot = 0; slot < previousSlots.length; slot += SLOT_LENGTH) {
      if (previousSlots[slot + NEXT_SEQUENCE] != 0) {
        System.arraycopy(previousSlots, slot, slots, findSlot(previousSlots[slot]), SLOT_LENGTH);
      }
    }
  }
}
