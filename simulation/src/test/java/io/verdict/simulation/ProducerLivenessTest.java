package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.message.MessageCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A running native producer commits although a leader does not hear from it for a while. */
class ProducerLivenessTest {
  private static final int BURST_SIZE = 500;
  private static final String LARGE_VALUE = "x".repeat(1_000_000);

  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final OutcomeClients clients = new OutcomeClients(scenario);
  private final VerdictProducer<String, String> producer = clients.openProducer(null);

  @BeforeEach
  void createTopic() {
    clients.createTopic();
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1080, 1160, 1240, 1320})
  void commitsAfterAnIsolatedLeaderHasRejoined(int isolationStartMillis) {
    Transaction transaction = clients.flushTransaction(producer);
    scenario.runFor(ofMillis(isolationStartMillis));
    int groupId = scenario.cluster.getMetadata().getTopic("outcomes").groupIds()[0];
    scenario.network.isolateHost(scenario.cluster.findLeader(groupId).getHost());
    scenario.runFor(ofSeconds(4));
    scenario.network.healLinks();
    scenario.runFor(ofSeconds(10));

    assertCommits(transaction);
  }

  @Test
  @ExpectedToFail(
      value = "rejoining-majority-aborts-live-transactions: the leader waits only 2 s for a ping",
      withExceptions = MultipleFailuresError.class)
  void commitsIfThePingsConnectionRecoversAfterThoseOfTheReplicas() {
    Transaction transaction = clients.flushTransaction(producer);
    scenario.cluster.brokers.forEach(broker -> scenario.network.isolateHost(broker.getHost()));
    scenario.runFor(ofSeconds(4));
    scenario.network.healLinks();
    scenario.network.isolateHost("application");
    scenario.runFor(ofSeconds(3));
    scenario.network.healLinks();
    scenario.runFor(ofSeconds(10));

    assertCommits(transaction);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void commitsALargeRecordOnASlowUplink(int transferSeconds) {
    assertCommitsOnASharedUplink(ofSeconds(transferSeconds));
  }

  @Test
  @ExpectedToFail(
      value = "slow-uplink-causes-gateway-livelock: a change of gateway sends the record again",
      withExceptions = MultipleFailuresError.class)
  void commitsARecordWhoseTransferTakesMostOfTheCommitTimeout() {
    assertCommitsOnASharedUplink(ofSeconds(5));
  }

  @Test
  void flushesAShortBacklogOnASlowUplink() {
    assertFlushesOnASharedUplink(ofMillis(250));
  }

  @Test
  @ExpectedToFail(
      value = "slow-uplink-causes-gateway-livelock: a long backlog is resent repeatedly",
      withExceptions = MultipleFailuresError.class)
  void flushesALongBacklogOnASlowUplink() {
    assertFlushesOnASharedUplink(ofSeconds(4));
  }

  @Test
  void commitsWhilePingsWaitBehindTheWritesToAnotherPartition() {
    clients.waitFor(clients.admin.createTopicAsync("uploads", 3, Map.of()));
    scenario.runFor(ofSeconds(1));
    delayLargeMessages(ofSeconds(3)::toNanos);
    Transaction transaction = producer.beginTransaction();
    for (int partition = 0; partition < 3; partition++) {
      producer.sendRecord(transaction, new ProducerRecord<>("uploads", partition, "key", "small"));
    }
    clients.waitFor(producer.flushTransactionAsync(transaction));
    producer.sendRecord(transaction, new ProducerRecord<>("uploads", 0, "key", LARGE_VALUE));
    clients.waitFor(producer.flushTransactionAsync(transaction));

    assertCommits(transaction);
  }

  @Test
  void commitsABurstWhoseResponsesOccupyTheProducersEventLoopForOneSecond() {
    assertThat(commitBurst(ofSeconds(1))).hasOnlyElementsOfType(Committed.class);
  }

  @Test
  @ExpectedToFail(
      value = "saturated-event-loop-aborts-live-transactions: a busy event loop sends no pings",
      withExceptions = MultipleFailuresError.class)
  void commitsABurstWhoseResponsesOccupyTheProducersEventLoopForThreeSeconds() {
    var actual =
        commitBurst(ofSeconds(3)).stream()
            .filter(Aborted.class::isInstance)
            .map(outcome -> ((Aborted) outcome).reason().name())
            .distinct();
    assertAll(() -> assertThat(actual).doesNotContain("PRODUCER_LOST"));
  }

  /**
   * Flushes and commits {@link #BURST_SIZE} transactions at once. The producer's event loop needs
   * {@code processingTime} for the responses to their writes.
   */
  private List<Outcome> commitBurst(Duration processingTime) {
    clients.setMessageCost(processingTime.dividedBy(BURST_SIZE));
    List<CompletableFuture<Outcome>> commits = new ArrayList<>();
    for (int count = 0; count < BURST_SIZE; count++) {
      Transaction transaction = producer.beginTransaction();
      producer.sendRecord(transaction, new ProducerRecord<>("outcomes", "order"));
      commits.add(
          producer
              .flushTransactionAsync(transaction)
              .thenCompose(unused -> producer.commitTransactionAsync(transaction)));
    }
    return commits.stream().map(clients::waitFor).toList();
  }

  /** Allows three times the transfer time of four records, and 1 s more. */
  private void assertFlushesOnASharedUplink(Duration transferTime) {
    shareUplink(transferTime);
    Transaction transaction = producer.beginTransaction();
    for (int count = 0; count < 4; count++) {
      producer.sendRecord(transaction, new ProducerRecord<>("outcomes", LARGE_VALUE));
    }
    CompletableFuture<Void> flushed = producer.flushTransactionAsync(transaction);
    scenario.runFor(transferTime.multipliedBy(12).plusSeconds(1));

    assertAll(() -> assertThat(flushed).isCompleted());
  }

  /** Each copy of a record waits for the earlier ones, on any connection. */
  private void shareUplink(Duration transferTime) {
    AtomicLong transferEndNanos = new AtomicLong();
    delayLargeMessages(
        () -> {
          long nowNanos = scenario.context.simulator.getNowNanos();
          transferEndNanos.set(Math.max(transferEndNanos.get(), nowNanos) + transferTime.toNanos());
          return transferEndNanos.get() - nowNanos;
        });
  }

  private void assertCommitsOnASharedUplink(Duration transferTime) {
    shareUplink(transferTime);
    List<ProducerRecord<String, String>> records =
        List.of(new ProducerRecord<>("outcomes", LARGE_VALUE));

    var actual = clients.waitFor(producer.commitRecordsAsync("order", null, records));
    assertAll(() -> assertThat(actual).isInstanceOf(Committed.class));
  }

  private void delayLargeMessages(LongSupplier delayNanos) {
    scenario.network.setInterceptor(
        (sourceHost, targetHost, message) ->
            sourceHost.equals("application")
                    && MessageCodec.INSTANCE.encode(message).length >= LARGE_VALUE.length()
                ? delayNanos.getAsLong()
                : 0);
  }

  private void assertCommits(Transaction transaction) {
    var outcome = clients.waitFor(producer.commitTransactionAsync(transaction));
    assertAll(() -> assertThat(outcome).isInstanceOf(Committed.class));
  }
}
