package io.verdict.server.partition.write;

import io.verdict.server.partition.BrokerConfig;
import io.verdict.server.partition.log.ControlEntry.ExpireSequences;
import io.verdict.server.partition.log.PartitionState;
import io.verdict.server.partition.log.StateAccount;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Selects the idle native producers whose sequence state a partition drops, during one leader
 * epoch. A write that is delayed for longer than the idle time aborts its transaction. So that time
 * is short only if memory is needed, and it starts again with each leader.
 */
public final class SequenceExpiration {
  /** Three times the duration of a commit call. */
  private static final long LONG_IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Above the error of a producer's estimate of the log time, and the duration of a failover. */
  private static final long SHORT_IDLE_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Aborting the slowest writes is better than refusing all. */
  private static final long MIN_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final SequenceClock clock;
  private final long maxIdleNanos;

  /** The entry that drops the producers that have been idle since {@link #sampleNanos}. */
  private @Nullable ExpireSequences sample;

  private long sampleNanos;

  public SequenceExpiration(SequenceClock clock, BrokerConfig config) {
    this.clock = clock;
    this.maxIdleNanos = config.producerRecheckInterval().toNanos();
  }

  /**
   * Returns the entry to append, at most once per idle time, or null.
   *
   * @param nowNanos the active time, since a paused leader has received no write
   */
  public @Nullable ExpireSequences pollEntry(
      long nowNanos, PartitionState state, StateAccount account) {
    if (state.sequences.getSize() == 0) {
      return null;
    }
    long idleNanos = Math.min(maxIdleNanos, getIdleNanos(account.getSequenceUsage()));
    clock.requestRefresh(nowNanos, idleNanos / 2);
    ExpireSequences entry = sample;
    if (clock.getSequence() == 0 || (entry != null && nowNanos - sampleNanos < idleNanos)) {
      return null;
    }
    sample = new ExpireSequences(clock.getSequence(), state.getNextOffset());
    sampleNanos = nowNanos;
    return entry != null && state.hasExpiredSequences(entry) ? entry : null;
  }

  private static long getIdleNanos(double budgetUsage) {
    if (budgetUsage < 1.0 / 16) {
      return Long.MAX_VALUE;
    }
    if (budgetUsage < 1.0 / 4) {
      return LONG_IDLE_NANOS;
    }
    return budgetUsage < 1.0 / 2 ? SHORT_IDLE_NANOS : MIN_IDLE_NANOS;
  }
}
