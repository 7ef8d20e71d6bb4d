package io.verdict.server.kafka.connection;

import com.google.common.base.Ascii;
import com.google.common.cache.CacheBuilder;
import io.verdict.protocol.metadata.QuotaEntity;
import io.verdict.protocol.metadata.QuotaEntity.Selector;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The token buckets of a node's byte-rate quotas, which its event loops share. */
final class QuotaBuckets {
  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Beyond it, the least recently used bucket loses its debt. */
  private static final int MAX_BUCKET_COUNT = 10_000;

  /** With the rate in the key, a raised quota ends the former one's debt. */
  private record Key(
      String quotaName, long bytesPerSecond, @Nullable String user, @Nullable String clientId) {}

  /** {@code paidUntilNanos} is when the rate has covered all charged bytes. */
  record Bucket(long bytesPerSecond, AtomicLong paidUntilNanos) {
    void chargeBytes(int byteCount, long nowNanos) {
      long costNanos = TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
      paidUntilNanos.updateAndGet(nanos -> Math.max(nanos, nowNanos) + costNanos);
    }

    long getDelayNanos(long nowNanos) {
      return Math.max(0, Math.max(paidUntilNanos.get(), nowNanos) - nowNanos - BURST_NANOS);
    }
  }

  private final Map<Key, Bucket> buckets =
      CacheBuilder.newBuilder().maximumSize(MAX_BUCKET_COUNT).<Key, Bucket>build().asMap();

  /**
   * Returns the bucket of the most specific entity that has {@code quotaName}, in Kafka's order, or
   * null. The clients that differ only in a part which that entity lacks share it.
   */
  @Nullable Bucket findBucket(
      Map<QuotaEntity, Map<String, Long>> quotas, String quotaName, String user, String clientId) {
    @Nullable Selector[] users = {new Selector(user), Selector.DEFAULT, null};
    @Nullable Selector[] clientIds = {new Selector(clientId), Selector.DEFAULT, null};
    for (Selector userSelector : users) {
      for (Selector clientSelector : clientIds) {
        Long rate =
            quotas
                .getOrDefault(new QuotaEntity(userSelector, clientSelector), Map.of())
                .get(quotaName);
        if (rate != null) {
          return buckets.computeIfAbsent(
              new Key(
                  quotaName,
                  rate,
                  userSelector == null ? null : user,
                  clientSelector == null
                      ? null
                      : Ascii.truncate(clientId, QuotaEntity.MAX_NAME_LENGTH, "")),
              unused -> new Bucket(rate, new AtomicLong(Long.MIN_VALUE)));
        }
      }
    }
    return null;
  }
}
