package io.verdict.server.runtime;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.AbortReason;

/**
 * The counters of one event loop, which alone updates them. They never influence its behavior.
 *
 * @param commitLatency from a commit request's admission until its decision is on a majority
 * @param decisionRefusals the errors that shard leaders gave to commit, abort and status requests
 * @param writeResults the answers to partition writes; NONE is an acknowledgement
 */
public record LoopMetrics(
    LatencyHistogram commitLatency,
    EnumCounter<AbortReason> aborts,
    EnumCounter<ErrorCode> decisionRefusals,
    EnumCounter<ErrorCode> writeResults) {
  public LoopMetrics() {
    this(
        new LatencyHistogram(),
        new EnumCounter<>(AbortReason.class),
        new EnumCounter<>(ErrorCode.class),
        new EnumCounter<>(ErrorCode.class));
  }
}
