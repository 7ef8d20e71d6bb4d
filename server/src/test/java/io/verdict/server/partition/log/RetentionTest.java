package io.verdict.server.partition.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.partition.BrokerProcess;
import io.verdict.server.partition.ScriptedProducer;
import io.verdict.server.partition.read.PartitionReader;
import io.verdict.server.partition.read.PartitionReader.TimestampOffset;
import io.verdict.server.partition.read.ReadResult;
import io.verdict.server.raft.Replica;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.testkit.simulator.DiskOperation;
import io.verdict.testkit.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Retention, and reads that need more than the in-memory tail. */
class RetentionTest {
  private static final String PADDING = "x".repeat(300);

  @Test
  void omitsAbortedBatchesThatOnlySegmentHeadsRecord() {
    BrokerFixture fixture = new BrokerFixture();
    List<String> expected = writeAlternatingOutcomes(fixture, 1_000);
    fixture.runForMillis(11_000);

    assertThat(fixture.getLeader().getState().abortedBatches.encodeDeltas()).hasSizeLessThan(50);
    assertThat(fixture.getLeader().getReader().readCachedBatches(0, 1_000)).isNull();
    assertThat(fixture.readValues()).isEqualTo(expected);
    fixture.restartAllNodes();
    assertThat(fixture.readValues()).isEqualTo(expected);
    fixture.moveLeaderToSpareNode();
    fixture.runForMillis(11_000);
    assertThat(fixture.readValues()).isEqualTo(expected);
  }

  @Test
  void coldReadSearchesOnlyTheNextSegmentHeads() {
    BrokerFixture fixture = new BrokerFixture();
    writeAlternatingOutcomes(fixture, 1_000);
    fixture.runForMillis(11_000);
    fixture.restartAllNodes();
    fixture.runForMillis(11_000);
    long readCount = fixture.getLeaderNode().disk.getReadCount();

    assertThat(fixture.readBatches(0, 1_000).batches()).isNotEmpty();

    assertThat(fixture.getLeaderNode().disk.getReadCount() - readCount).isLessThanOrEqualTo(7);
  }

  @Test
  void retentionChecksQueueNoDuplicateReadsOnAStalledDisk() {
    BrokerFixture fixture = new BrokerFixture();
    SimulatedDisk disk = fixture.getLeaderNode().disk;
    disk.stallOperation(DiskOperation.FILE_READ, Duration.ofHours(1));
    writeAlternatingOutcomes(fixture, 100);
    fixture.runForMillis(300_000);
    long readCount = disk.getReadCount();

    disk.clearFaults();
    fixture.runForMillis(1_000);

    assertThat(disk.getReadCount() - readCount).isBetween(1L, 10L);
  }

  @Test
  void answersARecentDuplicateWithoutTheDisk() {
    BrokerFixture fixture = new BrokerFixture();
    ScriptedProducer producer = new ScriptedProducer(fixture, 8, 0);
    for (int index = 0; index < 300; index++) {
      producer.commitValues(PADDING.repeat(5));
    }
    Write first = producer.writeValues("first");
    producer.writeValues("second");
    fixture.getLeaderNode().disk.stallOperation(DiskOperation.FILE_READ, Duration.ofHours(1));

    assertThat(producer.sendAndWait(first).baseOffset()).isEqualTo(300);
  }

  @Test
  void deletesBySizeButNotPastOpenTransaction() {
    BrokerFixture fixture = new BrokerFixture(1, "orders", Map.of("retention.bytes", "20000"));
    fixture.restartWithoutDeferrals();
    ScriptedProducer holder = new ScriptedProducer(fixture, 8, 0);
    Write held = holder.writeValues("held");
    List<String> committed = writeAlternatingOutcomes(fixture, 200);
    holder.pingForMillis(11_000);
    assertThat(fixture.getLeader().getLogStartOffset()).isZero();

    fixture.shard.pushOutcome(held.transactionId(), true);
    fixture.runForMillis(11_000);
    assertThat(fixture.readBatches(0, 1_000).status())
        .isEqualTo(ReadResult.Status.OFFSET_OUT_OF_RANGE);
    assertThat(fixture.readValues()).hasSizeBetween(15, 50);

    // A replica that starts from a snapshot has the sequence state of the deleted segments.
    fixture.moveLeaderToSpareNode();
    assertThat(fixture.getLeader().getLogStartOffset()).isPositive();
    assertThat(committed).endsWith(fixture.readValues().toArray(String[]::new));
    assertThat(holder.sendAndWait(held).baseOffset()).isZero();
  }

