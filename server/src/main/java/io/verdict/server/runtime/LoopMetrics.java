package io.verdict.server.runtime;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.LatencyHistogram;
import io.verdict.protocol.transaction.AbortReason;
import java.util.concurrent.atomic.LongAdder;

/**
 * The counters of one event loop, which alone updates them. They never influence its behavior.
 *
 * @param commitLatency from a commit request's admission until its decision is on a majority
 * @param callLatency the commit calls that producers have reported
 * @param unknownCalls those of them without a final outcome, including refusals
 * @param refusedCalls those refusals
 * @param decisionRefusals the errors that shard leaders gave to commit, abort and status requests
 * @param writeResults the answers to partition writes; NONE is an acknowledgement
 * @param deferralEvents what partition leaders did about slow transactions
 * @param traffic only this loop may read it
 */
public record LoopMetrics(
    LatencyHistogram commitLatency,
    LatencyHistogram callLatency,
    LongAdder unknownCalls,
    LongAdder refusedCalls,
    EnumCounter<AbortReason> aborts,
    EnumCounter<ErrorCode> decisionRefusals,
    EnumCounter<ErrorCode> writeResults,
    EnumCounter<DeferralEvent> deferralEvents,
    TrafficMeter traffic) {
  public LoopMetrics() {
    this(
        new LatencyHistogram(),
        new LatencyHistogram(),
        new LongAdder(),
        new LongAdder(),
        new EnumCounter<>(AbortReason.class),
        new EnumCounter<>(ErrorCode.class),
        new EnumCounter<>(ErrorCode.class),
        new EnumCounter<>(DeferralEvent.class),
        new TrafficMeter());
  }
}
