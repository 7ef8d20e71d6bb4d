package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.server.recovery.plan.RecoveryPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A partition continues from a replica that stopped while a transaction was deferred. */
class DeferralRecoveryTest {
  private static final String TOPIC = "outcomes";

  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedCluster cluster = scenario.cluster;
  private final OutcomeClients clients = new OutcomeClients(scenario);
  private VerdictProducer<String, String> slowProducer;
  private VerdictProducer<String, String> otherProducer;
  private Transaction slowTransaction;
  private SimulatedNode survivor;

  @BeforeEach
  void deferTransaction() {
    clients.createTopic();
    slowProducer = clients.openProducer(null);
    otherProducer = clients.openProducer(null);
    slowTransaction = slowProducer.beginTransaction();
    slowProducer.sendRecord(slowTransaction, new ProducerRecord<>(TOPIC, "slow"));
    clients.waitFor(slowProducer.flushTransactionAsync(slowTransaction));
    commitValue("other");
    scenario.runFor(Duration.ofSeconds(3));
    assertThat(readValues()).containsExactly("other");
    SimulatedNode leader = cluster.findLeader(BackupFixture.getGroupId(scenario, TOPIC));
    survivor = cluster.brokers.stream().filter(node -> !node.equals(leader)).findFirst().get();
  }

  @Test
  void listsTheRecordInsteadOfDeliveringItAgainIfItsCopyIsLost() throws IOException {
    survivor.killProcess();
    commitSlowTransaction();

    RecoveryPlan plan = recoverFromSurvivor();

    assertThat(readValues()).containsExactly("other", "new");
    assertThat(plan.listDroppedTransactions())
        .containsExactly(
            new RecoveryPlan.DroppedTransaction(
                slowTransaction.getHandle().toString(), BackupFixture.getGroupId(scenario, TOPIC)));
  }

  @Test
  void keepsACopyThatSurvives() throws IOException {
    commitSlowTransaction();
    survivor.killProcess();

    RecoveryPlan plan = recoverFromSurvivor();

    assertThat(readValues()).containsExactly("other", "slow", "new");
    assertThat(plan.listDroppedTransactions()).isEmpty();
  }

  private void commitSlowTransaction() {
    assertThat(clients.waitFor(slowProducer.commitTransactionAsync(slowTransaction)))
        .isInstanceOf(Committed.class);
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(readValues()).containsExactly("other", "slow");
  }

  private RecoveryPlan recoverFromSurvivor() throws IOException {
    cluster.brokers.stream()
        .filter(node -> !node.equals(survivor))
        .forEach(SimulatedNode::eraseDisk);
    RecoveryPlan plan = new SimulatedRecovery(scenario).applyPlan(List.of());
    cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(10));
    commitValue("new");
    scenario.runFor(Duration.ofSeconds(1));
    return plan;
  }

  private void commitValue(String value) {
    assertThat(
            clients.waitFor(
                otherProducer.commitRecordsAsync(
                    value, List.of(new ProducerRecord<>(TOPIC, value)))))
        .isInstanceOf(Committed.class);
  }

  private List<String> readValues() {
    return clients.readValues(BackupFixture.getGroupId(scenario, TOPIC));
  }
}