  @Test
  void replicaWithoutCurrentMetadataDeletesNothing() {
    BrokerFixture fixture = new BrokerFixture(1, "orders", Map.of("retention.ms", "30000"));
    List<String> expected = writeAlternatingOutcomes(fixture, 4);
    BrokerProcess isolated = fixture.metadataRecipients.remove(1);
    fixture.publishChanges(
        new MetadataDelta.SetTopic(
            new TopicMetadata(
                BrokerFixture.TOPIC_ID, "orders", new int[] {BrokerFixture.GROUP_ID}, Map.of())));
    fixture.runForMillis(60_000);

    fixture.metadataRecipients.add(isolated);
    fixture.changeLeader(1);

    assertThat(fixture.readValues()).isEqualTo(expected);
  }

  @Test
  void keepsTheLogStartOffsetAfterAFailoverToAReplicaThatMissedAShortRetention() {
    BrokerFixture fixture = new BrokerFixture();
    writeAlternatingOutcomes(fixture, 4);
    fixture.runForMillis(1_000);
    fixture.nodes.get(1).losePower();
    publishTopicSettings(fixture, Map.of("retention.ms", "1000"));
    fixture.runForMillis(30_000);
    long startOffset = fixture.getLeader().getLogStartOffset();
    publishTopicSettings(fixture, Map.of());
    new ScriptedProducer(fixture, 8, 0).commitValues("retained");
    fixture.nodes.get(1).startProcess();
    fixture.registerNode(fixture.nodes.get(1));
    fixture.runForMillis(30_000);

    fixture.changeLeader(1);

    assertThat(fixture.getLeader().getLogStartOffset()).isEqualTo(startOffset).isPositive();
    assertThat(fixture.readValues()).containsExactly("retained");
  }

  @Test
  void advancesTheLogStartOffsetWithoutMemoryForRequests() {
    BrokerFixture fixture = new BrokerFixture();
    writeAlternatingOutcomes(fixture, 4);
    fixture.runForMillis(1_000);
    fixture.nodes.forEach(
        node -> node.memoryConfig = node.memoryConfig.withLimit(MemoryUse.WRITES, 1));
    fixture.restartAllNodes();

    publishTopicSettings(fixture, Map.of("retention.ms", "1000"));
    fixture.runForMillis(30_000);

    assertThat(fixture.getLeader().getLogStartOffset()).isEqualTo(4);
  }

  @Test
  void advancesTheLogStartOffsetWithAFullMajority() {
    BrokerFixture fixture = new BrokerFixture();
    writeAlternatingOutcomes(fixture, 4);
    fixture.runForMillis(1_000);
    fixture.nodes.subList(1, 3).forEach(follower -> follower.disk.limitUsableBytes(256 << 10));
    fixture.runForMillis(2_000);

    publishTopicSettings(fixture, Map.of("retention.ms", "1000"));
    fixture.runForMillis(30_000);

    for (BrokerProcess node : fixture.nodes.subList(0, 3)) {
      assertThat(node.findPartition().getFirstWriteOffset()).isEqualTo(4);
      assertThat(node.findPartition().getLogStartOffset()).isEqualTo(4);
    }
  }

