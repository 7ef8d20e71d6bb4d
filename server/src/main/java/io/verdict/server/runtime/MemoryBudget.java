package io.verdict.server.runtime;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A soft limit on retained bytes, which also count against a parent budget. Whatever finds a byte
 * available is admitted, so every legal size fits eventually. It is thread-safe.
 */
public final class MemoryBudget {
  private final boolean isFairShare;
  private final AtomicLong usedBytes = new AtomicLong();
  private volatile @Nullable MemoryBudget parent;
  private volatile long limitBytes;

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

  /** Returns the remainder of such a share, which holds {@code usedBytes}. */
  public static long computeFairShare(long parentAvailableBytes, long usedBytes) {
    return (parentAvailableBytes - usedBytes) / 2;
  }

  /** Reserves {@code byteCount} and returns true, unless this budget is exhausted. */
  public boolean tryReserveBytes(long byteCount) {
    boolean isAdmitted = !isExhausted();
    if (isAdmitted) {
      reserveBytes(byteCount);
    }
    return isAdmitted;
  }

  /** Always succeeds. It is for bytes that were admitted earlier, or by another node. */
  public void reserveBytes(long byteCount) {
    for (MemoryBudget budget = this; budget != null; budget = budget.parent) {
      budget.usedBytes.addAndGet(byteCount);
    }
  }

  public void releaseBytes(long byteCount) {
    reserveBytes(-byteCount);
  }

  /**
   * Returns all of this budget's bytes to its parent, which later calls no longer affect. No other
   * thread may be using this budget.
   */
  public void close() {
    MemoryBudget formerParent = parent;
    parent = null;
    if (formerParent != null) {
      formerParent.releaseBytes(usedBytes.get());
    }
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public void setLimitBytes(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns whether {@code byteCount} is within the limit, and the new total within twice that. */
  public boolean fitsHardLimit(long byteCount) {
    return byteCount <= limitBytes && usedBytes.get() + byteCount - limitBytes <= limitBytes;
  }

  /** Returns whether this budget holds at least as much as it has available. */
  public boolean isHalfUsed() {
    return usedBytes.get() >= getAvailableBytes();
  }

  /** Returns whether more than three quarters of this budget are in use. */
  public boolean isNearlyExhausted() {
    return usedBytes.get() > limitBytes / 4 * 3;
  }

  public boolean isExhausted() {
    return getAvailableBytes() <= 0;
  }

  /** Returns the least remainder of this budget and its ancestors, which may be negative. */
  public long getAvailableBytes() {
    long availableBytes = limitBytes - usedBytes.get();
    MemoryBudget currentParent = parent;
    if (currentParent == null) {
      return availableBytes;
    }
    long parentBytes = currentParent.getAvailableBytes();
    return Math.min(
        availableBytes, isFairShare ? computeFairShare(parentBytes, usedBytes.get()) : parentBytes);
  }
}
