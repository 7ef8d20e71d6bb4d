package io.verdict.server.runtime;

import io.verdict.protocol.net.EventLoop;

/**
 * One event loop's use of a shared budget. The other loops see its changes once per iteration,
 * since an atomic update for each request would wait for all the cache misses before it.
 */
public final class LoopBudget {
  private final EventLoop loop;
  private final MemoryBudget shared;
  private final Runnable publishTask = this::publishBytes;
  private long unpublishedBytes;
  private boolean isPublicationScheduled;

  public LoopBudget(EventLoop loop, MemoryBudget shared) {
    this.loop = loop;
    this.shared = shared;
  }

  public long getAvailableBytes() {
    return shared.getAvailableBytes() - unpublishedBytes;
  }

  public void reserveBytes(long byteCount) {
    unpublishedBytes += byteCount;
    if (!isPublicationScheduled) {
      isPublicationScheduled = true;
      loop.runBeforeFlush(publishTask);
    }
  }

  public void releaseBytes(long byteCount) {
    reserveBytes(-byteCount);
  }

  private void publishBytes() {
    isPublicationScheduled = false;
    shared.reserveBytes(unpublishedBytes);
    unpublishedBytes = 0;
  }
}
