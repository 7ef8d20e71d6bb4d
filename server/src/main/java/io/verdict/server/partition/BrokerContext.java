package io.verdict.server.partition;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.TransactionTiming;
import io.verdict.server.partition.compaction.CompactionQueue;
import io.verdict.server.partition.deferral.DeferralScheduler;
import io.verdict.server.partition.log.ReplicaSetBudgets;
import io.verdict.server.partition.producer.ProducerRegistry;
import io.verdict.server.partition.read.SearchQueue;
import io.verdict.server.partition.transaction.TransactionMonitor;
import io.verdict.server.partition.write.SequenceClock;
import io.verdict.server.partition.write.TransactionAdmission;
import io.verdict.server.runtime.BackgroundQueue;
import io.verdict.server.runtime.LoopBudget;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the partitions of one event loop share. */
public record BrokerContext(
    EventLoop loop,
    ClusterView cluster,
    BrokerConfig config,
    LoopBudget writeBudget,
    BackgroundQueue background,
    ReplicaSetBudgets stateBudgets,
    TransactionAdmission admission,
    ProducerRegistry producers,
    SequenceClock sequenceClock,
    TransactionMonitor monitor,
    DeferralScheduler deferrals,
    CompactionQueue compactions,
    SearchQueue searches,
    Consumer<Partition> changeSink,
    Consumer<PartitionLeader> markerSink) {
  public TransactionTiming getTiming() {
    return new TransactionTiming(cluster.getTiming());
  }

  /**
   * Reports whether the topic of {@code groupId} had {@code config} at some time after this call.
   * Removing records requires that, since a broker may have missed a change of the settings.
   */
  public void confirmTopicConfig(int groupId, TopicConfig config, Consumer<Boolean> callback) {
    cluster.confirmMetadata(
        isConfirmed -> callback.accept(isConfirmed && config.equals(findTopicConfig(groupId))));
  }

  /** Returns the settings in this loop's metadata, which may be outdated. */
  @Nullable TopicConfig findTopicConfig(int groupId) {
    PartitionMetadata partition = cluster.getMetadata().getPartition(groupId);
    TopicMetadata topic =
        partition == null ? null : cluster.getMetadata().getTopic(partition.topicId());
    return topic == null ? null : TopicConfig.parse(topic.configs());
  }

  /** Returns whether every node is known to decode the entries and snapshots of {@code version}. */
  public boolean supportsVersion(int version) {
    return cluster.getMetadata().getClusterVersion() >= version;
  }
}
