package io.verdict.testkit.history;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Builds a block of variable-length integers. Times and checkout ids are stored as differences from
 * their predecessors within the block, so each block can be decoded by itself.
 */
final class BlockEncoder {
  private static final int MAX_VALUE_BYTES = 10;

  private ByteBuffer buffer = ByteBuffer.allocate(256);
  private long previousTime;
  private long previousCheckoutId;

  BlockEncoder putLong(long value) {
    if (buffer.remaining() < MAX_VALUE_BYTES) {
      buffer = ByteBuffer.allocate(buffer.capacity() * 2).put(buffer.flip());
    }
    ByteUtils.writeVarlong(value, buffer);
    return this;
  }

  BlockEncoder putBoolean(boolean value) {
    return putLong(value ? 1 : 0);
  }

  @SuppressWarnings("EnumOrdinal") // Each stored enum documents that its order is fixed.
  BlockEncoder putEnum(Enum<?> value) {
    return putLong(value.ordinal());
  }

  BlockEncoder putTime(long timeNanos) {
    putLong(timeNanos - previousTime);
    previousTime = timeNanos;
    return this;
  }

  BlockEncoder putCheckoutId(long checkoutId) {
    putLong(checkoutId - previousCheckoutId);
    previousCheckoutId = checkoutId;
    return this;
  }

  int getByteCount() {
    return buffer.position();
  }

  /** Returns the block and starts the next one. */
  byte[] takeBlock() {
    byte[] block = Arrays.copyOf(buffer.array(), buffer.position());
    buffer.clear();
    previousTime = 0;
    previousCheckoutId = 0;
    return block;
  }
}
