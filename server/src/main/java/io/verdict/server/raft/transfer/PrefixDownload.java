package io.verdict.server.raft.transfer;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.message.RaftMessage.FetchEntries;
import io.verdict.protocol.message.RaftMessage.FetchSnapshot;
import io.verdict.protocol.message.RaftMessage.FetchedEntries;
import io.verdict.protocol.message.RaftMessage.SnapshotChunk;
import io.verdict.server.raft.Membership;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.raft.SnapshotContent;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.raft.context.HostContext;
import io.verdict.server.raft.context.LogContext;
import io.verdict.server.raft.context.ReplicaContext;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to build a new start for a partition's corrupt log from another replica's oldest
 * snapshot.
 *
 * <p>If that snapshot is later than this log's base, retention has deleted the entries before it on
 * the source, so this log may start there too. If it is earlier, the source's entries advance it to
 * this log's base. Either way no retained record is given up.
 */
final class PrefixDownload {
  private static final byte[] NO_CURSOR = {};

  private final HostContext host;
  private final ReplicaContext replica;
  private final LogContext log;
  private final int sourceId;
  private final long baseIndex;
  private final long firstCorruptIndex;
  private final long lastCorruptIndex;
  private final int maxHeapBytes;
  private final Consumer<Prefix> callback;
  private final ByteArrayOutputStream snapshotData = new ByteArrayOutputStream();
  private final List<LogEntry> entriesAfterHead = new ArrayList<>();
  private StateMachine.@Nullable Replayer replayer;
  private @Nullable Membership membership;
  private long requestId;
  private long exportId;
  private long headIndex;
  private long nextIndex;
  private long deadlineNanos;
  private long payloadBytesAfterHead;
  private boolean ended;

  /**
   * The new head, and the corrupt entries that follow it.
   *
   * @param entries empty if they are too large for the heap
   * @param omittedPayloadBytes their size in that case, and otherwise 0
   */
  record Prefix(Snapshot head, List<LogEntry> entries, long omittedPayloadBytes) {}

  PrefixDownload(
      HostContext host,
      ReplicaContext replica,
      int sourceId,
      long firstCorruptIndex,
      long lastCorruptIndex,
      int maxHeapBytes,
      Consumer<Prefix> callback) {
    this.host = host;
    this.replica = replica;
    this.log = replica.getReplicaLog();
    this.sourceId = sourceId;
    this.baseIndex = log.getBaseIndex();
    this.firstCorruptIndex = firstCorruptIndex;
    this.lastCorruptIndex = lastCorruptIndex;
    this.maxHeapBytes = maxHeapBytes;
    this.callback = callback;
    requestChunk();
  }

  boolean isActive() {
    return !ended && log.getBaseIndex() == baseIndex && host.getNowNanos() < deadlineNanos;
  }

  private void sendRequest(RaftMessage request) {
    deadlineNanos = host.getNowNanos() + 2 * host.getTiming().getFetchTimeoutNanos();
    host.sendToNode(sourceId, replica.getGroupId(), request);
  }

  private void requestChunk() {
    requestId = host.getLoop().getRandom().nextLong();
    sendRequest(
        new FetchSnapshot(
            replica.getGroupId(),
            replica.getTerm(),
            requestId,
            exportId,
            snapshotData.size(),
            NO_CURSOR));
  }

  void handleChunk(SnapshotChunk chunk) {
    if (!isActive() || replayer != null || chunk.requestId() != requestId) {
      return;
    }
    headIndex = Math.max(baseIndex, chunk.snapshotIndex());
    if (headIndex < firstCorruptIndex || headIndex > log.getCommitIndex()) {
      ended = true; // The source has not deleted the range, or this replica must catch up first.
      return;
    }
    if (chunk.exportId() != exportId) {
      exportId = chunk.exportId();
      snapshotData.reset();
    }
    snapshotData.writeBytes(chunk.data());
    if (!chunk.last()) {
      requestChunk();
      return;
    }
    SnapshotContent content = SnapshotContent.CODEC.decode(snapshotData.toByteArray());
    membership = content.membership();
    replayer = log.getStateMachine().createReplayer(content.state());
    nextIndex = chunk.snapshotIndex() + 1;
    fetchOrComplete();
  }

  void handleEntries(int nodeId, FetchedEntries response) {
    if (!isActive()
        || replayer == null
        || nodeId != sourceId
        || response.previousIndex() != nextIndex - 1) {
      return;
    }
    long lastIndex = Math.min(response.commitIndex(), Math.max(headIndex, lastCorruptIndex));
    for (LogEntry entry : response.entries()) {
      if (nextIndex > lastIndex) {
        break;
      } else if (nextIndex > headIndex) {
        if (payloadBytesAfterHead <= maxHeapBytes) {
          entriesAfterHead.add(entry);
        } else {
          entriesAfterHead.clear();
        }
        payloadBytesAfterHead += entry.payload().length;
      } else if (entry.type() == LogEntry.Type.COMMAND) {
        replayer.applyEntry(entry.term(), entry.payload());
      } else if (entry.type() == LogEntry.Type.MEMBERSHIP) {
        membership = Membership.decode(entry.payload());
      }
      nextIndex++;
    }
    ended = nextIndex == response.previousIndex() + 1;
    if (!ended) {
      fetchOrComplete();
    }
  }

  private void fetchOrComplete() {
    if (nextIndex <= Math.max(headIndex, lastCorruptIndex)) {
      sendRequest(new FetchEntries(replica.getGroupId(), replica.getTerm(), nextIndex));
      return;
    }
    ended = true;
    byte[] data =
        SnapshotContent.encode(
            log.getGeneration(),
            requireNonNull(membership),
            requireNonNull(replayer).createSnapshot());
    callback.accept(
        new Prefix(
            new Snapshot(headIndex, log.getTerm(headIndex), data),
            entriesAfterHead,
            entriesAfterHead.isEmpty() ? payloadBytesAfterHead : 0));
  }
}
