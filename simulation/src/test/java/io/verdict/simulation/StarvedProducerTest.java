package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictProducer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A producer's process gets no CPU from 100 ms before the timeout of an unanswered commit call. */
class StarvedProducerTest {
  @Test
  void answersInTimeAfterAShortStarvation() {
    assertThat(runCommitForTenSeconds(Map.of(), ofMillis(8_900), ofMillis(900))).isCompleted();
  }

  /** A limit: the default timeout leaves a margin of 1 s. */
  @Test
  void answersInTimeAfterALongStarvationOnlyWithALowerTimeout() {
    assertThat(runCommitForTenSeconds(Map.of(), ofMillis(8_900), ofMillis(1_500))).isNotDone();

    assertThat(
            runCommitForTenSeconds(
                Map.of("commit.timeout.ms", 8_000), ofMillis(7_900), ofMillis(1_500)))
        .isCompletedWithValueMatching(Unknown.class::isInstance);
  }

  private static CompletableFuture<Outcome> runCommitForTenSeconds(
      Map<String, Object> settings, Duration starvationStart, Duration starvationDuration) {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    OutcomeClients clients = new OutcomeClients(scenario);
    clients.createTopic();
    VerdictProducer<String, String> producer = clients.openProducerWithSettings(settings);
    Transaction transaction = clients.flushTransaction(producer);
    scenario.cluster.controllers.forEach(node -> node.getProcess().pause());

    CompletableFuture<Outcome> commit = producer.commitTransactionAsync(transaction);
    scenario.runFor(starvationStart);
    clients.pauseProcess(starvationDuration);
    scenario.runFor(Duration.ofSeconds(10).minus(starvationStart));
    return commit;
  }
}
