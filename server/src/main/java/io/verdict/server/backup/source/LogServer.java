package io.verdict.server.backup.source;

import com.google.common.collect.Iterables;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.BackupMessage;
import io.verdict.protocol.message.BackupMessage.GetLogEnds;
import io.verdict.protocol.message.BackupMessage.HeadPart;
import io.verdict.protocol.message.BackupMessage.KeyPage;
import io.verdict.protocol.message.BackupMessage.LogPage;
import io.verdict.protocol.message.BackupMessage.LogPages;
import io.verdict.protocol.message.BackupMessage.LogRange;
import io.verdict.protocol.message.BackupMessage.PageStatus;
import io.verdict.protocol.message.BackupMessage.ReadHead;
import io.verdict.protocol.message.BackupMessage.ReadKeys;
import io.verdict.protocol.message.BackupMessage.ReadLogs;
import io.verdict.protocol.message.BackupMessage.Refusal;
import io.verdict.protocol.message.BackupMessage.Response;
import io.verdict.server.coordinator.Coordinator;
import io.verdict.server.coordinator.store.StoreScanner;
import io.verdict.server.partition.Broker;
import io.verdict.server.raft.LogReader;
import io.verdict.server.raft.Replica;
import io.verdict.server.raft.ReplicaHost;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.runtime.LoopContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Serves one event loop's committed entries, snapshots and key stores to archivers. It never
 * postpones a deletion, so no archiver can fill a disk.
 */
public final class LogServer {
  private static final int PAGE_BYTES = 512 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 16;
  private static final int HEAD_PART_BYTES = 4 << 20;

  /** Bounds the heap that backups use, and their share of the segment reader. */
  private static final int MAX_PENDING_READ_COUNT = 8;

  private final LoopContext context;
  private final ReplicaHost host;
  private final @Nullable Coordinator coordinator;
  private int pendingReadCount;

  /**
   * Creates the server of a loop that has {@code coordinator} and {@code broker}, if it has their
   * roles.
   */
  public LogServer(
      LoopContext context,
      ReplicaHost host,
      @Nullable Coordinator coordinator,
      @Nullable Broker broker) {
    this.context = context;
    this.host = host;
    this.coordinator = coordinator;
    registerRead(ReadLogs.class, this::readLogs);
    registerRead(ReadHead.class, this::readHead);
    registerRead(ReadKeys.class, this::readKeys);
    if (broker != null) {
      context
          .dispatcher()
          .register(
              GetLogEnds.class,
              new LogEndReporter(context.identity().nodeId(), broker)::reportEnds);
    }
  }

  private <T extends BackupMessage> void registerRead(
      Class<T> type, BiConsumer<T, Consumer<Response>> handler) {
    context
        .dispatcher()
        .register(
            type,
            (connection, request) -> {
              if (pendingReadCount >= MAX_PENDING_READ_COUNT || !connection.isWritable()) {
                connection.send(
                    createRefusal(request, ErrorCode.OVERLOADED, "has too many reads of backups"));
                return;
              }

              handler.accept(
                  request,
                  response -> {
                    pendingReadCount--;
                    connection.send(response);
                  });
              pendingReadCount++;
            });
  }

  private void readLogs(ReadLogs request, Consumer<Response> callback) {
    if (request.ranges().size() > ReadLogs.MAX_RANGE_COUNT) {
      callback.accept(
          createRefusal(
              request,
              ErrorCode.INVALID_REQUEST,
              "reads at most %d ranges at a time".formatted(ReadLogs.MAX_RANGE_COUNT)));
    } else {
      new PageCollector(request, callback).continueReading();
    }
  }

  /**
   * A partition's copy starts at its oldest segment. Any snapshot of another group has its whole
   * state, and the newest is deleted last.
   */
  private void readHead(ReadHead request, Consumer<Response> callback) {
    Replica replica = host.getReplica(request.groupId());
    if (replica == null || !replica.isLeader()) {
      callback.accept(
          createRefusal(
              request, ErrorCode.NOT_LEADER, "does not lead groupId=" + request.groupId()));
      return;
    }

    LogReader log = replica.getLogReader();
    long firstIndex =
        GroupIds.isPartition(request.groupId())
            ? log.getBaseIndex()
            : log.getSegments().stream()
                .mapToLong(LogReader.Segment::baseIndex)
                .filter(index -> index <= request.index())
                .max()
                .orElse(log.getBaseIndex());
    long appliedIndex = replica.getAppliedIndex();
    log.readSegmentSnapshot(
        request.offset() == 0 ? firstIndex : request.index(),
        snapshot -> {
          if (snapshot == null
              || request.offset() < 0
              || request.offset() > snapshot.data().length) {
            callback.accept(
                createRefusal(
                    request,
                    ErrorCode.TIMED_OUT,
                    "cannot read that snapshot of groupId=" + request.groupId()));
            return;
          }

          byte[] data = snapshot.data();
          int endOffset =
              request.offset() + Math.min(HEAD_PART_BYTES, data.length - request.offset());
          callback.accept(
              new HeadPart(
                  request.requestId(),
                  snapshot.index(),
                  snapshot.term(),
                  appliedIndex,
                  Arrays.copyOfRange(data, request.offset(), endOffset),
                  endOffset == data.length));
        });
  }

