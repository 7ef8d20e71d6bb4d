package io.verdict.server.kafka.common;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A soft limit on buffered bytes, which also count against a parent budget. It is thread-safe. */
public final class MemoryBudget {
  private final long limitBytes;
  private final @Nullable MemoryBudget parent;
  private final boolean isFairShare;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long limitBytes, @Nullable MemoryBudget parent) {
    this(limitBytes, parent, /* isFairShare= */ false);
  }

  private MemoryBudget(long limitBytes, @Nullable MemoryBudget parent, boolean isFairShare) {
    this.limitBytes = limitBytes;
    this.parent = parent;
    this.isFairShare = isFairShare;
  }

  /**
   * Returns a budget that never takes more than it leaves of {@code parent}. So n busy siblings
   * converge on 1/(n+1) of the parent each, and as much remains for one that holds nothing.
   */
  public static MemoryBudget createFairShare(long limitBytes, MemoryBudget parent) {
    return new MemoryBudget(limitBytes, parent, /* isFairShare= */ true);
  }

  /** Always succeeds, so callers check {@link #getAvailableBytes} first. */
  public void reserveBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
    if (parent != null) {
      parent.reserveBytes(byteCount);
    }
  }

  public void releaseBytes(long byteCount) {
    reserveBytes(-byteCount);
  }

  /** Returns whether {@code byteCount} is within the limit, and the new total within twice that. */
  public boolean fitsHardLimit(long byteCount) {
    return byteCount <= limitBytes && usedBytes.get() + byteCount - limitBytes <= limitBytes;
  }

  /** Returns whether more than three quarters of this budget are in use. */
  public boolean isNearlyExhausted() {
    return usedBytes.get() > limitBytes / 4 * 3;
  }

  /** Returns the least remainder of this budget and its ancestors, which may be negative. */
  public long getAvailableBytes() {
    long availableBytes = limitBytes - usedBytes.get();
    if (parent == null) {
      return availableBytes;
    }
    long parentBytes = parent.getAvailableBytes();
    return Math.min(
        availableBytes, isFairShare ? (parentBytes - usedBytes.get()) / 2 : parentBytes);
  }
}
