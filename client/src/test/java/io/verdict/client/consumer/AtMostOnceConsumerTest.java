package io.verdict.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.client.MockVerdictProducer;
import io.verdict.client.Unknown;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.AbortReason;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AtMostOnceConsumerTest {
  private static final TopicPartition PARTITION = new TopicPartition("orders", 0);

  private final MockVerdictProducer<String, String> cluster = new MockVerdictProducer<>();
  private final MockConsumer<String, String> rangeStore = new MockConsumer<>("earliest");
  private final List<String> calls = new ArrayList<>();
  private final List<String> failingCalls = new ArrayList<>();
  private MockConsumer<String, String> source;

  @BeforeEach
  void assignRangeStore() {
    rangeStore.assign(List.of(PARTITION));
  }

  @Test
  void processesOnceAfterAClaimInDoubt() {
    cluster.dropNextCommitResponse();
    cluster.dropNextCommitRequest(Unknown.Reason.TIMED_OUT);
    cluster.failNextResolve(ErrorCode.NO_QUORUM);

    finishPoll(openConsumer(0, "a", "b"));

    assertThat(calls).containsExactly("process a", "process b");
  }

  @Test
  void doesNotProcessAfterADuplicateClaimInDoubt() {
    claimKey("a");
    cluster.dropNextCommitResponse();

    finishPoll(openConsumer(0, "a"));

    assertThat(calls).containsExactly("ALREADY_CLAIMED a");
  }

  @Test
  void reportsEachCause() {
    cluster.abortNextCommit(AbortReason.KEY_CLOSED);
    cluster.dropNextCommitRequest(Unknown.Reason.EXPIRED);
    failingCalls.add("process c");

    finishPoll(openConsumer(0, "a", "b", "c", "", "d", "d"));

    assertThat(calls)
        .containsExactly(
            "KEY_CLOSED a",
            "CLAIM_UNVERIFIABLE b",
            "process c",
            "PROCESSING_FAILED c",
            "INVALID_KEY ",
            "process d",
            "ALREADY_CLAIMED d");
  }

  @Test
  void commitsNoOffsetUntilTheReconciliationSucceeds() {
    claimKey("a");
    failingCalls.add("ALREADY_CLAIMED a");
    AtMostOnceConsumer<String, String> consumer = openConsumer(0, "a", "b");

    assertThatThrownBy(() -> finishPoll(consumer)).hasMessageContaining("offset 0 of orders-0");
    assertThat(source.committed(Set.of(PARTITION))).isEmpty();
    finishPoll(consumer);

    assertThat(calls).containsExactly("ALREADY_CLAIMED a", "process b", "ALREADY_CLAIMED a");
    assertThat(source.committed(Set.of(PARTITION)).get(PARTITION).offset()).isEqualTo(2);
  }

  @Test
  void replaysCompletedRecordsWithoutCalls() {
    finishPoll(openConsumer(0, "a", "b"));
    finishPoll(openConsumer(2, "c"));
    finishPoll(openConsumer(0, "a"));
    finishPoll(openConsumer(0, "a", "b", "c", "d"));

    assertThat(calls).containsExactly("process a", "process b", "process c", "process d");
  }

  @Test
  void reconcilesAClaimedRecordThatAnOffsetResetSkipped() {
    finishPoll(openConsumer(0, "a"));
    claimKey("b");
    finishPoll(openConsumer(2, "c"));
    finishPoll(openConsumer(1, "b", "c"));

    assertThat(calls).containsExactly("process a", "process c", "ALREADY_CLAIMED b");
  }

  @ParameterizedTest
  @CsvSource({"enable.auto.commit, true", "auto.offset.reset, latest"})
  void refusesAPropertyThatCouldSkipRecords(String name, String value) {
    assertThatThrownBy(
            () ->
                AtMostOnceConsumer.open(
                    Map.of("group.id", "charges", name, value),
                    List.of("orders"),
                    new Handler(),
                    Runnable::run))
        .hasMessageContaining(name);
  }

  private void claimKey(String key) {
    cluster.commitTransaction(cluster.beginTransaction(key));
  }

  private static void finishPoll(AtMostOnceConsumer<String, String> consumer) {
    assertThat(
            IntStream.range(0, 10).anyMatch(attempt -> consumer.processRecords(Duration.ZERO) > 0))
        .isTrue();
  }

  private AtMostOnceConsumer<String, String> openConsumer(long startOffset, String... keys) {
    source = new MockConsumer<>("earliest");
    var consumer =
        new AtMostOnceConsumer<>(
            source, rangeStore, cluster, cluster, List.of("orders"), new Handler(), Runnable::run);
    source.rebalance(List.of(PARTITION));
    source.seek(PARTITION, startOffset);
    for (int index = 0; index < keys.length; index++) {
      source.addRecord(new ConsumerRecord<>("orders", 0, startOffset + index, keys[index], ""));
    }
    return consumer;
  }

  private final class Handler implements RecordHandler<String, String> {
    @Override
    public String getIdempotencyKey(ConsumerRecord<String, String> record) {
      return record.key();
    }

    @Override
    public void processRecord(ConsumerRecord<String, String> record) throws IOException {
      recordCall("process " + record.key());
    }

    @Override
    public void reconcileRecord(ConsumerRecord<String, String> record, ReconciliationCause cause)
        throws IOException {
      recordCall(cause.reason() + " " + record.key());
    }

    private void recordCall(String call) throws IOException {
      calls.add(call);
      if (failingCalls.remove(call)) {
        throw new IOException("Injected");
      }
    }
  }
}
