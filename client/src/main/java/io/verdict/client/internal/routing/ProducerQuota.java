package io.verdict.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.message.GatewayMessage.QuotaStatus;
import io.verdict.protocol.message.GatewayMessage.ReportTraffic;
import org.jspecify.annotations.Nullable;

/**
 * Paces a producer at its byte-rate quota between two reports to its gateway, whose answers make
 * the producers that share a quota pause. Confined to the event loop.
 */
public final class ProducerQuota {
  private static final long BURST_NANOS = SECONDS.toNanos(1);

  /** A gateway does not answer once the quota has been removed. */
  private static final int MAX_UNANSWERED_REPORTS = 3;

  private final @Nullable String clientId;
  private long unreportedBytes;
  private int unansweredCount = -1;

  /** It is 0 without a quota. */
  private long bytesPerSecond;

  /** When the rate has covered all charged bytes. */
  private long paidUntilNanos = Long.MIN_VALUE;

  private long pauseEndNanos = Long.MIN_VALUE;

  ProducerQuota(@Nullable String clientId) {
    this.clientId = clientId;
  }

  public void chargeBytes(long byteCount, long nowNanos) {
    unreportedBytes += byteCount;
    if (bytesPerSecond > 0) {
      paidUntilNanos =
          Math.max(paidUntilNanos, nowNanos) + SECONDS.toNanos(byteCount) / bytesPerSecond;
    }
  }

  public boolean isThrottled(long nowNanos) {
    return bytesPerSecond > 0
        && (nowNanos < pauseEndNanos || nowNanos + BURST_NANOS < paidUntilNanos);
  }

  boolean hasReported() {
    return unansweredCount >= 0;
  }

  /** Returns null for an idle producer without a quota. */
  @Nullable ReportTraffic takeReport() {
    if (hasReported() && unreportedBytes == 0 && bytesPerSecond == 0) {
      return null;
    }
    if (unansweredCount < MAX_UNANSWERED_REPORTS) {
      unansweredCount++;
    } else {
      bytesPerSecond = 0;
    }
    int writtenBytes = (int) Math.min(unreportedBytes, Integer.MAX_VALUE);
    unreportedBytes = 0;
    return new ReportTraffic(clientId, writtenBytes);
  }

  void applyStatus(QuotaStatus status, long nowNanos) {
    if (status.bytesPerSecond() != bytesPerSecond) {
      paidUntilNanos = nowNanos;
    }
    bytesPerSecond = status.bytesPerSecond();
    pauseEndNanos = nowNanos + MILLISECONDS.toNanos(status.throttleMillis());
    unansweredCount = 0;
  }
}
