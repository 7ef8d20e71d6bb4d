package io.verdict.server.controller;

import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongCounterMap;

/** Each broker's peers and load at one moment, so that many suspects cost one scan. */
final class BrokerAssignments {
  private final Int2ObjectHashMap<IntHashSet> peerIdsByNodeId = new Int2ObjectHashMap<>();
  private final IntHashSet substituteIds = new IntHashSet();
  private final Long2LongCounterMap writeRates;
  private final long totalWriteRate;

  BrokerAssignments(ClusterMetadata metadata, PartitionTraffic traffic) {
    writeRates = traffic.sumRates(PartitionMetadata::leaderId);
    totalWriteRate = traffic.getTotalRate();
    for (PartitionMetadata partition : metadata.getPartitions()) {
      if (partition.leaderId() != partition.targetNodeIds()[0]) {
        substituteIds.add(partition.leaderId());
      }
      for (int nodeId : partition.replicaNodeIds()) {
        IntHashSet peerIds = peerIdsByNodeId.computeIfAbsent(nodeId, unused -> new IntHashSet());
        for (int peerId : partition.replicaNodeIds()) {
          if (peerId != nodeId) {
            peerIds.add(peerId);
          }
        }
      }
    }
  }

  /** Returns the brokers that share a partition with {@code nodeId}. */
  Set<Integer> getPeerIds(int nodeId) {
    return peerIdsByNodeId.getOrDefault(nodeId, new IntHashSet());
  }

  boolean leadsForPeer(int nodeId) {
    return substituteIds.contains(nodeId);
  }

  long getWriteRate(int nodeId) {
    return writeRates.get(nodeId);
  }

  long getTotalWriteRate() {
    return totalWriteRate;
  }
}
