package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.FinalOutcome;
import io.verdict.protocol.message.ControllerMessage.Ping;
import io.verdict.protocol.message.GatewayMessage.AttachProducer;
import io.verdict.protocol.message.GatewayMessage.ClientRequest;
import io.verdict.protocol.message.GatewayMessage.ClientResponse;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.protocol.message.GatewayMessage.ProbeGateway;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.message.GatewayMessage.WriteVote;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.Result;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The path of a producer through its gateway, in simulated time. */
class GatewayTest {
  private final Scenario scenario = Scenario.startCluster(3, 6, 1);
  private SimulatedProducer producer = scenario.openProducer();
  private String producerHost = producer.process.getHost();
  private final List<SentMessage> messages = new ArrayList<>();
  private Predicate<SentMessage> dropFilter = sent -> false;
  private String gatewayHost = "";

  private record SentMessage(String source, String target, Message message) {}

  @BeforeEach
  void warmUpConnections() {
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          SentMessage sent = new SentMessage(source, target, message);
          messages.add(sent);
          if (message instanceof Forward) {
            gatewayHost = target;
          }
          return dropFilter.test(sent) ? SimulatedNetwork.Interceptor.DROP : 0;
        });
    // At this rate, a producer connects to the leaders after about 20 checkouts.
    for (int count = 0; count < 25; count++) {
      measureCheckout();
      scenario.runFor(ofMillis(100));
    }
    messages.clear();
  }

  @AfterEach
  void checkPromises() {
    dropFilter = sent -> false;
    scenario.checkPromises();
  }

  @Test
  void commitsInOneRoundTripAndNeverContactsAController() {
    measureCheckout();
    scenario.runFor(ofSeconds(5));

    List<SentMessage> sent =
        messages.stream().filter(each -> each.source().equals(producerHost)).toList();
    assertThat(sent.stream().map(SentMessage::target).distinct())
        .hasSize(2)
        .isSubsetOf(scenario.cluster.brokers.stream().map(SimulatedNode::getHost).toList());
    assertThat(sent.stream().map(SentMessage::message).filter(Forward.class::isInstance))
        .isNotEmpty()
        .allMatch(
            forward ->
                MessageCodec.INSTANCE.decode(((Forward) forward).message())
                    instanceof RetriableWrite);
  }

  @Test
  void abortsWhileOneVoteIsMissing() {
    dropFilter = sent -> sent.message() instanceof WriteVote vote && vote.part().index() == 1;

    CheckoutAttempt attempt = scenario.startCheckout(producer, Api.TRANSACTION, Intent.COMMIT);
    scenario.waitUntil(ofSeconds(10), () -> !attempt.isPending());

    assertThat(attempt.getProducerResult()).isEqualTo(Result.ABORTED);
  }

  @Test
  void commitsAlthoughTheProducerPausesAfterItsRequest() {
    CheckoutAttempt attempt = scenario.startCheckout(producer, Api.TRANSACTION, Intent.COMMIT);
    scenario.context.simulator.runUntil(
        () -> messages.stream().anyMatch(sent -> sent.message() instanceof ClientRequest),
        ofSeconds(1));
    producer.pauseProcess(ofSeconds(5));
    scenario.runFor(ofMillis(50));

    CompletableFuture<FinalOutcome> outcome = scenario.resolveHandle(attempt);
    scenario.waitUntil(ofSeconds(2), outcome::isDone);

    assertThat(outcome.join()).isInstanceOf(Committed.class);
  }

  @Test
  void resendsALostRequestAfterTheShortestTimeout() {
    dropFilter = sent -> sent.message() instanceof WriteVote;
    scenario.context.simulator.schedule(ofMillis(100), () -> dropFilter = sent -> false);

    assertThat(measureCheckout()).isBetween(ofMillis(250), ofMillis(300));
  }

  @Test
  void learnsALostAnswerFromTheNextShardLeaderWithoutAResend() {
    dropFilter = sent -> sent.message() instanceof ClientResponse;
    CheckoutAttempt attempt = scenario.startCheckout(producer, Api.TRANSACTION, Intent.COMMIT);
    scenario.runFor(ofMillis(100));
    dropFilter = sent -> sent.message() instanceof Forward || sent.message() instanceof VotingWrite;
    scenario.runFor(ofMillis(500));
    assertThat(attempt.isPending()).isTrue();

    scenario.deposeLeaders();
    scenario.runFor(ofSeconds(1));

    assertThat(attempt.getProducerResult()).isEqualTo(Result.COMMITTED);
  }

  @Test
  void leavesAKilledGatewayAtOnce() {
    findGateway().killProcess();

    assertThat(measureGatewayChange()).isLessThan(ofMillis(50));
  }

  @Test
  void leavesAPausedGateway() {
    findGateway().getProcess().pauseFor(ofSeconds(5));

    assertThat(measureGatewayChange()).isLessThan(ofMillis(350));
  }

  @Test
  void probesMostlyOneGatewayAndNotForEachCommit() {
    for (int count = 0; count < 40; count++) {
      measureCheckout();
      scenario.runFor(ofMillis(250));
    }

    List<SentMessage> probes =
        messages.stream()
            .filter(
                sent ->
                    sent.source().equals(producerHost) && sent.message() instanceof ProbeGateway)
            .toList();
    assertThat(probes).hasSizeLessThan(25);
    assertThat(probes).filteredOn(sent -> !sent.target().equals(gatewayHost)).hasSizeBetween(1, 3);
  }

  @Test
  void leavesAPausedGatewayWhileIdle() {
    String pausedHost = gatewayHost;
    findGateway().getProcess().pauseFor(ofSeconds(5));
    scenario.runFor(ofMillis(1_300));
    scenario.startCheckout(producer, Api.COMMIT_RECORDS, Intent.COMMIT);
    scenario.runFor(ofMillis(10));

    assertThat(gatewayHost).isNotEqualTo(pausedHost);
  }

  @Test
  void leavesASlowGateway() {
    scenario.network.setSendDelay(gatewayHost, ofMillis(200));

    assertThat(measureGatewayChange()).isLessThan(ofMillis(1_300));
  }

  @Test
  void leavesAGatewayThatCannotReachAPartition() {
    String failedHost = gatewayHost;
    dropFilter =
        sent -> sent.source().equals(failedHost) && sent.message() instanceof ClientRequest;

    assertThat(measureCheckout()).isLessThan(ofMillis(550));
  }

  @Test
  void keepsItsGatewayUnderJitterAndItsOwnDelay() {
    scenario.network.setDelay(Duration.ZERO, ofMillis(50));
    for (int count = 0; count < 60; count++) {
      scenario.network.setSendDelay(producerHost, ofMillis(count < 30 ? 0 : 200));
      measureCheckout();
    }

    assertThat(messages).noneMatch(sent -> sent.message() instanceof AttachProducer);
  }

  @Test
  void commitsThroughAControllerIfItReachesNoBroker() {
    scenario.network.partitionHosts(
        List.of(producerHost),
        scenario.cluster.brokers.stream().map(SimulatedNode::getHost).toList());

    assertThat(measureCheckout()).isLessThan(ofSeconds(5));
  }

  @Test
  void writesDirectlyToLeadersAndFallsBackToTheGateway() {
    producer = scenario.openProducer();
    producerHost = producer.process.getHost();
    warmUpConnections();

    measureCheckout();
    assertThat(messages).noneMatch(sent -> sent.message() instanceof ClientRequest);

    dropFilter = sent -> sent.message() instanceof RetriableWrite;
    assertThat(measureCheckout()).isLessThan(ofMillis(300));
  }

  @Test
  void writesThroughTheGatewayOnceItsRateHasFallen() {
    producer = scenario.openProducer();
    producerHost = producer.process.getHost();
    warmUpConnections();
    scenario.runFor(ofSeconds(61));

    for (int count = 0; count < 15; count++) {
      measureCheckout();
      scenario.runFor(ofSeconds(2));
    }

    assertThat(messages)
        .noneMatch(
            sent -> sent.source().equals(producerHost) && sent.message() instanceof RetriableWrite);
  }

  @Test
  void resendsAllWritesOfASilentDirectConnection() {
    producer = scenario.openProducer();
    producerHost = producer.process.getHost();
    warmUpConnections();
    dropFilter =
        sent ->
            sent.source().equals(producerHost)
                && (sent.message() instanceof RetriableWrite || sent.message() instanceof Ping);

    List<CheckoutAttempt> attempts = startCheckouts(50);
    scenario.runFor(ofMillis(800));

    assertThat(attempts)
        .extracting(CheckoutAttempt::getProducerResult)
        .containsOnly(Result.COMMITTED);
  }

  @Test
  void changesItsGatewayOnceWhileEachActiveOneIsSlow() {
    String firstHost = gatewayHost;
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          gatewayHost = message instanceof Forward ? target : gatewayHost;
          boolean isDelayed = source.equals(gatewayHost) && target.equals(producerHost);
          return isDelayed ? ofMillis(200).toNanos() : 0;
        });
    measureGatewayChange();

    assertThat(gatewayHost).isNotEqualTo(firstHost);
    assertThat(measureGatewayChange()).isGreaterThanOrEqualTo(ofSeconds(5));
  }

  private List<CheckoutAttempt> startCheckouts(int checkoutCount) {
    return Stream.generate(
            () -> scenario.startCheckout(producer, Api.COMMIT_RECORDS, Intent.COMMIT))
        .limit(checkoutCount)
        .toList();
  }

  private SimulatedNode findGateway() {
    return scenario.cluster.nodes.stream()
        .filter(node -> node.getHost().equals(gatewayHost))
        .findAny()
        .orElseThrow();
  }

  private Duration measureGatewayChange() {
    String formerHost = gatewayHost;
    long startNanos = producer.getLoop().getMonotonicNanos();
    for (int count = 0; count < 500 && gatewayHost.equals(formerHost); count++) {
      scenario.startCheckout(producer, Api.COMMIT_RECORDS, Intent.COMMIT);
      scenario.runFor(ofMillis(10));
    }
    return Duration.ofNanos(producer.getLoop().getMonotonicNanos() - startNanos);
  }

  private Duration measureCheckout() {
    long startNanos = producer.getLoop().getMonotonicNanos();
    CheckoutAttempt attempt = scenario.startCheckout(producer, Api.COMMIT_RECORDS, Intent.COMMIT);
    scenario.context.simulator.runUntil(() -> !attempt.isPending(), ofSeconds(10));
    assertThat(attempt.getProducerResult()).isEqualTo(Result.COMMITTED);
    return Duration.ofNanos(producer.getLoop().getMonotonicNanos() - startNanos);
  }
}
