package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of gateway must not look like the loss of the producer, whenever it happens. */
class GatewayChangeTest {
  private String gatewayHost = "";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAFlushedTransactionOpen(boolean pauses) {
    List<Outcome> outcomes = new ArrayList<>();
    for (int ageMillis = 0; ageMillis < 1_500; ageMillis += 130) {
      Scenario scenario = Scenario.startCluster(3, 6, 1);
      scenario.simulation.setInterceptor(
          (source, target, message) -> {
            gatewayHost = message instanceof Forward ? target : gatewayHost;
            return 0;
          });
      var client = scenario.openProducer().getClient();
      scenario.runFor(ofSeconds(3));
      Transaction open = client.beginTransaction();
      client.sendRecord(open, createRecord("orders"));
      scenario.waitUntil(ofSeconds(1), client.flushTransactionAsync(open)::isDone);
      scenario.runFor(ofMillis(ageMillis));
      String host = gatewayHost;
      if (pauses) {
        scenario.cluster.nodes.stream()
            .filter(node -> node.getHost().equals(host))
            .forEach(node -> node.getProcess().pauseFor(ofMillis(400)));
      } else {
        scenario.network.setSendDelay(host, ofMillis(200));
      }
      for (int index = 0; index < 150; index++) {
        var unused = client.commitRecordsAsync("key-" + index, List.of(createRecord("audit")));
        scenario.runFor(ofMillis(20));
      }
      CompletableFuture<Outcome> outcome = client.commitTransactionAsync(open);
      scenario.waitUntil(ofSeconds(10), outcome::isDone);
      outcomes.add(outcome.join());
    }
    assertThat(outcomes.stream().filter(outcome -> !(outcome instanceof Committed))).isEmpty();
  }

  private static ProducerRecord<byte[], byte[]> createRecord(String topic) {
    return new ProducerRecord<>(topic, 0, null, Topics.createValue(0, 0, 0));
  }

  /** The shard accepts a commit after a delay of 10 s, so only the gateway's check stops it. */
  @ParameterizedTest
  @ValueSource(ints = {10, 30})
  void resumedGatewayForwardsNoCommitThatOutlivedItsTimeout(int pauseSeconds) {
    assertDelayedCommitAborts(ofSeconds(pauseSeconds), /* pauses= */ true);
  }

  @Test
  void commitThatTheNetworkDelayedBeyondItsTimeoutAborts() {
    assertDelayedCommitAborts(ofSeconds(30), /* pauses= */ false);
  }

  @Test
  void delayedCommitAbortsAfterAnOpenThatWaitedForAQuorum() {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    SimulatedProcess process = scenario.context.simulator.startProcess("crashing", 1);
    OutcomeClients clients = new OutcomeClients(scenario);
    clients.createTopic();
    Map<String, Object> config = scenario.cluster.createClientConfig();
    config.put("transaction.timeout.ms", 5_000);
    config.put("max.block.ms", 60_000);
    List<SimulatedNode> majority = scenario.cluster.controllers.subList(0, 2);
    majority.forEach(SimulatedNode::killProcess);
    scenario.runFor(ofSeconds(5));
    var opening =
        VerdictProducer.openAsync(
            config, new StringSerializer(), new StringSerializer(), process.getLoops().get(0));
    scenario.runFor(ofSeconds(20));
    majority.forEach(SimulatedNode::startProcess);
    VerdictProducer<String, String> producer = clients.waitFor(opening);
    scenario.runFor(ofSeconds(5));
    Transaction delayed = producer.beginTransaction();
    scenario.network.setSendDelay("crashing", ofSeconds(22));
    var unused = producer.commitTransactionAsync(delayed);
    scenario.runFor(ofMillis(5));
    process.kill();

    scenario.runFor(ofSeconds(40));

    assertThat(clients.resolveHandle(delayed.getHandle())).isInstanceOf(Aborted.class);
  }

  private void assertDelayedCommitAborts(Duration delay, boolean pauses) {
    Scenario scenario = Scenario.startCluster(ClusterPlan.createDefault(3, 6, 1));
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          gatewayHost = message instanceof Forward ? target : gatewayHost;
          return 0;
        });
    SimulatedProcess process = scenario.context.simulator.startProcess("crashing", 1);
    OutcomeClients clients = new OutcomeClients(scenario);
    clients.createTopic();
    Map<String, Object> config = scenario.cluster.createClientConfig();
    config.put("transaction.timeout.ms", 5_000);
    VerdictProducer<String, String> producer =
        clients.waitFor(
            VerdictProducer.openAsync(
                config, new StringSerializer(), new StringSerializer(), process.getLoops().get(0)));
    scenario.runFor(ofSeconds(3));
    clients.commitNewKey(producer, "first");
    Transaction delayed = producer.beginTransaction();
    producer.sendRecord(delayed, new ProducerRecord<>("outcomes", "delayed"));
    String host = gatewayHost;
    if (pauses) {
      scenario.cluster.nodes.stream()
          .filter(node -> node.getHost().equals(host))
          .forEach(node -> node.getProcess().pauseFor(delay));
    } else {
      scenario.network.setSendDelay("crashing", delay);
    }
    var unused = producer.commitTransactionAsync(delayed);
    scenario.runFor(ofMillis(5));
    process.kill();

    scenario.runFor(ofSeconds(40));

    assertThat(clients.resolveHandle(delayed.getHandle())).isInstanceOf(Aborted.class);
  }
}
