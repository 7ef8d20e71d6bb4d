package io.verdict.server.controller;

import io.verdict.protocol.message.ControllerMessage.PartitionLoads;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import java.util.function.ToIntFunction;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2LongHashMap;

/** The smoothed rate of each partition's log entries, per second. Every controller keeps it. */
final class PartitionTraffic {
  private static final long UNMEASURED = -1;
  private static final int SMOOTHING_DIVISOR = 3;

  private final ClusterMetadata metadata;
  private final Long2LongHashMap ratesByGroupId = new Long2LongHashMap(UNMEASURED);

  PartitionTraffic(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  void recordLoads(PartitionLoads loads) {
    loads.entriesPerSecondByGroupId().forEach(this::recordRate);
    if (ratesByGroupId.size() > metadata.getPartitions().size()) {
      ratesByGroupId.keySet().removeIfLong(groupId -> metadata.getPartition((int) groupId) == null);
    }
  }

  private void recordRate(int groupId, long rate) {
    long previousRate = ratesByGroupId.get(groupId);
    ratesByGroupId.put(
        groupId,
        previousRate == UNMEASURED
            ? rate
            : previousRate + (rate - previousRate) / SMOOTHING_DIVISOR);
  }

  boolean isMeasured(PartitionMetadata partition) {
    return ratesByGroupId.containsKey(partition.groupId());
  }

  long getRate(PartitionMetadata partition) {
    return Math.max(0, ratesByGroupId.get(partition.groupId()));
  }

  long getTotalRate() {
    return metadata.getPartitions().stream().mapToLong(this::getRate).sum();
  }

  /** Returns the rates by node id, where {@code getNodeId} assigns each partition to a broker. */
  Long2LongCounterMap sumRates(ToIntFunction<PartitionMetadata> getNodeId) {
    Long2LongCounterMap rates = new Long2LongCounterMap(0);
    for (PartitionMetadata partition : metadata.getPartitions()) {
      rates.addAndGet(getNodeId.applyAsInt(partition), getRate(partition));
    }
    return rates;
  }
}
