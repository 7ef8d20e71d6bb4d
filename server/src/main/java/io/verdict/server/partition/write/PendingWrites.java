package io.verdict.server.partition.write;

import io.verdict.server.partition.log.PartitionState;
import io.verdict.server.partition.producer.SequenceState;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A leader's appended writes that are not yet applied, in index order. Most partitions have one or
 * none, so the list is linked, and only a long one has a map.
 */
public final class PendingWrites {
  private static final int MAX_SCANNED_COUNT = 8;

  private @Nullable Item first;
  private @Nullable Item last;
  private int count;

  /** Each producer's latest item with a sequence state, or null while the list is short. */
  private @Nullable Long2ObjectHashMap<Item> latestByProducer;

  /** A write, or a task without an offset, that is completed when {@link #index} is applied. */
  public static final class Item {
    public final long index;
    public final long baseOffset;
    public final long appendNanos;
    public final WriteCallback callback;
    private final long producerId;
    private final @Nullable SequenceState sequenceState;
    private @Nullable Item next;

    /** {@code sequenceState} follows the write, and is null unless that is sequenced. */
    public Item(
        long index,
        long baseOffset,
        long appendNanos,
        WriteCallback callback,
        long producerId,
        @Nullable SequenceState sequenceState) {
      this.index = index;
      this.baseOffset = baseOffset;
      this.appendNanos = appendNanos;
      this.callback = callback;
      this.producerId = producerId;
      this.sequenceState = sequenceState;
    }
  }

  public void addItem(Item item) {
    if (last == null) {
      first = item;
    } else {
      last.next = item;
    }
    last = item;
    count++;
    if (latestByProducer != null) {
      indexItem(latestByProducer, item);
    } else if (count > MAX_SCANNED_COUNT) {
      latestByProducer = new Long2ObjectHashMap<>();
      for (Item member = first; member != null; member = member.next) {
        indexItem(latestByProducer, member);
      }
    }
  }

  /** Removes and returns the first item if its index is at most {@code maxIndex}. */
  public @Nullable Item pollItem(long maxIndex) {
    Item item = first;
    if (item == null || item.index > maxIndex) {
      return null;
    }
    first = item.next;
    // A promoted item would otherwise keep its successors alive in young collections.
    item.next = null;
    if (--count == 0) {
      last = null;
      latestByProducer = null;
    } else if (latestByProducer != null && latestByProducer.get(item.producerId) == item) {
      latestByProducer.remove(item.producerId);
    }
    return item;
  }

  /** Prefetches what applying and completing the first items through {@code maxIndex} reads. */
  public long prefetchCompletions(long maxIndex, PartitionState state) {
    long sum = 0;
    Item item = first;
    for (int itemCount = 0;
        item != null && item.index <= maxIndex && itemCount < MAX_SCANNED_COUNT;
        itemCount++) {
      sum += item.callback.prefetchCompletion(state);
      item = item.next;
    }
    return sum;
  }

  /** Returns the state after a producer's pending writes, or null if it has none. */
  public @Nullable SequenceState findSequenceState(long producerId) {
    if (latestByProducer != null) {
      Item latest = latestByProducer.get(producerId);
      return latest == null ? null : latest.sequenceState;
    }
    SequenceState state = null;
    for (Item item = first; item != null; item = item.next) {
      if (item.producerId == producerId && item.sequenceState != null) {
        state = item.sequenceState;
      }
    }
    return state;
  }

  private static void indexItem(Long2ObjectHashMap<Item> itemsByProducer, Item item) {
    if (item.sequenceState != null) {
      itemsByProducer.put(item.producerId, item);
    }
  }
}
