package io.verdict.server.controller;

import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/** Each broker's peers at one moment, so that many suspects cost one scan. */
final class BrokerAssignments {
  private final Int2ObjectHashMap<IntHashSet> peerIdsByNodeId = new Int2ObjectHashMap<>();

  BrokerAssignments(ClusterMetadata metadata) {
    for (PartitionMetadata partition : metadata.getPartitions()) {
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
}
