package io.verdict.server.partition.compaction;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.netty.buffer.ByteBuf;
import io.verdict.server.partition.read.CompactedBatch;
import java.nio.ByteBuffer;

/**
 * The latest offset of each key, in arrays so that the garbage collector has little to trace. A key
 * is identified by 128 bits of its SHA-256 hash.
 */
final class LatestOffsets {
  /** A slot has the two halves of the hash, and the offset plus 1, which is 0 if it is free. */
  private static final int SLOT_LENGTH = 3;

  /** The tables grow separately, so growth needs neither a second copy nor contiguous heap. */
  private static final int TABLE_COUNT = 256;

  private final long[][] tables;
  private final int[] keyCounts = new int[TABLE_COUNT];
  private int keyCount;

  /** A table grows only if it gets an eighth more than its share of {@code expectedKeyCount}. */
  LatestOffsets(int expectedKeyCount) {
    tables = new long[TABLE_COUNT][SLOT_LENGTH * (expectedKeyCount / TABLE_COUNT * 5 / 4 + 16)];
  }

  int getKeyCount() {
    return keyCount;
  }

  void putOffset(ByteBuf key, long offset) {
    ByteBuffer hash = hashKey(key);
    long high = hash.getLong();
    int tableIndex = Math.floorMod(high, TABLE_COUNT);
    if (10L * SLOT_LENGTH * keyCounts[tableIndex] >= 9L * tables[tableIndex].length) {
      tables[tableIndex] = growTable(tables[tableIndex]);
    }
    if (putSlot(tables[tableIndex], high, hash.getLong(), offset + 1)) {
      keyCounts[tableIndex]++;
      keyCount++;
    }
  }

  /** Returns -1 for an unknown key. */
  long getOffset(ByteBuf key) {
    ByteBuffer hash = hashKey(key);
    long high = hash.getLong();
    long[] slots = tables[Math.floorMod(high, TABLE_COUNT)];
    return slots[findSlot(slots, high, hash.getLong()) + 2] - 1;
  }

  private static long[] growTable(long[] previous) {
    long[] slots = new long[SLOT_LENGTH * (previous.length / SLOT_LENGTH * 5 / 4)];
    for (int index = 0; index < previous.length; index += SLOT_LENGTH) {
      if (previous[index + 2] != 0) {
        putSlot(slots, previous[index], previous[index + 1], previous[index + 2]);
      }
    }
    return slots;
  }

  /** Returns whether the key is new. */
  private static boolean putSlot(long[] slots, long high, long low, long value) {
    int index = findSlot(slots, high, low);
    boolean isNew = slots[index + 2] == 0;
    slots[index] = high;
    slots[index + 1] = low;
    slots[index + 2] = value;
    return isNew;
  }

  private static int findSlot(long[] slots, long high, long low) {
    int index = SLOT_LENGTH * Math.floorMod(low, slots.length / SLOT_LENGTH);
    while (slots[index + 2] != 0 && (slots[index] != high || slots[index + 1] != low)) {
      index = (index + SLOT_LENGTH) % slots.length;
    }
    return index;
  }

  private static ByteBuffer hashKey(ByteBuf key) {
    Hasher hasher = Hashing.sha256().newHasher();
    CompactedBatch.hashBytes(hasher, key);
    return ByteBuffer.wrap(hasher.hash().asBytes());
  }
}
