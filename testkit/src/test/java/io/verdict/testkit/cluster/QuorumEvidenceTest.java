package io.verdict.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.ControllerMessage.Announcement;
import io.verdict.protocol.message.ControllerMessage.Poll;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.Result;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What a producer accepts as evidence of a quorum, and what that costs the controllers. */
class QuorumEvidenceTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedProducer producer = scenario.openProducer();
  private final String producerHost = producer.process.getHost();

  @Test
  void announcementDelayedIntoAQuorumLossAdmitsNothing() {
    scenario.runFor(Duration.ofSeconds(1));
    scenario.network.setInterceptor(
        (source, target, message) ->
            target.equals(producerHost) && message instanceof Announcement
                ? Duration.ofMillis(3_600).toNanos()
                : 0);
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
  void commitsReplaceMostPolls() {
    AtomicInteger messageCount = new AtomicInteger();
    scenario.network.setInterceptor(
        (source, target, message) -> {
          if ((source.equals(producerHost) && message instanceof Poll)
              || (target.equals(producerHost) && message instanceof Announcement)) {
            messageCount.incrementAndGet();
          }
          return 0;
        });
    scenario.runFor(Duration.ofSeconds(10));
    int idleCount = messageCount.getAndSet(0);

    for (int count = 0; count < 1_000; count++) {
      scenario.startCheckout(producer, Api.COMMIT_RECORDS, Intent.COMMIT);
      scenario.runFor(Duration.ofMillis(10));
    }

    assertThat(messageCount.get()).isLessThan(idleCount * 2 / 3);
  }

  private void assertRefused() {
    CheckoutAttempt attempt = scenario.startCheckout(producer, Api.TRANSACTION, Intent.COMMIT);
    scenario.runFor(Duration.ofMillis(1));
    assertThat(attempt.getProducerResult()).isEqualTo(Result.REFUSED);
  }
}
