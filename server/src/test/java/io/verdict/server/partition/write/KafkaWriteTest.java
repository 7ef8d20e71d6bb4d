package io.verdict.server.partition.write;

import static io.verdict.server.partition.BrokerFixture.GROUP_ID;
import static io.verdict.server.partition.BrokerFixture.createRecords;
import static io.verdict.server.partition.BrokerFixture.encodeText;
import static io.verdict.server.partition.BrokerFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.BrokerConfig;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.log.ControlEntry;
import io.verdict.server.partition.log.KeyedRecords;
import io.verdict.server.partition.log.PartitionState;
import io.verdict.server.partition.producer.ProducerEpoch;
import io.verdict.server.partition.producer.SequenceState;
import io.verdict.server.partition.producer.SequenceTable;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The writes of Kafka producers and of the group coordinator. */
class KafkaWriteTest {
  private BrokerFixture fixture = new BrokerFixture();
  private boolean recoversFromGap = true;

  private record Result(ErrorCode error, long baseOffset) {}

  @Test
  void plainBatchIsVisibleAtOnceAndNotDeduplicated() {
    assertThat(appendBatch(BrokerFixture.createBatch("a")))
        .isEqualTo(new Result(ErrorCode.NONE, 0));
    assertThat(appendBatch(BrokerFixture.createBatch("a")))
        .isEqualTo(new Result(ErrorCode.NONE, 1));
    assertThat(fixture.readValues()).containsExactly("a", "a");
  }

