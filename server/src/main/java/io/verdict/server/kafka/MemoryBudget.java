package io.verdict.server.kafka;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A soft limit on buffered bytes, which also count against a parent budget. It is thread-safe. */
final class MemoryBudget {
  private final long limitBytes;
  private final @Nullable MemoryBudget parent;
  private final AtomicLong usedBytes = new AtomicLong();

  MemoryBudget(long limitBytes, @Nullable MemoryBudget parent) {
    this.limitBytes = limitBytes;
    this.parent = parent;
  }

  /** Always succeeds, so callers check {@link #getAvailableBytes} first. */
  void reserveBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
    if (parent != null) {
      parent.reserveBytes(byteCount);
    }
  }

  void releaseBytes(long byteCount) {
    reserveBytes(-byteCount);
  }

  /** Returns the least remainder of this budget and its ancestors, which may be negative. */
  long getAvailableBytes() {
    long availableBytes = limitBytes - usedBytes.get();
    return parent == null ? availableBytes : Math.min(availableBytes, parent.getAvailableBytes());
  }
}
