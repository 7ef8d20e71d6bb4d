package io.verdict.server.controller;

import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Places new partitions. Replication costs CPU per pair of brokers, so the brokers are divided into
 * cells of the size of the replication factor, across racks, and a partition stays within a cell.
 * The last cell takes the remainder and forms a ring. With three replicas and equal racks, a broker
 * has two peers, or four in the last cell, and all brokers have the same load.
 */
final class ReplicaPlacement {
  private ReplicaPlacement() {}

  /**
   * Returns the replicas of {@code count} new partitions, each with its preferred leader first.
   *
   * @param brokers the eligible brokers, at least {@code replicationFactor}
   * @param topicGroupIds the topic's existing partitions
   */
  static List<List<BrokerMetadata>> placePartitions(
      ClusterMetadata metadata,
      List<BrokerMetadata> brokers,
      int[] topicGroupIds,
      int count,
      int replicationFactor) {
    Int2IntCounterMap totalCounts = new Int2IntCounterMap(0);
    Int2IntCounterMap topicCounts = new Int2IntCounterMap(0);
    metadata
        .getPartitions()
        .forEach(partition -> totalCounts.incrementAndGet(partition.targetNodeIds()[0]));
    for (int groupId : topicGroupIds) {
      topicCounts.incrementAndGet(
          Objects.requireNonNull(metadata.getPartition(groupId)).targetNodeIds()[0]);
    }
    List<List<BrokerMetadata>> replicaSets = createReplicaSets(brokers, replicationFactor);
    // The cells take turns, so that a topic with few partitions still uses many brokers.
    List<List<BrokerMetadata>> interleavedSets =
        IntStream.range(0, replicaSets.size())
            .boxed()
            .sorted(Comparator.comparingInt(index -> index % replicationFactor))
            .map(replicaSets::get)
            .toList();
    Comparator<List<BrokerMetadata>> byLeaderCount =
        Comparator.<List<BrokerMetadata>>comparingInt(
                replicas -> topicCounts.get(replicas.get(0).nodeId()))
            .thenComparingInt(replicas -> totalCounts.get(replicas.get(0).nodeId()));
    List<List<BrokerMetadata>> placements = new ArrayList<>();
    while (placements.size() < count) {
      List<BrokerMetadata> replicas = Collections.min(interleavedSets, byLeaderCount);
      topicCounts.incrementAndGet(replicas.get(0).nodeId());
      totalCounts.incrementAndGet(replicas.get(0).nodeId());
      placements.add(replicas);
    }
    return placements;
  }

  /** Returns the broker's rack. A broker without one is a failure domain of its own. */
  static String getFailureDomain(BrokerMetadata broker) {
    return broker.rack() != null ? "rack " + broker.rack() : "node " + broker.nodeId();
  }

  /** Returns, for each broker, the replicas of the partitions that it leads. */
  private static List<List<BrokerMetadata>> createReplicaSets(
      List<BrokerMetadata> brokers, int replicationFactor) {
    List<BrokerMetadata> ordered = interleaveRacks(brokers, replicationFactor);
    int lastCellStart = (ordered.size() / replicationFactor - 1) * replicationFactor;
    List<List<BrokerMetadata>> replicaSets = new ArrayList<>();
    Int2IntCounterMap useCounts = new Int2IntCounterMap(0);
    for (int index = 0; index < ordered.size(); index++) {
      int cellStart = Math.min(index - index % replicationFactor, lastCellStart);
      int cellSize = cellStart == lastCellStart ? ordered.size() - cellStart : replicationFactor;
      List<BrokerMetadata> replicas = new ArrayList<>();
      for (int offset = 0; offset < replicationFactor; offset++) {
        BrokerMetadata broker = ordered.get(cellStart + (index - cellStart + offset) % cellSize);
        useCounts.incrementAndGet(broker.nodeId());
        replicas.add(broker);
      }
      replicaSets.add(replicas);
    }
    replicaSets.forEach(replicas -> separateRacks(replicas, ordered, useCounts));
    return replicaSets;
  }

  /** Orders the brokers so that neighbours are on different racks, as far as rack sizes allow. */
  private static List<BrokerMetadata> interleaveRacks(
      List<BrokerMetadata> brokers, int replicationFactor) {
    Map<String, Deque<BrokerMetadata>> racks = new LinkedHashMap<>();
    for (BrokerMetadata broker : brokers) {
      racks.computeIfAbsent(getFailureDomain(broker), unused -> new ArrayDeque<>()).add(broker);
    }
    List<BrokerMetadata> ordered = new ArrayList<>();
    while (ordered.size() < brokers.size()) {
      racks.values().stream()
          .filter(rack -> !rack.isEmpty())
          .sorted(Comparator.comparingInt(rack -> -rack.size()))
          .limit(replicationFactor)
          .toList()
          .forEach(rack -> ordered.add(rack.remove()));
    }
    return ordered;
  }

  /** Replaces each follower that shares a rack with the least used broker of an unused rack. */
  private static void separateRacks(
      List<BrokerMetadata> replicas, List<BrokerMetadata> brokers, Int2IntCounterMap useCounts) {
    for (int index = 1; index < replicas.size(); index++) {
      List<String> domains = replicas.stream().map(ReplicaPlacement::getFailureDomain).toList();
      if (domains.indexOf(domains.get(index)) < index) {
        Optional<BrokerMetadata> substitute =
            brokers.stream()
                .filter(broker -> !domains.contains(getFailureDomain(broker)))
                .min(Comparator.comparingInt(broker -> useCounts.get(broker.nodeId())));
        if (substitute.isPresent()) {
          useCounts.incrementAndGet(substitute.get().nodeId());
          useCounts.decrementAndGet(replicas.set(index, substitute.get()).nodeId());
        }
      }
    }
  }
}
