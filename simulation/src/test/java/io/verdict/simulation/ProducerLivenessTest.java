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
import io.verdict.protocol.message.ControllerMessage.TransferProgress;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private static final List<ProducerRecord<String, String>> LARGE_RECORDS =
      List.of(new ProducerRecord<>("outcomes", LARGE_VALUE));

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
    shareUplink(ofSeconds(transferSeconds));

    assertCommitsALargeRecord();
  }

  @Test
  void commitsARecordWhoseTransferTakesMostOfTheCommitTimeout() {
    limitUplink(ofSeconds(5));

    assertCommitsALargeRecord();
  }

  @Test
  void flushesAShortBacklogOnASlowUplink() {
    shareUplink(ofMillis(250));

    assertFlushesFourRecords(ofMillis(250));
  }

  @Test
  void flushesALongBacklogOnASlowUplink() {
    limitUplink(ofSeconds(4));

    assertFlushesFourRecords(ofSeconds(4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsALongBacklogOnceAndCommitsIt(boolean writesDirectly) {
    clients.waitFor(clients.admin.createTopicAsync("uploads", 3, Map.of()));
    for (int count = 0; count < (writesDirectly ? 100 : 1); count++) {
      clients.commitNewKey(producer, "order-" + count);
    }
    limitUplink(ofSeconds(4));
    List<Message> largeMessages = recordLargeMessages();
    Transaction transaction = clients.flushTransaction(producer);
    producer.sendRecord(transaction, new ProducerRecord<>("uploads", 0, "key", "small"));
    producer.sendRecord(transaction, new ProducerRecord<>("uploads", 1, "key", "small"));
    clients.waitFor(producer.flushTransactionAsync(transaction));
    for (int count = 0; count < 4; count++) {
      producer.sendRecord(transaction, new ProducerRecord<>("outcomes", LARGE_VALUE));
    }
    clients.waitFor(producer.flushTransactionAsync(transaction));

    assertCommits(transaction);
    assertThat(largeMessages.stream().map(message -> message instanceof Forward))
        .containsExactlyElementsOf(Collections.nCopies(4, !writesDirectly));
  }

  @Test
  void leavesAGatewayThatPausesDuringASlowTransfer() {
    List<String> gatewayHosts = new ArrayList<>();
    scenario.network.setInterceptor(
        (sourceHost, targetHost, message) -> {
          if (message instanceof TransferProgress) {
            gatewayHosts.add(sourceHost);
          }
          return 0;
        });
    limitUplink(ofSeconds(2));
    var outcome = producer.commitRecordsAsync("order", null, LARGE_RECORDS);
    scenario.runFor(ofSeconds(1));

    scenario.cluster.brokers.stream()
        .filter(broker -> gatewayHosts.contains(broker.getHost()))
        .forEach(broker -> broker.getProcess().pause());

    assertThat(clients.waitFor(outcome)).isInstanceOf(Committed.class);
    assertThat(Set.copyOf(gatewayHosts)).hasSize(2);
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
  private void assertFlushesFourRecords(Duration transferTime) {
    Transaction transaction = producer.beginTransaction();
    for (int count = 0; count < 4; count++) {
      producer.sendRecord(transaction, new ProducerRecord<>("outcomes", LARGE_VALUE));
    }
    CompletableFuture<Void> flushed = producer.flushTransactionAsync(transaction);
    scenario.runFor(transferTime.multipliedBy(12).plusSeconds(1));

    assertAll(() -> assertThat(flushed).isCompleted());
  }

  /** Each large record takes {@code transferTime}, and the nodes report its progress. */
  private void limitUplink(Duration transferTime) {
    scenario.network.setUplinkRate(
        "application", LARGE_VALUE.length() * 1_000L / transferTime.toMillis());
  }

  private List<Message> recordLargeMessages() {
    List<Message> messages = new ArrayList<>();
    scenario.network.setInterceptor(
        (sourceHost, targetHost, message) -> {
          if (isLargeRequest(sourceHost, message)) {
            messages.add(message);
          }
          return 0;
        });
    return messages;
  }

  /** As {@link #limitUplink} with nodes of release 0.4, which report no progress. */
  private void shareUplink(Duration transferTime) {
    AtomicLong transferEndNanos = new AtomicLong();
    delayLargeMessages(
        () -> {
          long nowNanos = scenario.context.simulator.getNowNanos();
          transferEndNanos.set(Math.max(transferEndNanos.get(), nowNanos) + transferTime.toNanos());
          return transferEndNanos.get() - nowNanos;
        });
  }

  private void assertCommitsALargeRecord() {
    var actual = clients.waitFor(producer.commitRecordsAsync("order", null, LARGE_RECORDS));
    assertAll(() -> assertThat(actual).isInstanceOf(Committed.class));
  }

  private void delayLargeMessages(LongSupplier delayNanos) {
    scenario.network.setInterceptor(
        (sourceHost, targetHost, message) ->
            isLargeRequest(sourceHost, message) ? delayNanos.getAsLong() : 0);
  }

  private static boolean isLargeRequest(String sourceHost, Message message) {
    return sourceHost.equals("application")
        && MessageCodec.INSTANCE.encode(message).length >= LARGE_VALUE.length();
  }

  private void assertCommits(Transaction transaction) {
    var outcome = clients.waitFor(producer.commitTransactionAsync(transaction));
    assertAll(() -> assertThat(outcome).isInstanceOf(Committed.class));
  }
}
