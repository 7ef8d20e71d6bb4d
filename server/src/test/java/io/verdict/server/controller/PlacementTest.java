package io.verdict.server.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.protocol.metadata.AdminOperation.DeleteTopic;
import io.verdict.protocol.metadata.AdminOperation.DrainBroker;
import io.verdict.protocol.metadata.AdminOperation.ReassignPartition;
import io.verdict.protocol.metadata.AdminOperation.Rebalance;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.SetBroker;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.metadata.PartitionChanges;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Address;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  private final MetadataImage image = new MetadataImage();

  private void applyChanges(List<Change> changes) {
    image.applyDelta(image.getVersion() + 1, new MetadataDelta(changes));
  }

  private void performOperation(AdminOperation operation) throws AdminValidator.Rejection {
    applyChanges(
        new AdminValidator(image, RackPreference.NONE, () -> new UUID(1, image.getVersion()))
            .createChanges(operation));
  }

  private void addBrokers(int count, int rackCount) {
    for (int index = 0; index < count; index++) {
      int nodeId = image.getBrokers().size();
      String rack = rackCount == 0 ? null : "rack" + nodeId % rackCount;
      long randomId = new SplittableRandom(nodeId).nextLong();
      applyChanges(
          List.of(
              new SetBroker(
                  new BrokerMetadata(
                      nodeId,
                      randomId,
                      randomId,
                      new Address("node" + nodeId, 1),
                      rack,
                      true,
                      false))));
    }
  }

  private void createTopics(int partitionCount) throws AdminValidator.Rejection {
    performOperation(new CreateTopic("orders", partitionCount / 3, 3, Map.of()));
    performOperation(new CreateTopic("stock", partitionCount / 3, 3, Map.of()));
    performOperation(
        new CreateTopic("audit", partitionCount - partitionCount / 3 * 2, 3, Map.of()));
  }

  private void completeMoves(List<ReplicaLayout.Move> moves) {
    PartitionChanges changes = new PartitionChanges();
    moves.forEach(
        move ->
            changes.setReplicas(
                move.partition().groupId(), move.targetNodeIds(), move.targetNodeIds(), List.of()));
    applyChanges(changes.toChanges());
  }

  private IntSummaryStatistics summarizeBrokers(Function<List<int[]>, Long> measure) {
    return image.getBrokers().stream()
        .filter(BrokerMetadata::acceptsReplicas)
        .mapToInt(broker -> measure.apply(listReplicaSets(broker.nodeId())).intValue())
        .summaryStatistics();
  }

  private List<int[]> listReplicaSets(int nodeId) {
    return image.getPartitions().stream()
        .map(PartitionMetadata::targetNodeIds)
        .filter(nodeIds -> NodeIds.contains(nodeIds, nodeId))
        .toList();
  }

  private int getMaxPeerCount() {
    return summarizeBrokers(
            sets -> sets.stream().flatMapToInt(Arrays::stream).distinct().count() - 1)
        .getMax();
  }

  private double getLoadRatio() {
    IntSummaryStatistics loads = summarizeBrokers(sets -> (long) sets.size());
    return (double) loads.getMax() / loads.getMin();
  }

  private long getLeaderCountRange() {
    Collection<Long> counts =
        image.getPartitions().stream()
            .collect(
                Collectors.groupingBy(
                    partition -> partition.targetNodeIds()[0], Collectors.counting()))
            .values();
    assertThat(counts).hasSameSizeAs(image.getBrokers());
    return Collections.max(counts) - Collections.min(counts);
  }

  private void assertRacksAreDistinct(int rackCount) {
    for (PartitionMetadata partition : image.getPartitions()) {
      assertThat(partition.targetNodeIds()).hasSize(3).doesNotHaveDuplicates();
      assertThat(
              Arrays.stream(partition.targetNodeIds())
                  .mapToObj(nodeId -> image.getBroker(nodeId).rack())
                  .distinct())
          .hasSize(Math.max(1, Math.min(rackCount, 3)));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3,3,2", "6,3,2", "60,3,2", "60,0,2", "60,4,2", "60,5,2", "4,0,3", "5,0,4", "61,0,3", "200,0,4",
    "200,5,4"
  })
  void balancesLoadWithFewPeers(int brokerCount, int rackCount, int maxPeerCount) throws Exception {
    addBrokers(brokerCount, rackCount);
    createTopics(40 * brokerCount + 1);
    assertRacksAreDistinct(rackCount);
    assertThat(getMaxPeerCount()).isEqualTo(maxPeerCount);
    // A ring of five brokers can end one partition further from the mean than a cell of three.
    assertThat(getLeaderCountRange()).isLessThanOrEqualTo(brokerCount % 3 == 2 ? 2 : 1);
    assertThat(getLoadRatio()).isLessThan(1.02);
  }

  @ParameterizedTest
  @CsvSource({"4,3", "7,3", "8,3", "61,3", "200,3", "6,2", "7,2", "10,4"})
  void separatesRacksOfUnequalSize(int brokerCount, int rackCount) throws Exception {
    addBrokers(brokerCount, rackCount);
    createTopics(40 * brokerCount);
    assertRacksAreDistinct(rackCount);
    assertThat(getMaxPeerCount()).isLessThanOrEqualTo(ReplicaLayout.MAX_PEER_COUNT);
    // With three racks, each broker of the smallest one has an equal share of all partitions.
    double lowestPossibleMaxLoad =
        rackCount == 3 ? 40.0 * brokerCount / Math.floorDiv(brokerCount, 3) : 120;
    assertThat((double) summarizeBrokers(sets -> (long) sets.size()).getMax())
        .isLessThan(1.05 * lowestPossibleMaxLoad);
  }

  @ParameterizedTest
  @CsvSource({"3,1,0", "6,3,3", "60,1,0", "60,3,3", "30,30,3"})
  void rebalancesWithinPeerLimit(int brokerCount, int addedCount, int rackCount) throws Exception {
    addBrokers(brokerCount, rackCount);
    createTopics(30 * brokerCount);
    addBrokers(addedCount, rackCount);
    int moveCount = 0;
    List<ReplicaLayout.Move> moves;
    do {
      ReplicaLayout layout = createLayout();
      moves = layout.planBalancingMoves(4);
      moveCount += moves.size();
      moves = moves.isEmpty() ? layout.planPreferredLeaderSwaps() : moves;
      completeMoves(moves);
    } while (!moves.isEmpty());
    assertRacksAreDistinct(rackCount);
    assertThat(getMaxPeerCount()).isLessThanOrEqualTo(ReplicaLayout.MAX_PEER_COUNT);
    assertThat(getLoadRatio()).isLessThan(1.35);
    int minMoveCount = 90 * brokerCount * addedCount / (brokerCount + addedCount);
    assertThat(moveCount).isLessThan(3 * minMoveCount);
  }

  @Test
  void usesRackThatIsDown() throws Exception {
    addBrokers(6, 3);
    setAlive(false, 2, 5);

    createTopics(12);

    assertRacksAreDistinct(3);
    assertThat(image.getPartitions()).extracting(PartitionMetadata::leaderId).doesNotContain(2, 5);
  }

  @Test
  void drainWaitsForTheOtherBrokerOfItsRack() throws Exception {
    addBrokers(6, 3);
    performOperation(new DrainBroker(2, true));
    setAlive(false, 5);
    assertThat(createLayout().replaceDrainingBrokers(createPartition(0, 1, 2)))
        .containsExactly(0, 1, 2);

    performOperation(new DrainBroker(5, true));
    assertThat(createLayout().replaceDrainingBrokers(createPartition(0, 1, 2)))
        .doesNotContain(2, 5);
  }

  @Test
  void rebalanceSeparatesReplicasThatHadToShareARack() throws Exception {
    addBrokers(9, 3);
    setAlive(false, 1, 2, 4, 5, 7, 8);
    createTopics(6);
    assertThat(image.getPartitions()).allMatch(new RackSpread(image)::usesTooFewRacks);
    setAlive(true, 1, 2, 4, 5, 7, 8);

    completeMoves(createLayout().planRackMoves(6));

    assertRacksAreDistinct(3);
  }

  private ReplicaLayout createLayout() {
    return new ReplicaLayout(image, nodeId -> false, new BrokerCapacity(image, partition -> null));
  }

  private static PartitionMetadata createPartition(int... nodeIds) {
    return new PartitionMetadata(0, new UUID(0, 0), 0, nodeIds, nodeIds, List.of(), 0, 0, 0);
  }

  private void setAlive(boolean alive, int... nodeIds) {
    for (int nodeId : nodeIds) {
      applyChanges(List.of(new SetBroker(image.getBroker(nodeId).withState(alive, false))));
    }
  }

  @Test
  void spreadsTopicsOfOnePartition() throws Exception {
    addBrokers(9, 3);
    for (int index = 0; index < 18; index++) {
      performOperation(new CreateTopic("topic" + index, 1, 3, Map.of()));
    }
    assertThat(getLeaderCountRange()).isZero();
    assertThat(getLoadRatio()).isEqualTo(1);
  }

  @Test
  void drainsWithinPeerLimit() throws Exception {
    addBrokers(60, 3);
    createTopics(2_000);
    performOperation(new DrainBroker(7, true));
    ReplicaLayout layout = createLayout();
    completeMoves(
        image.getPartitions().stream()
            .map(
                partition ->
                    new ReplicaLayout.Move(partition, layout.replaceDrainingBrokers(partition)))
            .toList());
    assertThat(listReplicaSets(7)).isEmpty();
    assertRacksAreDistinct(3);
    assertThat(getMaxPeerCount()).isLessThanOrEqualTo(ReplicaLayout.MAX_PEER_COUNT);
    assertThat(getLoadRatio()).isLessThan(1.25);
  }

  @Test
  void startsNewLeaderEpochOnlyForNewMembers() throws Exception {
    addBrokers(4, 0);
    performOperation(new CreateTopic("orders", 1, 3, Map.of()));
    performOperation(new ReassignPartition("orders", 0, new int[] {2, 1, 0}));
    assertThat(image.getPartition(GroupIds.FIRST_PARTITION).leaderEpoch()).isEqualTo(1);
    performOperation(new ReassignPartition("orders", 0, new int[] {0, 1, 3}));
    performOperation(new ReassignPartition("orders", 0, new int[] {0, 1, 2}));
    assertThat(image.getPartition(GroupIds.FIRST_PARTITION).leaderEpoch()).isEqualTo(3);
    assertThat(image.getPartition(GroupIds.FIRST_PARTITION).replicaNodeIds())
        .containsExactly(0, 1, 2, 3);
  }

  @Test
  void rejectsReassignmentToABrokerAtTheReplicaLimit() throws Exception {
    addBrokers(1, 0);
    performOperation(
        new CreateTopic("orders", AdminValidator.MAX_REPLICAS_PER_BROKER, 1, Map.of()));
    addBrokers(1, 0);
    performOperation(new CreateTopic("stock", 1, 1, Map.of()));
    performOperation(new ReassignPartition("orders", 0, new int[] {0, 1}));

    assertThatThrownBy(() -> performOperation(new ReassignPartition("stock", 0, new int[] {0})))
        .hasMessageContaining("10001 replicas on broker 0");
  }

  @Test
  void restoresMetadataFromCompactSnapshot() throws Exception {
    addBrokers(200, 3);
    createTopics(20_000);
    performOperation(new CreateTopic("deleted", 5, 3, Map.of()));
    performOperation(new DeleteTopic("deleted"));
    performOperation(new Rebalance(true));
    byte[] snapshot = MetadataDelta.CODEC.encode(image.createSnapshot());
    MetadataImage restored = new MetadataImage();
    restored.applySnapshot(image.getVersion(), MetadataDelta.CODEC.decode(snapshot));
    assertThat(snapshot.length).isLessThan(12 * 20_000);
    assertThat(restored.getNextGroupId()).isEqualTo(GroupIds.FIRST_PARTITION + 20_005);
    assertThat(restored.isRebalancing()).isTrue();
    assertThat(restored.getBrokers()).isEqualTo(image.getBrokers());
    assertThat(restored.getPartitions()).hasSize(20_000);
    for (int groupId = GroupIds.FIRST_PARTITION;
        groupId < GroupIds.FIRST_PARTITION + 20_000;
        groupId += 97) {
      assertThat(restored.getPartition(groupId))
          .usingRecursiveComparison()
          .isEqualTo(image.getPartition(groupId));
    }
  }
}