  private void readKeys(ReadKeys request, Consumer<Response> callback) {
    Replica replica = host.getReplica(request.groupId());
    StateMachine.ExternalState store =
        coordinator == null ? null : coordinator.findKeyStore(GroupIds.getShard(request.groupId()));
    if (store == null
        || replica == null
        || replica.getAppliedIndex() < Math.max(1, request.minIndex())) {
      callback.accept(
          createRefusal(
              request,
              ErrorCode.NOT_LEADER,
              "has no current store of groupId=" + request.groupId()));
      return;
    }

    long incarnationId = context.identity().incarnationId();
    byte[] cursor =
        StoreScanner.continueBackupScan(
            request.cursor(),
            new StoreScanner.AppliedEntry(request.knownIndex(), request.knownLogTimeMillis()),
            /* isFromOtherSource= */ request.sourceIncarnationId() != incarnationId);
    if (cursor == null) {
      callback.accept(
          createRefusal(request, ErrorCode.INVALID_REQUEST, "has received an invalid cursor"));
      return;
    }

    store.readChunk(
        cursor,
        PAGE_BYTES,
        chunk ->
            callback.accept(
                new KeyPage(request.requestId(), incarnationId, chunk.data(), chunk.nextCursor())));
  }

  private Refusal createRefusal(BackupMessage request, ErrorCode error, String cause) {
    return new Refusal(
        request.requestId(), error, "Node %d %s".formatted(context.identity().nodeId(), cause));
  }

  /** Reads the ranges of one request in turn, until the response is full. */
  private final class PageCollector {
    private final ReadLogs request;
    private final Consumer<Response> callback;
    private final List<LogPage> pages = new ArrayList<>();
    private int remainingBytes = PAGE_BYTES;

    PageCollector(ReadLogs request, Consumer<Response> callback) {
      this.request = request;
      this.callback = callback;
    }

    void continueReading() {
      while (pages.size() < request.ranges().size() && remainingBytes > 0) {
        LogRange range = request.ranges().get(pages.size());
        Replica replica = host.getReplica(range.groupId());
        PageStatus status = replica == null ? PageStatus.UNAVAILABLE : checkRange(replica, range);
        if (replica == null || status != PageStatus.READ) {
          pages.add(new LogPage(status, List.of()));
        } else if (!addPage(range, replica.getLogReader()::getCachedEntry)) {
          readFromDisk(replica.getLogReader(), range);
          return;
        }
      }
      callback.accept(new LogPages(request.requestId(), pages));
    }

    private static PageStatus checkRange(Replica replica, LogRange range) {
      if (range.previousIndex() >= range.lastIndex()
          || range.lastIndex() > replica.getAppliedIndex()) {
        return PageStatus.UNAVAILABLE;
      } else if (range.previousIndex() < replica.getLogReader().getBaseIndex()) {
        return PageStatus.DELETED;
      }
      return replica.getMaxEntryTerm(range.previousIndex()) == range.previousTerm()
          ? PageStatus.READ
          : PageStatus.DIVERGED;
    }

    private void readFromDisk(LogReader log, LogRange range) {
      log.readEntries(
          range.previousIndex() + 1,
          remainingBytes,
          read -> {
            List<LogEntry> entries = read == null ? List.of() : read.entries();
            if (!addPage(
                range,
                index -> Iterables.get(entries, (int) (index - range.previousIndex() - 1), null))) {
              pages.add(new LogPage(PageStatus.UNAVAILABLE, List.of()));
            }
            continueReading();
          });
    }

    /** Returns false, and adds nothing, if {@code findEntry} lacks the range's first entry. */
    private boolean addPage(LogRange range, LongFunction<@Nullable LogEntry> findEntry) {
      List<LogEntry> entries = new ArrayList<>();
      for (long index = range.previousIndex() + 1;
          index <= range.lastIndex() && remainingBytes > 0;
          index++) {
        LogEntry entry = findEntry.apply(index);
        if (entry == null) {
          break;
        }
        entries.add(entry);
        remainingBytes -= ENTRY_OVERHEAD_BYTES + entry.payload().length;
      }
      return !entries.isEmpty() && pages.add(new LogPage(PageStatus.READ, entries));
    }
  }
}
