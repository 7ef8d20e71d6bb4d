package io.verdict.server.partition.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.AuditMessage.FindRecords;
import io.verdict.protocol.message.AuditMessage.FoundBatch;
import io.verdict.protocol.message.AuditMessage.FoundRecords;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.partition.ScriptedProducer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search finds what the log retains, reports no unproven deletion, and has a bounded answer. */
class TransactionScannerTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final BrokerFixture fixture =
      new BrokerFixture(1, "orders", Map.of("segment.bytes", "1024"));
  private final ScriptedProducer producer = new ScriptedProducer(fixture, 7, 1);

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MILLIS, 0, HOUR_MILLIS})
  void findsRecordsWhateverTheControllersClock(long skewMillis) {
    commitSegments(5);
    Write write = producer.commitValues("paid");
    long commitTimeMillis = getWallClockMillis() + skewMillis;
    commitSegments(5);

    FoundRecords found = findRecords(write, commitTimeMillis);

    assertThat(found.error()).isEqualTo(ErrorCode.NONE);
    assertThat(found.batches()).extracting(FoundBatch::baseOffset).containsExactly(5L);
  }

  @Test
  void reportsAnAbsenceFromTheWholeLog() {
    commitSegments(10);

    assertThat(findRecords(producer.createWrite("unsent"), getWallClockMillis()).error())
        .isEqualTo(ErrorCode.EXPIRED);
  }

  @Test
  void omitsARecordThatExceedsAMessage() {
    fixture.restartWithProductionStorage();
    byte[] batch =
        BrokerFixture.toBytes(
            MemoryRecords.withRecords(
                Compression.gzip().build(),
                BrokerFixture.createRecords("first", "x".repeat(17 << 20), "last")));
    Write write = producer.createWrite(0, 0, batch);
    assertThat(producer.sendAndWait(write).error()).isEqualTo(ErrorCode.NONE);
    fixture.shard.pushOutcome(write.transactionId(), true);
    fixture.runForMillis(1_000);

    FoundBatch found = findRecords(write, getWallClockMillis()).batches().get(0);

    assertThat(found.recordCount()).isEqualTo(3);
    assertThat(found.records().size()).isEqualTo(1);
  }

  @Test
  void omitsTheBatchesBeyondItsLimit() {
    fixture.publishChanges(
        new MetadataDelta.SetTopic(
            new TopicMetadata(
                BrokerFixture.TOPIC_ID, "orders", new int[] {BrokerFixture.GROUP_ID}, Map.of())));
    fixture.restartWithProductionStorage();
    Write first = producer.writeValues("a");
    for (long sequence = 1; sequence <= FindRecords.MAX_BATCH_COUNT; sequence++) {
      producer.sendMessage(
          new Write(first.groupId(), first.transactionId(), sequence, 0, 60_000, first.batch()));
    }
    fixture.runUntil(() -> fixture.getLeader().getLogEndOffset() > FindRecords.MAX_BATCH_COUNT);
    producer.pingForMillis(500);
    fixture.shard.pushOutcome(first.transactionId(), true);
    fixture.runForMillis(1_000);

    FoundRecords found = findRecords(first, getWallClockMillis());

    assertThat(found.batches().size()).isEqualTo(FindRecords.MAX_BATCH_COUNT);
    assertThat(found.hasMoreBatches()).isTrue();
  }

  private void commitSegments(int segmentCount) {
    for (int index = 0; index < segmentCount; index++) {
      producer.commitValues("x".repeat(1_024));
      fixture.runForMillis(2_000);
    }
  }

  private long getWallClockMillis() {
    return fixture.getLeaderNode().getBroker().getLoop().getWallClockMillis();
  }

  private FoundRecords findRecords(Write write, long commitTimeMillis) {
    List<Message> responses = producer.getConnection().responses;
    responses.clear();
    producer.sendMessage(
        new FindRecords(1, write.groupId(), write.transactionId(), -1, commitTimeMillis, true));
    fixture.runUntil(() -> !responses.isEmpty());
    return (FoundRecords) responses.get(0);
  }
}
