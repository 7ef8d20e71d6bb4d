package io.verdict.server.partition.compaction;

import static io.verdict.server.partition.BrokerFixture.toBytes;
import static io.verdict.server.partition.compaction.CompactionFixture.createRecords;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.runtime.Disk;
import io.verdict.server.kafka.common.Leadership;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.ScriptedProducer;
import io.verdict.server.partition.compaction.CompactionFixture.Result;
import io.verdict.server.partition.log.CompactedLog;
import io.verdict.server.partition.log.PartitionEntries;
import io.verdict.server.partition.read.PartitionReader.TimestampOffset;
import io.verdict.server.partition.read.ReadResult;
import io.verdict.server.partition.write.WriteCallback;
import io.verdict.server.partition.write.WriteHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compaction and the deletion of records, with transactions and failures. */
class CompactionTest {
  private static final String PADDING = "x".repeat(1_000);

  private CompactionFixture topic = new CompactionFixture(1);
  private BrokerFixture cluster = topic.cluster;
  private ScriptedProducer producer = new ScriptedProducer(cluster, 7, 0);

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void keepsTheLatestRecordOfEachKeyAtItsOffset(String codec) {
    topic.appendBatch(
        toBytes(
            MemoryRecords.withRecords(
                Compression.of(codec).build(), createRecords(1, "a=1", "b=1", "c=1"))));
    topic.appendRecords("a=2", "c=2", "a=3");
    topic.runCompaction();

    assertThat(cluster.getLeader().getFirstWriteOffset()).isEqualTo(6);
    assertRecordsAfterFailures(0, Map.of(1L, "b=1", 4L, "c=2", 5L, "a=3"));
  }

  @Test
  void boundsTheLogOfEveryReplica() {
    topic.appendRecords("constant=1");
    for (int index = 0; index < 2_000; index++) {
      topic.appendRecords(index % 10 + "=" + PADDING);
      cluster.runForMillis(100);
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        assertThat(topic.getLogBytes(nodeId)).isLessThan(300_000);
      }
    }
    topic.runCompaction();