  @Test
  void reportsNoDeletionThatOnlyTheLeaderHasStored() {
    BrokerFixture fixture = new BrokerFixture();
    writeAlternatingOutcomes(fixture, 4);
    fixture.runForMillis(1_000);
    fixture.nodes.subList(1, 3).forEach(BrokerProcess::losePower);

    publishTopicSettings(fixture, Map.of("retention.ms", "1000"));
    fixture.runForMillis(30_000);

    assertThat(fixture.getLeader().getFirstWriteOffset()).isEqualTo(4);
    assertThat(fixture.getLeader().getLogStartOffset()).isZero();
    assertThat(fixture.readBatches(0, 1_000).status()).isEqualTo(ReadResult.Status.UNAVAILABLE);

    fixture.restartNode(1);
    fixture.runForMillis(10_000);
    assertThat(fixture.readBatches(0, 1_000).status())
        .isEqualTo(ReadResult.Status.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void commitsTheDeletionsOfANewLeaderThatHasDeletedMoreThanItsPredecessor() {
    BrokerFixture fixture = new BrokerFixture();
    writeAlternatingOutcomes(fixture, 4);
    fixture.runForMillis(1_000);
    BrokerProcess firstLeader = fixture.metadataRecipients.remove(0);
    publishTopicSettings(fixture, Map.of("retention.ms", "1000"));
    fixture.runForMillis(30_000);
    fixture.metadataRecipients.add(firstLeader);
    publishTopicSettings(fixture, Map.of());
    assertThat(fixture.readValues()).hasSize(2);

    fixture.changeLeader(1);
    fixture.runUntil(() -> fixture.getLeader().getLogStartOffset() == 4);
    fixture.changeLeader(0);

    assertThat(fixture.getLeader().getLogStartOffset()).isEqualTo(4);
  }

  @Test
  void segmentHeadsDoNotCountTowardTheRetentionSize() {
    BrokerFixture fixture =
        new BrokerFixture(1, "orders", Map.of("retention.bytes", "100000", "segment.ms", "1"));
    for (int index = 0; index < 400; index++) {
      new ScriptedProducer(fixture, 7 + index, 0).commitValues("value");
      fixture.runForMillis(index < 300 ? 0 : 5_000);
    }

    assertThat(fixture.readValues()).hasSize(400);
  }

  @Test
  void fullFollowerDeletesALogThatEndsInAnOpenTransaction() {
    BrokerFixture fixture = new BrokerFixture(1, "orders", Map.of("retention.ms", "30000"));
    Write write = new ScriptedProducer(fixture, 7, 0).writeValues(PADDING);
    fixture.runForMillis(100);
    BrokerProcess follower = fixture.nodes.get(2);
    follower.disk.limitUsableBytes(256 << 10);
    fixture.runForMillis(2_000);
    Replica replica = follower.findPartition().getReplica();
    long lastIndex = replica.getLastIndex();

    fixture.shard.pushOutcome(write.transactionId(), true);
    fixture.runForMillis(10_000);
    assertThat(replica.getLastIndex()).isEqualTo(lastIndex);
    fixture.runForMillis(60_000);

    assertThat(replica.getLogReader().getBaseIndex()).isGreaterThan(lastIndex);
  }

  @Test
  void deletesByTimeIncludingLastSegment() {
    BrokerFixture fixture = new BrokerFixture(1, "orders", Map.of("retention.ms", "30000"));
    writeAlternatingOutcomes(fixture, 4);
    fixture.runForMillis(25_000);
    assertThat(fixture.readValues()).hasSize(2);
    fixture.runForMillis(25_000);
    assertThat(fixture.getLeader().getLogStartOffset()).isEqualTo(4);
  }

  @Test
  void keepsRecordsWhenWallClocksStepPastTheRetentionTime() {
    BrokerFixture fixture = new BrokerFixture();
    List<String> expected = writeAlternatingOutcomes(fixture, 200);
    fixture.nodes.forEach(node -> node.stepWallClock(Duration.ofDays(400)));
    fixture.runForMillis(25_000);
    assertThat(fixture.readValues()).isEqualTo(expected);
  }

  @Test
  void deletesRecordsThatWereWrittenWhileWallClocksWereAhead() {
    BrokerFixture fixture = new BrokerFixture(1, "orders", Map.of("retention.ms", "30000"));
    fixture.nodes.forEach(node -> node.stepWallClock(Duration.ofDays(2)));
    writeAlternatingOutcomes(fixture, 200);
    fixture.nodes.forEach(node -> node.stepWallClock(Duration.ofDays(-2)));
    fixture.runForMillis(60_000);
    assertThat(fixture.getLeader().getLogStartOffset()).isEqualTo(200);
  }

  @Test
  void continuesAgingAfterARestart() {
    BrokerFixture fixture = new BrokerFixture(1, "orders", Map.of("retention.ms", "100000"));
    ScriptedProducer producer = new ScriptedProducer(fixture, 8, 0);
    producer.commitValues("old");
    for (int index = 0; index < 8; index++) {
      fixture.runForMillis(10_000);
      producer.commitValues(Collections.nCopies(30, PADDING).toArray(String[]::new));
    }
    fixture.runForMillis(10_000);
    fixture.restartAllNodes();
    assertThat(fixture.readValues()).startsWith("old");
    fixture.runForMillis(60_000);
    assertThat(fixture.readValues()).isNotEmpty().doesNotContain("old");
  }

  @Test
  void rebuiltReplicaDeletesItsCopyWhenTheOthersDo() {
    BrokerFixture fixture = new BrokerFixture(1, "orders", Map.of("retention.ms", "200000"));
    writeAlternatingOutcomes(fixture, 200);
    fixture.runForMillis(150_000);

    fixture.moveLeaderToSpareNode();
    fixture.runForMillis(40_000);
    assertThat(fixture.getLeader().getLogStartOffset()).isZero();

    fixture.runForMillis(70_000);
    assertThat(fixture.getLeader().getLogStartOffset()).isGreaterThan(150);
  }

  @Test
  void findsFirstCommittedRecordAtOrAfterTimestamp() {
    BrokerFixture fixture = new BrokerFixture();
    ScriptedProducer producer = new ScriptedProducer(fixture, 7, 0);
    for (int index = 0; index < 300; index++) {
      byte[] value = BrokerFixture.encodeText(PADDING);
      MemoryRecords records =
          MemoryRecords.withRecords(
              Compression.NONE,
              new SimpleRecord(index * 10L, value),
              new SimpleRecord(index * 10L + 5, value));
      Write write = producer.createWrite(index, index, BrokerFixture.toBytes(records));
      producer.sendAndWait(write);
      fixture.shard.pushOutcome(write.transactionId(), index != 100 && index != 299);
    }
    assertThat(findOffset(fixture, 0))
        .isEqualTo(new TimestampOffset(ReadResult.Status.OK, 0, 0, 1));
    assertThat(findOffset(fixture, 501))
        .isEqualTo(new TimestampOffset(ReadResult.Status.OK, 101, 505, 1));
    assertThat(findOffset(fixture, 1_000).timestamp()).isEqualTo(1_010);
    assertThat(findOffset(fixture, 2_990))
        .isEqualTo(new TimestampOffset(ReadResult.Status.OK, -1, -1, -1));
  }

  @Test
  void boundsConcurrentSearchesByTimestamp() {
    BrokerFixture fixture = new BrokerFixture();
    new ScriptedProducer(fixture, 7, 0).commitValues("a");
    fixture.runUntil(() -> fixture.getLeader().getLastStableOffset() == 1);
    List<TimestampOffset> results = new ArrayList<>();

    int waitingCount =
        fixture.<Integer>callLeader(
            callback -> {
              PartitionReader reader = fixture.getLeader().getReader();
              for (int index = 0; index < 100; index++) {
                reader.findOffsetByTimestamp(0, results::add);
              }
              callback.accept(reader.searches.getWaitingCount());
            });
    fixture.runUntil(() -> results.size() == 100);

    assertThat(waitingCount).isGreaterThanOrEqualTo(90);
    assertThat(results).allMatch(result -> result.offset() == 0);
  }

  @Test
  void findsEndOffsetOfLeaderEpoch() {
    BrokerFixture fixture = new BrokerFixture();
    ScriptedProducer producer = new ScriptedProducer(fixture, 7, 0);
    producer.commitValues("a", "b");
    fixture.changeLeader(1);
    fixture.changeLeader(2);
    producer.writeValues("c");
    fixture.changeLeader(0);
    assertThat(IntStream.rangeClosed(0, 4).mapToObj(fixture.getLeader()::findEpochEnd))
        .containsExactly(
            new EpochOffset(0, 0),
            new EpochOffset(1, 2),
            new EpochOffset(1, 2),
            new EpochOffset(3, 3),
            new EpochOffset(4, 3));
  }

  private static void publishTopicSettings(BrokerFixture fixture, Map<String, String> settings) {
    fixture.publishChanges(
        new MetadataDelta.SetTopic(
            new TopicMetadata(
                BrokerFixture.TOPIC_ID, "orders", new int[] {BrokerFixture.GROUP_ID}, settings)));
  }

  private static TimestampOffset findOffset(BrokerFixture fixture, long timestamp) {
    return fixture.callLeader(
        callback -> fixture.getLeader().getReader().findOffsetByTimestamp(timestamp, callback));
  }

  /** Returns the committed values. */
  private static List<String> writeAlternatingOutcomes(
      BrokerFixture fixture, int transactionCount) {
    ScriptedProducer producer = new ScriptedProducer(fixture, 7, 0);
    List<String> committed = new ArrayList<>();
    for (int index = 0; index < transactionCount; index++) {
      String value = index + PADDING;
      fixture.shard.pushOutcome(producer.writeValues(value).transactionId(), index % 2 == 0);
      if (index % 2 == 0) {
        committed.add(value);
      }
    }
    return committed;
  }
}
