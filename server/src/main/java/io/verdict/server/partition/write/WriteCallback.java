package io.verdict.server.partition.write;

import io.verdict.protocol.ErrorCode;
import io.verdict.runtime.Prefetcher;
import io.verdict.server.partition.log.PartitionState;

/** Receives the result of a write exactly once, on the event loop, possibly during the call. */
@FunctionalInterface
public interface WriteCallback {

  /** The base offset of a refused write, or of a duplicate whose original can no longer be read. */
  long UNKNOWN_OFFSET = -1;

  /**
   * Reports the result.
   *
   * @param error NONE if the write is fsynced on a majority. After NOT_LEADER it may still commit
   */
  void onComplete(ErrorCode error, long baseOffset);

  /**
   * Prefetches what {@link #onComplete} reads, and the write's part of {@code state}. See {@link
   * Prefetcher}.
   */
  default long prefetchCompletion(PartitionState state) {
    return 0;
  }
}
