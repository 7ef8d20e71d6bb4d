package io.verdict.server.partition.write;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.LogTime;
import io.verdict.protocol.message.CoordinatorMessage.RefreshProducer;
import io.verdict.protocol.transaction.WriteSequences;

/** One event loop's copy of the clock of {@link WriteSequences}. It is never ahead of the shard. */
public final class SequenceClock {
  private static final RefreshProducer REQUEST =
      new RefreshProducer(WriteSequences.CLOCK_SHARD, /* producerId= */ -1, /* epoch= */ -1);

  private final ClusterView cluster;
  private long sequence;
  private long lastRequestNanos = Long.MIN_VALUE;

  public SequenceClock(ClusterView cluster) {
    this.cluster = cluster;
  }

  /** Returns the sequence of the last reported log time, or 0 before the first report. */
  public long getSequence() {
    return sequence;
  }

  void requestRefresh(long nowNanos, long maxAgeNanos) {
    if (nowNanos - maxAgeNanos >= lastRequestNanos) {
      lastRequestNanos = nowNanos;
      cluster.sendToLeader(GroupIds.getShardGroupId(WriteSequences.CLOCK_SHARD), REQUEST);
    }
  }

  public void handleLogTime(LogTime response) {
    sequence = WriteSequences.fromLogTime(response.logTimeMillis());
  }
}
