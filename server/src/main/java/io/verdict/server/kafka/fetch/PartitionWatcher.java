package io.verdict.server.kafka.fetch;

import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.server.kafka.common.Leadership;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.fetch.PartitionWatch.Update;
import io.verdict.server.partition.Broker;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.read.ReadResult;
import io.verdict.server.runtime.BackgroundQueue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Serves the watches on one event loop's partitions. Its cost follows the changes. */
final class PartitionWatcher implements Watcher {
  /** No aborted transactions are listed, so a commit marker changes no client's state. */
  private static final EndTransactionMarker GAP_MARKER =
      new EndTransactionMarker(ControlRecordType.COMMIT, 0);

  /** The running disk reads of a node may exceed their limits by one part in this of the heap. */
  private static final int EXCESS_READ_HEAP_DIVISOR = 16;

  /** Decoding and sending this much delays an iteration by about half a millisecond. */
  private static final int MAX_PACED_READ_BYTES = 128 << 10;

  private static final int MIN_READ_CHARGE_BYTES = 16 << 10;
  private static final ThrottledLog READ_FAILURES = new ThrottledLog(PartitionWatcher.class);

  private final KafkaLoop loop;
  private final BackgroundQueue background;

  /** The lists are linked, since a set for each partition would cost three more cache misses. */
  private final Int2ObjectHashMap<PartitionWatch> firstWatchByGroup = new Int2ObjectHashMap<>();

  /**
   * A disk read can exceed its limit by one batch, which an earlier {@code max.message.bytes} may
   * have admitted. The sessions' budgets do not cover that, so that a stalled disk leaves memory
   * for cached records.
   */
  private final long maxDiskReadCount;

  /** The watches that wait for the end of a disk read, oldest first. */
  private final Set<PartitionWatch> queuedWatches = new LinkedHashSet<>();

  private int diskReadCount;

  /** The reads that wait in {@link #background}. */
  private int submittedReadCount;

  private boolean isResumingWatches;

  private record Delivery(PartitionWatch watch, Update update) implements Consumer<KafkaLoop> {
    @Override
    public void accept(KafkaLoop sessionLoop) {
      watch.listener.accept(watch, update);
    }
  }

  PartitionWatcher(KafkaLoop loop) {
    this.loop = loop;
    background = loop.getContext().background();
    long excessReadBytes =
        loop.node.memory.getHeapBytes() / EXCESS_READ_HEAP_DIVISOR / loop.getContext().loopCount();
    maxDiskReadCount = Math.max(1, excessReadBytes / TopicConfig.MAX_MESSAGE_BYTES_LIMIT);
    Broker broker = loop.getBroker();
    if (broker != null) {
      broker.addListener(partition -> pollGroup(partition.getGroupId()));
      loop.getEventLoop()
          .scheduleRepeating(
              loop.getContext().cluster().getTiming().getResponseNanos(), this::checkQuorums);
    }
    loop.getContext()
        .cluster()
        .addListener(
            new ClusterView.Listener() {
              @Override
              public void onMetadataChange(int[] changedGroupIds) {
                // A refused client is told the new leader at once.
                Arrays.stream(changedGroupIds).forEach(PartitionWatcher.this::pollGroup);
              }
            });
  }

  @Override
  public void startWatch(PartitionWatch watch) {
    watch.next = firstWatchByGroup.put(watch.groupId, watch);
    if (watch.next != null) {
      watch.next.previous = watch;
    }
    pollWatch(watch);
  }

  @Override
  public void resumeWatch(PartitionWatch watch) {
    watch.isBlocked = false;
    pollWatch(watch);
  }

  @Override
  public void cancelWatch(PartitionWatch watch) {
    if (watch.isCancelled) {
      return;
    }
    watch.isCancelled = true;
    queuedWatches.remove(watch);
    if (watch.next != null) {
      watch.next.previous = watch.previous;
    }
    if (watch.previous != null) {
      watch.previous.next = watch.next;
    } else if (watch.next != null) {
      firstWatchByGroup.put(watch.groupId, watch.next);
    } else {
      firstWatchByGroup.remove(watch.groupId);
    }
  }

