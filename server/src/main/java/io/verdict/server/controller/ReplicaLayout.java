package io.verdict.server.controller;

import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/** The load and the replication peers of each broker, as they will be after the planned moves. */
final class ReplicaLayout {
  static final int MAX_PEER_COUNT = 8;

  /** New target replicas for a partition. */
  record Move(PartitionMetadata partition, int[] targetNodeIds) {}

  private final ClusterMetadata metadata;
  private final RackSpread racks;
  private final BrokerCapacity capacity;
  private final List<BrokerMetadata> destinations;
  private final Int2IntCounterMap replicaCounts = new Int2IntCounterMap(0);

  /** By broker and peer, the number of partitions that they share. */
  private final Map<Integer, Int2IntCounterMap> sharedCounts = new HashMap<>();

  /** {@code isDiskImpaired} accepts the ids of the brokers that could not copy a replica now. */
  ReplicaLayout(ClusterMetadata metadata, IntPredicate isDiskImpaired, BrokerCapacity capacity) {
    this.capacity = capacity;
    this.metadata = metadata;
    racks = new RackSpread(metadata);
    destinations =
        metadata.getBrokers().stream()
            .filter(BrokerMetadata::acceptsReplicas)
            .filter(broker -> !isDiskImpaired.test(broker.nodeId()))
            .toList();
    metadata.getPartitions().forEach(partition -> addReplicas(partition.targetNodeIds(), 1));
  }

  /**
   * Returns the partition's targets with each draining broker replaced, if there is a broker to
   * take over. A full broker can, if it has a replica already.
   */
  int[] replaceDrainingBrokers(PartitionMetadata partition) {
    int[] targetNodeIds = partition.targetNodeIds();
    for (int index = 0; index < targetNodeIds.length; index++) {
      if (getBroker(targetNodeIds[index]).draining()) {
        targetNodeIds = replaceReplica(partition, targetNodeIds, index);
      }
    }
    capacity.recordMove(partition, targetNodeIds);
    return targetNodeIds;
  }

  /** Waits for a broker that is down if only that one keeps the replicas on as many racks. */
  private int[] replaceReplica(PartitionMetadata partition, int[] nodeIds, int index) {
    List<BrokerMetadata> remaining =
        metadata.getBrokers().stream().filter(broker -> !broker.draining()).toList();
    long minRackCount =
        Math.min(
            racks.countRacks(nodeIds),
            findReplacement(nodeIds, index, remaining).map(racks::countRacks).orElse(0L));
    List<BrokerMetadata> currentBrokers =
        remaining.stream()
            .filter(
                broker ->
                    broker.acceptsReplicas()
                        && NodeIds.contains(partition.replicaNodeIds(), broker.nodeId()))
            .toList();
    Optional<int[]> best =
        Stream.of(listDestinations(partition), currentBrokers)
            .flatMap(brokers -> findReplacement(nodeIds, index, brokers).stream())
            .filter(candidate -> racks.countRacks(candidate) >= minRackCount)
            .findFirst();
    best.ifPresent(candidate -> recordMove(nodeIds, candidate));
    return best.orElse(nodeIds);
  }

  /** Plans moves that each put a partition on one more rack. */
  List<Move> planRackMoves(int maxCount) {
    List<Move> moves = new ArrayList<>();
    for (PartitionMetadata partition : listAvailablePartitions()) {
      int[] nodeIds = partition.targetNodeIds();
      if (moves.size() < maxCount && racks.usesTooFewRacks(partition)) {
        // Of two replicas on one rack, one is not the preferred leader.
        IntStream.range(1, nodeIds.length)
            .mapToObj(index -> findReplacement(nodeIds, index, listDestinations(partition)))
            .flatMap(Optional::stream)
            .filter(candidate -> racks.countRacks(candidate) > racks.countRacks(nodeIds))
            .findFirst()
            .ifPresent(
                candidate -> {
                  recordMove(nodeIds, candidate);
                  capacity.recordMove(partition, candidate);
                  moves.add(new Move(partition, candidate));
                });
      }
    }
    return moves;
  }

  private List<BrokerMetadata> listDestinations(PartitionMetadata partition) {
    return destinations.stream()
        .filter(broker -> capacity.admitsReplica(partition, broker.nodeId()))
        .toList();
  }

  private Optional<int[]> findReplacement(int[] nodeIds, int index, List<BrokerMetadata> brokers) {
    return brokers.stream()
        .filter(broker -> !NodeIds.contains(nodeIds, broker.nodeId()))
        .map(broker -> NodeIds.replaceAt(nodeIds, index, broker.nodeId()))
        .min(
            Comparator.<int[]>comparingLong(candidate -> -racks.countRacks(candidate))
                .thenComparing(candidate -> exceedsPeerLimit(candidate, index))
                .thenComparingInt(candidate -> replicaCounts.get(candidate[index])));
  }

