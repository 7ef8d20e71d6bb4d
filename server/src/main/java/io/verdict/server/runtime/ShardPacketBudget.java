package io.verdict.server.runtime;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.IntMath;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.ClusterDescription;
import java.math.RoundingMode;

/**
 * The packet rate between one shard's leader and all brokers. The limit is its machine's, so the
 * rate falls while a controller leads more than its share of the shards.
 */
public final class ShardPacketBudget implements ClusterView.Listener {
  /** 20,000 packets per second in each direction. */
  private static final long BALANCED_INTERVAL_NANOS = 50_000;

  /** 100,000 packets per second for all shards together, since more shards add no machines. */
  private static final long CLUSTER_INTERVAL_NANOS = 10_000;

  private final ClusterView cluster;
  private long intervalNanos = BALANCED_INTERVAL_NANOS;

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
    int balancedCount =
        IntMath.divide(
            description.shardCount(), description.controllers().size(), RoundingMode.CEILING);
    long balancedNanos =
        Math.max(BALANCED_INTERVAL_NANOS, CLUSTER_INTERVAL_NANOS * description.shardCount());
    intervalNanos = balancedNanos * maxLedCount / balancedCount;
  }
}
