package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.ToolRequests;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.LossMessage.DeclareKeyCutover;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a declared cutover, an unstored key from before it is neither committed nor closed. */
class KeyCutoverTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final OutcomeClients clients = new OutcomeClients(scenario);
  private VerdictProducer<String, String> producer;

  @BeforeEach
  void openProducer() {
    clients.createTopic();
    producer = clients.openProducer(null);
    scenario.runFor(Duration.ofSeconds(10));
  }

  /** The second cutover precedes the cluster's founding. */
  @ParameterizedTest
  @ValueSource(longs = {0, 86_400})
  void withholdsOnlyUnstoredDatedKeysFromBeforeIt(long cutoverAgeSeconds) {
    Instant cutover = clients.getNow().minusSeconds(cutoverAgeSeconds);
    Instant earlier = cutover.minusMillis(1);
    clients.commitNewKey(producer, "imported");
    assertThat(clients.commitKey(producer, "undeclared", earlier)).isInstanceOf(Committed.class);

    declareCutover(cutover);
    scenario.runFor(Duration.ofSeconds(2));
    for (String key : new String[] {"before-restart", "after-restart"}) {
      clients.assertWithheld(producer, key, earlier, ErrorCode.EXPIRED);
      assertThat(((Committed) clients.commitKey(producer, "imported", earlier)).duplicate())
          .isTrue();
      assertThat(clients.commitKey(producer, "new-" + key, clients.getNow()))
          .isInstanceOf(Committed.class);
      clients.commitNewKey(producer, key);
      restartFromSnapshots();
    }
  }

  /** The producer's log times precede the cutover, because it has been idle. */
  @Test
  void commitsANewKeyOfAnIdleProducerAtOnce() {
    Instant cutover = clients.getNow();
    declareCutover(cutover);
    scenario.runFor(Duration.ofSeconds(2));
    Instant creationTime = clients.getNow();

    assertThat(clients.commitKey(producer, "order", creationTime)).isInstanceOf(Committed.class);
    assertThat(clients.waitFor(clients.admin.lookupKeyAsync("unused")).coverage().horizon())
        .isBetween(cutover, cutover.plusSeconds(3));
  }

  /** The request states the age that the key had before the delay. */
  @Test
  void withholdsAKeyWhoseRequestIsDelayed() {
    Instant cutover = clients.getNow();
    declareCutover(cutover);
    scenario.runFor(Duration.ofSeconds(3));
    scenario.cluster.brokers.forEach(node -> node.getProcess().pauseFor(Duration.ofSeconds(3)));

    Transaction claim = producer.beginTransaction("order", cutover.minusMillis(1));
    assertThat(clients.waitFor(producer.commitTransactionAsync(claim)))
        .isNotInstanceOf(Committed.class);
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(clients.waitFor(clients.admin.lookupKeyAsync("order")).state())
        .isEqualTo(KeyState.NOT_FOUND);
  }

  @Test
  void keepsTheAnswerOfAKeyThatWasClosedBeforeIt() {
    Instant earlier = clients.getNow().minusSeconds(5);
    clients.waitFor(clients.admin.resolveKeyAsync("closed-before", earlier));

    declareCutover(clients.getNow());
    clients.waitFor(clients.admin.resolveKeyAsync("closed-after"));

    assertThat(clients.commitKey(producer, "closed-before", earlier)).isInstanceOf(Aborted.class);
    assertThat(clients.waitFor(clients.admin.lookupKeyAsync("closed-before", earlier)).state())
        .isEqualTo(KeyState.CLOSED);
    clients.assertWithheld(producer, "closed-after", earlier, ErrorCode.EXPIRED);
  }

  @Test
  void replacesAnEarlierDeclaration() {
    Instant creationTime = clients.getNow().minusSeconds(60);
    declareCutover(clients.getNow());

    declareCutover(creationTime.minusSeconds(60));

    assertThat(clients.commitKey(producer, "order", creationTime)).isInstanceOf(Committed.class);
  }

  @Test
  void delayedDeclarationDoesNotReplaceALaterOne() {
    Instant creationTime = clients.getNow().minusSeconds(60);
    Duration delay = Duration.ofSeconds(30);
    OutcomeClients abandoned = new OutcomeClients(scenario);
    SimulatedNetwork network = scenario.context.simulator.getNetwork();
    network.setInterceptor(
        (source, target, message) -> message instanceof DeclareKeyCutover ? delay.toNanos() : 0);
    var unused =
        new ToolRequests(abandoned.admin).declareKeyCutoverAsync(creationTime.minusSeconds(3_600));
    scenario.runFor(Duration.ofSeconds(1));
    network.setInterceptor((source, target, message) -> 0);
    abandoned.admin.close();

    declareCutover(clients.getNow());
    scenario.runFor(delay.multipliedBy(2));

    clients.assertWithheld(producer, "order", creationTime, ErrorCode.EXPIRED);
  }

  private void declareCutover(Instant time) {
    clients.waitFor(new ToolRequests(clients.admin).declareKeyCutoverAsync(time));
  }

  private void restartFromSnapshots() {
    scenario.runFor(Duration.ofSeconds(40));
    scenario.cluster.nodes.forEach(SimulatedNode::losePower);
    scenario.cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(5));
  }
}
