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
 * follower. The entries that the original replica had deleted are only applied. It is confined to
 * its event loop.
 */
final class GroupImporter implements GroupLog.Owner {
  final StateMachine machine;
  private final GroupCopy copy;
  private final @Nullable LogStore store;
  private final long generation;
  private @Nullable GroupLog log;
  private Membership membership = new Membership(List.of(), List.of());
  private long appliedIndex;
  private long appliedTerm;
  private long trimmedBaseIndex;

  /** Without a {@code store}, it only applies the entries. */
  GroupImporter(GroupCopy copy, StateMachine machine, @Nullable LogStore store, long generation) {
    this.copy = copy;
    this.machine = machine;
    this.store = store;
    this.generation = generation;
  }

  CompletableFuture<Void> importPiece(Piece piece) {
    if (piece instanceof Piece.Keys keys) {
      return importKeys(keys);
    }

    if (piece instanceof Piece.Head head) {
      SnapshotContent content = SnapshotContent.CODEC.decode(head.data());
      membership = content.membership();
      appliedIndex = head.headIndex();
      appliedTerm = head.term();
      machine.restoreSnapshot(appliedIndex, content.state());
      createLogIfDue();
    } else {
      boolean isPartition = GroupIds.isPartition(copy.groupId());
      for (LogEntry entry : ((Piece.Entries) piece).entries()) {
        appendEntry(
            isPartition && appliedIndex >= copy.lowerIndex()
                ? CutFilter.filterEntry(entry)
                : entry);
      }
    }
    return trimPartition();
  }

  /** Appends an entry that the original log lacks. */
  void appendEntry(LogEntry.Type type, byte[] payload) {
    appendEntry(new LogEntry(appliedTerm, type, payload));
    requireNonNull(log).setTermAndVote(appliedTerm, NodeIdentity.NO_NODE);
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

  private void appendEntry(LogEntry entry) {
    appliedIndex++;
    appliedTerm = entry.term();
    if (entry.type() == LogEntry.Type.COMMAND) {
      machine.applyEntry(appliedIndex, appliedTerm, entry.payload());
    } else if (entry.type() == LogEntry.Type.MEMBERSHIP) {
      membership = Membership.decode(entry.payload());
    }

    if (log == null) {
      createLogIfDue();
    } else {
      log.append(appliedIndex, entry);
      log.markApplied(appliedIndex, machine.getNextOffset(), machine.getMaxTimestamp());
    }
  }

  private void createLogIfDue() {
    if (store != null && appliedIndex >= copy.baseIndex()) {
      log = store.createLog(copy.groupId(), createSnapshot());
      log.attach(this);
      trimmedBaseIndex = appliedIndex;
    }
  }

  /** Bounds the state of a partition by its last segment, as a broker does. */
  private CompletableFuture<Void> trimPartition() {
    long baseIndex =
        log == null
            ? trimmedBaseIndex
            : requireNonNull(Iterables.getLast(log.getSegments())).baseIndex();
    if (baseIndex == trimmedBaseIndex || !(machine instanceof BackupPartition partition)) {
      return Steps.completeNow();
    }

    trimmedBaseIndex = baseIndex;
    CompletableFuture<@Nullable Snapshot> head = new CompletableFuture<>();
    requireNonNull(log).readSegmentSnapshot(baseIndex, head::complete);
    return head.thenAccept(
        snapshot ->
            partition.trimAbortedBatches(SnapshotContent.decode(requireNonNull(snapshot)).state()));
  }

  @Override
  public Snapshot createSnapshot() {
    return new Snapshot(
        appliedIndex,
        appliedTerm,
        SnapshotContent.encode(generation, membership, machine.createSnapshot()));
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
        "The restored log of groupId=%d is corrupt at index %d"
            .formatted(copy.groupId(), firstIndex));
  }
}
