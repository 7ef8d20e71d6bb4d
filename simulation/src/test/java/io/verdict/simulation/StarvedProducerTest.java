package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A producer's process gets no CPU from 100 ms before the timeout of an unanswered commit call. */
class StarvedProducerTest {
  @Test
  void answersInTimeAfterAShortStarvation() {
    assertThat(runCommitForTenSeconds(ofMillis(900))).isCompleted();
  }

  @Test
  @ExpectedToFail(
      value = "late-answers-without-cpu: the timeout leaves a margin of 1 s",
      withExceptions = MultipleFailuresError.class)
  void answersInTimeAfterALongStarvation() {
    var actual = runCommitForTenSeconds(ofMillis(1_500));
    assertAll(() -> assertThat(actual).isCompleted());
  }

  private static CompletableFuture<Outcome> runCommitForTenSeconds(Duration starvationDuration) {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    OutcomeClients clients = new OutcomeClients(scenario);
    clients.createTopic();
    VerdictProducer<String, String> producer = clients.openProducer(null);
    Transaction transaction = clients.flushTransaction(producer);
    scenario.cluster.controllers.forEach(node -> node.getProcess().pause());

    CompletableFuture<Outcome> commit = producer.commitTransactionAsync(transaction);
    scenario.runFor(ofMillis(8_900));
    clients.pauseProcess(starvationDuration);
    scenario.runFor(ofMillis(1_100));
    return commit;
  }
}