  @Test
  void idempotentBatchesFollowKafkaSequenceRules() {
    assertThat(appendIdempotent(0, 2, "c").error()).isEqualTo(ErrorCode.OUT_OF_ORDER_WRITE);
    assertThat(appendIdempotent(0, 0, "a", "b")).isEqualTo(new Result(ErrorCode.NONE, 0));
    assertThat(appendIdempotent(0, 3, "d").error()).isEqualTo(ErrorCode.OUT_OF_ORDER_WRITE);
    assertThat(appendIdempotent(0, 2, "c")).isEqualTo(new Result(ErrorCode.NONE, 2));
    fixture.changeLeader(1);
    assertThat(appendIdempotent(0, 2, "c")).isEqualTo(new Result(ErrorCode.NONE, 2));
    assertThat(appendIdempotent(0, 0, "a", "b")).isEqualTo(new Result(ErrorCode.NONE, 0));
    assertThat(appendIdempotent(1, 3, "d").error()).isEqualTo(ErrorCode.OUT_OF_ORDER_WRITE);
    assertThat(appendIdempotent(1, 0, "d")).isEqualTo(new Result(ErrorCode.NONE, 3));
    assertThat(appendIdempotent(0, 3, "e").error()).isEqualTo(ErrorCode.PRODUCER_FENCED);
    assertThat(fixture.readValues()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void refusesOtherRecordsUnderUsedSequences() {
    appendIdempotent(0, 0, "a", "b", "c");
    appendIdempotent(0, 3, "d");

    assertThat(
            List.of(
                appendIdempotent(0, 0, "a"),
                appendIdempotent(0, 1, "new"),
                appendIdempotent(0, 2, "c", "d"),
                appendIdempotent(0, 0, "a", "new", "c"),
                appendIdempotent(0, 3, "new")))
        .containsOnly(new Result(ErrorCode.OUT_OF_ORDER_WRITE, -1));
    assertThat(appendTransactional(0, 0, "e")).isEqualTo(new Result(ErrorCode.NONE, 4));
    assertThat(appendTransactional(0, 0, "new").error()).isEqualTo(ErrorCode.OUT_OF_ORDER_WRITE);
  }

  @Test
  void retryWithNewTimestampsReportsTheOriginalOffsetFromDisk() {
    appendBatch(BrokerFixture.createBatch("other"));
    appendIdempotent(0, 0, "a");
    for (int index = 0; index < 1_000; index++) {
      appendBatch(BrokerFixture.createBatch("other"));
    }
    appendIdempotent(0, 1, "b");
    fixture.restartAllNodes();

    SimpleRecord retried = new SimpleRecord(99, null, encodeText("a"));
    assertThat(
            appendBatch(
                toBytes(
                    MemoryRecords.withIdempotentRecords(
                        Compression.gzip().build(), 5, (short) 0, 0, retried))))
        .isEqualTo(new Result(ErrorCode.NONE, 1));
  }

  @Test
  void transactionKeepsItsRemainingTimeoutInSnapshots() {
    appendTransactional(0, 0, "a");
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      fixture.runForMillis(16_000);
      // These cause checkpoints, so that the recovery replays no entry with the timeout.
      for (int index = 0; index < 100; index++) {
        appendBatch(BrokerFixture.createBatch("x".repeat(10_000)));
      }
      fixture.restartAllNodes();
    }
    fixture.runForMillis(6_000);
    assertThat(fixture.shard.outcomes).isEmpty();

    fixture.runForMillis(12_000);
    assertThat(fixture.shard.abortReasons.values()).containsExactly(AbortReason.TIMED_OUT);
  }

  @Test
  void idempotentSequenceWrapsAround() {
    fixture
        .getLeader()
        .getState()
        .sequences
        .putState(~5L, new SequenceState(0, 0, Integer.MAX_VALUE, 0));
    assertThat(appendIdempotent(0, Integer.MAX_VALUE, "a", "b"))
        .isEqualTo(new Result(ErrorCode.NONE, 0));
    assertThat(appendIdempotent(0, 1, "c")).isEqualTo(new Result(ErrorCode.NONE, 2));
    assertThat(appendIdempotent(0, Integer.MAX_VALUE, "a", "b"))
        .isEqualTo(new Result(ErrorCode.NONE, 0));
  }

  @Test
  void fullPartitionExpiresIdleIdempotentProducersThroughLeaderChanges() {
    assertThat(appendIdempotent(0, 0, "a").error()).isEqualTo(ErrorCode.NONE);
    int limit = BrokerConfig.DEFAULT.maxProducers() / 2;
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      SequenceTable sequences =
          Objects.requireNonNull(fixture.nodes.get(nodeId).findPartition()).getState().sequences;
      for (long producerId = 100; producerId < 100 + limit; producerId++) {
        sequences.putState(~producerId, new SequenceState(0, 0, 1, 0));
      }
    }
    byte[] newProducerBatch =
        toBytes(
            MemoryRecords.withIdempotentRecords(
                Compression.NONE, 6, (short) 0, 0, createRecords("new")));
    assertThat(appendBatch(newProducerBatch).error()).isEqualTo(ErrorCode.OVERLOADED);

    for (int sequence = 1; sequence <= 5; sequence++) {
      fixture.changeLeader(sequence % 3);
      assertThat(appendIdempotent(0, sequence, "b").error()).isEqualTo(ErrorCode.NONE);
      fixture.runForMillis(Duration.ofMinutes(6).toMillis());
      assertThat(appendIdempotent(0, sequence, "b"))
          .as("a retry of the active producer")
          .isEqualTo(new Result(ErrorCode.NONE, sequence));
    }

    assertThat(fixture.getLeader().getState().sequences.getSize()).isEqualTo(1);
    assertThat(appendBatch(newProducerBatch)).isEqualTo(new Result(ErrorCode.NONE, 6));
  }

  @Test
  void expiredProducerContinuesItsSequenceOnlyIfItCannotRecoverFromGap() {
    appendIdempotent(0, 0, "a");
    fixture.getLeader().getState().dropProducer(new ProducerEpoch(~5L, 0));

    assertThat(appendIdempotent(0, 1, "b").error()).isEqualTo(ErrorCode.OUT_OF_ORDER_WRITE);
    recoversFromGap = false;
    assertThat(appendIdempotent(0, 1, "b")).isEqualTo(new Result(ErrorCode.NONE, 1));
    assertThat(appendIdempotent(0, 3, "d").error()).isEqualTo(ErrorCode.OUT_OF_ORDER_WRITE);
  }