  /**
   * Plans moves to the least loaded brokers, until loads differ by at most a tenth or racks and the
   * peer limit allow no more. Each move lowers the sum of the squared loads, so a rebalance ends.
   */
  List<Move> planBalancingMoves(int maxCount) {
    List<PartitionMetadata> movable = new ArrayList<>(listAvailablePartitions());
    List<Move> moves = new ArrayList<>();
    while (moves.size() < maxCount) {
      Optional<Move> move =
          destinations.stream()
              .map(BrokerMetadata::nodeId)
              .sorted(Comparator.comparingInt(replicaCounts::get))
              .map(nodeId -> findMoveTo(nodeId, movable))
              .filter(Objects::nonNull)
              .findFirst();
      if (move.isEmpty()) {
        break;
      }
      movable.remove(move.get().partition);
      recordMove(move.get().partition.targetNodeIds(), move.get().targetNodeIds);
      capacity.recordMove(move.get().partition, move.get().targetNodeIds);
      moves.add(move.get());
    }
    return moves;
  }

  /** Prefers the move that adds the fewest peers, then the one from the most loaded broker. */
  private @Nullable Move findMoveTo(int destinationId, List<PartitionMetadata> partitions) {
    int destinationLoad = replicaCounts.get(destinationId);
    int minSourceLoad = destinationLoad + Math.max(1, destinationLoad / 10) + 1;
    if (replicaCounts.maxValue() < minSourceLoad) {
      return null;
    }
    Move best = null;
    long bestCost = Long.MAX_VALUE;
    for (PartitionMetadata partition : partitions) {
      int[] nodeIds = partition.targetNodeIds();
      for (int index = 0; index < nodeIds.length; index++) {
        int sourceLoad = replicaCounts.get(nodeIds[index]);
        if (sourceLoad < minSourceLoad || NodeIds.contains(nodeIds, destinationId)) {
          continue;
        }
        int[] targetNodeIds = NodeIds.replaceAt(nodeIds, index, destinationId);
        long cost = ((long) countNewPeers(targetNodeIds, index) << 32) - sourceLoad;
        if (cost < bestCost
            && !exceedsPeerLimit(targetNodeIds, index)
            && racks.countRacks(targetNodeIds) >= racks.countRacks(nodeIds)
            && capacity.admitsReplica(partition, destinationId)) {
          best = new Move(partition, targetNodeIds);
          bestCost = cost;
        }
      }
    }
    return best;
  }

  /** Evens out the preferred leaders by reordering replicas, which moves no data. */
  List<Move> planPreferredLeaderSwaps() {
    Int2IntCounterMap leaderCounts = new Int2IntCounterMap(0);
    metadata
        .getPartitions()
        .forEach(partition -> leaderCounts.incrementAndGet(partition.targetNodeIds()[0]));
    List<Move> moves = new ArrayList<>();
    for (PartitionMetadata partition : listAvailablePartitions()) {
      int[] nodeIds = partition.targetNodeIds();
      int leaderId =
          Arrays.stream(nodeIds)
              .boxed()
              .min(Comparator.comparingInt(leaderCounts::get))
              .orElseThrow();
      if (leaderCounts.get(nodeIds[0]) > leaderCounts.get(leaderId) + 1) {
        leaderCounts.decrementAndGet(nodeIds[0]);
        leaderCounts.incrementAndGet(leaderId);
        moves.add(new Move(partition, NodeIds.createUnion(new int[] {leaderId}, nodeIds)));
      }
    }
    return moves;
  }

  private List<PartitionMetadata> listAvailablePartitions() {
    return metadata.getPartitions().stream()
        .filter(
            partition ->
                Arrays.stream(partition.targetNodeIds())
                    .allMatch(nodeId -> getBroker(nodeId).acceptsReplicas()))
        .toList();
  }

  private int countNewPeers(int[] nodeIds, int addedIndex) {
    Int2IntCounterMap peers = getPeers(nodeIds[addedIndex]);
    int newCount = 0;
    for (int nodeId : nodeIds) {
      newCount += nodeId != nodeIds[addedIndex] && !peers.containsKey(nodeId) ? 1 : 0;
    }
    return newCount;
  }

  private boolean exceedsPeerLimit(int[] nodeIds, int addedIndex) {
    int addedId = nodeIds[addedIndex];
    Int2IntCounterMap peers = getPeers(addedId);
    int newCount = countNewPeers(nodeIds, addedIndex);
    for (int nodeId : nodeIds) {
      int addedCount = nodeId == addedId ? newCount : peers.containsKey(nodeId) ? 0 : 1;
      if (addedCount > 0 && getPeers(nodeId).size() + addedCount > MAX_PEER_COUNT) {
        return true;
      }
    }
    return false;
  }

  private void recordMove(int[] previousNodeIds, int[] targetNodeIds) {
    addReplicas(previousNodeIds, -1);
    addReplicas(targetNodeIds, 1);
  }

  private void addReplicas(int[] nodeIds, int amount) {
    for (int nodeId : nodeIds) {
      replicaCounts.addAndGet(nodeId, amount);
      for (int peerId : nodeIds) {
        if (peerId != nodeId) {
          getPeers(nodeId).addAndGet(peerId, amount);
        }
      }
    }
  }

  /** Returns the broker's peers; the counter map drops a peer whose count returns to zero. */
  private Int2IntCounterMap getPeers(int nodeId) {
    return sharedCounts.computeIfAbsent(nodeId, unused -> new Int2IntCounterMap(0));
  }

  private BrokerMetadata getBroker(int nodeId) {
    return Objects.requireNonNull(metadata.getBroker(nodeId));
  }
}
