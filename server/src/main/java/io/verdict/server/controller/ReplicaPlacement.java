package io.verdict.server.controller;

import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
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
    Loads loads = new Loads();
    metadata
        .getPartitions()
        .forEach(
            partition -> loads.totalLeaderCounts.incrementAndGet(partition.targetNodeIds()[0]));
    for (int groupId : topicGroupIds) {
      loads.addToTopic(Objects.requireNonNull(metadata.getPartition(groupId)).targetNodeIds());
    }
    PriorityQueue<Candidate> candidates = new PriorityQueue<>(Candidate.ORDER);
    List<BrokerMetadata> downBrokers =
        metadata.getBrokers().stream()
            .filter(broker -> !broker.alive() && !broker.draining())
            .toList();
    for (List<BrokerMetadata> replicas :
        createReplicaSets(brokers, downBrokers, replicationFactor)) {
      candidates.add(loads.createCandidate(replicas));
    }
    List<List<BrokerMetadata>> placements = new ArrayList<>();
    while (placements.size() < count) {
      // Loads only grow, so the first candidate is the best one unless its own loads are outdated.
      Candidate first = candidates.remove();
      Candidate current = loads.createCandidate(first.replicas);
      if (current.equals(first)) {
        placements.add(first.replicas);
        loads.addToTopic(first.replicas.stream().mapToInt(BrokerMetadata::nodeId).toArray());
        loads.totalLeaderCounts.incrementAndGet(first.replicas.get(0).nodeId());
      }
      candidates.add(current);
    }
    return mixLeaderRacks(placements);
  }

  /**
   * Orders the placements so that neither a range of partitions nor every n-th one is led in a
   * single rack. Only another broker can tell a stock consumer that its brokers are silent.
   */
  private static List<List<BrokerMetadata>> mixLeaderRacks(List<List<BrokerMetadata>> placements) {
    Map<String, Deque<List<BrokerMetadata>>> placementsByRack = new LinkedHashMap<>();
    for (List<BrokerMetadata> replicas : placements) {
      placementsByRack
          .computeIfAbsent(
              Objects.requireNonNullElse(replicas.get(0).rack(), ""), unused -> new ArrayDeque<>())
          .add(replicas);
    }
    List<Deque<List<BrokerMetadata>>> racks = List.copyOf(placementsByRack.values());
    if (racks.size() < 2) {
      return placements;
    }
    List<List<BrokerMetadata>> mixed = new ArrayList<>();
    for (int index = 0; mixed.size() < placements.size(); index++) {
      // Unlike the index, the sum of its digits has no period.
      int digitSum = 0;
      for (int rest = index; rest > 0; rest /= racks.size()) {
        digitSum += rest % racks.size();
      }
      Deque<List<BrokerMetadata>> rack = racks.get(digitSum % racks.size());
      if (!rack.isEmpty()) {
        mixed.add(rack.remove());
      }
    }
    return mixed;
  }

  /**
   * A replica set and its loads. The busiest member counts first, so that a cell whose extra broker
   * shares a rack does not overload its members on the other racks.
   */
  private record Candidate(
      List<BrokerMetadata> replicas,
      int maxReplicaCount,
      int topicLeaderCount,
      int totalLeaderCount) {
    static final Comparator<Candidate> ORDER =
        Comparator.comparingInt(Candidate::maxReplicaCount)
            .thenComparingInt(Candidate::topicLeaderCount)
            .thenComparingInt(Candidate::totalLeaderCount)
            .thenComparingInt(candidate -> candidate.replicas.get(0).nodeId());
  }

  /** Counts by node id. */
  private static final class Loads {
    final Int2IntCounterMap topicReplicaCounts = new Int2IntCounterMap(0);
    final Int2IntCounterMap topicLeaderCounts = new Int2IntCounterMap(0);
    final Int2IntCounterMap totalLeaderCounts = new Int2IntCounterMap(0);

    void addToTopic(int[] nodeIds) {
      topicLeaderCounts.incrementAndGet(nodeIds[0]);
      Arrays.stream(nodeIds).forEach(topicReplicaCounts::incrementAndGet);
    }

    Candidate createCandidate(List<BrokerMetadata> replicas) {
      int maxReplicaCount = 0;
      for (BrokerMetadata broker : replicas) {
        maxReplicaCount = Math.max(maxReplicaCount, topicReplicaCounts.get(broker.nodeId()));
      }
      int leaderId = replicas.get(0).nodeId();
      return new Candidate(
          replicas,
          maxReplicaCount,
          topicLeaderCounts.get(leaderId),
          totalLeaderCounts.get(leaderId));
    }
  }

  /** Returns the broker's rack. A broker without one is a failure domain of its own. */
  static String getFailureDomain(BrokerMetadata broker) {
    return broker.rack() != null ? "rack " + broker.rack() : "node " + broker.nodeId();
  }

  /** Returns, for each broker, the replicas of the partitions that it leads. */
  private static List<List<BrokerMetadata>> createReplicaSets(
      List<BrokerMetadata> brokers, List<BrokerMetadata> downBrokers, int replicationFactor) {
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
    // A rack that is down gets its replicas too, and copies them when it returns.
    replicaSets.forEach(replicas -> separateRacks(replicas, downBrokers, useCounts));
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

  /**
   * Replaces each follower that shares a rack with the least used broker of an unused rack, as long
   * as a majority is up.
   */
  private static void separateRacks(
      List<BrokerMetadata> replicas, List<BrokerMetadata> brokers, Int2IntCounterMap useCounts) {
    for (int index = 1; index < replicas.size(); index++) {
      List<String> domains = replicas.stream().map(ReplicaPlacement::getFailureDomain).toList();
      if (domains.indexOf(domains.get(index)) < index) {
        long aliveCount = replicas.stream().filter(BrokerMetadata::alive).count();
        Optional<BrokerMetadata> substitute =
            brokers.stream()
                .filter(broker -> broker.alive() || 2 * (aliveCount - 1) > replicas.size())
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
