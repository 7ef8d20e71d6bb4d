package io.verdict.server.partition.write;

import io.verdict.server.partition.BrokerConfig;
import java.util.concurrent.TimeUnit;

/**
 * Tells which idempotent producers of a partition are idle, from the offset of their last write.
 * Every replica samples its log end with its own monotonic clock, so a change of leader does not
 * delay expiration. A restart does, until the partition has too many producers.
 */
public final class IdempotentExpiration {
  /** Twice librdkafka's default delivery timeout, and five times that of the Java client. */
  static final long SHORT_IDLE_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** The short idle time applies from half of the limit on idempotent producers. */
  private static final int SHORT_IDLE_LIMIT_DIVISOR = 4;

  /** Up to this fraction of the limit, 1,000 producers by default, none expires. */
  private static final int RETAINED_LIMIT_DIVISOR = 200;

  private final OffsetSampler normalSampler;
  private final OffsetSampler shortSampler = new OffsetSampler(SHORT_IDLE_NANOS);
  private final int shortIdleProducerCount;
  private final int retainedProducerCount;

  /** Finds an offset below which every write is at least one period old, and at most two. */
  private static final class OffsetSampler {
    final long periodNanos;
    long nextSampleNanos = Long.MIN_VALUE;
    long latestOffset;
    long agedOffset;

    OffsetSampler(long periodNanos) {
      this.periodNanos = periodNanos;
    }

    void sampleOffset(long nowNanos, long nextOffset) {
      if (nowNanos >= nextSampleNanos) {
        nextSampleNanos = nowNanos + periodNanos;
        agedOffset = latestOffset;
        latestOffset = nextOffset;
      }
    }
  }

  public IdempotentExpiration(BrokerConfig config) {
    this.normalSampler = new OffsetSampler(config.idempotentProducerExpiration().toNanos());
    this.shortIdleProducerCount = config.maxProducers() / SHORT_IDLE_LIMIT_DIVISOR;
    this.retainedProducerCount = config.maxProducers() / RETAINED_LIMIT_DIVISOR;
  }

  public void sampleOffset(long nowNanos, long nextOffset) {
    normalSampler.sampleOffset(nowNanos, nextOffset);
    shortSampler.sampleOffset(nowNanos, nextOffset);
  }

  /** Returns the offset below which the last write of an expired producer lies. */
  public long getExpiredOffset(int producerCount, boolean needsMemory) {
    if (!needsMemory && producerCount <= retainedProducerCount) {
      return 0;
    }
    return needsMemory || producerCount > shortIdleProducerCount
        ? Math.max(normalSampler.agedOffset, shortSampler.agedOffset)
        : normalSampler.agedOffset;
  }
}