    assertThat(topic.readRecords()).hasSize(11).containsEntry(0L, "constant=1");
    assertThat(topic.getLogBytes(1)).isLessThan(20_000);
  }

  @Test
  void keepsATombstoneForItsRetentionTimeWhateverTheWallClocks() {
    topic.configureTopic("delete.retention.ms", "60000");
    topic.appendRecords("a=1", "b=1");
    topic.runCompaction();
    topic.appendRecords("a=");
    topic.runCompaction();
    cluster.nodes.forEach(node -> node.stepWallClock(Duration.ofDays(400)));
    cluster.changeLeader(1);
    topic.appendRecords("b=2");
    topic.runCompaction();
    assertThat(topic.readRecords()).isEqualTo(Map.of(2L, "a=", 3L, "b=2"));

    cluster.runForMillis(35_000);
    assertRecordsAfterFailures(0, Map.of(3L, "b=2"));
  }

  @Test
  void tombstoneRetentionExcludesThePauseOfItsPass() {
    topic.configureTopic("delete.retention.ms", "60000");
    topic.configureTopic("min.compaction.lag.ms", "30000");
    topic.appendRecords("a=1", "a=");
    topic.runCompaction();
    cluster.nodes.forEach(node -> node.disk.limitUsableBytes(256 << 10));
    cluster.runForMillis(120_000);
    assertThat(topic.readRecords()).containsOnlyKeys(0L, 1L);

    cluster.nodes.forEach(node -> node.disk.clearFaults());
    cluster.runForMillis(55_000);
    assertThat(topic.readRecords()).isEqualTo(Map.of(1L, "a="));
    topic.runCompaction();
    assertThat(topic.readRecords()).isEmpty();
  }

  @Test
  void tombstoneRetentionExcludesTheCommitOfItsChunk() {
    topic.configureTopic("delete.retention.ms", "60000");
    topic.configureTopic("min.compaction.lag.ms", "30000");
    topic.appendRecords("a=1", "a=");
    topic.runCompaction();
    long lastIndex = cluster.getLeader().getReplica().getLastIndex();
    cluster.runUntil(() -> cluster.getLeader().getReplica().getLastIndex() > lastIndex);
    cluster.nodes.forEach(node -> node.disk.stallFor(Duration.ofSeconds(121)));
    cluster.runForMillis(120_000);

    topic.deleteRecords(0);
    cluster.runForMillis(55_000);

    assertThat(topic.readRecords()).isEqualTo(Map.of(1L, "a="));
  }

  @ParameterizedTest
  @ValueSource(strings = {"retention.ms", "min.compaction.lag.ms", "delete.retention.ms"})
  void leaderWithoutCurrentMetadataRemovesNothing(String setting) {
    topic.configureTopic("cleanup.policy", "compact,delete");
    topic.appendRecords("a=");
    topic.runCompaction();
    topic.configureTopic("min.compaction.lag.ms", "3600000");
    topic.configureTopic(setting, "60000");
    topic.appendRecords("b=1", "b=2");

    cluster.metadataRecipients.remove(cluster.getLeaderNode());
    topic.configureTopic(setting, "3600000");
    cluster.runForMillis(120_000);

    assertThat(topic.readRecords()).containsOnlyKeys(0L, 1L, 2L);
  }

  @Test
  void compactedPartOfASegmentDoesNotCountTowardTheRetentionSize() {
    topic.appendRecords("a=" + PADDING.repeat(5), "a=1");
    Write open = topic.beginTransaction(producer, "b=1");
    producer.pingForMillis(25_000);
    assertThat(topic.getCompactedLog().getEndOffset()).isEqualTo(2);

    topic.configureTopic("retention.bytes", "4000");
    topic.configureTopic("cleanup.policy", "compact,delete");
    cluster.shard.pushOutcome(open.transactionId(), true);
    topic.runCompaction();

    assertThat(topic.readRecords().values()).containsExactly("a=1", "b=1");
  }

  @Test
  void deletedChunksDoNotCountTowardTheRetentionSize() {
    topic.configureTopic("min.compaction.lag.ms", "60000");
    topic.appendRecords("a=" + PADDING.repeat(5));
    cluster.runForMillis(40_000);
    topic.appendRecords("b=1");
    cluster.runForMillis(30_000);
    assertThat(topic.getCompactedLog().getEndOffset()).isEqualTo(1);

    topic.configureTopic("cleanup.policy", "delete");
    topic.deleteRecords(1);
    topic.configureTopic("retention.bytes", "4000");
    topic.runCompaction();

    assertThat(topic.readRecords().values()).containsExactly("b=1");
  }

  @Test
  void keepsTheLeaderEpochsOfCompactedOffsets() {
    topic.appendRecords("a=1");
    cluster.changeLeader(1);
    topic.appendRecords("b=1");
    topic.runCompaction();

    assertThat(Leadership.findEpochOfOffset(cluster.getLeader(), 0)).isEqualTo(1);
    // Release 0.2 stored such a state.
    cluster.getLeader().getState().trimLeaderEpochs(2);
    assertThat(Leadership.findEpochOfOffset(cluster.getLeader(), 0)).isEqualTo(Leadership.NO_EPOCH);
  }

  @Test
  void keepsRecordsForTheMinimumLag() {
    topic.configureTopic("min.compaction.lag.ms", "60000");
    topic.appendRecords("a=1", "a=2");
    cluster.runForMillis(59_000);
    assertThat(topic.readRecords()).hasSize(2);
    topic.appendRecords("a=3", "a=4");
    topic.runCompaction();
    assertThat(topic.readRecords().values()).containsExactly("a=2", "a=3", "a=4");
  }

  @Test
  void startsTheNextPassAtOnceIfTheTableOfKeysWasFull() {
    topic.configureTopic("min.compaction.lag.ms", "3600000");
    for (int firstKey = 0; firstKey < 1_320_000; firstKey += 20_000) {
      topic.appendRecords(
          IntStream.range(firstKey, firstKey + 20_000)
              .mapToObj(key -> key + "=1")
              .toArray(String[]::new));
    }
    topic.runCompaction();
    topic.configureTopic("min.compaction.lag.ms", "0");
    cluster.simulator.runUntil(
        () -> topic.getCompactedLog().getEndOffset() >= 1_200_000, Duration.ofMinutes(2));
    long firstChunkIndex = topic.getCompactedLog().getChunks().iterator().next().index();

    cluster.runForMillis(1_500);

    assertThat(topic.getCompactedLog().getChunks().iterator().next().index())
        .isGreaterThan(firstChunkIndex);
  }

  @Test
  void appliesRetentionWhileAPassWaitsForDiskSpace() {
    fillDisksDuringPass();

    topic.configureTopic("retention.ms", "1000");
    topic.runCompaction();

    assertThat(cluster.getLeader().getLogStartOffset()).isEqualTo(100);
    cluster.nodes.forEach(node -> node.disk.clearFaults());
    topic.appendRecords("a=1", "a=2");
    topic.configureTopic("retention.ms", "-1");
    topic.runCompaction();
    assertThat(topic.readRecords()).containsExactly(Map.entry(101L, "a=2"));
  }

  @Test
  void resumesAPassWhenDiskSpaceReturns() {
    fillDisksDuringPass();
    long firstChunkIndex = topic.getCompactedLog().getChunk(0).index();

    cluster.nodes.forEach(node -> node.disk.clearFaults());
    topic.runCompaction();

    assertThat(topic.getCompactedLog().getEndOffset()).isEqualTo(100);
    assertThat(topic.getCompactedLog().getChunk(0).index()).isEqualTo(firstChunkIndex);
    assertThat(topic.readRecords()).hasSize(100);
  }

  @Test
  void fullFollowerKeepsRecordsThatItsLeaderHasCompacted() {
    cluster.restartWithProductionStorage();
    topic.configureTopic("min.compaction.lag.ms", "3600000");
    topic.appendRecords("a=" + "x".repeat(200_000));
    topic.runCompaction();
    topic.configureTopic("segment.ms", "3600000");
    topic.appendRecords("b=1");
    cluster.nodes.get(2).disk.limitUsableBytes(64 << 20);
    topic.runCompaction();

    topic.configureTopic("min.compaction.lag.ms", "0");
    cluster.runForMillis(90_000);

    assertThat(cluster.getLeader().getFirstWriteOffset()).isEqualTo(1);
    assertThat(topic.getLogBytes(2)).isGreaterThan(200_000);
  }

  @Test
  void fullFollowerDeletesWhatItsLeaderHasDeleted() {
    assertFullFollowerDeletes("delete");
  }

  @Test
  void fullFollowerDeletesWhatItsLeaderHasDeletedFromACompactedTopic() {
    assertFullFollowerDeletes("compact,delete");
  }

  @Test
  void fullFollowerKeepsCompactedRecordsAfterCompactionIsDisabled() {
    fullFollowerKeepsRecordsThatItsLeaderHasCompacted();

    topic.configureTopic("cleanup.policy", "delete");
    cluster.runForMillis(90_000);

    assertThat(topic.getLogBytes(2)).isGreaterThan(200_000);
  }

  @Test
  void fullFollowerDeletesOnlyTheChunksBelowItsLeadersStartOffset() {
    String value = "x".repeat(200_000);
    cluster.restartWithProductionStorage();
    topic.appendRecords("a=" + value);
    topic.appendRecords("b=" + value);
    topic.runCompaction();
    topic.configureTopic("min.compaction.lag.ms", "3600000");
    topic.appendRecords("c=1");
    topic.runCompaction();
    topic.appendRecords("d=1");
    cluster.nodes.get(2).disk.limitUsableBytes(64 << 20);
    topic.runCompaction();

    topic.deleteRecords(1);
    topic.runCompaction();
    assertThat(topic.getLogBytes(2)).isGreaterThan(400_000);
    topic.deleteRecords(3);
    topic.runCompaction();
    assertThat(topic.getLogBytes(2)).isLessThan(200_000);
    assertThat(cluster.nodes.get(2).findPartition().findMissingOffset()).isEqualTo(-1);

    cluster.restartNode(2);
    cluster.nodes.get(2).disk.clearFaults();
    cluster.runForMillis(5_000);
    cluster.changeLeader(2);
    topic.configureTopic("min.compaction.lag.ms", "0");
    topic.runCompaction();
    assertThat(topic.readRecords()).containsExactly(Map.entry(3L, "d=1"));
  }

  @ParameterizedTest
  @CsvSource({"delete, 0", "delete, 2", "compact, 0", "compact, 2"})
  void fullReplicaFreesAnActiveSegmentWhoseRecordsAreDeleted(String policy, int firstFullNodeId) {
    cluster.restartWithProductionStorage();
    topic.configureTopic("cleanup.policy", policy);
    topic.configureTopic("segment.ms", policy.equals("compact") ? "1" : "3600000");
    topic.appendRecords("a=" + "x".repeat(200_000));
    topic.runCompaction();
    cluster.nodes.subList(firstFullNodeId, 3).forEach(node -> node.disk.limitUsableBytes(64 << 20));
    topic.runCompaction();

    topic.deleteRecords(1);
    topic.runCompaction();

    assertThat(topic.getLogBytes(2)).isLessThan(200_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "compact,delete"})
  void zeroRetentionSizeFreesTheActiveSegmentOfFullDisks(String policy) {
    cluster.restartWithProductionStorage();
    topic.configureTopic("cleanup.policy", policy);
    topic.configureTopic("segment.ms", "3600000");
    topic.appendRecords("a=" + "x".repeat(200_000));
    cluster.nodes.forEach(node -> node.disk.limitUsableBytes(64 << 20));
    topic.configureTopic("retention.bytes", "1");
    topic.runCompaction();
    assertThat(topic.readRecords()).hasSize(1);

    topic.configureTopic("retention.bytes", "0");
    topic.runCompaction();

    assertThat(topic.getLogBytes(0)).isLessThan(200_000);
    assertThat(topic.getLogBytes(2)).isLessThan(200_000);
  }

  @Test
  void nativeRetryIsExemptFromALoweredSizeLimit() {
    ScriptedProducer retryingProducer = new ScriptedProducer(cluster, 70, 0);
    Write write = topic.beginTransaction(retryingProducer, "a=" + "x".repeat(2_000));
    topic.configureTopic("max.message.bytes", "1024");

    assertThat(retryingProducer.sendAndWait(write).error()).isEqualTo(ErrorCode.NONE);
    assertThat(
            retryingProducer.sendAndWait(retryingProducer.createWrite(1, 1, write.batch())).error())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  /** A recovery from that follower would serve the chunk's overwritten value as the latest. */
  @Test
  void fullFollowerStoresThatAChunkBelowItsDeletedWritesIsDeleted() {
    deleteOverwriteBeforeItsKeysChunk("new");
    cluster.runForMillis(40_000);
    Partition follower = cluster.nodes.get(2).findPartition();
    assertThat(follower.getFirstWriteOffset()).isEqualTo(2);
    assertThat(follower.getLocalStartOffset()).isEqualTo(2);
    assertThat(follower.getSourceStartOffset()).isEqualTo(2);
    topic.deleteRecords(3);
    topic.runCompaction();
    assertThat(cluster.nodes.get(2).findPartition().getFirstWriteOffset()).isEqualTo(3);
  }

  @Test
  void fullFollowerFreesAnActiveSegmentWithoutItsLastMarker() {
    cluster.restartWithProductionStorage();
    topic.configureTopic("cleanup.policy", "delete");
    topic.configureTopic("segment.ms", "3600000");
    Write write =
        topic.beginTransaction(new ScriptedProducer(cluster, 70, 0), "a=" + "x".repeat(200_000));
    cluster.nodes.get(2).disk.limitUsableBytes(64 << 20);
    cluster.runForMillis(2_000);
    cluster.shard.pushOutcome(write.transactionId(), true);

    topic.configureTopic("retention.bytes", "0");
    cluster.runForMillis(45_000);

    assertThat(topic.getLogBytes(2)).isLessThan(200_000);
  }

  @Test
  void fullFollowerFreesDeletedWritesWithinTheCompactionLag() {
    deleteOverwriteBeforeItsKeysChunk("x".repeat(200_000));
    assertThat(topic.getLogBytes(2)).isLessThan(200_000);
  }

  private void deleteOverwriteBeforeItsKeysChunk(String value) {
    cluster.restartWithProductionStorage();
    topic.configureTopic("min.compaction.lag.ms", "60000");
    topic.appendRecords("a=old");
    cluster.runForMillis(50_000);
    topic.appendRecords("a=" + value);
    topic.runCompaction();
    topic.configureTopic("min.compaction.lag.ms", "3600000");
    topic.appendRecords("b=1");
    cluster.nodes.get(2).disk.limitUsableBytes(64 << 20);
    topic.runCompaction();
    assertThat(topic.getCompactedLog().getEndOffset()).isEqualTo(1);

    topic.deleteRecords(2);
    topic.runCompaction();
  }

  private void assertFullFollowerDeletes(String policy) {
    cluster.restartWithProductionStorage();
    topic.configureTopic("cleanup.policy", policy);
    topic.appendRecords("a=" + "x".repeat(200_000));
    topic.runCompaction();
    topic.configureTopic("min.compaction.lag.ms", "3600000");
    topic.appendRecords("b=1");
    topic.runCompaction();
    topic.appendRecords("c=1");
    cluster.nodes.get(2).disk.limitUsableBytes(64 << 20);
    topic.runCompaction();
    assertThat(topic.getLogBytes(2)).isGreaterThan(200_000);

    topic.deleteRecords(2);
    cluster.runForMillis(60_000);

    assertThat(topic.getLogBytes(0)).isLessThan(200_000);
    assertThat(topic.getLogBytes(2)).isLessThan(200_000);
    cluster.nodes.get(2).disk.clearFaults();
    cluster.runForMillis(5_000);
    cluster.changeLeader(2);
    assertThat(topic.readRecords()).containsExactly(Map.entry(2L, "c=1"));
  }

  @Test
  void tombstoneRetentionExcludesAPauseBetweenTwoChunks() {
    topic.configureTopic("delete.retention.ms", "60000");
    fillDisksDuringPass("a=1", "a=");
    cluster.runForMillis(120_000);

    cluster.nodes.forEach(node -> node.disk.clearFaults());
    cluster.runForMillis(55_000);

    assertThat(topic.readRecords().tailMap(100L)).isEqualTo(Map.of(101L, "a="));
  }

  private void fillDisksDuringPass(String... lastRecords) {
    cluster.restartWithProductionStorage();
    topic.configureTopic("cleanup.policy", "compact,delete");
    topic.configureTopic("min.compaction.lag.ms", "3600000");
    for (int key = 0; key < 100; key++) {
      topic.appendRecords(key + "=" + "x".repeat(200_000));
    }
    for (String record : lastRecords) {
      topic.appendRecords(record);
    }
    topic.runCompaction();
    topic.configureTopic("min.compaction.lag.ms", "0");
    cluster.runUntil(() -> topic.getCompactedLog().hasChunks());
    cluster.nodes.forEach(node -> node.disk.limitUsableBytes(64 << 20));
    // The pass must outlast the next measurement of free space.
    cluster.nodes.forEach(node -> node.disk.stallFor(Duration.ofMillis(900)));
    topic.runCompaction();
    assertThat(cluster.getLeader().getReplica().getAppendError()).isEqualTo(ErrorCode.DISK_FULL);
    assertThat(topic.getCompactedLog().getEndOffset()).isLessThan(100);
  }

  @Test
  void waitsForTheMinimumDirtyRatio() {
    topic.configureTopic("min.cleanable.dirty.ratio", "0.5");
    topic.appendRecords("a=" + PADDING.repeat(5));
    topic.runCompaction();
    topic.appendRecords("a=2");
    topic.runCompaction();
    assertThat(topic.readRecords()).containsOnlyKeys(0L, 1L);
    topic.appendRecords("b=" + PADDING.repeat(5));
    topic.runCompaction();
    assertThat(topic.readRecords()).containsOnlyKeys(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyACommittedRecordSupersedesAnother(boolean commits) {
    cluster.restartWithoutDeferrals();
    topic.appendRecords("a=0", "a=1", "b=1");
    cluster.shard.pushOutcome(topic.beginTransaction(producer, "b=").transactionId(), false);
    Write open = topic.beginTransaction(producer, "a=2");
    topic.appendRecords("c=1");
    producer.pingForMillis(25_000);
    assertThat(topic.readRecords().values()).containsExactly("a=1", "b=1");

    cluster.shard.pushOutcome(open.transactionId(), commits);
    topic.runCompaction();
    assertRecordsAfterFailures(
        0, Map.of(commits ? 4L : 1L, commits ? "a=2" : "a=1", 2L, "b=1", 5L, "c=1"));
  }

  @Test
  void deferredTransactionSupersedesTheRecordsThatPassedIt() {

    topic.appendRecords("b=1", "b=2");
    Write slow = topic.beginTransaction(producer, "a=slow");
    topic.appendRecords("a=fast");
    producer.pingForMillis(25_000);
    assertThat(topic.readRecords()).isEqualTo(Map.of(1L, "b=2", 3L, "a=fast"));

    cluster.shard.isReachable = false;
    cluster.restartAllNodes();
    cluster.moveLeaderToSpareNode();
    cluster.shard.pushOutcome(slow.transactionId(), true);
    topic.runCompaction();
    assertThat(topic.readRecords()).isEqualTo(Map.of(1L, "b=2", 4L, "a=slow"));
  }

  @Test
  void verifiesARetriedBatchWhoseRecordsAreRemoved() {
    for (int sequence = 0; sequence < 6; sequence++) {
      appendIdempotent(sequence, "a=" + sequence);
      topic.appendRecords(sequence + "=" + PADDING.repeat(100));
    }
    for (int passCount = 0; passCount < 2; passCount++) {
      topic.appendRecords("a=latest");
      topic.runCompaction();
    }
    cluster.moveLeaderToSpareNode();
    assertThat(cluster.getLeader().getFirstWriteOffset()).isEqualTo(14);

    for (int sequence = 1; sequence < 6; sequence++) {
      assertThat(appendIdempotent(sequence, "a=" + sequence))
          .isEqualTo(new Result(ErrorCode.NONE, 2L * sequence));
    }
    assertThat(appendIdempotent(5, "a=other").error()).isEqualTo(ErrorCode.OUT_OF_ORDER_WRITE);
    assertThat(appendIdempotent(0, "a=0").error()).isEqualTo(ErrorCode.OUT_OF_ORDER_WRITE);
    topic.hasUniqueSequences = true;
    assertThat(appendIdempotent(5, "a=other").error()).isEqualTo(ErrorCode.OUT_OF_ORDER_WRITE);
    assertThat(appendIdempotent(0, "a=0"))
        .isEqualTo(new Result(ErrorCode.NONE, WriteCallback.UNKNOWN_OFFSET));
    assertThat(topic.readRecords()).containsOnlyKeys(1L, 3L, 5L, 7L, 9L, 11L, 13L);
  }

  @Test
  void retriedBatchOfACompactedTransactionLearnsThatItHasEnded() {
    TransactionId id = new TransactionId(7, 0, 0, 0);
    byte[] batch =
        BrokerFixture.toBytes(
            MemoryRecords.withTransactionalRecords(
                Compression.NONE, 7, (short) 0, 0, CompactionFixture.createRecords(1, "a=1")));
    WriteHandler handler = cluster.getLeaderNode().getBroker().getWriteHandler();
    Consumer<Consumer<ErrorCode>> append =
        callback ->
            handler.appendKafkaTransactionalBatch(
                BrokerFixture.GROUP_ID,
                id,
                1_000,
                Peer.ANONYMOUS,
                batch.clone(),
                onResult -> onResult.accept(ErrorCode.NONE),
                (error, offset) -> callback.accept(error));
    assertThat(cluster.callLeader(append)).isEqualTo(ErrorCode.NONE);

    topic.runCompaction();

    assertThat(cluster.callLeader(append)).isEqualTo(ErrorCode.WRITE_REJECTED);
  }

  @Test
  void interruptedPassLosesNoRecordAndRestoresNoDeletedKey() {
    topic.configureTopic("delete.retention.ms", "0");
    topic.configureTopic("min.compaction.lag.ms", "60000");
    Map<Long, String> expected = new TreeMap<>();
    for (long index = 0; index < 20; index++) {
      expected.put(2 * index, index + "=" + PADDING.repeat(100));
      topic.appendRecords(expected.get(2 * index), "deleted=" + (index == 19 ? "" : "value"));
    }
    topic.runCompaction();
    topic.configureTopic("min.compaction.lag.ms", "0");
    cluster.runUntil(() -> topic.getCompactedLog().getEndOffset() > 10);
    cluster.restartAllNodes();

    assertThat(topic.getCompactedLog().getEndOffset()).isBetween(11L, 30L);
    assertThat(buildTable(topic.readRecords().values())).isEqualTo(buildTable(expected.values()));
    topic.runCompaction();
    assertRecordsAfterFailures(0, expected);
  }

  @Test
  void repairsACorruptChunkFromAnotherReplica() throws IOException {
    topic.appendRecords("a=1", "a=survivor");
    topic.runCompaction();
    cluster.runForMillis(15_000);
    var disk = cluster.getLeaderNode().disk;
    for (String name : disk.listDirectory("segments")) {
      try (Disk.File file = disk.openFile("segments/" + name)) {
        byte[] contents = new byte[(int) file.getSize()];
        file.read(ByteBuffer.wrap(contents), 0);
        int position = new String(contents, StandardCharsets.ISO_8859_1).indexOf("survivor");
        if (position >= 0) {
          disk.corruptByte("segments/" + name, position);
        }
      }
    }
    cluster.restartAllNodes();

    assertThat(cluster.readBatches(0, 1).status()).isEqualTo(ReadResult.Status.UNAVAILABLE);
    cluster.runForMillis(15_000);
    assertRecordsAfterFailures(0, Map.of(1L, "a=survivor"));
  }

  @Test
  void logDumpDescribesAChunkWithoutItsRecords() {
    topic.appendRecords("a=1");
    cluster.runUntil(() -> topic.getCompactedLog().hasChunks());
    CompactedLog.Chunk chunk = topic.getCompactedLog().getChunk(0);

    byte[] payload =
        cluster.getLeader().getReplica().getLogReader().getCachedEntry(chunk.index()).payload();
    assertThat(PartitionEntries.decodeCommand(payload)).singleElement().isEqualTo(chunk);
  }

  @Test
  void findsACompactedRecordByTimestamp() {
    long timestamp = 0;
    for (String record : new String[] {"a=1", "b=1", "b=2"}) {
      timestamp += 10;
      topic.appendBatch(
          toBytes(MemoryRecords.withRecords(Compression.NONE, createRecords(timestamp, record))));
    }
    topic.runCompaction();

    TimestampOffset found =
        cluster.callLeader(
            callback -> cluster.getLeader().getReader().findOffsetByTimestamp(15, callback));
    assertThat(found).isEqualTo(new TimestampOffset(ReadResult.Status.OK, 2, 30, 1));
  }

  @Test
  void expiresARecordThatEveryPassRewrites() {
    topic.configureTopic("cleanup.policy", "compact,delete");
    topic.configureTopic("retention.ms", "60000");
    topic.appendRecords("old=1");
    for (int second = 1; second <= 90; second++) {
      topic.appendRecords("busy=" + second);
      cluster.runForMillis(1_000);
      if (second == 58) {
        assertThat(topic.readRecords()).containsEntry(0L, "old=1").hasSizeLessThan(20);
      }
    }
    assertThat(topic.readRecords()).doesNotContainKey(0L).containsEntry(90L, "busy=90");

    cluster.runForMillis(80_000);
    assertRecordsAfterFailures(91, Map.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"compact,delete", "delete"})
  void appliesRetentionOnlyWithTheDeletePolicy(String policy) {
    topic.configureTopic("retention.bytes", "500000");
    topic.configureTopic("retention.ms", "1");
    for (int index = 0; index < 10; index++) {
      topic.appendRecords(index + "=" + PADDING.repeat(200));
    }
    topic.runCompaction();
    assertThat(topic.readRecords()).hasSize(10);

    topic.configureTopic("retention.ms", "-1");
    topic.configureTopic("cleanup.policy", policy);
    topic.runCompaction();
    assertThat(topic.readRecords().keySet()).containsExactly(7L, 8L, 9L);
    assertThat(topic.getLogBytes(1)).isLessThan(900_000);
  }

  @Test
  void keepsEarlierRecordsWithoutAKeyAndRefusesNewOnes() {
    topic.configureTopic("cleanup.policy", "delete");
    topic.configureTopic("retention.ms", "10000");
    topic.appendRecords("expired=1");
    topic.runCompaction();
    topic.appendBatch(BrokerFixture.createBatch("keyless"));
    topic.configureTopic("cleanup.policy", "compact");
    topic.appendRecords("a=1", "a=2");

    assertThat(topic.appendBatch(BrokerFixture.createBatch("refused")).error())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    topic.runCompaction();
    assertRecordsAfterFailures(1, Map.of(1L, "keyless", 3L, "a=2"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"compact,delete", "delete"})
  void deletesRecordsOnEveryReplica(String policy) {
    topic.configureTopic("cleanup.policy", policy);
    topic.appendRecords("a=" + PADDING.repeat(300));
    topic.appendRecords("b=1", "c=1");
    topic.runCompaction();

    topic.deleteRecords(2);
    assertThat(cluster.readBatches(1, 1).status()).isEqualTo(ReadResult.Status.OFFSET_OUT_OF_RANGE);
    assertRecordsAfterFailures(2, Map.of(2L, "c=1"));
    topic.runCompaction();
    assertThat(topic.getLogBytes(1)).isLessThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void matchesAModelUnderRandomFailures(long seed) {
    topic = new CompactionFixture(seed);
    cluster = topic.cluster;
    producer = new ScriptedProducer(cluster, 7, 0);
    topic.configureTopic("delete.retention.ms", "3000");
    Random random = new Random(seed);
    Map<Long, String> committed = new TreeMap<>();
    for (long offset = 0; offset < 600; offset += 2) {
      String[] records = {createRandomRecord(random), createRandomRecord(random)};
      boolean commits = random.nextInt(4) > 0;
      cluster.shard.pushOutcome(topic.beginTransaction(producer, records).transactionId(), commits);
      if (commits) {
        committed.putAll(Map.of(offset, records[0], offset + 1, records[1]));
      }
      if (offset % 30 == 28) {
        interruptPass(random);
        Map<Long, String> stored = topic.readRecords();
        assertThat(committed).containsAllEntriesOf(stored);
        assertThat(buildTable(stored.values())).isEqualTo(buildTable(committed.values()));
      }
    }
    cluster.moveLeaderToSpareNode();
    cluster.runForMillis(40_000);
    assertThat(topic.readRecords().values())
        .containsExactlyInAnyOrderElementsOf(buildTable(committed.values()).values());
  }

  private void interruptPass(Random random) {
    long appendedBytes = topic.getCompactedLog().getAppendedBytes();
    cluster.runUntil(() -> topic.getCompactedLog().getAppendedBytes() > appendedBytes);
    cluster.runForMillis(random.nextInt(random.nextBoolean() ? 5 : 7_000));
    if (random.nextBoolean()) {
      cluster.restartAllNodes();
    } else {
      cluster.restartNode(random.nextInt(3));
      cluster.changeLeader(random.nextInt(3));
    }
    cluster.runUntil(() -> cluster.getLeader().getState().getUnmarkedTransactionCount() == 0);
  }

  private static String createRandomRecord(Random random) {
    String value = random.nextInt() + PADDING.repeat(random.nextInt(40));
    return random.nextInt(60) + "=" + (random.nextInt(4) == 0 ? "" : value);
  }

  /** Returns the latest record of each key that is not deleted. */
  private static Map<String, String> buildTable(Collection<String> records) {
    Map<String, String> table = new TreeMap<>();
    records.forEach(record -> table.put(record.substring(0, record.indexOf('=')), record));
    table.values().removeIf(record -> record.endsWith("="));
    return table;
  }

  private Result appendIdempotent(int sequence, String record) {
    return topic.appendBatch(
        toBytes(
            MemoryRecords.withIdempotentRecords(
                Compression.NONE, 5, (short) 0, sequence, createRecords(1, record))));
  }

  /** Checks the partition now, after a power loss of all nodes, and on a rebuilt replica. */
  private void assertRecordsAfterFailures(long startOffset, Map<Long, String> expected) {
    for (Runnable failure :
        new Runnable[] {() -> {}, cluster::restartAllNodes, cluster::moveLeaderToSpareNode}) {
      failure.run();
      assertThat(cluster.getLeader().getLogStartOffset()).isEqualTo(startOffset);
      assertThat(topic.readRecords()).isEqualTo(expected);
    }
  }
}
