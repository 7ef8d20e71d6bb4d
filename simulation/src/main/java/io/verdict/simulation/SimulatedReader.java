package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.read.ReadResult;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;

/**
 * Reads topics through the brokers' read interface, from any replica that believes it leads, so
 * deposed leaders are read too.
 */
final class SimulatedReader {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(40);
  private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final List<String> topics;
  private final Sink sink;
  private final boolean readsFollowers;
  private final Map<Integer, Cursor> cursorsByGroupId = new TreeMap<>();

  /** Receives each partition's records in offset order. */
  @FunctionalInterface
  interface Sink {
    void acceptRecord(int topicIndex, int partitionIndex, Record record);
  }

  private static final class Cursor {
    long offset;

    /** Identifies the read in progress, which is abandoned at this time. */
    long deadlineNanos;
  }

  /** Starts reading. With {@code readsFollowers}, every replica's segments are a source. */
  SimulatedReader(
      RunContext context,
      SimulatedCluster cluster,
      List<String> topics,
      boolean readsFollowers,
      Sink sink) {
    this.context = context;
    this.cluster = cluster;
    this.topics = topics;
    this.sink = sink;
    this.readsFollowers = readsFollowers;
    context.scheduleRepeating(POLL_INTERVAL, this::pollPartitions);
  }

  /**
   * Returns whether every partition has a leader and no undecided transaction, and has been read to
   * its log end offset.
   */
  boolean hasReachedEnd() {
    for (PartitionMetadata metadata : cluster.getMetadata().getPartitions()) {
      String topic = requireNonNull(cluster.getMetadata().getTopic(metadata.topicId())).name();
      if (!topics.contains(topic)) {
        continue;
      }
      SimulatedNode leader = cluster.findLeader(metadata.groupId());
      Partition partition = leader == null ? null : leader.findPartition(metadata.groupId());
      if (partition == null
          || !partition.listOpenTransactions(1).isEmpty()
          || getCursor(metadata.groupId()).offset < partition.getLogEndOffset()) {
        return false;
      }
    }
    return true;
  }

  private Cursor getCursor(int groupId) {
    return cursorsByGroupId.computeIfAbsent(groupId, unused -> new Cursor());
  }

  private void pollPartitions() {
    for (int topicIndex = 0; topicIndex < topics.size(); topicIndex++) {
      TopicMetadata topic = cluster.getMetadata().getTopic(topics.get(topicIndex));
      for (int index = 0; topic != null && index < topic.groupIds().length; index++) {
        pollPartition(topicIndex, index, topic.groupIds()[index]);
      }
    }
  }

  private void pollPartition(int topicIndex, int partitionIndex, int groupId) {
    Cursor cursor = getCursor(groupId);
    if (context.getNowNanos() < cursor.deadlineNanos) {
      return;
    }
    List<SimulatedNode> sources = new ArrayList<>();
    for (SimulatedNode node : cluster.brokers) {
      Partition partition = node.findPartition(groupId);
      if (partition != null
          && !node.getProcess().isPaused()
          && (partition.isLeader() || readsFollowers)
          && partition.getLastStableOffset() > cursor.offset) {
        sources.add(node);
      }
    }
    if (sources.isEmpty()) {
      return;
    }
    SimulatedNode source = context.drawElement(sources);
    Partition partition = requireNonNull(source.findPartition(groupId));
    long deadlineNanos = context.getNowNanos() + READ_TIMEOUT_NANOS;
    cursor.deadlineNanos = deadlineNanos;
    Consumer<ReadResult> onResult =
        result -> {
          if (cursor.deadlineNanos == deadlineNanos) {
            cursor.deadlineNanos = 0;
            long previousOffset = cursor.offset;
            cursor.offset = deliverRecords(topicIndex, partitionIndex, partition, cursor, result);
            if (cursor.offset > previousOffset) {
              context.simulator.schedule(
                  0, () -> pollPartition(topicIndex, partitionIndex, groupId));
            }
          }
        };
    int maxBytes = context.drawElement(List.of(1, 2_000, 20_000, 1 << 20));
    requireNonNull(source.findLoop(groupId))
        .context()
        .loop()
        .execute(() -> partition.getReader().readBatches(cursor.offset, maxBytes, onResult));
  }

  /** A follower that starts from a snapshot gets the compacted records only with later entries. */
  private boolean isCaughtUp(Partition partition) {
    SimulatedNode leader = cluster.findLeader(partition.getGroupId());
    return partition.isLeader()
        || (leader != null
            && partition.getReplica().getAppliedIndex()
                >= requireNonNull(leader.findReplica(partition.getGroupId())).getAppliedIndex());
  }

  /** Returns the next offset to read. */
  private long deliverRecords(
      int topicIndex, int partitionIndex, Partition partition, Cursor cursor, ReadResult result) {
    if (result.status() != ReadResult.Status.OK) {
      context.incrementCounter("read " + result.status());
      context.writeTrace(
          "read of group %d at offset %d: %s",
          partition.getGroupId(), cursor.offset, result.status());
      // Skipping records of a permanent topic makes the history check report their loss.
      return result.status() == ReadResult.Status.OFFSET_OUT_OF_RANGE && isCaughtUp(partition)
          ? Math.max(cursor.offset, partition.getLogStartOffset())
          : cursor.offset;
    }
    for (ByteBuffer batch : result.batches()) {
      for (var record : MemoryRecords.readableRecords(batch.duplicate()).records()) {
        sink.acceptRecord(topicIndex, partitionIndex, record);
      }
    }
    return result.nextOffset();
  }
}
