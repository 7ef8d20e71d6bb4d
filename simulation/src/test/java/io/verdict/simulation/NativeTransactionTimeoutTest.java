package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A native transaction with the default timeout of 60 s stays open through a controller outage. */
class NativeTransactionTimeoutTest {
  @Test
  void commitsAfterAnOutageWithinItsTimeout() {
    assertThat(commitAfterOutage(ofSeconds(30))).isInstanceOf(Committed.class);
  }

  @Test
  @ExpectedToFail("outage-counts-towards-native-timeout: the producer's deadline is fixed")
  void commitsAfterAnOutageBeyondItsTimeout() {
    assertThat(commitAfterOutage(ofSeconds(90))).isInstanceOf(Committed.class);
  }

  private static Outcome commitAfterOutage(Duration outageDuration) {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    OutcomeClients clients = new OutcomeClients(scenario);
    clients.createTopic();
    VerdictProducer<String, String> producer = clients.openProducer(null);
    Transaction transaction = clients.flushTransaction(producer);
    List<SimulatedNode> majority = scenario.cluster.controllers.subList(0, 2);
    majority.forEach(SimulatedNode::killProcess);
    scenario.runFor(outageDuration);
    majority.forEach(SimulatedNode::startProcess);
    scenario.runFor(ofSeconds(10));
    return clients.waitFor(producer.commitTransactionAsync(transaction));
  }
}
