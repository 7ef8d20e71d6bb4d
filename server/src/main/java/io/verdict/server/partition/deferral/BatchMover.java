package io.verdict.server.partition.deferral;

import io.verdict.server.partition.PartitionLeader;
import io.verdict.server.partition.log.PartitionTransaction;
import io.verdict.server.partition.log.WriteEntry;
import io.verdict.server.partition.read.PartitionReader;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gives a producer's deferred batches new offsets, by appending copies in their original order. */
final class BatchMover {
  private static final int READ_BYTES = 64 << 10;
  private static final int MAX_UNAPPLIED_BYTES = 1 << 20;

  private final PartitionReader reader;
  private final PartitionLeader leader;
  private final Runnable onAppended;

  /** The transaction of each batch that is still to be copied, by the offset that it gave up. */
  private final NavigableMap<Long, PartitionTransaction> sources = new TreeMap<>();

  private boolean isWaiting;
  private int unappliedBytes;

  /**
   * Requires that none of the producer's writes is pending. The entry that defers them may be.
   *
   * @param onAppended runs when the last copy has been appended
   */
  BatchMover(
      PartitionReader reader, PartitionLeader leader, List<Blocker> blockers, Runnable onAppended) {
    this.reader = reader;
    this.leader = leader;
    this.onAppended = onAppended;
    for (Blocker blocker : blockers) {
      PartitionTransaction transaction = blocker.transaction;
      for (long offset :
          transaction.isDeferred()
              ? transaction.getDeferredOffsets()
              : transaction.getBaseOffsets()) {
        sources.put(offset, transaction);
      }
    }
  }

  /** Starts the copying, or continues it after a failed read or a wait for disk space. */
  void moveBatches() {
    if (isWaiting || !leader.isActive()) {
      return;
    }
    // Retention may have deleted the batches of an aborted transaction.
    while (!sources.isEmpty() && !sources.firstEntry().getValue().isOpen()) {
      sources.pollFirstEntry();
    }
    if (!sources.isEmpty() && !leader.mayAppendCopy()) {
      return;
    }
    isWaiting = true;
    if (sources.isEmpty()) {
      onAppended.run();
    } else if (unappliedBytes >= MAX_UNAPPLIED_BYTES) {
      unappliedBytes = 0;
      leader.runAfterPendingWrites(
          error -> {
            isWaiting = false;
            moveBatches();
          });
    } else {
      reader.readWrites(sources.firstKey(), READ_BYTES, this::appendCopies);
    }
  }

  private void appendCopies(@Nullable List<WriteEntry> writes) {
    isWaiting = false;
    if (writes == null || !leader.isActive() || !leader.mayAppendCopy()) {
      return;
    }
    for (WriteEntry write : writes) {
      PartitionTransaction transaction = sources.remove(write.getBaseOffset());
      // No copy may follow an abort marker.
      if (transaction != null && transaction.isOpen()) {
        leader.appendCopy(write);
        unappliedBytes += write.getBatchSize();
      }
    }
    moveBatches();
  }
}
