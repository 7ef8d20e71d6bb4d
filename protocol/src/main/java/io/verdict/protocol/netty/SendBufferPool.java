package io.verdict.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.util.ArrayDeque;

/**
 * One event loop's free send buffers. Unlike Netty's pool, it reuses the most recent one first,
 * which is still in the processor's cache.
 */
final class SendBufferPool {
  private static final int BUFFER_BYTES = 2048;
  private static final int MAX_FREE_COUNT = 512;

  private final ArrayDeque<ByteBuf> freeBuffers = new ArrayDeque<>();

  /** Returns an empty direct buffer, which may also be released without this pool. */
  ByteBuf takeBuffer(int minCapacity) {
    return minCapacity <= BUFFER_BYTES && !freeBuffers.isEmpty()
        ? freeBuffers.removeLast()
        : PooledByteBufAllocator.DEFAULT.directBuffer(Math.max(minCapacity, BUFFER_BYTES));
  }

  void releaseBuffer(ByteBuf buffer) {
    if (buffer.capacity() == BUFFER_BYTES && freeBuffers.size() < MAX_FREE_COUNT) {
      freeBuffers.addLast(buffer.clear());
    } else {
      buffer.release();
    }
  }

  void releaseFreeBuffers() {
    freeBuffers.forEach(ByteBuf::release);
    freeBuffers.clear();
  }
}