  /** No event reports that a leader has lost its quorum, or has regained it. */
  private void checkQuorums() {
    for (PartitionWatch first : firstWatchByGroup.values()) {
      for (PartitionWatch watch = first; watch != null; watch = watch.next) {
        Errors error =
            Leadership.checkLeader(loop.getPartition(watch.groupId), watch.expectedLeaderEpoch);
        if ((error == Errors.NONE) == watch.needsUpdate) {
          pollWatch(watch);
        }
      }
    }
  }

  private void pollGroup(int groupId) {
    for (PartitionWatch watch = firstWatchByGroup.get(groupId); watch != null; watch = watch.next) {
      pollWatch(watch);
    }
  }

  private void pollWatch(PartitionWatch watch) {
    if (watch.isCancelled) {
      return;
    }
    Partition partition = loop.getPartition(watch.groupId);
    Errors error = Leadership.checkLeader(partition, watch.expectedLeaderEpoch);
    if (partition == null || error != Errors.NONE) {
      sendUpdate(watch, Update.createError(error));
    } else if (partition.getReader().isExpired(watch.nextOffset)
        || isRejectedGapOffset(watch, partition, watch.nextOffset)) {
      sendUpdate(watch, Update.createError(Errors.OFFSET_OUT_OF_RANGE));
    } else if (watch.nextOffset > partition.getLogEndOffset()) {
      confirmOutOfRange(watch, partition);
    } else {
      while (!watch.isBlocked && watch.nextOffset < partition.getLastStableOffset()) {
        readRecords(watch, partition);
      }
      if (watch.needsUpdate && !(watch.isBlocked && watch.awaitsFirstRead)) {
        sendRecords(watch, partition, List.of(), 0, /* isSuspended= */ false);
      }
    }
  }

  /** A rebuild begins at the log start offset, which a deletion can move into a gap. */
  private static boolean isRejectedGapOffset(
      PartitionWatch watch, Partition partition, long offset) {
    return watch.rejectsGapOffsets
        && offset != partition.getLogStartOffset()
        && partition.getReader().isInsideGap(offset);
  }

  /** A deposed leader's log is too short, and its error would reset the consumer's position. */
  private void confirmOutOfRange(PartitionWatch watch, Partition partition) {
    if (watch.isBlocked) {
      return;
    }
    watch.isBlocked = true;
    partition
        .getReplica()
        .confirmLeadership(
            isConfirmed -> {
              watch.isBlocked = !isConfirmed;
              if (!isConfirmed) {
                sendUpdate(watch, Update.createSuspension(Errors.NOT_LEADER_OR_FOLLOWER));
              } else if (watch.nextOffset > partition.getLogEndOffset()) {
                sendUpdate(watch, Update.createError(Errors.OFFSET_OUT_OF_RANGE));
              } else {
                pollWatch(watch);
              }
            });
  }

  private void readRecords(PartitionWatch watch, Partition partition) {
    int maxBytes = (int) Math.max(0, watch.budget.getAvailableBytes());
    if (maxBytes == 0) {
      suspendWatch(watch, partition);
      return;
    }
    ReadResult cached = partition.getReader().readCachedBatches(watch.nextOffset, maxBytes);
    if (cached != null) {
      completeRead(watch, partition, cached);
      return;
    }
    watch.isBlocked = true;
    submittedReadCount++;
    // A consumer that has only just fallen behind the cache passes the replays.
    background.submitTask(
        BackgroundQueue.Kind.REPLAY,
        /* rank= */ partition.getLastStableOffset() - watch.nextOffset,
        /* sizeBytes= */ 0,
        () -> {
          submittedReadCount--;
          startDiskRead(watch, partition);
          resumeQueuedWatches();
        });
  }

