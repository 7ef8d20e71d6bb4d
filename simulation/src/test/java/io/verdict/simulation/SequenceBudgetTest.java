package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictProducer;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.MemoryUse;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Native producers on brokers that have memory for one producer's sequences in one partition. */
class SequenceBudgetTest {
  private final Scenario scenario = startCluster();
  private final VerdictProducer<byte[], byte[]> producer = scenario.openProducer().getClient();
  private int keyCount;

  @Test
  void newPartitionCommitsOnceTheIdleOneHasExpired() {
    assertThat(commitRecords("orders")).isInstanceOf(Committed.class);
    scenario.runFor(ofSeconds(5));

    assertThat(commitRecords("audit")).isInstanceOf(Committed.class);
  }

  @Test
  void producerContinuesAfterItsStateHasExpired() {
    assertThat(commitRecords("orders")).isInstanceOf(Committed.class);
    scenario.runFor(ofSeconds(5));

    assertThat(commitRecords("orders"))
        .isInstanceOfSatisfying(
            Committed.class, committed -> assertThat(committed.attemptCount()).isOne());
    assertThat(getEndOffset("orders")).isEqualTo(2);
  }

  @Test
  void fullBudgetStopsOnlyTheNewPartitionAndLetsItsRetryCommitOnce() {
    assertThat(commitRecords("orders")).isInstanceOf(Committed.class);
    // The leader of audit may follow orders, and charges its budget only once it applies the write.
    scenario.waitUntil(ofSeconds(1), () -> hasSequenceStateOnEveryReplica("orders"));

    CompletableFuture<Outcome> blocked = startCommit("blocked", "audit");
    for (int round = 0; round < 50; round++) {
      assertThat(commitRecords("orders")).isInstanceOf(Committed.class);
      scenario.runFor(ofMillis(200));
    }

    assertThat(blocked.getNow(null)).isInstanceOf(Unknown.class);
    assertThat(getEndOffset("audit")).isZero();
    scenario.runFor(ofSeconds(5));
    CompletableFuture<Outcome> retried = startCommit("blocked", "audit");
    scenario.waitUntil(ofMillis(500), retried::isDone);
    assertThat(retried.join()).isInstanceOf(Committed.class);
    assertThat(getEndOffset("audit")).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "sequence-state-exhausts-heap: a stock producer's state outlasts a full budget",
      withExceptions = MultipleFailuresError.class)
  void stockProducerWritesToANewPartitionOnceItsFormerOneIsIdle() {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    assertThat(sendFirstIdempotentBatch(client, "orders")).isEqualTo(Errors.NONE);
    scenario.runFor(ofSeconds(30));

    Errors error = sendFirstIdempotentBatch(client, "audit");

    assertAll(() -> assertThat(error).isEqualTo(Errors.NONE));
  }

  private Errors sendFirstIdempotentBatch(BlockingKafkaClient client, String topic) {
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE,
            /* producerId= */ 5,
            (short) 0,
            0,
            new SimpleRecord(Topics.createValue(0, 0, 0)));
    int groupId = scenario.cluster.getMetadata().getTopic(topic).groupIds()[0];
    return client.callNode(
        scenario.cluster.findLeader(groupId),
        KafkaRequests.createProduce(null, new TopicPartition(topic, 0), batch));
  }

  private static Scenario startCluster() {
    MemoryConfig memory = MemoryConfig.DEFAULT.withLimit(MemoryUse.SEQUENCES, 1);
    ClusterPlan plan = ClusterPlan.createDefault(3, 3, 1);
    return Scenario.startCluster(plan.withComponents(plan.components().withMemory(memory)));
  }

  private Outcome commitRecords(String... topics) {
    CompletableFuture<Outcome> outcome = startCommit("key-" + keyCount++, topics);
    scenario.waitUntil(ofMillis(500), outcome::isDone);
    return outcome.join();
  }

  private CompletableFuture<Outcome> startCommit(String key, String... topics) {
    return producer.commitRecordsAsync(
        key,
        Arrays.stream(topics)
            .map(
                topic ->
                    new ProducerRecord<byte[], byte[]>(topic, 0, null, Topics.createValue(0, 0, 0)))
            .toList());
  }

  private boolean hasSequenceStateOnEveryReplica(String topic) {
    int groupId = scenario.cluster.getMetadata().getTopic(topic).groupIds()[0];
    return scenario.cluster.getHosts(groupId).stream()
        .allMatch(node -> node.findPartition(groupId).getState().sequences.getSize() > 0);
  }

  private long getEndOffset(String topic) {
    int groupId = scenario.cluster.getMetadata().getTopic(topic).groupIds()[0];
    return scenario.cluster.findLeader(groupId).findPartition(groupId).getLogEndOffset();
  }
}
