package io.verdict.client.internal.producer;

import io.verdict.client.Aborted;
import io.verdict.client.RecordPosition;
import io.verdict.client.Unknown;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** What a transaction has sent, and what has been acknowledged. Confined to the event loop. */
final class TransactionProgress {
  /**
   * What the application learns if the shard confirms an abort; see {@link
   * CommitCall#receiveOutcome}.
   */
  record AbortCause(Aborted outcome, Unknown.@Nullable Reason failure) {}

  final IntHashSet participants = new IntHashSet(8);

  /** The writes since the last time that none was pending. */
  final List<Write> writes = new ArrayList<>(4);

  /** Completed the next time that no write is pending. */
  final List<CompletableFuture<Void>> flushFutures = new ArrayList<>(0);

  int pendingWriteCount;

  /** The flushes in the {@link AdmissionQueue}. */
  int waitingFlushCount;

  /** The credit that the unanswered flushes hold. */
  final List<ProducerCredits.Charge> charges = new ArrayList<>(5);

  /** When the latest flush took its credit. */
  long chargeNanos;

  /** The writes that carry the commit request, until the shard acknowledges them. */
  List<Write> votingWrites = List.of();

  /** The latest route change of an acknowledged voting write. */
  long lastVoteRouteNanos;

  /** Why an abort was requested after the commit request, or null. */
  @Nullable AbortCause abortCause;

  /** The buffer memory of the records in {@link #writes}. */
  long pendingBytes;

  /** The size of all records written so far. */
  long totalBytes;

  long firstWriteNanos = Long.MAX_VALUE;

  long lastAcknowledgementNanos = Long.MIN_VALUE;

  /** When the commit request was first sent. */
  long commitRequestNanos;

  /** Whether the last records have been written, so the commit follows their acknowledgements. */
  boolean commitRequested;

  /** Whether the shard has been asked for an abort; nothing else is sent afterwards. */
  boolean abortSent;

  /** Whether the transaction has left the registry. */
  boolean finished;

  /** A log time that the shard had committed before the first write was sent. */
  long startLogTimeMillis = Long.MAX_VALUE;

  final List<Write> acknowledgedWrites = new ArrayList<>(4);

  private int recordCount;

  /** Adds {@code count} records in send order, and returns the index of the first. */
  int addRecords(int count) {
    recordCount += count;
    return recordCount - count;
  }

  void setPositions(Write write, long baseOffset) {
    write.baseOffset = baseOffset;
    acknowledgedWrites.add(write);
  }

  /** Returns whether a commit with this horizon shows that every offset is known and final. */
  boolean hasFinalPositions(long horizonMillis) {
    for (Write write : acknowledgedWrites) {
      if (write.baseOffset < 0 || startLogTimeMillis <= horizonMillis) {
        return false;
      }
    }
    return true;
  }

  /** Requires that every write is acknowledged. */
  List<RecordPosition> getPositions() {
    RecordPosition[] positions = new RecordPosition[recordCount];
    for (Write write : acknowledgedWrites) {
      for (int index = 0; index < write.recordIndexes.length; index++) {
        long offset =
            write.baseOffset < 0 ? RecordPosition.UNKNOWN_OFFSET : write.baseOffset + index;
        positions[write.recordIndexes[index]] =
            new RecordPosition(write.topic, write.partition, offset);
      }
    }
    return List.of(positions);
  }

  int[] getParticipantGroupIds() {
    int[] groupIds = new int[participants.size()];
    IntHashSet.IntIterator iterator = participants.iterator();
    for (int index = 0; index < groupIds.length; index++) {
      groupIds[index] = iterator.nextValue();
    }
    return groupIds;
  }
}
