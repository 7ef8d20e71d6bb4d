package io.verdict.server.backup.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.runtime.Disk;
import io.verdict.server.backup.archive.GroupCopy;
import io.verdict.server.backup.archive.Piece;
import io.verdict.server.backup.call.Steps;
import io.verdict.server.coordinator.BackupShard;
import io.verdict.server.partition.log.BackupPartition;
import io.verdict.server.partition.log.CutFilter;
import io.verdict.server.raft.GroupLog;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.Membership;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.raft.SnapshotContent;
import io.verdict.server.raft.StateMachine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Applies one group's pieces to its state machine, and stores them as a committed log, like a
 * follower. A partition's entries that the original replica had deleted are only applied. It is
 * confined to its event loop.
 */
final class GroupImporter implements GroupLog.Owner {
  /** The directory ids of a restored cluster are new, so any value gives new members. */
  static final long MEMBER_GENERATION = 1;

  final StateMachine machine;
  private final int groupId;
  private final @Nullable LogStore store;
  private @Nullable GroupLog log;
  private Membership membership = new Membership(List.of(), List.of());
  private long appliedIndex = -1;
  private long flushedIndex = -1;
  private long appliedTerm;
  private long trimmedBaseIndex;
  private long baseIndex;
  private long lastUnfilteredIndex;

  /** Without a {@code store}, it only applies the entries. */
  GroupImporter(int groupId, StateMachine machine, @Nullable LogStore store) {
    this.groupId = groupId;
    this.machine = machine;
    this.store = store;
  }

  /** Continues the log of an earlier run, all of whose entries are committed. */
  void recoverLog(GroupLog storedLog) {
    log = storedLog;
    restoreSnapshot(storedLog.attach(this));
    while (appliedIndex < storedLog.getLastIndex()) {
      applyEntry(requireNonNull(storedLog.getCachedEntry(appliedIndex + 1)));
      storedLog.markApplied(appliedIndex, machine.getNextOffset(), machine.getMaxTimestamp());
    }
  }

  /** Returns -1 before the first snapshot. */
  long getAppliedIndex() {
    return appliedIndex;
  }

  /**
   * Prepares for the pieces of {@code copy}. Unless it {@code isLast}, the cut of a later restore
   * point includes all that they depend on.
   */
  void setTarget(GroupCopy copy, boolean isLast) {
    baseIndex = copy.baseIndex();
    lastUnfilteredIndex =
        isLast && GroupIds.isPartition(groupId) ? copy.lowerIndex() : Long.MAX_VALUE;
  }

  CompletableFuture<Void> importPiece(Piece piece) {
    if (piece instanceof Piece.Keys keys) {
      // The queued writes of earlier entries must not overwrite the newer records of a scan.
      return (flushedIndex < appliedIndex ? flushKeys() : Steps.completeNow())
          .thenCompose(unused -> importKeys(keys));
    } else if (piece instanceof Piece.Head head) {
      // The keys must be durable before the snapshot that needs them.
      return flushKeys().thenRun(() -> importHead(head));
    }

    for (LogEntry entry : ((Piece.Entries) piece).entries()) {
      appendEntry(appliedIndex >= lastUnfilteredIndex ? CutFilter.filterEntry(entry) : entry);
    }
    deleteOldSegments();
    return machine instanceof BackupPartition partition
        ? trimPartition(partition)
        : Steps.completeNow();
  }

  /** Lets the next deletion of the original replica free the entries that it has deleted so far. */
  void rollDeletedSegment() {
    if (log != null && getLastBaseIndex(log) < baseIndex) {
      log.rollSegment();
    }
    deleteOldSegments();
  }

  /** Appends an entry that the original log lacks, unless an earlier run has. */
  void appendEntry(long index, LogEntry.Type type, byte[] payload) {
    createLogIfDue();
    requireNonNull(log).setTermAndVote(appliedTerm, NodeIdentity.NO_NODE);
    if (appliedIndex < index) {
      appendEntry(new LogEntry(appliedTerm, type, payload));
    }
  }

