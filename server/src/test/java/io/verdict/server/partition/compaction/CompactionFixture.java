package io.verdict.server.partition.compaction;

import static io.verdict.server.partition.BrokerFixture.GROUP_ID;
import static io.verdict.server.partition.BrokerFixture.decodeText;
import static io.verdict.server.partition.BrokerFixture.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.partition.ScriptedProducer;
import io.verdict.server.partition.log.CompactedLog;
import io.verdict.server.partition.read.ReadResult;
import io.verdict.server.partition.write.SequenceRules;
import io.verdict.server.partition.write.WriteHandler;
import io.verdict.server.raft.LogReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** A compacted partition. A record is written "key=value", and a tombstone "key=". */
public final class CompactionFixture {
  final BrokerFixture cluster;

  private final Map<String, String> configs =
      new HashMap<>(
          Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
  private final Map<ScriptedProducer, Long> writeCounts = new HashMap<>();

  boolean hasUniqueSequences;

  record Result(ErrorCode error, long baseOffset) {}

  CompactionFixture(long seed) {
    cluster = new BrokerFixture(seed, "state", Map.copyOf(configs));
  }

  void configureTopic(String key, String value) {
    configs.put(key, value);
    cluster.publishChanges(
        new MetadataDelta.SetTopic(
            new TopicMetadata(
                BrokerFixture.TOPIC_ID, "state", new int[] {GROUP_ID}, Map.copyOf(configs))));
    cluster.runForMillis(10);
  }

  /** Runs for as long as a roll, a pass and the deletion of segments take. */
  void runCompaction() {
    cluster.runForMillis(25_000);
  }

  void appendRecords(String... records) {
    assertThat(appendBatch(createBatch(records)).error()).isEqualTo(ErrorCode.NONE);
  }

  Result appendBatch(byte[] batch) {
    waitForCheckpoints();
    WriteHandler handler = cluster.getLeaderNode().getBroker().getWriteHandler();
    return cluster.callLeader(
        callback ->
            handler.appendKafkaBatch(
                GROUP_ID,
                batch,
                new SequenceRules(/* maySkipSequences= */ false, hasUniqueSequences),
                (error, offset) -> callback.accept(new Result(error, offset))));
  }

  Write beginTransaction(ScriptedProducer producer, String... records) {
    waitForCheckpoints();
    long sequence = writeCounts.merge(producer, 1L, Long::sum) - 1;
    Write write = producer.createWrite(sequence, sequence, createBatch(records));
    assertThat(producer.sendAndWait(write).error()).isEqualTo(ErrorCode.NONE);
    return write;
  }

  /** One large record exceeds the fixture's limit on the WAL. */
  void waitForCheckpoints() {
    cluster.runForMillis(20);
    cluster.runUntil(() -> cluster.getLeader().getReplica().getAppendError() == ErrorCode.NONE);
  }

  void deleteRecords(long endOffset) {
    ErrorCode error =
        cluster.callLeader(
            callback -> cluster.getLeader().getCleaner().deleteRecords(endOffset, callback));
    assertThat(error).isEqualTo(ErrorCode.NONE);
  }

  NavigableMap<Long, String> readRecords() {
    NavigableMap<Long, String> records = new TreeMap<>();
    long offset = cluster.getLeader().getLogStartOffset();
    while (offset < cluster.getLeader().getLastStableOffset()) {
      ReadResult result =
          cluster.readBatches(offset, 1 + cluster.simulator.getRandom().nextInt(4_000));
      assertThat(result.status()).as("status at offset %d", offset).isEqualTo(ReadResult.Status.OK);
      assertThat(result.nextOffset()).isGreaterThan(offset);
      for (ByteBuffer buffer : result.batches()) {
        var batch = MemoryRecords.readableRecords(buffer).firstBatch();
        batch.ensureValid();
        for (var record : batch) {
          String text =
              (record.hasKey() ? decodeText(record.key()) + "=" : "")
                  + (record.hasValue() ? decodeText(record.value()) : "");
          if (record.offset() >= offset) {
            assertThat(records.put(record.offset(), text)).isNull();
          }
        }
      }
      offset = result.nextOffset();
    }
    return records;
  }

  CompactedLog getCompactedLog() {
    return cluster.getLeader().getState().compactedLog;
  }

  long getLogBytes(int nodeId) {
    return cluster
        .nodes
        .get(nodeId)
        .findPartition()
        .getReplica()
        .getLogReader()
        .getSegments()
        .stream()
        .mapToLong(LogReader.Segment::sizeBytes)
        .sum();
  }

  public static byte[] createBatch(String... records) {
    return BrokerFixture.toBytes(
        MemoryRecords.withRecords(Compression.NONE, createRecords(1, records)));
  }

  static SimpleRecord[] createRecords(long timestamp, String... records) {
    return Arrays.stream(records)
        .map(text -> text.split("=", 2))
        .map(
            parts ->
                new SimpleRecord(
                    timestamp,
                    encodeText(parts[0]),
                    parts[1].isEmpty() ? null : encodeText(parts[1])))
        .toArray(SimpleRecord[]::new);
  }
}