  @Test
  void fewIdempotentProducersExpireOnlyAfterOneDay() {
    IdempotentExpiration expiration = new IdempotentExpiration(BrokerConfig.DEFAULT);
    for (int hour = 0; hour <= 72; hour++) {
      expiration.sampleOffset(Duration.ofHours(hour).toNanos(), /* nextOffset= */ hour);
      assertThat(expiration.getExpiredOffset(50_000, /* needsMemory= */ false))
          .isBetween(hour - 48L, Math.max(0, hour - 24L));
    }
  }

  @Test
  void transactionalBatchesRestartSequenceInEachTransaction() {
    assertThat(appendTransactional(0, 0, "a")).isEqualTo(new Result(ErrorCode.NONE, 0));
    assertThat(appendTransactional(0, 1, "b")).isEqualTo(new Result(ErrorCode.NONE, 1));
    fixture.runForMillis(10_000);
    assertThat(fixture.shard.outcomes).as("outcomes of a silent Kafka producer").isEmpty();
    fixture.shard.pushOutcome(new TransactionId(7, 0, 0, 0), true);
    fixture.runForMillis(1_000);
    assertThat(appendTransactional(0, 1, "b")).isEqualTo(new Result(ErrorCode.NONE, 1));

    assertThat(appendTransactional(2, 1, "d").error()).isEqualTo(ErrorCode.OUT_OF_ORDER_WRITE);
    fixture.shard.decideOutcome(new TransactionId(7, 0, 0, 2), false);
    assertThat(appendTransactional(2, 0, "c")).isEqualTo(new Result(ErrorCode.NONE, 2));
    assertThat(appendTransactional(1, 0, "late").error()).isEqualTo(ErrorCode.WRITE_REJECTED);
    fixture.runForMillis(10);
    assertThat(fixture.getLeader().getLastStableOffset()).isEqualTo(3);
    assertThat(fixture.readValues()).containsExactly("a", "b");
  }

  @Test
  void keyedLogKeepsLatestCommittedValuesBeyondRetention() {
    fixture =
        new BrokerFixture(1, Partition.CONSUMER_OFFSETS_TOPIC, Map.of("retention.bytes", "0"));
    assertThat(appendBatch(BrokerFixture.createBatch("a")).error())
        .isEqualTo(ErrorCode.NOT_AUTHORIZED);
    List<Boolean> outcomes = new ArrayList<>();
    getKeyedLog().setOutcomeListener((id, committed) -> outcomes.add(committed));
    appendKeyed("kept", "old", null);
    appendKeyed("deleted", "value", null);
    TransactionId committed = new TransactionId(7, 0, 0, 0);
    TransactionId aborted = new TransactionId(7, 0, 0, 1);
    appendKeyed("kept", "committed", committed);
    appendKeyed("kept", "aborted", aborted);
    appendKeyed("deleted", null, null);
    fixture.shard.pushOutcome(aborted, false);
    assertThat(listValues()).containsExactly("old", "value");
    assertThat(getKeyedLog().listUnstableBatches())
        .extracting(KeyedRecords.UnstableBatch::openTransactionId)
        .containsExactly(committed, null);
    fixture.shard.pushOutcome(committed, true);
    assertThat(outcomes).containsExactly(false, true);

    for (int index = 0; index < 300; index++) {
      appendKeyed("counter", Integer.toString(index), null);
    }
    TransactionId open = new TransactionId(7, 0, 0, 2);
    appendKeyed("counter", "pending", open);
    fixture.runForMillis(11_000);
    assertThat(fixture.getLeader().getLogStartOffset()).isGreaterThan(200);
    fixture.moveLeaderToSpareNode();
    assertThat(listValues()).containsExactly("committed", "299");
    fixture.shard.pushOutcome(open, true);
    assertThat(getKeyedLog().listUnstableBatches())
        .singleElement()
        .satisfies(
            unstable -> {
              assertThat(unstable.openTransactionId()).isNull();
              assertThat(MemoryRecords.readableRecords(unstable.batch()).records())
                  .map(record -> Utils.utf8(record.key()) + "=" + Utils.utf8(record.value()))
                  .containsExactly("counter=pending");
            });
    assertThat(listValues()).containsExactly("committed", "299");
    fixture.runForMillis(1_000);
    assertThat(listValues()).containsExactly("committed", "pending");
  }

