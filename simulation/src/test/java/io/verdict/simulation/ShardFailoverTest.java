package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.GatewayMessage.WriteVote;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.RaftMessage.AppendResponse;
import io.verdict.protocol.message.RaftMessage.Suspicion;
import io.verdict.protocol.message.RaftMessage.Vote;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.simulation.CheckoutAttempt.Script;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.Result;
import io.verdict.testkit.simulator.SimulatedNetwork.Interceptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** The steps of a shard's failover, on a network on which each message takes 20 ms. */
class ShardFailoverTest {
  private static final int SHARD = GroupIds.getShardGroupId(0);
  private static final long HOP_MILLIS = 20;

  private final Scenario scenario =
      Scenario.startCluster(new ClusterPlan(5, 3, 0, 1, 1, ComponentConfigs.DEFAULT));
  private final SimulatedProducer producer = scenario.openProducer();
  private final SimulatedProducer otherProducer = scenario.openProducer();
  private final SimulatedNode leader = scenario.cluster.findLeader(SHARD);

  /** Gets the target host and the message. */
  private BiPredicate<String, Message> dropFilter = (target, message) -> false;

  ShardFailoverTest() {
    scenario.commitTransaction(producer);
    scenario.commitTransaction(otherProducer);
    scenario.simulation.setInterceptor(
        (source, target, message) -> dropFilter.test(target, message) ? Interceptor.DROP : 0);
    scenario.network.setDelay(ofMillis(HOP_MILLIS), ofMillis(HOP_MILLIS).plusNanos(1));
    scenario.runFor(ofSeconds(2));
  }

  @Test
  void pendingCommitSharesTheQuorumRoundOfTheFirstEntry() {
    dropFilter = (target, message) -> isForLeader(target) && message instanceof WriteVote;
    CheckoutAttempt attempt = startAttempt(createCheckout(), producer);
    long startNanos = scenario.context.getNowNanos();

    leader.killProcess();
    scenario.context.simulator.runUntil(() -> !attempt.isPending(), ofSeconds(1));

    // The close, the suspicions, the election, one quorum round, and the answer through a gateway.
    assertThat((scenario.context.getNowNanos() - startNanos) / 1_000_000)
        .isBetween(8 * HOP_MILLIS, 9 * HOP_MILLIS - 5);
    assertThat(attempt.getProducerResult()).isEqualTo(Result.COMMITTED);
  }

  @Test
  void backlogOfAFailoverNeedsNoFurtherRoundTrip() {
    dropFilter = (target, message) -> isForLeader(target) && message instanceof WriteVote;
    List<CheckoutAttempt> attempts = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      attempts.add(submitAttempt(createCheckout(), producer));
      attempts.add(submitAttempt(createCheckout(), otherProducer));
    }
    scenario.runFor(ofMillis(7 * HOP_MILLIS));
    // A successor's window is as small as that of an unused connection.
    leader.killProcess();
    scenario.runFor(ofMillis(9 * HOP_MILLIS - 5));

    assertThat(attempts).allMatch(attempt -> attempt.getProducerResult() == Result.COMMITTED);
  }

  @Test
  void electedLeaderRespectsAnInheritedCommitAndItsKey() {
    Checkout checkout = createCheckout();
    dropFilter = (target, message) -> isForLeader(target) && message instanceof AppendResponse;
    CheckoutAttempt inherited = startAttempt(checkout, producer);
    dropFilter =
        dropFilter.or((target, message) -> isForLeader(target) && message instanceof WriteVote);
    CheckoutAttempt duplicate = startAttempt(checkout, otherProducer);

    leader.killProcess();
    scenario.waitUntil(ofSeconds(1), () -> !inherited.isPending() && !duplicate.isPending());

    assertThat(inherited.getProducerResult()).isEqualTo(Result.COMMITTED);
    assertThat(duplicate.getProducerResult()).isEqualTo(Result.DUPLICATE_KEY);
    scenario.checkPromises();
  }

  @Test
  void electedLeaderDoesNotDecideAnInheritedCommitAgain() {
    dropFilter = (target, message) -> isForLeader(target) && message instanceof AppendResponse;
    CheckoutAttempt inherited = scenario.startCheckout(producer, Api.TRANSACTION, Intent.COMMIT);
    scenario.runFor(ofMillis(7 * HOP_MILLIS));
    assertThat(inherited.isPending()).isTrue();

    leader.killProcess();
    scenario.waitUntil(ofSeconds(1), () -> !inherited.isPending());

    assertThat(inherited.getProducerResult()).isEqualTo(Result.COMMITTED);
    scenario.checkPromises();
  }

  @Test
  void brokersReturnToTheLeaderIfACandidateReachesNoVoter() {
    ClusterView view = scenario.cluster.brokers.get(0).getLoops().get(0).context().cluster();
    dropFilter = (target, message) -> message instanceof Vote;
    leader.getProcess().pause();
    scenario.context.simulator.runUntil(
        () -> view.getLeaderId(SHARD) != leader.getNodeId(), ofSeconds(1));
    SimulatedNode candidate = scenario.cluster.nodes.get(view.getLeaderId(SHARD));
    dropFilter = dropFilter.or((target, message) -> message instanceof Suspicion);

    // The paused leader loses the candidate's new term with their connection.
    scenario.network.resetConnections(leader.getHost(), candidate.getHost());
    candidate.losePower();
    leader.getProcess().resume();
    scenario.runFor(ofMillis(520));

    assertThat(view.getLeaderId(SHARD)).isEqualTo(leader.getNodeId());
  }

  private boolean isForLeader(String targetHost) {
    return targetHost.equals(leader.getHost());
  }

  private Checkout createCheckout() {
    return scenario.simulation.workload.createCheckout(/* isKeyed= */ true);
  }

  /** Starts an attempt, and lets its votes reach the shard and its decision the followers. */
  private CheckoutAttempt startAttempt(Checkout checkout, SimulatedProducer owner) {
    CheckoutAttempt attempt = submitAttempt(checkout, owner);
    scenario.runFor(ofMillis(7 * HOP_MILLIS));
    assertThat(attempt.isPending()).isTrue();
    return attempt;
  }

  private CheckoutAttempt submitAttempt(Checkout checkout, SimulatedProducer owner) {
    Script script =
        new Script(
            Api.COMMIT_RECORDS,
            Intent.COMMIT,
            scenario.simulation.workload.listPermanentPartitions(),
            0,
            Duration.ZERO);
    CheckoutAttempt attempt =
        new CheckoutAttempt(scenario.context, checkout, owner, script, ended -> {});
    owner.getLoop().execute(attempt::startAttempt);
    return attempt;
  }
}
