package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.server.broker.Partition;
import io.verdict.server.broker.ReadResult;
import io.verdict.testkit.history.Event.Delivery;
import io.verdict.testkit.history.Event.Subscription;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Reads every partition through the brokers' read interface, from any replica that believes it
 * leads, so deposed leaders are read too.
 */
final class SimulatedReader {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(40);
  private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final int readerId;
  private final boolean readsFollowers;
  private final Map<Integer, Cursor> cursorsByGroupId = new TreeMap<>();
  private final List<Delivery> temporaryDeliveries = new ArrayList<>();

  private static final class Cursor {
    long offset;

    /** Identifies the read in progress, which is abandoned at this time. */
    long deadlineNanos;
  }

  /** Starts reading. With {@code readsFollowers}, every replica's segments are a source. */
  SimulatedReader(
      RunContext context, SimulatedCluster cluster, int readerId, boolean readsFollowers) {
    this.context = context;
    this.cluster = cluster;
    this.readerId = readerId;
    this.readsFollowers = readsFollowers;
    context.recordEvent(new Subscription(context.createTimestamp(), readerId));
    context.scheduleRepeating(POLL_INTERVAL, this::pollPartitions);
  }

  /** Returns the records of {@link Topics#TEMPORARY}, which are not part of the history. */
  List<Delivery> getTemporaryDeliveries() {
    return temporaryDeliveries;
  }

  /**
   * Returns whether every partition has a leader and no undecided transaction, and has been read to
   * its log end offset.
   */
  boolean hasReachedEnd() {
    for (PartitionMetadata metadata : cluster.getMetadata().getPartitions()) {
      String topic = requireNonNull(cluster.getMetadata().getTopic(metadata.topicId())).name();
      if (!Topics.PERMANENT.contains(topic) && !topic.equals(Topics.TEMPORARY)) {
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
    for (int topicIndex = 0; topicIndex <= Topics.PERMANENT.size(); topicIndex++) {
      TopicMetadata topic =
          cluster
              .getMetadata()
              .getTopic(
                  isTemporary(topicIndex) ? Topics.TEMPORARY : Topics.PERMANENT.get(topicIndex));
      for (int index = 0; topic != null && index < topic.groupIds().length; index++) {
        pollPartition(topicIndex, index, topic.groupIds()[index]);
      }
    }
  }

  private static boolean isTemporary(int topicIndex) {
    return topicIndex == Topics.PERMANENT.size();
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

  /** Returns the next offset to read. */
  private long deliverRecords(
      int topicIndex, int partitionIndex, Partition partition, Cursor cursor, ReadResult result) {
    if (result.status() != ReadResult.Status.OK) {
      context.incrementCounter("read " + result.status());
      context.writeTrace(
          "read of group %d at offset %d: %s",
          partition.getGroupId(), cursor.offset, result.status());
      // Skipping records of a permanent topic makes the history check report their loss.
      return result.status() == ReadResult.Status.OFFSET_OUT_OF_RANGE
          ? Math.max(cursor.offset, partition.getLogStartOffset())
          : cursor.offset;
    }
    for (ByteBuffer batch : result.batches()) {
      for (var record : MemoryRecords.readableRecords(batch.duplicate()).records()) {
        Delivery delivery =
            Topics.parseDelivery(
                context.createTimestamp(),
                readerId,
                topicIndex,
                partitionIndex,
                record.offset(),
                record.value());
        if (isTemporary(topicIndex)) {
          temporaryDeliveries.add(delivery);
        } else {
          context.recordEvent(delivery);
        }
      }
    }
    return result.nextOffset();
  }
}