  /** A recovery aborts a commit that neither the surviving state log nor a marker proves. */
  @Test
  void snapshotKeepsNoKeyedValueOfACommitWithoutAMarker() {
    fixture = new BrokerFixture(1, Partition.CONSUMER_OFFSETS_TOPIC, Map.of());
    TransactionId id = new TransactionId(7, 0, 0, 0);
    appendKeyed("offset", "old", null);
    appendKeyed("offset", "unproven", id);
    PartitionState state = copyState(fixture.getLeader().getState());
    state.setOutcome(Objects.requireNonNull(state.findTransaction(id)), /* committed= */ true);

    PartitionState recovered = copyState(state);
    recovered.applyControlEntry(new ControlEntry.Markers(List.of(), List.of(id)), 1, 0);

    assertThat(recovered.keyedRecords.listRecords())
        .map(record -> BrokerFixture.decodeText(ByteBuffer.wrap(record.value())))
        .containsExactly("old");
  }

  private static PartitionState copyState(PartitionState state) {
    return new PartitionState(state.createSnapshot(), 0, 0);
  }

  private KeyedLog getKeyedLog() {
    return Objects.requireNonNull(fixture.getLeader().getKeyedLog());
  }

  private List<String> listValues() {
    return getKeyedLog().listRecords().stream()
        .map(record -> BrokerFixture.decodeText(ByteBuffer.wrap(record.value())))
        .toList();
  }

  private void appendKeyed(String key, @Nullable String value, @Nullable TransactionId id) {
    byte[] batch =
        toBytes(
            MemoryRecords.withRecords(
                Compression.NONE,
                new SimpleRecord(1, encodeText(key), value == null ? null : encodeText(value))));
    assertThat(
            callWriter(callback -> getKeyedLog().appendBatch(batch, id, 60_000, callback)).error())
        .isEqualTo(ErrorCode.NONE);
  }

  private Result appendIdempotent(int epoch, int sequence, String... values) {
    return appendBatch(
        toBytes(
            MemoryRecords.withIdempotentRecords(
                Compression.NONE, 5, (short) epoch, sequence, createRecords(values))));
  }

  private Result appendBatch(byte[] batch) {
    return callWriter(
        callback ->
            getWriteHandler()
                .appendKafkaBatch(
                    GROUP_ID,
                    batch,
                    new SequenceRules(!recoversFromGap, /* hasUniqueSequences= */ false),
                    callback));
  }

  private Result appendTransactional(int transactionSequence, int sequence, String value) {
    byte[] batch =
        toBytes(
            MemoryRecords.withTransactionalRecords(
                Compression.NONE, 7, (short) transactionSequence, sequence, createRecords(value)));
    TransactionId id = new TransactionId(7, 0, 0, transactionSequence);
    return callWriter(
        callback ->
            getWriteHandler()
                .appendKafkaTransactionalBatch(
                    GROUP_ID,
                    id,
                    60_000,
                    Peer.ANONYMOUS,
                    batch,
                    onResult -> onResult.accept(ErrorCode.NONE),
                    callback));
  }

  private WriteHandler getWriteHandler() {
    return fixture.getLeaderNode().getBroker().getWriteHandler();
  }

  private Result callWriter(Consumer<WriteCallback> operation) {
    return fixture.callLeader(
        callback ->
            operation.accept(
                (error, baseOffset) -> callback.accept(new Result(error, baseOffset))));
  }
}
