package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictProducer;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.MemoryUse;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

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
    scenario.runFor(ofMillis(200));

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

  private long getEndOffset(String topic) {
    int groupId = scenario.cluster.getMetadata().getTopic(topic).groupIds()[0];
    return scenario.cluster.findLeader(groupId).findPartition(groupId).getLogEndOffset();
  }
}
