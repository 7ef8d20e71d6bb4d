package io.verdict.server.raft;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.RaftMessage.FetchSnapshot;
import io.verdict.protocol.message.RaftMessage.SnapshotChunk;
import java.io.ByteArrayOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls another replica's oldest snapshot and its external state, one chunk at a time. Both hold
 * only committed data, so the download is independent of terms and survives leader changes.
 */
final class SnapshotDownload {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownload.class);
  private static final byte[] START_CURSOR = {};

  private final RaftHost host;
  private final RaftReplica replica;
  private final ReplicaLog log;
  private final int sourceId;
  private final ByteArrayOutputStream snapshotData = new ByteArrayOutputStream();
  private byte[] cursor = START_CURSOR;
  private long exportId;
  private long requestId;
  private long retryNanos;
  private long progressNanos;
  private boolean writing;
  private boolean cancelled;

  SnapshotDownload(RaftHost host, RaftReplica replica, int sourceId) {
    this.host = host;
    this.replica = replica;
    this.log = replica.getReplicaLog();
    this.sourceId = sourceId;
    requestNextChunk();
  }

  int getSourceId() {
    return sourceId;
  }

  boolean isStalled() {
    return !writing
        && host.getNowNanos() - progressNanos >= host.getTiming().getDownloadStallNanos();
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
    boolean lacksSpace = store.isDiskFull() && replica.getGroupId() != GroupIds.METADATA;
    if (!writing && nowNanos >= retryNanos && !store.isBacklogged() && !lacksSpace) {
      retryNanos = nowNanos + host.getTiming().getFetchTimeoutNanos();
      int groupId = replica.getGroupId();
      host.sendToNode(
          sourceId,
          groupId,
          new FetchSnapshot(
              groupId, replica.getTerm(), requestId, exportId, snapshotData.size(), cursor));
    }
  }

  void handleChunk(SnapshotChunk chunk) {
    if (writing || chunk.requestId() != requestId || completeFromOwnLog(chunk)) {
      return;
    }
    if (chunk.exportId() != exportId) {
      exportId = chunk.exportId();
      snapshotData.reset();
    }
    cursor = chunk.nextCursor();
    writing = true;
    if (snapshotData.size() < chunk.snapshotSizeBytes()) {
      snapshotData.writeBytes(chunk.data());
      onChunkWritten(chunk);
    } else {
      requireNonNull(log.getStateMachine().getExternalState())
          .writeChunk(chunk.data(), () -> onChunkWritten(chunk));
    }
  }

  private void onChunkWritten(SnapshotChunk chunk) {
    if (cancelled) {
      return;
    }
    if (chunk.last()) {
      replica.flushExternalState(() -> installSnapshot(chunk));
    } else {
      requestNextChunk();
    }
  }

  private void installSnapshot(SnapshotChunk chunk) {
    if (cancelled || completeFromOwnLog(chunk)) {
      return;
    }
    LOG.info(
        "Installing a snapshot: groupId={}, index={}, sourceId={}",
        replica.getGroupId(),
        chunk.snapshotIndex(),
        sourceId);
    log.installSnapshot(
        new Snapshot(chunk.snapshotIndex(), chunk.snapshotTerm(), snapshotData.toByteArray()));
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
