package io.verdict.client.internal.producer;

import io.verdict.client.Outcome;
import io.verdict.client.Unknown;
import io.verdict.protocol.LatencyHistogram;
import io.verdict.protocol.message.HealthMessage.CallReport;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Counts a producer's commit calls, which no node can time as a whole. It is thread-safe. */
public final class CallStatistics {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private long nextReportNanos;
  private LatencyHistogram latency = new LatencyHistogram();
  private boolean hasCalls;
  private long unknownCount;
  private long refusedCount;

  synchronized void recordCall(long durationNanos, Outcome outcome) {
    if (outcome instanceof Unknown unknown && unknown.attemptCount() == 0) {
      recordRefusal();
    } else {
      hasCalls = true;
      latency.recordDuration(durationNanos);
      unknownCount += outcome instanceof Unknown ? 1 : 0;
    }
  }

  /** A refusal takes no time, and would hide the latency of the admitted calls. */
  public synchronized void recordRefusal() {
    hasCalls = true;
    unknownCount++;
    refusedCount++;
  }

  /** Returns the calls since the previous report, or null if there are none or none is due. */
  public synchronized @Nullable CallReport takeReport(long nowNanos) {
    if (nowNanos < nextReportNanos || !hasCalls) {
      return null;
    }
    CallReport report =
        new CallReport(
            LatencyHistogram.sumBucketCounts(List.of(latency)),
            latency.getTotalNanos(),
            unknownCount,
            refusedCount);
    latency = new LatencyHistogram();
    hasCalls = false;
    unknownCount = 0;
    refusedCount = 0;
    nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
    return report;
  }
}