  CompletableFuture<Void> flushKeys() {
    CompletableFuture<Void> flushed = new CompletableFuture<>();
    flushedIndex = appliedIndex;
    flushExternalState(() -> flushed.complete(null));
    return flushed;
  }

  private CompletableFuture<Void> importKeys(Piece.Keys keys) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    requireNonNull(machine.getExternalState())
        .writeChunk(
            new StateMachine.Chunk(keys.data(), keys.nextCursor()),
            cursor -> {
              if (cursor != null && cursor.length == 0) {
                result.completeExceptionally(
                    new Disk.DiskFullException(
                        "The data directory has no space for the key store"));
              } else {
                result.complete(null);
              }
            });
    return result;
  }

  private void importHead(Piece.Head head) {
    if (log != null) {
      requireNonNull(store).deleteLog(groupId);
      log = null;
    }
    restoreSnapshot(new Snapshot(head.headIndex(), head.term(), head.data()));
    createLogIfDue();
  }

  private void restoreSnapshot(Snapshot snapshot) {
    SnapshotContent content = SnapshotContent.decode(snapshot);
    membership = content.membership();
    appliedIndex = snapshot.index();
    appliedTerm = snapshot.term();
    machine.restoreSnapshot(appliedIndex, content.state());
  }

  private void appendEntry(LogEntry entry) {
    applyEntry(entry);
    if (log == null) {
      createLogIfDue();
    } else {
      log.append(appliedIndex, entry);
      log.markApplied(appliedIndex, machine.getNextOffset(), machine.getMaxTimestamp());
    }
  }

  private void applyEntry(LogEntry entry) {
    appliedIndex++;
    appliedTerm = entry.term();
    if (entry.type() == LogEntry.Type.COMMAND) {
      machine.applyEntry(appliedIndex, appliedTerm, entry.payload());
    } else if (entry.type() == LogEntry.Type.MEMBERSHIP) {
      membership = Membership.decode(entry.payload());
    }
  }

  private void createLogIfDue() {
    if (store != null
        && log == null
        && (appliedIndex >= baseIndex || !GroupIds.isPartition(groupId))) {
      log = store.createLog(groupId, createSnapshot());
      log.attach(this);
      trimmedBaseIndex = appliedIndex;
    }
  }

  private void deleteOldSegments() {
    if (log != null) {
      log.deleteSegmentsThrough(baseIndex);
      if (machine instanceof BackupShard shard) {
        shard.setLogBaseIndex(log.getBaseIndex());
      }
    }
  }

  /** Bounds the state of a partition by its last segment, as a broker does. */
  private CompletableFuture<Void> trimPartition(BackupPartition partition) {
    if (log == null) {
      partition.trimDeletedBatches();
    }
    if (log == null || getLastBaseIndex(log) == trimmedBaseIndex) {
      return Steps.completeNow();
    }

    trimmedBaseIndex = getLastBaseIndex(log);
    CompletableFuture<@Nullable Snapshot> head = new CompletableFuture<>();
    log.readSegmentSnapshot(trimmedBaseIndex, head::complete);
    return head.thenAccept(
        snapshot ->
            partition.trimAbortedBatches(SnapshotContent.decode(requireNonNull(snapshot)).state()));
  }

  private static long getLastBaseIndex(GroupLog log) {
    return requireNonNull(Iterables.getLast(log.getSegments())).baseIndex();
  }

  @Override
  public Snapshot createSnapshot() {
    return new Snapshot(
        appliedIndex,
        appliedTerm,
        SnapshotContent.encode(MEMBER_GENERATION, membership, machine.createSnapshot()));
  }

  @Override
  public void flushExternalState(Runnable onDurable) {
    StateMachine.ExternalState externalState = machine.getExternalState();
    if (externalState == null) {
      onDurable.run();
    } else {
      externalState.flush(onDurable);
    }
  }

  @Override
  public void onCorruption(long firstIndex, long lastIndex) {
    throw new InvariantViolation(
        "The restored log of groupId=%d is corrupt at index %d".formatted(groupId, firstIndex));
  }
}
