package io.verdict.client.internal.producer;

import io.verdict.client.internal.routing.GatewayClient;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.transaction.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Maps records to partitions as Kafka's producer does, and groups them into writes. */
final class RecordPartitioner {
  /** Keeps a retransmission, and the memory that a broker needs for it, moderate. */
  private static final int TARGET_BATCH_BYTES = Limits.MAX_BATCH_BYTES / 4;

  private final GatewayClient view;
  private final ProducerCredits credits;
  private final BatchEncoder encoder;
  private final long placementSeed;

  RecordPartitioner(
      GatewayClient view, ProducerCredits credits, BatchEncoder encoder, RandomGenerator random) {
    this.view = view;
    this.credits = credits;
    this.encoder = encoder;
    placementSeed = random.nextInt(Integer.MAX_VALUE);
  }

  /** Describes a topic or partition of {@code records} that the metadata lacks, if any. */
  @Nullable String findMissingPartition(List<SerializedRecord> records) {
    for (SerializedRecord record : records) {
      TopicMetadata topic = view.getMetadata().getTopic(record.topic());
      if (topic == null) {
        return "Topic '" + record.topic() + "' does not exist";
      }
      if (record.partition() >= topic.groupIds().length) {
        return "Topic '%s' has no partition %d; its partition count is %d"
            .formatted(record.topic(), record.partition(), topic.groupIds().length);
      }
    }
    return null;
  }

  /** Requires that no partition is missing. Each partition's records keep their order. */
  List<Write> createWrites(TransactionState transaction, List<SerializedRecord> records) {
    // Sorting (group id, record index) pairs groups the records without a map.
    long[] pairs = new long[records.size()];
    for (int index = 0; index < pairs.length; index++) {
      pairs[index] = (long) selectGroupId(transaction, records.get(index)) << Integer.SIZE | index;
    }
    Arrays.sort(pairs);

    int firstRecordIndex = transaction.progress.addRecords(records.size());
    List<Write> writes = new ArrayList<>(4);
    int start = 0;
    while (start < pairs.length) {
      int groupId = (int) (pairs[start] >>> Integer.SIZE);
      int end = findBatchEnd(records, pairs, start);
      int[] indexes = new int[end - start];
      for (int index = 0; index < indexes.length; index++) {
        indexes[index] = (int) pairs[start + index];
      }
      byte[] batch = encoder.encodeBatch(records, indexes);
      String topic = records.get(indexes[0]).topic();
      for (int index = 0; index < indexes.length; index++) {
        indexes[index] += firstRecordIndex;
      }
      PartitionMetadata partition =
          Objects.requireNonNull(view.getMetadata().getPartition(groupId));
      writes.add(
          new Write(transaction, groupId, topic, partition.partitionIndex(), indexes, batch));
      start = end;
    }
    return writes;
  }

  /** Returns the index after the last of {@code pairs} that shares a batch with {@code start}. */
  private int findBatchEnd(List<SerializedRecord> records, long[] pairs, int start) {
    long groupId = pairs[start] >>> Integer.SIZE;
    int end = start + 1;
    if (end == pairs.length || pairs[end] >>> Integer.SIZE != groupId) {
      return end;
    }
    SerializedRecord first = records.get((int) pairs[start]);
    int freeBytes = getMaxBatchBytes(first.topic()) - BatchEncoder.HEADER_BYTES - getMaxSize(first);
    for (; end < pairs.length && pairs[end] >>> Integer.SIZE == groupId; end++) {
      freeBytes -= getMaxSize(records.get((int) pairs[end]));
      if (freeBytes < 0) {
        break;
      }
    }
    return end;
  }

  private int getMaxBatchBytes(String topic) {
    // The other settings may be hidden.
    String limit =
        Objects.requireNonNull(view.getMetadata().getTopic(topic))
            .configs()
            .get("max.message.bytes");
    return limit != null
        ? Math.min(
            TARGET_BATCH_BYTES,
            TopicConfig.parse(Map.of("max.message.bytes", limit)).maxMessageBytes())
        : TARGET_BATCH_BYTES;
  }

  private static int getMaxSize(SerializedRecord record) {
    return BatchEncoder.MAX_RECORD_PREFIX_BYTES + record.body().length;
  }

  private int selectGroupId(TransactionState transaction, SerializedRecord record) {
    int[] groupIds = Objects.requireNonNull(view.getMetadata().getTopic(record.topic())).groupIds();
    int partition = record.selectPartition(groupIds.length);
    if (partition != SerializedRecord.NONE) {
      return groupIds[partition];
    }
    // A transaction's records without a key share one partition, preferably an available one.
    long first = placementSeed + transaction.id.shard() + transaction.id.sequence();
    for (long index = first; index < first + groupIds.length; index++) {
      int groupId = groupIds[Math.floorMod(index, groupIds.length)];
      if (view.hasQuorum(groupId) && credits.hasLeaderCredit(groupId)) {
        return groupId;
      }
    }
    return Arrays.stream(groupIds).filter(view::hasQuorum).findFirst().orElse(groupIds[0]);
  }
}
