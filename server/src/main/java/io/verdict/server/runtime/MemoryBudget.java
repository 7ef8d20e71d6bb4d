package io.verdict.server.runtime;

import io.verdict.protocol.netty.ClientLimits;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A soft limit on retained bytes, which also count against a parent budget. Whatever finds a byte
 * available is admitted, so every legal size fits eventually. It is thread-safe.
 */
public final class MemoryBudget implements ClientLimits.HeapAccount {
  private static final long NO_GUARANTEE = 0;

  private final boolean isFairShare;
  private final long guaranteedBytes;
  private final long headroomBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private volatile @Nullable MemoryBudget parent;
  private volatile long limitBytes;

  public MemoryBudget(long limitBytes, @Nullable MemoryBudget parent) {
    this(limitBytes, parent, /* isFairShare= */ false, NO_GUARANTEE, 0);
  }

  /**
   * @param guaranteedBytes what this budget admits although {@code parent} is exhausted
   * @param headroomBytes the last bytes of {@code parent}, which this budget leaves to its siblings
   */
  MemoryBudget(long limitBytes, MemoryBudget parent, long guaranteedBytes, long headroomBytes) {
    this(limitBytes, parent, /* isFairShare= */ false, guaranteedBytes, headroomBytes);
  }

  private MemoryBudget(
      long limitBytes,
      @Nullable MemoryBudget parent,
      boolean isFairShare,
      long guaranteedBytes,
      long headroomBytes) {
    this.guaranteedBytes = guaranteedBytes;
    this.headroomBytes = headroomBytes;
    this.limitBytes = limitBytes;
    this.parent = parent;
    this.isFairShare = isFairShare;
  }

  /**
   * Returns a budget that never takes more than it leaves of {@code parent}. So n busy siblings
   * converge on 1/(n+1) of the parent each, and as much remains for one that holds nothing.
   */
  public static MemoryBudget createFairShare(long limitBytes, MemoryBudget parent) {
    return new MemoryBudget(limitBytes, parent, /* isFairShare= */ true, NO_GUARANTEE, 0);
  }

  /** Returns the remainder of such a share, which holds {@code usedBytes}. */
  public static long computeFairShare(long parentAvailableBytes, long usedBytes) {
    return (parentAvailableBytes - usedBytes) / 2;
  }

  /** Reserves {@code byteCount} and returns true, unless this budget is exhausted. */
  @Override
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

  @Override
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

  /** Returns whether this budget holds more than three times as much as it has available. */
  public boolean isNearlyExhausted() {
    return usedBytes.get() / 3 > getAvailableBytes();
  }

  public boolean isExhausted() {
    return getAvailableBytes() <= 0;
  }

  /** Returns whether an ancestor admits no more bytes of this budget, whatever its own limit. */
  public boolean isParentExhausted() {
    return getParentRemainderBytes(usedBytes.get()) <= 0;
  }

  /** Returns the least remainder of this budget and its ancestors, which may be negative. */
  public long getAvailableBytes() {
    long ownBytes = usedBytes.get();
    return Math.min(limitBytes - ownBytes, getParentRemainderBytes(ownBytes));
  }

  private long getParentRemainderBytes(long ownBytes) {
    MemoryBudget currentParent = parent;
    if (currentParent == null) {
      return Long.MAX_VALUE;
    }
    long parentBytes = currentParent.getAvailableBytes() - headroomBytes;
    return Math.max(
        guaranteedBytes - ownBytes,
        isFairShare ? computeFairShare(parentBytes, ownBytes) : parentBytes);
  }
}
