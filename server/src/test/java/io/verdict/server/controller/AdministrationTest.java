package io.verdict.server.controller;

import static io.verdict.server.controller.ControllerCluster.CONTROLLER_IDS;
import static io.verdict.server.controller.ControllerCluster.FIRST_BROKER_ID;
import static io.verdict.server.controller.ControllerCluster.getHost;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.ControllerMessage.AdminResponse;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.AdminOperation.ConfigureTopic;
import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.protocol.metadata.AdminOperation.DeleteTopic;
import io.verdict.protocol.metadata.AdminOperation.DrainBroker;
import io.verdict.protocol.metadata.AdminOperation.GrowTopic;
import io.verdict.protocol.metadata.AdminOperation.ReassignPartition;
import io.verdict.protocol.metadata.AdminOperation.Rebalance;
import io.verdict.protocol.metadata.AdminOperation.UnregisterBroker;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.server.runtime.MemoryConfig;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdministrationTest {
  private static void assertRejected(
      ControllerCluster cluster, AdminOperation operation, ErrorCode error, String detail) {
    AdminResponse response = cluster.sendRequest(operation, false);
    assertThat(response.error()).isEqualTo(error);
    assertThat(response.detail()).contains(detail);
  }

  private static boolean isStable(ControllerCluster cluster) {
    return !cluster.getMetadata().isRebalancing()
        && cluster.getMetadata().getPartitions().stream()
            .noneMatch(PartitionMetadata::isReassigning)
        && cluster.areAllPartitionsServing();
  }

  /** Checks that each partition's voters, and the brokers that store it, are its targets. */
  private static void assertReplicasMatchMetadata(ControllerCluster cluster) {
    cluster.simulator.runFor(ofSeconds(2));
    for (PartitionMetadata partition : cluster.getMetadata().getPartitions()) {
      List<Integer> expectedIds = Arrays.stream(partition.targetNodeIds()).boxed().toList();
      assertThat(cluster.getReplica(partition.leaderId(), partition.groupId()).getVoters())
          .extracting(ReplicaId::nodeId)
          .containsExactlyInAnyOrderElementsOf(expectedIds);
      assertThat(cluster.listNodeIds())
          .filteredOn(
              nodeId ->
                  cluster.getNode(nodeId).process.isAlive()
                      && cluster.getReplica(nodeId, partition.groupId()) != null)
          .containsExactlyInAnyOrderElementsOf(expectedIds);
    }
  }

  @Test
  void growsConfiguresAndDeletesTopic() {
    ControllerCluster cluster = new ControllerCluster(1, 3).createTopic(2);
    cluster.performOperation(new GrowTopic("orders", 6));
    cluster.performOperation(
        new ConfigureTopic("orders", Map.of(" Retention.MS", "5 ", "segment.ms", "7"), List.of()));
    cluster.performOperation(new ConfigureTopic("orders", Map.of(), List.of("segment.ms")));
    TopicMetadata topic = cluster.getMetadata().getTopic("orders");
    assertThat(topic.configs()).isEqualTo(Map.of("retention.ms", "5"));
    assertThat(cluster.countLeaderships(FIRST_BROKER_ID)).isEqualTo(2);

    cluster.performOperation(new DeleteTopic("orders"));
    cluster.listNodeIds().forEach(nodeId -> cluster.getNode(nodeId).process.losePower());
    cluster.listNodeIds().forEach(cluster::startNode);
    cluster.createTopic(1);
    assertThat(cluster.getPartition(0).groupId()).isGreaterThan(topic.groupIds()[5]);
    assertThat(cluster.getReplica(FIRST_BROKER_ID, topic.groupIds()[0])).isNull();
  }

  @Test
  void rejectsInvalidOperationsWithTheirCause() {
    ControllerCluster cluster = new ControllerCluster(1, 3).createTopic(2);
    long version = cluster.getMetadata().getVersion();
    ErrorCode invalid = ErrorCode.INVALID_REQUEST;
    assertRejected(
        cluster, new CreateTopic("orders", 1, 3, Map.of()), ErrorCode.TOPIC_EXISTS, "orders");
    assertRejected(cluster, new CreateTopic("..", 1, 3, Map.of()), invalid, "'..'");
    assertRejected(cluster, new CreateTopic("a/b", 1, 3, Map.of()), invalid, "a/b");
    assertRejected(
        cluster,
        new CreateTopic("a".repeat(9_000), 1, 3, Map.of()),
        ErrorCode.LIMIT_EXCEEDED,
        "bytes");
    assertRejected(cluster, new CreateTopic("a", 0, 3, Map.of()), invalid, "partition count");
    assertRejected(
        cluster,
        new CreateTopic("a", Integer.MAX_VALUE, 3, Map.of()),
        ErrorCode.LIMIT_EXCEEDED,
        "partitions");
    assertRejected(
        cluster,
        new CreateTopic("a", 10_000, 3, Map.of()),
        ErrorCode.LIMIT_EXCEEDED,
        "replicas on broker");
    assertRejected(cluster, new CreateTopic("a", 1, 0, Map.of()), invalid, "replication factor");
    assertRejected(
        cluster, new CreateTopic("a", 1, 4, Map.of()), ErrorCode.NOT_ENOUGH_BROKERS, "there are 3");
    assertRejected(
        cluster,
        new CreateTopic("a", 1, 3, Map.of("cleanup.policy", "archive")),
        invalid,
        "archive");
    assertRejected(
        cluster,
        new ConfigureTopic("orders", Map.of("retention.ms", "1h"), List.of()),
        invalid,
        "1h");
    assertRejected(
        cluster,
        new ConfigureTopic("orders", Map.of("flush.ms", "1"), List.of()),
        invalid,
        "flush.ms");
    assertRejected(
        cluster, new ConfigureTopic("orders", Map.of(), List.of("flush.ms")), invalid, "flush.ms");
    assertRejected(cluster, new GrowTopic("orders", 2), invalid, "has 2 partitions");
    assertRejected(cluster, new DeleteTopic("stock"), ErrorCode.UNKNOWN_TOPIC, "stock");
    assertRejected(
        cluster,
        new ReassignPartition("orders", 2, new int[] {10}),
        ErrorCode.UNKNOWN_TOPIC,
        "0 to 1");
    assertRejected(
        cluster, new ReassignPartition("orders", 0, new int[] {10, 10}), invalid, "duplicate");
    assertRejected(cluster, new ReassignPartition("orders", 0, new int[] {99}), invalid, "99");
    assertRejected(
        cluster, new DrainBroker(10, true), ErrorCode.NOT_ENOUGH_BROKERS, "leave 2 brokers");
    assertRejected(cluster, new UnregisterBroker(10), invalid, "drain it first");
    assertThat(cluster.sendRequest(new DeleteTopic("orders"), true).error())
        .isEqualTo(ErrorCode.NONE);
    assertThat(cluster.getMetadata().getVersion()).isEqualTo(version);
  }

  @Test
  void performsRequestOnceWhenItsResponseIsLost() {
    ControllerCluster cluster = new ControllerCluster(1, 3).createTopic(1);
    int leaderId = cluster.getMetadataLeaderId();
    cluster.simulator.getNetwork().blockLink(getHost(leaderId), "client0");
    cluster.simulator.schedule(
        Duration.ofMillis(500), cluster.getNode(leaderId).process::losePower);
    cluster.performOperation(new CreateTopic("stock", 2, 3, Map.of()));
    assertThat(cluster.getMetadataLeaderId()).isNotEqualTo(leaderId);
    assertThat(cluster.getMetadata().getNextGroupId()).isEqualTo(GroupIds.FIRST_PARTITION + 3);
  }

  @Test
  void timesOutWithoutControllers() {
    ControllerCluster cluster = new ControllerCluster(1, 3);
    CONTROLLER_IDS.forEach(nodeId -> cluster.getNode(nodeId).process.kill());
    assertRejected(cluster, new DeleteTopic("orders"), ErrorCode.TIMED_OUT, "last error: node");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void movesPartitionToDisjointBrokersAndBack(long seed) {
    ControllerCluster cluster = new ControllerCluster(seed, 6).createTopic(1);
    int[] originalIds = cluster.getPartition(0).targetNodeIds();
    int[] otherIds =
        IntStream.range(10, 16).filter(nodeId -> !NodeIds.contains(originalIds, nodeId)).toArray();
    for (int[] targetIds : List.of(otherIds, new int[] {originalIds[0]}, originalIds)) {
      cluster.performOperation(new ReassignPartition("orders", 0, targetIds));
      cluster.runUntil(() -> isStable(cluster));
      assertThat(cluster.getPartition(0).replicaNodeIds()).isEqualTo(targetIds);
      assertReplicasMatchMetadata(cluster);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void convergesWhenTargetsChangeDuringFaults(long seed) {
    ControllerCluster cluster = new ControllerCluster(seed, 6).createTopic(3);
    RandomGenerator random = cluster.simulator.getRandom();
    cluster.simulator.getNetwork().setDelay(Duration.ZERO, Duration.ofMillis(50));
    for (int step = 0; step < 60; step++) {
      int[] targetIds = random.ints(10, 16).distinct().limit(3).toArray();
      // The request is rejected while a new target is down.
      cluster.sendRequest(new ReassignPartition("orders", random.nextInt(3), targetIds), false);
      cluster.simulator.runFor(Duration.ofMillis(random.nextInt(1_500)));
      int nodeId = cluster.listNodeIds().get(random.nextInt(9));
      if (random.nextInt(3) == 0) {
        cluster.getNode(nodeId).process.losePower();
        cluster.startNode(nodeId);
      } else if (random.nextInt(3) == 0) {
        cluster.getNode(nodeId).process.pauseFor(Duration.ofMillis(random.nextInt(3_000)));
      }
    }
    cluster.simulator.runFor(ofSeconds(5));
    cluster.runUntil(() -> isStable(cluster));
    assertReplicasMatchMetadata(cluster);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainsAndUnregistersBroker(boolean killedFirst) {
    ControllerCluster cluster = new ControllerCluster(1, 6).createTopic(24);
    if (killedFirst) {
      cluster.getNode(FIRST_BROKER_ID).process.kill();
    }
    cluster.simulator.addInvariantCheck(
        () ->
            assertThat(
                    cluster.getMetadata().getPartitions().stream()
                        .filter(PartitionMetadata::isReassigning)
                        .count())
                .isLessThanOrEqualTo(ControllerConfig.DEFAULT.maxConcurrentReassignments()));
    cluster.performOperation(new DrainBroker(FIRST_BROKER_ID, true));
    cluster.runUntil(() -> cluster.countReplicas(FIRST_BROKER_ID) == 0 && isStable(cluster));
    assertReplicasMatchMetadata(cluster);
    // Only one other broker is on the drained broker's rack.
    assertThat(cluster.countReplicas(FIRST_BROKER_ID + 3)).isEqualTo(24);

    cluster.getNode(FIRST_BROKER_ID).process.kill();
    cluster.runUntil(() -> !cluster.getMetadata().getBroker(FIRST_BROKER_ID).alive());
    cluster.performOperation(new UnregisterBroker(FIRST_BROKER_ID));
    assertThat(cluster.getMetadata().getBrokers()).hasSize(5);
  }

  @Test
  void rebalancesOntoNewBrokers() {
    ControllerCluster cluster = new ControllerCluster(1, 3).createTopic(18);
    IntStream.range(13, 16).forEach(cluster::startNode);
    cluster.runUntil(() -> cluster.getMetadata().getBrokers().size() == 6);
    cluster.performOperation(new Rebalance(true));
    cluster.runUntil(() -> isStable(cluster));
    cluster.simulator.runFor(ofSeconds(35));
    assertReplicasMatchMetadata(cluster);
    for (int nodeId = 10; nodeId < 16; nodeId++) {
      assertThat(cluster.countReplicas(nodeId)).isEqualTo(9);
      assertThat(cluster.countLeaderships(nodeId)).isBetween(2L, 4L);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {OffsetsTopic.NAME, "orders"})
  void movesWaitUntilTheirStateFitsTheDestination(String topic) {
    ControllerCluster cluster = new ControllerCluster(1, 6);
    cluster.performOperation(new CreateTopic(topic, 8, 3, Map.of()));
    cluster.runUntil(cluster::areAllPartitionsServing);
    int divisor = topic.equals(OffsetsTopic.NAME) ? 3 : 4;
    // Four replicas fill each broker's budget.
    reportStateBytes(cluster, MemoryConfig.DEFAULT.heapBytes() / divisor / 4);

    cluster.performOperation(new DrainBroker(FIRST_BROKER_ID, true));
    cluster.simulator.runFor(ofSeconds(20));

    int peerId = FIRST_BROKER_ID + 3;
    assertThat(cluster.countReplicas(peerId)).isEqualTo(topic.equals(OffsetsTopic.NAME) ? 5 : 4);
    PartitionMetadata waiting =
        cluster.getMetadata().getPartitions().stream()
            .filter(partition -> NodeIds.contains(partition.targetNodeIds(), FIRST_BROKER_ID))
            .findFirst()
            .orElseThrow();
    assertRejected(
        cluster,
        new ReassignPartition(topic, waiting.partitionIndex(), new int[] {peerId}),
        ErrorCode.LIMIT_EXCEEDED,
        "Broker 13 would exceed its limit on the heap");

    reportStateBytes(cluster, 1_000);
    cluster.runUntil(() -> cluster.countReplicas(FIRST_BROKER_ID) == 0);
  }

  private static void reportStateBytes(ControllerCluster cluster, long stateBytes) {
    cluster.listNodeIds().forEach(nodeId -> cluster.getNode(nodeId).stateBytes = stateBytes);
    cluster.simulator.runFor(ofSeconds(1));
  }
}
