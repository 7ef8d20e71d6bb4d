package io.verdict.server.broker;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.TransactionTiming;
import java.util.function.Consumer;

/** What the partitions of one event loop share. */
record BrokerContext(
    EventLoop loop,
    ClusterView cluster,
    BrokerConfig config,
    ProducerRegistry producers,
    TransactionMonitor monitor,
    DeferralScheduler deferrals,
    CompactionQueue compactions,
    Consumer<Partition> changeSink,
    Consumer<PartitionLeader> markerSink) {
  TransactionTiming getTiming() {
    return new TransactionTiming(cluster.getTiming());
  }

  /** Returns whether every node is known to decode the entries and snapshots of {@code version}. */
  boolean supportsVersion(int version) {
    return cluster.getMetadata().getClusterVersion() >= version;
  }
}
