package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.Announcement;
import io.verdict.protocol.message.ControllerMessage.Leadership;
import io.verdict.protocol.message.GatewayMessage.GatewayStatus;
import io.verdict.protocol.message.RaftMessage.VoteResponse;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a producer accepts as evidence of a quorum, and what that costs the controllers. */
class QuorumLeaseTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedProducer producer = scenario.openProducer();

  @ParameterizedTest
  @ValueSource(classes = {Announcement.class, GatewayStatus.class})
  void announcementDelayedIntoAQuorumLossAdmitsNothing(Class<?> delayedType) {
    scenario.runFor(Duration.ofSeconds(1));
    scenario.network.setInterceptor(
        (source, target, message) ->
            delayedType.isInstance(message) ? Duration.ofMillis(3_600).toNanos() : 0);
    scenario.runFor(Duration.ofMillis(600));
    scenario.cluster.controllers.forEach(node -> node.getProcess().pause());
    scenario.runFor(Duration.ofMillis(2_400));

    for (int count = 0; count < 30; count++) {
      assertRefused();
      scenario.runFor(Duration.ofMillis(100));
    }
  }

  @Test
  void evidenceExpiresWhileTheProducerIsPaused() {
    producer.pauseProcess(Duration.ofSeconds(5));
    scenario.runFor(Duration.ofSeconds(1));
    scenario.cluster.controllers.forEach(node -> node.getProcess().pause());
    scenario.runFor(Duration.ofSeconds(4));

    for (int count = 0; count < 10; count++) {
      scenario.runFor(Duration.ofMillis(100));
      assertRefused();
    }
  }

  @Test
  void votesThatAPausedCandidateCountsLateAreOldEvidence() {
    List<String> candidateHosts = new ArrayList<>();
    scenario.network.setInterceptor(
        (source, target, message) -> {
          if (message instanceof VoteResponse vote
              && vote.granted()
              && !vote.preVote()
              && vote.groupId() == GroupIds.getShardGroupId(0)) {
            candidateHosts.add(target);
            return Duration.ofMillis(20).toNanos();
          }
          return 0;
        });
    scenario.deposeLeaders();
    scenario.context.simulator.runUntil(() -> !candidateHosts.isEmpty(), Duration.ofSeconds(5));
    scenario.runFor(Duration.ofMillis(10)); // The candidate syncs its own vote.
    List<SimulatedNode> voters = new ArrayList<>();
    for (SimulatedNode node : scenario.cluster.controllers) {
      if (node.getHost().equals(candidateHosts.get(0))) {
        node.getProcess().pauseFor(Duration.ofMillis(3_500));
      } else {
        voters.add(node);
      }
    }
    scenario.runFor(Duration.ofMillis(40));
    voters.forEach(node -> node.getProcess().pause());
    List<Leadership> leaderships = new ArrayList<>();
    scenario.network.setInterceptor(
        (source, target, message) -> {
          if (message instanceof Announcement announcement) {
            leaderships.addAll(announcement.leaderships());
          }
          return 0;
        });

    scenario.runFor(Duration.ofSeconds(5));

    assertThat(leaderships)
        .anyMatch(leadership -> leadership.groupId() == GroupIds.getShardGroupId(0))
        .allMatch(leadership -> leadership.quorumAgeMillis() >= 3_500);
  }

  @Test
  void controllersReceiveNoMoreMessagesWithMoreProducers() {
    int baseCount = countControllerMessages(20);

    assertThat(countControllerMessages(60)).isLessThan(baseCount * 105 / 100);
  }

  private int countControllerMessages(int addedProducerCount) {
    for (int count = 0; count < addedProducerCount; count++) {
      scenario.openProducer();
    }
    scenario.runFor(Duration.ofSeconds(1));
    List<String> hosts = scenario.cluster.controllers.stream().map(SimulatedNode::getHost).toList();
    AtomicInteger messageCount = new AtomicInteger();
    scenario.network.setInterceptor(
        (source, target, message) -> {
          messageCount.addAndGet(hosts.contains(target) ? 1 : 0);
          return 0;
        });
    scenario.runFor(Duration.ofSeconds(5));
    return messageCount.get();
  }

  private void assertRefused() {
    CheckoutAttempt attempt = scenario.startCheckout(producer, Api.TRANSACTION, Intent.COMMIT);
    scenario.runFor(Duration.ofMillis(1));
    assertThat(attempt.getProducerResult()).isEqualTo(Result.REFUSED);
  }
}