  private void startDiskRead(PartitionWatch watch, Partition partition) {
    if (watch.isCancelled) {
      return;
    }
    if (diskReadCount >= maxDiskReadCount) {
      queuedWatches.add(watch);
      return;
    }
    long limitBytes = background.isLimited() ? MAX_PACED_READ_BYTES : Integer.MAX_VALUE;
    int maxBytes = (int) Math.min(watch.budget.getAvailableBytes(), limitBytes);
    if (maxBytes <= 0) {
      suspendWatch(watch, partition);
      return;
    }
    background.chargeBytes(maxBytes);
    diskReadCount++;
    watch.budget.reserveBytes(maxBytes);
    partition
        .getReader()
        .readBatches(
            watch.nextOffset,
            maxBytes,
            result -> {
              diskReadCount--;
              watch.budget.releaseBytes(maxBytes);
              background.chargeBytes(
                  Math.max(result.sizeBytes(), MIN_READ_CHARGE_BYTES) - maxBytes);
              watch.isBlocked = false;
              if (!watch.isCancelled) {
                completeRead(watch, partition, result);
              }
              resumeQueuedWatches();
              pollWatch(watch);
            });
  }

  /** Resumes only as many as can start, since the others would be queued again after each read. */
  private void resumeQueuedWatches() {
    if (isResumingWatches) {
      return;
    }
    isResumingWatches = true;
    try {
      // The first one ignores the submitted reads, which pacing can keep above the limit for long.
      for (int waitingCount = 0;
          !queuedWatches.isEmpty() && diskReadCount + waitingCount < maxDiskReadCount;
          waitingCount = submittedReadCount) {
        PartitionWatch watch = queuedWatches.iterator().next();
        queuedWatches.remove(watch);
        resumeWatch(watch);
      }
    } finally {
      isResumingWatches = false;
    }
  }

  private void completeRead(PartitionWatch watch, Partition partition, ReadResult result) {
    if (result.status() != ReadResult.Status.OK) {
      if (result.status() == ReadResult.Status.UNAVAILABLE
          && !partition.isDeleted()
          && !partition.getReader().isDeletedLocally(watch.nextOffset)) {
        READ_FAILURES.logEvent(
            () ->
                "Cannot read records for a consumer; retrying: groupId=%d, offset=%d"
                    .formatted(watch.groupId, watch.nextOffset));
      }
      suspendWatch(watch, partition);
      return;
    }
    List<ByteBuffer> batches = result.batches();
    int sizeBytes = result.sizeBytes();
    long nextOffset = result.nextOffset();
    if (isRejectedGapOffset(watch, partition, nextOffset)) {
      // A compacted chunk can end where two gaps were merged, and a rebuild must continue.
      nextOffset = partition.getReader().skipGap(nextOffset);
    }
    if (batches.isEmpty() || getEndOffset(batches.get(batches.size() - 1)) < nextOffset) {
      ByteBuffer marker = createGapMarker(partition, nextOffset - 1);
      batches = new ArrayList<>(batches);
      batches.add(marker);
      sizeBytes += marker.remaining();
    }
    watch.nextOffset = nextOffset;
    watch.budget.reserveBytes(sizeBytes);
    sendRecords(watch, partition, batches, sizeBytes, /* isSuspended= */ false);
  }

  static long getEndOffset(ByteBuffer batch) {
    return batch.getLong(batch.position())
        + batch.getInt(batch.position() + DefaultRecordBatch.LAST_OFFSET_DELTA_OFFSET)
        + 1;
  }

  /**
   * Returns a control batch that moves a consumer past aborted records. An empty data batch would
   * be smaller, but kafkajs takes its position only from records.
   */
  private static ByteBuffer createGapMarker(Partition partition, long offset) {
    int leaderEpoch = Leadership.findEpochOfOffset(partition, offset);
    return MemoryRecords.withEndTransactionMarker(offset, 0, leaderEpoch, 0, (short) 0, GAP_MARKER)
        .buffer();
  }

  private void suspendWatch(PartitionWatch watch, Partition partition) {
    watch.isBlocked = true;
    sendRecords(watch, partition, List.of(), 0, /* isSuspended= */ true);
  }

  private void sendRecords(
      PartitionWatch watch,
      Partition partition,
      List<ByteBuffer> batches,
      int sizeBytes,
      boolean isSuspended) {
    sendUpdate(
        watch,
        new Update(
            Errors.NONE,
            partition.getLogStartOffset(),
            partition.getLastStableOffset(),
            batches,
            sizeBytes,
            isSuspended));
  }

  private void sendUpdate(PartitionWatch watch, Update update) {
    watch.needsUpdate = update.error() != Errors.NONE;
    loop.postTask(watch.sessionLoopIndex, new Delivery(watch, update));
  }
}
