package io.verdict.simulation;

import static io.verdict.simulation.BlockingKafkaClient.createFirstProduce;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.Committed;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.transaction.Shards;
import io.verdict.server.health.Problem;
import io.verdict.testkit.history.Event;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Disks whose free space is below the reserve, on whole clusters. All times are simulated. */
class FullDiskTest {
  private static final long USABLE_BYTES = 64 << 20;
  private static final String TRANSACTIONAL_ID = "checkout";
  private static final TopicPartition PARTITION = new TopicPartition(Topics.PERMANENT.get(0), 0);

  private final Scenario scenario = Scenario.startCluster(3, 3, 3);
  private final SimulatedProducer producer = scenario.openProducer();
  private final List<CheckoutAttempt> attempts = new ArrayList<>();

  @Test
  void fullMinorityGivesUpItsLeadershipsAndFailsNoCheckout() {
    scenario.runFor(Duration.ofSeconds(5));
    List<SimulatedNode> fullNodes =
        List.of(scenario.cluster.controllers.get(0), scenario.cluster.brokers.get(0));
    assertThat(listLeaders()).containsAll(fullNodes);
    fillDisks(fullNodes);

    for (int count = 0; count < 100; count++) {
      startCheckout(Api.COMMIT_RECORDS);
      scenario.runFor(Duration.ofMillis(20));
    }

    assertThat(listLeaders()).doesNotContainAnyElementsOf(fullNodes);
    assertThat(attempts).map(CheckoutAttempt::getProducerResult).containsOnly(Result.COMMITTED);
    fullNodes.forEach(node -> node.disk.clearFaults());
    scenario.waitUntil(Duration.ofMinutes(2), () -> listLeaders().containsAll(fullNodes));
    scenario.checkPromises();
  }

  @Test
  void fullBrokerMajorityAbortsWritesAtOnce() {
    fillDisks(scenario.cluster.brokers.subList(0, 2));
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(runCheckout(Api.TRANSACTION, Duration.ofMillis(50))).isEqualTo(Result.ABORTED);
    assertThat(runCheckout(Api.COMMIT_RECORDS, Duration.ofMillis(50))).isEqualTo(Result.UNKNOWN);
    assertRecovery();
  }

  @Test
  void fullBrokerAndFailedBrokerAbortWritesAtOnce() {
    scenario.runFor(Duration.ofSeconds(5));
    fillDisks(scenario.cluster.brokers.subList(0, 1));
    scenario.cluster.brokers.get(1).killProcess();
    scenario.runFor(Duration.ofSeconds(3));

    assertThat(runCheckout(Api.TRANSACTION, Duration.ofMillis(50))).isEqualTo(Result.ABORTED);
    assertRecovery();
  }

