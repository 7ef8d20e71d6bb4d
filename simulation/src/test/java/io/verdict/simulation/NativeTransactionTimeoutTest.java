package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.transaction.AbortReason;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A native transaction with the default timeout of 60 s stays open through an outage. */
class NativeTransactionTimeoutTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final OutcomeClients clients = new OutcomeClients(scenario);
  private final VerdictProducer<String, String> producer = clients.openProducer(null);

  @BeforeEach
  void createTopic() {
    clients.createTopic();
  }

  @Test
  void commitsAfterAnOutageWithinItsTimeout() {
    Transaction transaction = clients.flushTransaction(producer);
    stopMajority(scenario.cluster.controllers, ofSeconds(30));

    assertThat(commitTransaction(transaction)).isInstanceOf(Committed.class);
  }

  /** A limit: a producer cannot tell an outage from its own isolation, which must count. */
  @Test
  void commitsAfterALongOutageOnlyWithALongerTimeout() {
    var longTimeoutProducer =
        clients.openProducerWithSettings(Map.of("transaction.timeout.ms", 120_000));
    Transaction expiring = clients.flushTransaction(producer);
    Transaction surviving = clients.flushTransaction(longTimeoutProducer);
    stopMajority(scenario.cluster.controllers, ofSeconds(90));

    assertTimedOut(expiring);
    assertThat(clients.waitFor(longTimeoutProducer.commitTransactionAsync(surviving)))
        .isInstanceOf(Committed.class);
  }

  @Test
  void abortsAfterAPartitionOutageBeyondItsTimeout() {
    Transaction transaction = clients.flushTransaction(producer);
    stopMajority(scenario.cluster.brokers, ofSeconds(90));

    assertTimedOut(transaction);
  }

  @Test
  void abortsAfterAPauseOfEachControllerMajority() {
    Transaction transaction = clients.flushTransaction(producer);
    for (SimulatedNode survivor : scenario.cluster.controllers) {
      scenario.cluster.controllers.stream()
          .filter(controller -> controller != survivor)
          .forEach(controller -> controller.getProcess().pauseFor(ofSeconds(90)));
      scenario.runFor(ofSeconds(95));
    }

    assertTimedOut(transaction);
  }

  @Test
  void releasesReadersAfterAnOutageInWhichItsTimeoutElapsed() {
    Transaction transaction = clients.flushTransaction(producer);
    scenario.runFor(ofSeconds(40));
    assertThat(getLastStableOffset()).isZero();

    stopMajority(scenario.cluster.controllers, ofSeconds(90));

    assertThat(getLastStableOffset()).isPositive();
    assertTimedOut(transaction);
  }

  @Test
  void includesAnIsolationOfTheProducer() {
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, new ProducerRecord<>("outcomes", "order"));
    scenario.network.isolateHost("application");
    scenario.runFor(ofSeconds(40));
    scenario.network.healLinks();
    scenario.runFor(ofSeconds(40));

    assertTimedOut(transaction);
  }

  @Test
  void includesAPauseOfTheProducer() {
    Transaction transaction = producer.beginTransaction();
    clients.pauseProcess(ofSeconds(61));
    scenario.runFor(ofSeconds(65));

    assertTimedOut(transaction);
  }

  @Test
  void endsAWaitingFlushAtTheTimeout() {
    Transaction transaction = producer.beginTransaction();
    scenario.cluster.controllers.forEach(SimulatedNode::killProcess);
    producer.sendRecord(transaction, new ProducerRecord<>("outcomes", "order"));
    CompletableFuture<Void> flush = producer.flushTransactionAsync(transaction);
    scenario.runFor(ofSeconds(61));

    assertThat(flush).isCompletedExceptionally();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 55})
  void commitsInOneAttemptAfterAPauseOfAllControllers(int idleSeconds) {
    scenario.runFor(ofSeconds(idleSeconds));
    scenario.cluster.controllers.forEach(node -> node.getProcess().pauseFor(ofSeconds(100)));
    scenario.runFor(ofSeconds(105));

    assertCommitsInOneAttempt();
  }

  @Test
  void commitsInOneAttemptAfterAResponseWaitedForThePausedProducer() {
    for (int index = 0; index < 20; index++) {
      var unused = producer.commitTransactionAsync(producer.beginTransaction("key-" + index));
    }
    scenario.cluster.controllers.forEach(node -> node.getProcess().pauseFor(Duration.ofMillis(50)));
    scenario.runFor(Duration.ofMillis(10));
    clients.pauseProcess(ofSeconds(40));
    scenario.runFor(ofSeconds(45));

    assertCommitsInOneAttempt();
  }

  @Test
  @ExpectedToFail(
      value = "timed-out-transaction-commits: no node knows when the transaction began",
      withExceptions = MultipleFailuresError.class)
  void reportsAnUnsentTransactionAsAbortedAfterItsTimeout() {
    Transaction transaction = producer.beginTransaction();
    clients.killProcess();
    scenario.runFor(ofSeconds(75));
    OutcomeClients observer = new OutcomeClients(scenario);

    var actual = observer.waitFor(observer.admin.getStatusAsync(transaction.getHandle())).state();
    assertAll(() -> assertThat(actual).hasToString("ABORTED"));
  }

  private void assertCommitsInOneAttempt() {
    assertThat(clients.commitKey(producer, "order", null))
        .isInstanceOfSatisfying(
            Committed.class, committed -> assertThat(committed.attemptCount()).isOne());
  }

  private void stopMajority(List<SimulatedNode> nodes, Duration outageDuration) {
    List<SimulatedNode> majority = nodes.subList(0, 2);
    majority.forEach(SimulatedNode::killProcess);
    scenario.runFor(outageDuration);
    majority.forEach(SimulatedNode::startProcess);
    scenario.runFor(ofSeconds(10));
  }

  private long getLastStableOffset() {
    int groupId = scenario.cluster.getMetadata().getTopic("outcomes").groupIds()[0];
    return scenario.cluster.findLeader(groupId).findPartition(groupId).getLastStableOffset();
  }

  private void assertTimedOut(Transaction transaction) {
    assertThat(commitTransaction(transaction))
        .isInstanceOfSatisfying(
            Aborted.class,
            aborted -> assertThat(aborted.reason()).isEqualTo(AbortReason.TIMED_OUT));
    assertThat(clients.resolveHandle(transaction.getHandle())).isInstanceOf(Aborted.class);
  }

  private Outcome commitTransaction(Transaction transaction) {
    return clients.waitFor(producer.commitTransactionAsync(transaction));
  }
}
