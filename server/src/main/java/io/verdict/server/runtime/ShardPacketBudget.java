package io.verdict.server.runtime;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.ClusterDescription;

/**
 * The packet rate between one shard's leader and all brokers. The limit is its machine's, so the
 * shards that a controller leads divide one rate, whatever the number of brokers and event loops.
 */
public final class ShardPacketBudget implements ClusterView.Listener {
  /** 20,000 packets per second in each direction. */
  private static final long CONTROLLER_INTERVAL_NANOS = 50_000;

  /** The shards of one event loop share packets, and a node has at most 8 loops by default. */
  private static final int MAX_SHARE_COUNT = 8;

  private final ClusterView cluster;
  private long intervalNanos = CONTROLLER_INTERVAL_NANOS;

  public ShardPacketBudget(ClusterView cluster) {
    this.cluster = cluster;
    cluster.addListener(this);
  }

  public long getPacketIntervalNanos() {
    return intervalNanos;
  }

  @Override
  public void onRouteChange(int groupId) {
    ClusterDescription description = cluster.getDescription();
    if (GroupIds.isPartition(groupId) || description == null) {
      return;
    }
    Multiset<Integer> leaderIds = HashMultiset.create();
    int maxLedCount = 1;
    for (int shard = 0; shard < description.shardCount(); shard++) {
      int leaderId = cluster.getLeaderId(GroupIds.getShardGroupId(shard));
      maxLedCount = Math.max(maxLedCount, leaderIds.add(leaderId, 1) + 1);
    }
    intervalNanos = CONTROLLER_INTERVAL_NANOS * Math.min(maxLedCount, MAX_SHARE_COUNT);
  }
}