  @Test
  void fullControllerMajorityRefusesNewTransactionsAndStillResolves() {
    CheckoutAttempt earlier = scenario.commitTransaction(producer);
    fillDisks(scenario.cluster.controllers.subList(0, 2));
    // Some of these reach a shard after it has noticed, and before their producer has.

    for (int count = 0; count < 100; count++) {
      startCheckout(count % 2 == 0 ? Api.TRANSACTION : Api.COMMIT_RECORDS);
      scenario.runFor(Duration.ofMillis(20));
    }
    assertThat(attempts).noneMatch(CheckoutAttempt::isPending);
    assertThat(attempts).map(CheckoutAttempt::getProducerResult).contains(Result.ABORTED);

    assertThat(runCheckout(Api.TRANSACTION, Duration.ofMillis(1))).isEqualTo(Result.REFUSED);
    assertThat(runCheckout(Api.COMMIT_RECORDS, Duration.ofMillis(1))).isEqualTo(Result.REFUSED);
    var config = scenario.cluster.createClientConfig();
    config.put("max.block.ms", 500);
    var opening =
        VerdictProducer.openAsync(
            config, new ByteArraySerializer(), new ByteArraySerializer(), producer.getLoop());
    var outcome = scenario.resolveHandle(earlier);
    scenario.waitUntil(Duration.ofSeconds(1), () -> outcome.isDone() && opening.isDone());
    assertThatThrownBy(opening::join).hasMessageContaining("free disk space");
    assertThat(outcome.join()).isInstanceOf(Committed.class);
    assertRecovery();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void kafkaTransactionsWriteIsRetriedUntilSpaceReturns(boolean areControllersFull) {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    InitProducerIdResponseData epoch = client.initializeProducer(TRANSACTIONAL_ID);
    fillDisks(
        (areControllersFull ? scenario.cluster.controllers : scenario.cluster.brokers)
            .subList(0, 2));
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(scenario.cluster.brokers)
        .map(broker -> client.callNode(broker, createProduce(epoch)))
        .contains(Errors.NOT_ENOUGH_REPLICAS)
        .isSubsetOf(Errors.NOT_ENOUGH_REPLICAS, Errors.NOT_LEADER_OR_FOLLOWER);

    scenario.cluster.nodes.forEach(node -> node.disk.clearFaults());
    assertThat(sendBatch(client, epoch)).isEqualTo(Errors.NONE);
    assertThat(client.endTransaction(TRANSACTIONAL_ID, epoch, /* isCommit= */ true))
        .isEqualTo(Errors.NONE);
  }

  /** A two-phase producer such as Flink cannot write the acknowledged records again. */
  @Test
  void kafkaTransactionWithAcknowledgedWritesCommitsWhenSpaceReturns() {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    InitProducerIdResponseData epoch = client.initializeProducer(TRANSACTIONAL_ID);
    assertThat(sendBatch(client, epoch)).isEqualTo(Errors.NONE);
    fillDisks(scenario.cluster.controllers.subList(0, 2));
    scenario.runFor(Duration.ofSeconds(1));

    var commit =
        new EndTxnRequestData()
            .setTransactionalId(TRANSACTIONAL_ID)
            .setProducerId(epoch.producerId())
            .setProducerEpoch(epoch.producerEpoch())
            .setCommitted(true);
    for (int count = 0; count < 2; count++) {
      assertThat(client.callNode(scenario.cluster.brokers.get(0), commit).exception())
          .isInstanceOf(RetriableException.class);
    }

    scenario.cluster.nodes.forEach(node -> node.disk.clearFaults());
    scenario.runFor(Duration.ofMillis(1_500));
    assertThat(client.endTransaction(TRANSACTIONAL_ID, epoch, /* isCommit= */ true))
        .isEqualTo(Errors.NONE);
  }

  @Test
  void fullControllerMinorityFailsNoKafkaTransaction() {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    InitProducerIdResponseData epoch = client.initializeProducer(TRANSACTIONAL_ID);
    int shard = Shards.getHomeShard(TRANSACTIONAL_ID, scenario.cluster.plan.shardCount());
    fillDisks(List.of(scenario.cluster.findLeader(GroupIds.getShardGroupId(shard))));

    for (int count = 0; count < 100; count++) {
      assertThat(sendBatch(client, epoch)).isEqualTo(Errors.NONE);
      assertThat(client.endTransaction(TRANSACTIONAL_ID, epoch, /* isCommit= */ true))
          .isEqualTo(Errors.NONE);
      epoch.setProducerEpoch((short) (epoch.producerEpoch() + 1));
      scenario.runFor(Duration.ofMillis(20));
    }
  }

  @Test
  void drainAvoidsAFullBroker() {
    Scenario larger = Scenario.startCluster(3, 6, 3);
    int drainedId = larger.cluster.brokers.get(0).getNodeId();
    fillDisks(List.of(larger.cluster.brokers.get(3)));
    larger.runFor(Duration.ofSeconds(5));

    larger.performOperation(new AdminOperation.DrainBroker(drainedId, /* draining= */ true));
    larger.runFor(Duration.ofMinutes(1));

    assertThat(larger.cluster.getMetadata().getPartitions())
        .allSatisfy(partition -> assertThat(partition.replicaNodeIds()).doesNotContain(drainedId));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movesReplicasFromFullBrokersToEmptyOnes(boolean isDrain) {
    Scenario larger = Scenario.startCluster(3, 6, 3);
    List<SimulatedNode> emptyBrokers = larger.cluster.brokers.subList(3, 6);
    for (boolean isDraining : List.of(true, false)) {
      for (SimulatedNode broker : emptyBrokers) {
        larger.performOperation(new AdminOperation.DrainBroker(broker.getNodeId(), isDraining));
      }
      larger.runFor(Duration.ofMinutes(1));
    }
    // The disk that fills first misses the last writes.
    fillDisks(larger.cluster.brokers.subList(2, 3));
    larger.runFor(Duration.ofSeconds(5));
    larger.commitTransaction(larger.openProducer());
    fillDisks(larger.cluster.brokers.subList(0, 3));
    larger.runFor(Duration.ofSeconds(5));
    int fullId = larger.cluster.brokers.get(0).getNodeId();

    larger.performOperation(
        isDrain
            ? new AdminOperation.DrainBroker(fullId, /* draining= */ true)
            : new AdminOperation.Rebalance(/* enabled= */ true));
    larger.runFor(Duration.ofMinutes(2));

    assertThat(larger.cluster.getMetadata().isRebalancing()).isFalse();
    assertThat(larger.cluster.getMetadata().getPartitions())
        .noneMatch(partition -> partition.isReassigning())
        .anySatisfy(partition -> assertThat(partition.replicaNodeIds()).doesNotContain(fullId));
    larger.cluster.nodes.forEach(node -> node.disk.clearFaults());
    larger.checkPromises();
  }

  @Test
  void drainOfAFailedDestinationReturnsItsMovesToTheFullSource() {
    Scenario larger = Scenario.startCluster(3, 4, 3);
    int sourceId = larger.cluster.brokers.get(0).getNodeId();
    SimulatedNode destination = larger.cluster.brokers.get(3);
    int destinationId = destination.getNodeId();
    larger.performOperation(new AdminOperation.DrainBroker(destinationId, /* draining= */ true));
    larger.runFor(Duration.ofSeconds(30));
    larger.performOperation(new AdminOperation.DrainBroker(destinationId, /* draining= */ false));
    fillDisks(larger.cluster.brokers.subList(0, 1));
    larger.runFor(Duration.ofSeconds(5));
    larger.performOperation(new AdminOperation.DrainBroker(sourceId, /* draining= */ true));
    larger.waitUntil(
        Duration.ofSeconds(10),
        () ->
            larger.cluster.getMetadata().getPartitions().stream()
                .anyMatch(partition -> partition.isReassigning()));
    destination.killProcess();

    larger.performOperation(new AdminOperation.DrainBroker(sourceId, /* draining= */ false));
    larger.performOperation(new AdminOperation.DrainBroker(destinationId, /* draining= */ true));
    larger.runFor(Duration.ofMinutes(1));

    assertThat(larger.cluster.getMetadata().getPartitions())
        .allSatisfy(
            partition -> assertThat(partition.replicaNodeIds()).doesNotContain(destinationId));
  }

  @Test
  @ExpectedToFail(
      value = "full-replica-blocks-drain-with-two-replicas: the targets would refuse writes",
      withExceptions = MultipleFailuresError.class)
  void drainWithTwoReplicasEndsWhileTheOtherReplicasDiskIsFull() {
    Scenario larger = startDrainBesideAFullReplica();

    var actual = listReplicaIds(larger);
    assertAll(() -> assertThat(actual).doesNotContain(larger.cluster.brokers.get(0).getNodeId()));
  }

  @Test
  void healthNamesTheBrokerWhoseDrainWaits() {
    Scenario larger = startDrainBesideAFullReplica();
    int drainedId = larger.cluster.brokers.get(0).getNodeId();
    assertThat(listReplicaIds(larger)).contains(drainedId);

    List<Problem> problems = HealthSurveyTest.findProblems(larger);

    assertThat(problems)
        .filteredOn(problem -> problem.kind() == Problem.Kind.DRAIN_INCOMPLETE)
        .extracting(Problem::nodeId)
        .containsExactly(drainedId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void drainWithTwoReplicasAcceptsWritesAndEndsOnceTheFullBrokerHasSpaceOrIsDrained(
      boolean addsSpace) {
    Scenario larger = startDrainBesideAFullReplica();
    OutcomeClients clients = new OutcomeClients(larger);
    clients.commitNewKey(clients.openProducer(null), "order");

    SimulatedNode fullBroker = larger.cluster.brokers.get(1);
    if (addsSpace) {
      fullBroker.disk.clearFaults();
    } else {
      larger.performOperation(
          new AdminOperation.DrainBroker(fullBroker.getNodeId(), /* draining= */ true));
    }
    larger.runFor(Duration.ofMinutes(1));

    assertThat(listReplicaIds(larger))
        .hasSize(2)
        .doesNotContain(larger.cluster.brokers.get(0).getNodeId());
  }

  @Test
  void rebalanceAvoidsAFullBroker() {
    Scenario larger = Scenario.startCluster(3, 6, 3);
    SimulatedNode emptied = larger.cluster.brokers.get(0);
    larger.performOperation(
        new AdminOperation.DrainBroker(emptied.getNodeId(), /* draining= */ true));
    larger.runFor(Duration.ofSeconds(30));
    larger.performOperation(
        new AdminOperation.DrainBroker(emptied.getNodeId(), /* draining= */ false));
    fillDisks(List.of(emptied));
    larger.runFor(Duration.ofSeconds(5));

    larger.performOperation(new AdminOperation.Rebalance(/* enabled= */ true));
    larger.runFor(Duration.ofMinutes(1));

    assertThat(larger.cluster.getMetadata().isRebalancing()).isFalse();
  }

  /** Drains broker 0 for a minute. It shares the partition of "outcomes" with the full broker 1. */
  private static Scenario startDrainBesideAFullReplica() {
    Scenario larger = Scenario.startCluster(3, 5, 1);
    SimulatedNode drainedBroker = larger.cluster.brokers.get(0);
    SimulatedNode fullBroker = larger.cluster.brokers.get(1);
    larger.performOperation(new AdminOperation.CreateTopic("outcomes", 1, 2, Map.of()));
    larger.performOperation(
        new AdminOperation.ReassignPartition(
            "outcomes", 0, new int[] {drainedBroker.getNodeId(), fullBroker.getNodeId()}));
    larger.runFor(Duration.ofSeconds(30));
    fillDisks(List.of(fullBroker));
    larger.runFor(Duration.ofSeconds(5));
    larger.performOperation(
        new AdminOperation.DrainBroker(drainedBroker.getNodeId(), /* draining= */ true));
    larger.runFor(Duration.ofMinutes(1));
    return larger;
  }

  private static int[] listReplicaIds(Scenario scenario) {
    ClusterMetadata metadata = scenario.cluster.getMetadata();
    return metadata.getPartition(metadata.getTopic("outcomes").groupIds()[0]).replicaNodeIds();
  }

  private static Errors sendBatch(BlockingKafkaClient client, InitProducerIdResponseData epoch) {
    return client.callLeader(PARTITION, createProduce(epoch));
  }

  private static ProduceRequestData createProduce(InitProducerIdResponseData epoch) {
    return createFirstProduce(
        TRANSACTIONAL_ID, epoch, PARTITION, new SimpleRecord(Topics.createValue(0, 0, 0)));
  }

  private void assertRecovery() {
    scenario.cluster.nodes.forEach(node -> node.disk.clearFaults());
    scenario.runFor(Duration.ofMillis(1_500));
    scenario.commitTransaction(producer);
    Resolver resolver = scenario.simulation.workload.resolvers.get(0);
    attempts.forEach(attempt -> CheckoutWorkload.resolveAttempt(resolver, attempt));
    scenario.waitUntil(Duration.ofSeconds(1), resolver::isIdle);
    scenario.checkPromises();
  }

  private static void fillDisks(List<SimulatedNode> nodes) {
    nodes.forEach(node -> node.disk.limitUsableBytes(USABLE_BYTES));
  }

  private List<SimulatedNode> listLeaders() {
    return scenario.cluster.getGroupIds().stream().map(scenario.cluster::findLeader).toList();
  }

  private CheckoutAttempt startCheckout(Api api) {
    CheckoutAttempt attempt = scenario.startCheckout(producer, api, Event.Intent.COMMIT);
    attempts.add(attempt);
    return attempt;
  }

  private Result runCheckout(Api api, Duration timeout) {
    CheckoutAttempt attempt = startCheckout(api);
    scenario.runFor(timeout);
    assertThat(attempt.isPending()).isFalse();
    return attempt.getProducerResult();
  }
}
