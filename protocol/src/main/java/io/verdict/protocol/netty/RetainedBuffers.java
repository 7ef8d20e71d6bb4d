package io.verdict.protocol.netty;

import io.netty.buffer.ByteBuf;

/**
 * Keeps the memory that a slow peer's buffers retain within twice the bytes that the limits count.
 * Buffers are allocated for the usual read or flush, so a small message may fill 1% of one.
 */
public final class RetainedBuffers {
  private RetainedBuffers() {}

  /** Returns whether less than half of the memory of {@code buffer} is readable. */
  private static boolean isSparse(ByteBuf buffer) {
    return buffer.readableBytes() < buffer.capacity() / 2;
  }

  /** Returns a copy without spare capacity, and leaves {@code buffer} as it is. */
  private static ByteBuf copyReadableBytes(ByteBuf buffer) {
    int byteCount = buffer.readableBytes();
    return buffer
        .alloc()
        .directBuffer(byteCount)
        .writeBytes(buffer, buffer.readerIndex(), byteCount);
  }

  /** Takes ownership of {@code buffer}, and returns its bytes in one that may be queued. */
  public static ByteBuf trimCapacity(ByteBuf buffer) {
    if (!isSparse(buffer)) {
      return buffer;
    }
    ByteBuf copy = copyReadableBytes(buffer);
    buffer.release();
    return copy;
  }

  /** Returns the charge for a decoder's buffer, which keeps its capacity until it is empty. */
  public static int getChargedBytes(ByteBuf cumulation) {
    return Math.max(cumulation.readableBytes(), cumulation.capacity() / 2);
  }
}
