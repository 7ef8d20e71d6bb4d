package io.verdict.client;

import java.util.ArrayList;
import java.util.Collections;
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

  /** When the commit request was first sent. */
  long commitRequestNanos;

  /** Whether the last records have been written, so the commit follows their acknowledgements. */
  boolean commitRequested;

  /** Whether the shard has been asked for an abort; nothing else is sent afterwards. */
  boolean abortSent;

  /** Whether the transaction has left the registry. */
  boolean finished;

  private final List<@Nullable RecordPosition> positions = new ArrayList<>(4);

  /** Adds {@code count} records in send order, and returns the index of the first. */
  int addRecords(int count) {
    int firstIndex = positions.size();
    for (int index = 0; index < count; index++) {
      positions.add(null);
    }
    return firstIndex;
  }

  void setPositions(Write write, long baseOffset) {
    for (int index = 0; index < write.recordIndexes.length; index++) {
      long offset = baseOffset < 0 ? RecordPosition.UNKNOWN_OFFSET : baseOffset + index;
      positions.set(
          write.recordIndexes[index], new RecordPosition(write.topic, write.partition, offset));
    }
  }

  /** Requires that every write is acknowledged. */
  @SuppressWarnings("NullAway") // Each acknowledgement has filled in its records.
  List<RecordPosition> getPositions() {
    return Collections.unmodifiableList(positions);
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
