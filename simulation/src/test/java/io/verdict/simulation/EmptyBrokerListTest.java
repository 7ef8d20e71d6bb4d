package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.metadata.BrokerMetadata;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** After a response without brokers, librdkafka's admin client asks again only on reconnecting. */
class EmptyBrokerListTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);

  @Test
  void disconnectsLibrdkafkaAfterAnsweringItsNextRequest() {
    stopBrokers();
    KafkaClientConnection connection = connectToController(/* isJava= */ false);

    assertThat(countListedBrokers(connection)).isZero();
    scenario.runFor(ofMillis(500));
    assertThat(connection.isClosed()).isFalse();
    assertThat(countListedBrokers(connection)).isZero();
    scenario.runFor(ofSeconds(2));
    assertThat(connection.isClosed()).isTrue();
  }

  @Test
  void keepsLibrdkafkaConnectedIfABrokerIsListed() {
    KafkaClientConnection connection = connectToController(/* isJava= */ false);

    assertThat(countListedBrokers(connection)).isEqualTo(3);
    scenario.runFor(ofSeconds(3));
    assertThat(connection.isClosed()).isFalse();
  }

  /** A kcat consumer exits once all its connections are closed. */
  @Test
  void keepsLibrdkafkaConnectedIfItRequestsACoordinator() {
    stopBrokers();
    KafkaClientConnection connection = connectToController(/* isJava= */ false);

    assertThat(countListedBrokers(connection)).isZero();
    scenario.runFor(ofMillis(1_100));
    assertThat(connection.isClosed()).isFalse();
    connection.sendRequest(
        new FindCoordinatorRequestData().setCoordinatorKeys(List.of("group")), response -> {});
    scenario.runFor(ofSeconds(5));
    assertThat(connection.isClosed()).isFalse();
    assertThat(countListedBrokers(connection)).isZero();
    scenario.runFor(ofSeconds(5));
    assertThat(connection.isClosed()).isFalse();
  }

  /** An admin client, unlike a consumer, sends nothing more. */
  @Test
  void disconnectsLibrdkafkaThatStopsRequestingACoordinator() {
    stopBrokers();
    KafkaClientConnection connection = connectToController(/* isJava= */ false);
    countListedBrokers(connection);

    connection.sendRequest(
        new FindCoordinatorRequestData().setCoordinatorKeys(List.of("group")), response -> {});
    scenario.runFor(ofSeconds(10));
    assertThat(connection.isClosed()).isFalse();
    scenario.cluster.brokers.forEach(SimulatedNode::startProcess);
    scenario.runFor(ofSeconds(5));

    assertThat(connection.isClosed()).isTrue();
  }

  @Test
  void keepsLibrdkafkaConnectedIfItRepeatsItsRequestsWhileTheBrokersReturn() {
    stopBrokers();
    KafkaClientConnection connection = connectToController(/* isJava= */ false);
    countListedBrokers(connection);

    scenario.cluster.brokers.forEach(SimulatedNode::startProcess);
    for (int second = 0; second < 6; second++) {
      connection.sendRequest(
          new FindCoordinatorRequestData().setCoordinatorKeys(List.of("group")), response -> {});
      scenario.runFor(ofSeconds(1));
    }
    assertThat(countListedBrokers(connection)).isEqualTo(3);
    scenario.runFor(ofSeconds(10));

    assertThat(connection.isClosed()).isFalse();
  }

  @Test
  void keepsTheJavaClientConnected() {
    stopBrokers();
    KafkaClientConnection connection = connectToController(/* isJava= */ true);

    assertThat(countListedBrokers(connection)).isZero();
    scenario.runFor(ofSeconds(3));
    assertThat(connection.isClosed()).isFalse();
  }

  private void stopBrokers() {
    scenario.cluster.brokers.forEach(SimulatedNode::killProcess);
    scenario.waitUntil(
        ofSeconds(30),
        () ->
            scenario.cluster.getMetadata().getBrokers().stream().noneMatch(BrokerMetadata::alive));
    scenario.runFor(ofSeconds(1));
  }

  private KafkaClientConnection connectToController(boolean isJava) {
    return new KafkaClientConnection(
        new KafkaProtocolClient(scenario.context, scenario.cluster, "kafka", isJava),
        scenario.cluster.controllers.get(0).config.listener());
  }

  private int countListedBrokers(KafkaClientConnection connection) {
    CompletableFuture<@Nullable AbstractResponse> response = new CompletableFuture<>();
    connection.sendRequest(new MetadataRequestData().setTopics(List.of()), response::complete);
    scenario.waitUntil(ofSeconds(5), response::isDone);
    return ((MetadataResponse) requireNonNull(response.join())).brokers().size();
  }
}
