package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.FinalOutcome;
import io.verdict.client.RefusedException;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.metadata.AdminOperation.DrainBroker;
import io.verdict.protocol.transaction.Handle;
import io.verdict.server.raft.Replica;
import io.verdict.server.recovery.plan.Findings;
import io.verdict.server.recovery.plan.RecoveryPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Backup, restore and recovery under load, with random orders of stopping and starting. */
class RandomLossTest {
  private static final int SEED_COUNT = Integer.getInteger("loss.seed.count", 8);

  private final Scenario scenario = Scenario.startCluster(3, 4, 1);
  private final SimulatedCluster cluster = scenario.cluster;
  private final OutcomeClients operator = new OutcomeClients(scenario);
  private final List<Handle> handles = new ArrayList<>();

  /** Whether the first final answer for each handle was a commit. */
  private final Map<Handle, Boolean> answers = new LinkedHashMap<>();

  private Random random;
  private int keyCount;

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @BeforeEach
  void createTopic() {
    operator.createTopic();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoreChangesNoAnswer(int seed) throws IOException {
    random = new Random(new SplittableRandom(seed).nextLong());
    stopUnderLoad(cluster.nodes);
    List<Handle> committedBeforeBackup = answers.keySet().stream().filter(answers::get).toList();
    ClusterCopy backup = ClusterCopy.createBackup(scenario, operator.getNow());
    startInRandomOrder(cluster.nodes);
    assertThat(resolveHandles()).containsAll(handles);
    changeMetadata();
    List<Long> directoryIds = listDirectoryIds();
    stopUnderLoad(cluster.nodes);

    // In half of the runs, one node returns from the abandoned history.
    backup.replaceDisks(shuffleNodes(cluster.nodes).stream().skip(random.nextInt(2)).toList());
    startInRandomOrder(cluster.nodes);

    assertThat(resolveHandles()).containsAll(committedBeforeBackup);
    assertThat(listDirectoryIds()).isEqualTo(directoryIds);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoveryChangesNoAnswer(int seed) throws IOException {
    checkRecovery(seed, this::changeMetadata);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoveryChangesNoAnswerAfterALostTopicDeletion(int seed) throws IOException {
    operator.waitFor(operator.admin.createTopicAsync("deleted", 1, Map.of()));
    checkRecovery(
        seed,
        () -> {
          operator.waitFor(operator.admin.deleteTopicAsync("deleted"));
          changeMetadata();
        });
  }

  private void checkRecovery(int seed, Runnable lostChanges) throws IOException {
    random = new Random(new SplittableRandom(seed).nextLong());
    List<SimulatedNode> lostNodes = stopUnderLoad(cluster.controllers);
    // The first controller to stop lags, and the last one may have uncommitted entries.
    lostNodes.remove(random.nextBoolean() ? 0 : 2);
    startInRandomOrder(lostNodes);
    assertThat(resolveHandles()).containsAll(handles);
    lostChanges.run();
    stopUnderLoad(lostNodes);
    Map<Integer, Long> appliedIndexes = new TreeMap<>();
    cluster
        .getMetadata()
        .getPartitions()
        .forEach(
            partition ->
                appliedIndexes.put(partition.groupId(), getAppliedIndex(partition.groupId())));

    lostNodes.forEach(SimulatedNode::eraseDisk);
    scenario.simulation.monitor.resetHistory();
    RecoveryPlan plan = new SimulatedRecovery(scenario).applyPlan(List.of());
    startInRandomOrder(cluster.nodes);

    resolveHandles();
    checkDeliveries(plan.findings());
    appliedIndexes.forEach(
        (groupId, index) -> assertThat(getAppliedIndex(groupId)).isGreaterThanOrEqualTo(index));
  }

  /** No partition has lost a disk, so each commit is either delivered or listed. */
  private void checkDeliveries(Findings findings) {
    scenario.runFor(Duration.ofSeconds(20));
    List<String> deliveredHandles =
        operator.readValues(cluster.getMetadata().getTopic("outcomes").groupIds()[0]);
    List<String> listedHandles =
        findings.undeliveredBatches().stream().map(Findings.UndeliveredBatch::handle).toList();
    assertThat(deliveredHandles).doesNotHaveDuplicates().noneMatch(listedHandles::contains);
    answers.forEach(
        (handle, isCommitted) ->
            assertThat(deliveredHandles.contains(handle.toString()))
                .as("%s is delivered", handle)
                .isEqualTo(isCommitted && !listedHandles.contains(handle.toString())));
  }

  /** Returns {@code nodes} in the order in which they stopped. */
  private List<SimulatedNode> stopUnderLoad(List<SimulatedNode> nodes) {
    OutcomeClients application = new OutcomeClients(scenario);
    var producer = application.openProducer(null);
    commitTransactions(producer, 30);
    List<SimulatedNode> stoppedNodes = shuffleNodes(nodes);
    for (SimulatedNode node : stoppedNodes) {
      node.killProcess();
      commitTransactions(producer, random.nextInt(20));
    }
    application.killProcess();
    return stoppedNodes;
  }

  private void commitTransactions(VerdictProducer<String, String> producer, int transactionCount) {
    for (int count = 0; count < transactionCount; count++) {
      try {
        Transaction transaction = producer.beginTransaction("order-" + keyCount++, null);
        handles.add(transaction.getHandle());
        producer.sendRecord(
            transaction, new ProducerRecord<>("outcomes", transaction.getHandle().toString()));
        scenario.context.handleCompletion(
            producer.commitTransactionAsync(transaction),
            (outcome, failure) -> {
              if (outcome instanceof FinalOutcome answer) {
                recordAnswer(transaction.getHandle(), answer);
              }
            });
      } catch (RefusedException expected) {
        // The stopped nodes were a majority.
      }
      scenario.runFor(Duration.ofNanos(random.nextLong(5_000_000)));
    }
  }

  /** Returns the handles that get a final answer. All others must be reported as lost. */
  private Set<Handle> resolveHandles() {
    OutcomeClients resolver = new OutcomeClients(scenario);
    Set<Handle> answeredHandles = new HashSet<>();
    for (Handle handle : handles) {
      var outcome = resolver.admin.resolveOutcomeAsync(handle);
      scenario.waitUntil(Duration.ofSeconds(30), outcome::isDone);
      if (outcome.isCompletedExceptionally()) {
        resolver.assertError(outcome, ErrorCode.OUTCOME_LOST);
      } else {
        recordAnswer(handle, outcome.join());
        answeredHandles.add(handle);
      }
    }
    resolver.killProcess();
    return answeredHandles;
  }

  private void recordAnswer(Handle handle, FinalOutcome outcome) {
    boolean isCommitted = outcome instanceof Committed;
    assertThat(answers.computeIfAbsent(handle, unused -> isCommitted))
        .as("the first answer for %s was a commit", handle)
        .isEqualTo(isCommitted);
  }

  private void changeMetadata() {
    operator.waitFor(operator.admin.createTopicAsync("later", 1, Map.of()));
    scenario.performOperation(
        new DrainBroker(shuffleNodes(cluster.brokers).get(0).getNodeId(), true));
    scenario.runFor(Duration.ofMillis(random.nextInt(3_000)));
  }

  private void startInRandomOrder(List<SimulatedNode> nodes) {
    for (SimulatedNode node : shuffleNodes(nodes)) {
      node.startProcess();
      scenario.runFor(Duration.ofMillis(random.nextInt(2_000)));
    }
    scenario.runFor(Duration.ofSeconds(5));
  }

  private List<SimulatedNode> shuffleNodes(List<SimulatedNode> nodes) {
    List<SimulatedNode> shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  private long getAppliedIndex(int groupId) {
    return cluster.brokers.stream()
        .map(node -> node.findReplica(groupId))
        .filter(Objects::nonNull)
        .mapToLong(Replica::getAppliedIndex)
        .max()
        .orElse(0);
  }

  private List<Long> listDirectoryIds() {
    return cluster.nodes.stream().map(SimulatedNode::getDirectoryId).toList();
  }
}
