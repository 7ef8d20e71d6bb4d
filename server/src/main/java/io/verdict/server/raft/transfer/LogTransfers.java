package io.verdict.server.raft.transfer;

import io.verdict.protocol.message.RaftMessage.FetchEntries;
import io.verdict.protocol.message.RaftMessage.FetchSnapshot;
import io.verdict.protocol.message.RaftMessage.FetchStartOffset;
import io.verdict.protocol.message.RaftMessage.FetchedEntries;
import io.verdict.protocol.message.RaftMessage.FetchedStartOffset;
import io.verdict.protocol.message.RaftMessage.GroupMessage;
import io.verdict.protocol.message.RaftMessage.SnapshotChunk;
import io.verdict.protocol.net.Connection;
import io.verdict.server.raft.GroupLog;
import io.verdict.server.raft.context.HostContext;
import io.verdict.server.raft.context.ReplicaContext;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The copying of entries and snapshots to and from one replica, apart from a leader's appends. */
public final class LogTransfers {
  private final HostContext host;
  private final ReplicaContext replica;
  private final GroupLog storage;
  private final RetentionPin retentionPin;
  private final CatchUpThrottle throttle;

  // Each exists only once it is needed, since most of a node's replicas never transfer anything.
  private @Nullable SnapshotDownload download;
  private @Nullable LogExporter exporter;
  private @Nullable LogRepair repair;
  private @Nullable BaseIndexRequest baseIndexRequest;
  private @Nullable LongConsumer startOffsetCallback;

  private record BaseIndexRequest(long id, LongConsumer callback) {}

  public LogTransfers(
      HostContext host,
      ReplicaContext replica,
      GroupLog storage,
      RetentionPin retentionPin,
      CatchUpThrottle throttle) {
    this.host = host;
    this.replica = replica;
    this.storage = storage;
    this.retentionPin = retentionPin;
    this.throttle = throttle;
  }

  public void handleMessage(Connection connection, int senderId, GroupMessage message) {
    if (message instanceof FetchEntries request) {
      getExporter().handleFetchEntries(connection, senderId, request.firstIndex());
    } else if (message instanceof FetchSnapshot request) {
      getExporter().handleFetchSnapshot(connection, senderId, request);
    } else if (message instanceof SnapshotChunk chunk) {
      handleChunk(chunk);
    } else if (message instanceof FetchedEntries response && repair != null) {
      repair.handleEntries(senderId, response);
    } else if (message instanceof FetchStartOffset && replica.isLeader()) {
      // Only a serving leader has applied all chunks, and so has a valid start offset.
      long startOffset = replica.getReplicaLog().getStateMachine().getStartOffset();
      connection.send(new FetchedStartOffset(replica.getGroupId(), replica.getTerm(), startOffset));
    } else if (message instanceof FetchedStartOffset response
        && response.term() == replica.getTerm()
        && startOffsetCallback != null) {
      startOffsetCallback.accept(response.startOffset());
    }
  }

  private void handleChunk(SnapshotChunk chunk) {
    if (baseIndexRequest != null && baseIndexRequest.id() == chunk.requestId()) {
      baseIndexRequest.callback().accept(chunk.snapshotIndex());
    }
    if (repair != null) {
      repair.handleChunk(chunk);
    }
    if (download != null) {
      download.handleChunk(chunk);
    }
  }

  private LogExporter getExporter() {
    if (exporter == null) {
      exporter = new LogExporter(host, replica, retentionPin, throttle);
    }
    return exporter;
  }

  /** Does the periodic work. Returns false once there is none left. */
  public boolean poll(long nowNanos) {
    if (repair != null && !repair.poll(nowNanos)) {
      repair = null;
    }
    boolean pinned = retentionPin.poll(nowNanos);
    if (!pinned && exporter != null) {
      exporter.releaseSnapshot();
    }
    if (download != null) {
      download.poll(nowNanos);
    }
    return pinned || download != null || repair != null;
  }

  public SnapshotDownload downloadSnapshot(int sourceId) {
    if (download == null || (download.getSourceId() != sourceId && download.isStalled())) {
      download = new SnapshotDownload(host, replica, sourceId, download);
      replica.schedulePoll();
    }
    return download;
  }

  public boolean isDownloadingSnapshot() {
    return download != null && !download.isStalled();
  }

  public void cancelSnapshotDownload() {
    if (download != null) {
      download.cancel();
      download = null;
    }
  }

  public void repairEntries(long firstIndex, long lastIndex) {
    if (repair == null) {
      repair = new LogRepair(host, replica, storage);
    }
    repair.addRange(firstIndex, lastIndex);
    replica.schedulePoll();
  }

  public void requestStartOffset(int leaderId, LongConsumer callback) {
    Connection connection = host.getOpenConnection(leaderId, replica.getGroupId());
    if (connection != null) {
      startOffsetCallback = callback;
      connection.send(new FetchStartOffset(replica.getGroupId(), replica.getTerm()));
    }
  }

  public void requestBaseIndexes(Iterable<Integer> nodeIds, LongConsumer callback) {
    // An export is of the oldest snapshot, so its first chunk names the base index.
    long requestId = host.getLoop().getRandom().nextLong();
    baseIndexRequest = new BaseIndexRequest(requestId, callback);
    int groupId = replica.getGroupId();
    FetchSnapshot request =
        new FetchSnapshot(groupId, replica.getTerm(), requestId, 0, 0, new byte[0]);
    nodeIds.forEach(nodeId -> host.sendToNode(nodeId, groupId, request));
  }
}
