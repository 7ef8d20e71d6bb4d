package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.TransactionStatus;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.GatewayMessage.RelayRequest;
import io.verdict.protocol.message.GatewayMessage.RoutesChanged;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.testkit.history.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A producer whose gateway reaches its partition through a relay. */
class RelayTest {
  private static final int BROKER_COUNT = 9;

  private final Scenario scenario = Scenario.startCluster(createPlan());
  private final SimulatedProducer producer = scenario.openProducer();
  private final List<SentMessage> messages = new ArrayList<>();
  private int partition;
  private int groupId;
  private String relayHost = "";

  private record SentMessage(String target, Message message) {}

  @BeforeEach
  void findRelayedPartition() {
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          messages.add(new SentMessage(target, message));
          if (message instanceof RelayRequest request) {
            relayHost = target;
            groupId = request.groupIds()[0];
          }
          return 0;
        });
    for (int count = 0; count < 2 * BROKER_COUNT && relayHost.isEmpty(); count++) {
      partition = count % BROKER_COUNT;
      assertThat(commitTransaction(flushRecord())).isInstanceOf(Committed.class);
    }
    assertThat(relayHost).isNotEmpty();
    messages.clear();
  }

  @Test
  void pingsKeepAFlushedTransactionOpen() {
    Transaction transaction = flushRecord();
    scenario.runFor(ofSeconds(6));
    assertThat(commitTransaction(transaction)).isInstanceOf(Committed.class);
  }

  @Test
  void theLeaderLearnsAtOnceThatTheProducerHasDied() {
    Transaction transaction = flushRecord();
    producer.process.kill();
    scenario.runFor(ofMillis(700));
    var status =
        new Resolver(scenario.context, scenario.cluster, "resolver")
            .admin.getStatusAsync(transaction.getHandle());
    scenario.waitUntil(ofMillis(500), status::isDone);
    assertThat(status.join().state()).isEqualTo(TransactionStatus.State.ABORTED);
  }

  @Test
  void theProducerLearnsAtOnceThatTheRelayHasDied() {
    Transaction transaction = flushRecord();
    findRelay().getProcess().kill();
    scenario.runFor(ofMillis(20));
    assertThat(messages)
        .anyMatch(
            sent ->
                sent.target().equals(producer.process.getHost())
                    && sent.message() instanceof RoutesChanged routes
                    && IntStream.of(routes.groupIds()).anyMatch(id -> id == groupId));
    scenario.runFor(ofSeconds(4));
    assertThat(commitTransaction(transaction)).isInstanceOf(Committed.class);
  }

  @Test
  void aPausedRelayIsBypassed() {
    findRelay().getProcess().pauseFor(ofSeconds(10));
    assertThat(commitTransaction(flushRecord())).isInstanceOf(Committed.class);
  }

  @Test
  void manyProducersCommitInBothDirectionsWhileABrokerDies() {
    List<SimulatedProducer> producers = Stream.generate(scenario::openProducer).limit(20).toList();
    List<CheckoutAttempt> attempts = new ArrayList<>();
    for (int round = 0; round < 10; round++) {
      for (SimulatedProducer each : producers) {
        attempts.add(scenario.startCheckout(each, Event.Api.COMMIT_RECORDS, Event.Intent.COMMIT));
      }
      scenario.runFor(ofMillis(5));
    }
    findRelay().killProcess();
    scenario.waitUntil(ofSeconds(3), () -> attempts.stream().noneMatch(CheckoutAttempt::isPending));
    assertThat(attempts)
        .extracting(CheckoutAttempt::getProducerResult)
        .containsOnly(Event.Result.COMMITTED);
  }

  @Test
  void theProducerLearnsOfADemotionWithoutItsText() {
    // The controllers do not judge a broker in the 2 s after its registration.
    scenario.runFor(ofSeconds(2));
    SimulatedNode relay = findRelay();
    relay.getProcess().pauseFor(ofSeconds(10));
    scenario.runFor(ofMillis(600));
    assertThat(
            messages.stream()
                .filter(sent -> sent.target().equals(producer.process.getHost()))
                .map(SentMessage::message)
                .filter(MetadataUpdate.class::isInstance)
                .flatMap(
                    update ->
                        MetadataDelta.CODEC
                            .decode(((MetadataUpdate) update).delta())
                            .changes()
                            .stream()))
        .contains(
            new MetadataDelta.SetImpairments(
                List.of(
                    new Impairment(
                        relay.config.nodeId(), Impairment.Cause.UNRESPONSIVE, true, ""))));
  }

  private SimulatedNode findRelay() {
    return scenario.cluster.brokers.stream()
        .filter(node -> node.getHost().equals(relayHost))
        .findAny()
        .orElseThrow();
  }

  private Transaction flushRecord() {
    Transaction transaction = producer.getClient().beginTransaction();
    producer
        .getClient()
        .sendRecord(
            transaction,
            new ProducerRecord<>("orders", partition, null, Topics.createValue(0, 0, 0)));
    scenario.waitUntil(
        ofSeconds(1), producer.getClient().flushTransactionAsync(transaction)::isDone);
    return transaction;
  }

  private Outcome commitTransaction(Transaction transaction) {
    CompletableFuture<Outcome> outcome = producer.getClient().commitTransactionAsync(transaction);
    scenario.waitUntil(ofSeconds(1), outcome::isDone);
    return outcome.join();
  }

  private static ClusterPlan createPlan() {
    ComponentConfigs defaults = ClusterPlan.createDefault(1, 1, 1).components();
    return new ClusterPlan(
        1,
        BROKER_COUNT,
        0,
        1,
        BROKER_COUNT,
        defaults.withBroker(
            defaults
                .broker()
                .withSettings(
                    100,
                    defaults.broker().blockingTimeout(),
                    /* minRelayBrokerCount= */ BROKER_COUNT)));
  }
}
