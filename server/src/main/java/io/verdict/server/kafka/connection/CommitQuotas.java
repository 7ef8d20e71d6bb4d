package io.verdict.server.kafka.connection;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import io.verdict.protocol.message.GatewayMessage.QuotaStatus;
import io.verdict.protocol.message.GatewayMessage.ReportTraffic;
import io.verdict.protocol.metadata.QuotaEntity;
import io.verdict.protocol.net.Connection;
import io.verdict.server.kafka.connection.QuotaBuckets.Bucket;
import io.verdict.server.runtime.LoopContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Meters native producers and HTTP commits, and charges them to the buckets of Kafka's producers.
 * Each method runs on the loop of its {@code context}. See journal/decisions/quotas.md.
 */
public final class CommitQuotas {
  private static final String HTTP_CLIENT_ID = "http";

  /** A report exceeds this many seconds of a quota only if its producer did not know that quota. */
  private static final int MAX_REPORTED_SECONDS = 3;

  private final QuotaBuckets buckets;

  CommitQuotas(QuotaBuckets buckets) {
    this.buckets = buckets;
  }

  /** Charges the body and returns 0, or else returns for how many milliseconds it must wait. */
  public int admitHttpCommit(LoopContext context, String principal, int bodyBytes) {
    long nowNanos = context.loop().getMonotonicNanos();
    Bucket bucket = findBucket(context, principal, HTTP_CLIENT_ID);
    if (bucket != null) {
      int throttleMillis = getThrottleMillis(bucket, nowNanos);
      if (throttleMillis > 0) {
        return throttleMillis;
      }
      bucket.chargeBytes(bodyBytes, nowNanos);
    }
    context.metrics().traffic().recordBytes(principal, HTTP_CLIENT_ID, bodyBytes, 0, nowNanos);
    return 0;
  }

  void handleReport(LoopContext context, Connection producer, ReportTraffic report) {
    long nowNanos = context.loop().getMonotonicNanos();
    String principal = producer.getPeer().principal();
    int writtenBytes = Math.max(0, report.writtenBytes());
    if (report.clientId() != null && writtenBytes > 0) {
      context
          .metrics()
          .traffic()
          .recordBytes(principal, report.clientId(), writtenBytes, 0, nowNanos);
    }
    Bucket bucket = findBucket(context, principal, Strings.nullToEmpty(report.clientId()));
    if (bucket != null) {
      long rate = bucket.bytesPerSecond();
      bucket.chargeBytes(
          writtenBytes / MAX_REPORTED_SECONDS > rate
              ? (int) (MAX_REPORTED_SECONDS * rate)
              : writtenBytes,
          nowNanos);
      producer.send(new QuotaStatus(rate, getThrottleMillis(bucket, nowNanos)));
    }
  }

  private @Nullable Bucket findBucket(LoopContext context, String principal, String clientId) {
    var quotas = context.cluster().getMetadata().getAccess().getQuotas();
    return quotas.isEmpty()
        ? null
        : buckets.findBucket(
            quotas,
            QuotaEntity.PRODUCER_BYTE_RATE,
            principal.substring(principal.indexOf(':') + 1),
            clientId);
  }

  private static int getThrottleMillis(Bucket bucket, long nowNanos) {
    return Ints.saturatedCast(TimeUnit.NANOSECONDS.toMillis(bucket.getDelayNanos(nowNanos)));
  }
}
