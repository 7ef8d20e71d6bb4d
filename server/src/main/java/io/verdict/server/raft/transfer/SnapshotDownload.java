package io.verdict.server.raft.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.RaftMessage.FetchSnapshot;
import io.verdict.protocol.message.RaftMessage.RetainLog;
import io.verdict.protocol.message.RaftMessage.SnapshotChunk;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.raft.context.HostContext;
import io.verdict.server.raft.context.LogContext;
import io.verdict.server.raft.context.ReplicaContext;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls another replica's oldest snapshot and its external state, one chunk at a time. Both hold
 * only committed data, so the download is independent of terms and survives leader changes. If its
 * source fails or this node restarts, the copy of the external state resumes.
 */
public final class SnapshotDownload {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownload.class);
  private static final byte[] START_CURSOR = {};

  private static final long MAX_SOURCE_WAIT_NANOS = MINUTES.toNanos(2);

  private final HostContext host;
  private final ReplicaContext replica;
  private final LogContext log;
  private final int sourceId;
  private final long startNanos;
  private final ByteArrayOutputStream snapshotData = new ByteArrayOutputStream();
  private byte[] cursor = START_CURSOR;
  private long exportId;
  private long requestId;
  private long retryNanos;
  private long progressNanos;
  private long nextRetainNanos;

  /** Whether the next request, or the installation, waits for a write. */
  private boolean writing;

  private boolean cancelled;
  private boolean usesReserve;

  /** Cancels {@code previous}, a download from another source, and takes over its progress. */
  SnapshotDownload(
      HostContext host, ReplicaContext replica, int sourceId, @Nullable SnapshotDownload previous) {
    this.host = host;
    this.replica = replica;
    this.log = replica.getReplicaLog();
    this.sourceId = sourceId;
    startNanos = host.getNowNanos();
    if (previous != null) {
      previous.cancel();
      cursor = previous.cursor;
    }
    requestNextChunk();
  }

  int getSourceId() {
    return sourceId;
  }

  /** A source that cannot be replaced is awaited for as long as its part of the copy took. */
  boolean isStalled() {
    StateMachine.ExternalState externalState = log.getStateMachine().getExternalState();
    long timeoutNanos = host.getTiming().getDownloadStallNanos();
    if (externalState != null && externalState.needsSameSource(cursor)) {
      timeoutNanos += Math.min(progressNanos - startNanos, MAX_SOURCE_WAIT_NANOS);
    }
    return !writing && host.getNowNanos() - progressNanos >= timeoutNanos;
  }

  /** Sets whether the group has no majority with space, so that it needs this full replica. */
  public void setUsesReserve(boolean usesReserve) {
    this.usesReserve = usesReserve;
  }

  void cancel() {
    cancelled = true;
  }

  private void requestNextChunk() {
    writing = false;
    requestId = host.getLoop().getRandom().nextLong();
    progressNanos = host.getNowNanos();
    retryNanos = progressNanos;
    poll(progressNanos);
  }

  void poll(long nowNanos) {
    LogStore store = host.getStore();
    int groupId = replica.getGroupId();
    // Only a shard's copy needs space. Any other snapshot is small, and frees the log that it
    // replaces.
    boolean lacksSpace =
        store.isDiskFull()
            && groupId != GroupIds.METADATA
            && !GroupIds.isPartition(groupId)
            && !(usesReserve && store.hasReserveFor(Long.MAX_VALUE));
    if (!writing && nowNanos >= retryNanos && !store.isBacklogged() && !lacksSpace) {
      retryNanos = nowNanos + host.getTiming().getFetchTimeoutNanos();
      host.sendToNode(
          sourceId,
          groupId,
          new FetchSnapshot(
              groupId, replica.getTerm(), requestId, exportId, snapshotData.size(), cursor));
      retainPeerLogs(nowNanos);
    }
  }

  /** A copy can resume only from a replica whose log reaches back to the start of the copy. */
  private void retainPeerLogs(long nowNanos) {
    if (log.getStateMachine().getExternalState() != null && nowNanos >= nextRetainNanos) {
      nextRetainNanos = retryNanos;
      for (int peerId : replica.getPeerIds()) {
        if (canResumeFrom(peerId)) {
          host.sendToNode(peerId, replica.getGroupId(), new RetainLog(replica.getGroupId()));
        }
      }
    }
  }

  private boolean canResumeFrom(int nodeId) {
    return host.getOpenConnection(nodeId, replica.getGroupId()) != null;
  }

  void handleChunk(SnapshotChunk chunk) {
    if (writing || chunk.requestId() != requestId || completeFromOwnLog(chunk)) {
      return;
    }

    if (chunk.exportId() != exportId) {
      exportId = chunk.exportId();
      snapshotData.reset();
    }
    writing = true;
    StateMachine.ExternalState externalState = log.getStateMachine().getExternalState();
    if (snapshotData.size() == chunk.snapshotSizeBytes()) {
      requireNonNull(externalState)
          .writeChunk(
              new StateMachine.Chunk(chunk.data(), chunk.last() ? null : chunk.nextCursor()),
              nextCursor -> onChunkWritten(nextCursor, chunk));
      return;
    }
    snapshotData.writeBytes(chunk.data());
    if (snapshotData.size() < chunk.snapshotSizeBytes()) {
      requestNextChunk();
    } else {
      resumeCopy(chunk, chunk.last() ? null : START_CURSOR);
    }
  }

  /** {@code initialCursor} applies if the source cannot resume a copy. */
  private void resumeCopy(SnapshotChunk chunk, byte @Nullable [] initialCursor) {
    StateMachine.ExternalState externalState = log.getStateMachine().getExternalState();
    if (externalState != null && canResumeFrom(sourceId)) {
      externalState.findResumeCursor(
          cursor, chunk.snapshotIndex(), nextCursor -> continueAt(nextCursor, chunk));
    } else {
      continueAt(initialCursor, chunk);
    }
  }

  private void onChunkWritten(byte @Nullable [] nextCursor, SnapshotChunk chunk) {
    if (nextCursor != null && nextCursor.length == 0) {
      cursor = START_CURSOR;
      host.getLoop()
          .schedule(host.getTiming().getRetryDelayNanos(), () -> resumeCopy(chunk, START_CURSOR));
    } else {
      continueAt(nextCursor, chunk);
    }
  }

  private void continueAt(byte @Nullable [] nextCursor, SnapshotChunk chunk) {
    if (cancelled) {
      return;
    }
    if (nextCursor == null) {
      replica.flushExternalState(() -> prepareInstallation(chunk));
    } else {
      cursor = nextCursor;
      requestNextChunk();
    }
  }

  private void prepareInstallation(SnapshotChunk chunk) {
    if (!cancelled) {
      Snapshot snapshot =
          new Snapshot(chunk.snapshotIndex(), chunk.snapshotTerm(), snapshotData.toByteArray());
      log.getStateMachine().prepareImport(snapshot, () -> installSnapshot(chunk, snapshot));
    }
  }

  private void installSnapshot(SnapshotChunk chunk, Snapshot snapshot) {
    if (cancelled || completeFromOwnLog(chunk)) {
      return;
    }
    LOG.info(
        "Installing a snapshot: groupId={}, index={}, sourceId={}",
        replica.getGroupId(),
        chunk.snapshotIndex(),
        sourceId);
    log.installSnapshot(snapshot);
    replica.onSnapshotDownloaded();
  }

  /** A log that contains the snapshot must stay, since its later entries may be acknowledged. */
  private boolean completeFromOwnLog(SnapshotChunk chunk) {
    if (!log.containsEntry(chunk.snapshotIndex(), chunk.snapshotTerm())) {
      return false;
    }
    log.commitEntries(chunk.snapshotIndex());
    replica.onSnapshotDownloaded();
    return true;
  }
}
