package io.verdict.server.broker;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;

/**
 * The latest offset of each key, in one array so that the garbage collector has nothing to trace. A
 * key is identified by 128 bits of its SHA-256 hash.
 */
final class LatestOffsets {
  /** A slot has the two halves of the hash, and the offset plus 1, which is 0 if it is free. */
  private static final int SLOT_LENGTH = 3;

  private long[] slots;
  private int keyCount;

  /** The table grows only if it gets an eighth more keys than {@code expectedKeyCount}. */
  LatestOffsets(int expectedKeyCount) {
    slots = new long[SLOT_LENGTH * (expectedKeyCount / 4 * 5 + 16)];
  }

  int getKeyCount() {
    return keyCount;
  }

  void putOffset(ByteBuffer key, long offset) {
    if (10L * SLOT_LENGTH * keyCount >= 9L * slots.length) {
      growTable();
    }
    ByteBuffer hash = hashKey(key);
    putSlot(hash.getLong(), hash.getLong(), offset + 1);
  }

  /** Returns -1 for an unknown key. */
  long getOffset(ByteBuffer key) {
    ByteBuffer hash = hashKey(key);
    return slots[findSlot(hash.getLong(), hash.getLong()) + 2] - 1;
  }

  private void growTable() {
    long[] previous = slots;
    slots = new long[2 * previous.length];
    keyCount = 0;
    for (int index = 0; index < previous.length; index += SLOT_LENGTH) {
      if (previous[index + 2] != 0) {
        putSlot(previous[index], previous[index + 1], previous[index + 2]);
      }
    }
  }

  private void putSlot(long high, long low, long value) {
    int index = findSlot(high, low);
    if (slots[index + 2] == 0) {
      keyCount++;
    }
    slots[index] = high;
    slots[index + 1] = low;
    slots[index + 2] = value;
  }

  private int findSlot(long high, long low) {
    int index = SLOT_LENGTH * Math.floorMod(low, slots.length / SLOT_LENGTH);
    while (slots[index + 2] != 0 && (slots[index] != high || slots[index + 1] != low)) {
      index = (index + SLOT_LENGTH) % slots.length;
    }
    return index;
  }

  private static ByteBuffer hashKey(ByteBuffer key) {
    return ByteBuffer.wrap(Hashing.sha256().hashBytes(key).asBytes());
  }
}
