package io.verdict.server.raft.transfer;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.RaftMessage.FetchSnapshot;
import io.verdict.protocol.message.RaftMessage.FetchedEntries;
import io.verdict.protocol.message.RaftMessage.SnapshotChunk;
import io.verdict.protocol.net.Connection;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.raft.context.HostContext;
import io.verdict.server.raft.context.LogContext;
import io.verdict.server.raft.context.ReplicaContext;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Answers other replicas' requests for entries and snapshots. They resend unanswered ones. */
final class LogExporter {
  private static final int MAX_PENDING_READ_COUNT = 8;
  private static final byte[] START_CURSOR = {};

  private final HostContext host;
  private final ReplicaContext replica;
  private final LogContext log;
  private final RetentionPin retentionPin;
  private final CatchUpThrottle throttle;
  private final Set<ReadKey> pendingReads = new HashSet<>();

  /** The snapshot that is being downloaded, kept while retention is pinned. */
  private @Nullable Export export;

  private record Export(long id, Snapshot snapshot) {}

  /** Identifies a request, so that its retransmissions are not queued. */
  private record ReadKey(Connection connection, long indexOrRequestId) {}

  LogExporter(
      HostContext host,
      ReplicaContext replica,
      RetentionPin retentionPin,
      CatchUpThrottle throttle) {
    this.host = host;
    this.replica = replica;
    this.retentionPin = retentionPin;
    this.throttle = throttle;
    log = replica.getReplicaLog();
  }

  void releaseSnapshot() {
    export = null;
  }

  void handleFetchEntries(Connection connection, int senderId, long firstIndex) {
    if (firstIndex <= log.getBaseIndex() || firstIndex > log.getLastIndex()) {
      sendEntries(connection, firstIndex, List.of());
      return;
    }
    int maxBytes = host.getConfig().maxMessageBytes();
    List<LogEntry> cachedEntries = log.getCachedEntries(firstIndex, maxBytes);
    if (!cachedEntries.isEmpty()) {
      sendEntries(connection, firstIndex, cachedEntries);
      return;
    }
    submitRead(
        new ReadKey(connection, firstIndex),
        senderId,
        onComplete ->
            replica
                .getLogReader()
                .readEntries(
                    firstIndex,
                    maxBytes,
                    range -> {
                      onComplete.accept(
                          range == null ? 0 : LogContext.getSizeBytes(range.entries()));
                      if (range != null && !replica.isClosed() && firstIndex > log.getBaseIndex()) {
                        sendEntries(connection, firstIndex, range.entries());
                      }
                    }));
  }

  private void sendEntries(Connection connection, long firstIndex, List<LogEntry> entries) {
    connection.send(
        new FetchedEntries(
            replica.getGroupId(),
            replica.getTerm(),
            firstIndex - 1,
            entries.isEmpty() ? 0 : log.getTerm(firstIndex - 1),
            log.getCommitIndex(),
            log.getLastIndex(),
            log.getLastTerm(),
            entries));
  }

  private void submitRead(ReadKey key, int senderId, CatchUpThrottle.Read read) {
    // Retransmissions keep the pin while the read waits.
    retentionPin.renewPin();
    if (pendingReads.size() >= MAX_PENDING_READ_COUNT || !pendingReads.add(key)) {
      return;
    }
    throttle.submitRead(
        onComplete -> {
          IntConsumer complete =
              sizeBytes -> {
                pendingReads.remove(key);
                onComplete.accept(sizeBytes);
              };
          if (replica.isClosed() || !key.connection().isWritable()) {
            complete.accept(0);
          } else {
            retentionPin.renewPin();
            read.start(complete);
          }
        },
        replica,
        senderId);
  }

  void handleFetchSnapshot(Connection connection, int senderId, FetchSnapshot request) {
    if (!log.getStateMachine().canExportSnapshot()) {
      return;
    }
    // An appointee would discard its own records for this snapshot. If the group has a majority,
    // another replica is complete, or this one is appointed next. Otherwise a recovery makes it the
    // only voter.
    if (replica.getLeaderId() != host.getNodeId()
        && !log.getMembership().voters().equals(List.of(replica.getMember()))
        && log.getStateMachine().findMissingOffset() >= 0) {
      return;
    }
    submitRead(
        new ReadKey(connection, request.requestId()),
        senderId,
        onComplete -> {
          Export current = export;
          boolean continues = current != null && current.id() == request.exportId();
          if (current != null && (continues || current.snapshot().index() == log.getBaseIndex())) {
            readChunk(connection, request, current, onComplete);
          } else {
            startExport(connection, request, onComplete);
          }
        });
  }

  private void startExport(Connection connection, FetchSnapshot request, IntConsumer onComplete) {
    replica
        .getLogReader()
        .readSegmentSnapshot(
            log.getBaseIndex(),
            snapshot -> {
              if (snapshot == null || replica.isClosed()) {
                onComplete.accept(0);
              } else {
                export =
                    new Export(
                        host.getLoop().getRandom().nextLong() | 1, log.exportSnapshot(snapshot));
                readChunk(connection, request, export, onComplete);
              }
            });
  }

  private void readChunk(
      Connection connection, FetchSnapshot request, Export source, IntConsumer onComplete) {
    Snapshot snapshot = source.snapshot();
    int sizeBytes = snapshot.data().length;
    StateMachine.ExternalState externalState = log.getStateMachine().getExternalState();
    Consumer<StateMachine.Chunk> sendChunk =
        chunk -> {
          // External state is the largest, and is read sequentially, so it gets twice the rate.
          onComplete.accept(chunk.data().length / (externalState == null ? 1 : 2));
          if (!replica.isClosed()) {
            connection.send(
                new SnapshotChunk(
                    replica.getGroupId(),
                    replica.getTerm(),
                    request.requestId(),
                    source.id(),
                    snapshot.index(),
                    snapshot.term(),
                    sizeBytes,
                    chunk.data(),
                    Objects.requireNonNullElse(chunk.nextCursor(), START_CURSOR),
                    chunk.nextCursor() == null));
          }
        };
    int maxBytes = host.getConfig().maxMessageBytes();
    int offset = request.exportId() == source.id() ? request.offset() : 0;
    if (offset < sizeBytes) {
      int endOffset = Math.min(sizeBytes, offset + maxBytes);
      boolean last = endOffset == sizeBytes && externalState == null;
      sendChunk.accept(
          new StateMachine.Chunk(
              Arrays.copyOfRange(snapshot.data(), offset, endOffset), last ? null : START_CURSOR));
    } else {
      requireNonNull(externalState).readChunk(request.cursor(), maxBytes, sendChunk);
    }
  }
}
