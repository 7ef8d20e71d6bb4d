package io.verdict.server.partition.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.AuditMessage.FindRecords;
import io.verdict.protocol.message.AuditMessage.FoundBatch;
import io.verdict.protocol.message.AuditMessage.FoundHeader;
import io.verdict.protocol.message.AuditMessage.FoundRecord;
import io.verdict.protocol.message.AuditMessage.FoundRecords;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.batch.RecordCursor;
import io.verdict.server.partition.log.PartitionEntries;
import io.verdict.server.partition.log.PartitionSnapshot;
import io.verdict.server.partition.log.WriteEntry;
import io.verdict.server.raft.LogReader;
import io.verdict.server.raft.LogReader.EntryRange;
import io.verdict.server.raft.LogReader.Segment;
import io.verdict.server.runtime.LoopContext;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a committed transaction's records in one partition. No index holds them, so it reads from
 * the start of a segment to the transaction's marker. That segment's head tells whether the
 * transaction began earlier.
 */
public final class TransactionScanner {
  private static final int PAGE_BYTES = 512 << 10;

  /** Bounds the heap that scans use, and their share of the segment reader. */
  private static final int MAX_SCAN_COUNT = 8;

  /** Ends the search for a transaction that the partition no longer has. */
  private static final long MAX_BYTES_BEFORE_FIRST_WRITE = 512L << 20;

  /** The commit's time is by a controller's clock. */
  private static final long COMMIT_AGE_MARGIN_MILLIS = 60_000;

  /** The heap that a record takes beyond its encoded form. */
  private static final int FOUND_RECORD_OVERHEAD_BYTES = 100;

  private final LoopContext context;
  private final IntFunction<@Nullable Partition> partitionsByGroupId;
  private int scanCount;

  public TransactionScanner(
      LoopContext context, IntFunction<@Nullable Partition> partitionsByGroupId) {
    this.context = context;
    this.partitionsByGroupId = partitionsByGroupId;
  }

  public void findRecords(Connection connection, FindRecords request) {
    Partition partition = partitionsByGroupId.apply(request.groupId());
    if (partition == null || !partition.isLeader() || !partition.getReplica().hasQuorum()) {
      connection.send(FoundRecords.createRefusal(request, ErrorCode.NOT_LEADER));
    } else if (partition.isInternal()) {
      connection.send(FoundRecords.createRefusal(request, ErrorCode.INVALID_REQUEST));
    } else if (scanCount >= MAX_SCAN_COUNT || !connection.isWritable()) {
      connection.send(FoundRecords.createRefusal(request, ErrorCode.OVERLOADED));
    } else {
      scanCount++;
      new Scan(connection, request, partition).readHead();
    }
  }

  private boolean mayRead(Connection connection, int groupId) {
    ClusterMetadata metadata = context.cluster().getMetadata();
    PartitionMetadata partition = metadata.getPartition(groupId);
    TopicMetadata topic = partition == null ? null : metadata.getTopic(partition.topicId());
    return topic != null
        && context
                .authorizer()
                .authorizeRequest(
                    connection.getPeer().principal(),
                    Operation.READ,
                    ResourceType.TOPIC,
                    topic.name())
            == ErrorCode.NONE;
  }

  private final class Scan {
    private final Connection connection;
    private final FindRecords request;
    private final Partition partition;
    private final LogReader log;
    private final boolean isReadable;

    /** By write sequence, so that the copy of a deferred batch replaces it. */
    private final Map<Long, FoundBatch> batches = new LinkedHashMap<>();

    private long scannedBytes;
    private long recordBytes;

    Scan(Connection connection, FindRecords request, Partition partition) {
      this.connection = connection;
      this.request = request;
      this.partition = partition;
      log = partition.getReplica().getLogReader();
      isReadable = request.includesRecords() && mayRead(connection, request.groupId());
    }

    void readHead() {
      List<Segment> segments = log.getSegments();
      long baseIndex =
          segments.stream()
              .filter(this::mayFollowAWrite)
              .findFirst()
              .orElse(segments.get(segments.size() - 1))
              .baseIndex();
      partition.getSegmentHeads().readSnapshot(baseIndex, head -> startAtHead(baseIndex, head));
    }

    private boolean mayFollowAWrite(Segment segment) {
      return request.offset() >= 0
          ? segment.endOffset() > request.offset()
          : segment.ageMillis() - COMMIT_AGE_MARGIN_MILLIS
              <= context.loop().getWallClockMillis() - request.commitTimeMillis();
    }

    private void startAtHead(long baseIndex, @Nullable PartitionSnapshot head) {
      if (head == null) {
        endScan(ErrorCode.EXPIRED);
        return;
      }
      var state = head.base();
      for (PartitionSnapshot.Transaction open : state.transactions()) {
        if (open.id().equals(request.transactionId()) && open.baseOffsets().length > 0) {
          long firstOffset = Arrays.stream(open.baseOffsets()).min().orElseThrow();
          if (firstOffset < partition.getFirstWriteOffset()) {
            endScan(ErrorCode.EXPIRED);
          } else {
            log.readEntriesFromOffset(firstOffset, PAGE_BYTES, this::scanEntries);
          }
          return;
        }
      }
      if (request.offset() >= 0 && request.offset() < state.nextOffset()) {
        endScan(ErrorCode.EXPIRED);
      } else {
        readEntries(baseIndex + 1);
      }
    }

    private void readEntries(long firstIndex) {
      boolean isAtEnd = firstIndex > partition.getReplica().getAppliedIndex();
      if (batches.isEmpty() && (isAtEnd || scannedBytes > MAX_BYTES_BEFORE_FIRST_WRITE)) {
        endScan(ErrorCode.EXPIRED);
      } else if (isAtEnd || !connection.isOpen()) {
        endScan(ErrorCode.TIMED_OUT); // The offsets are final only once the marker is applied.
      } else {
        log.readEntries(firstIndex, PAGE_BYTES, this::scanEntries);
      }
    }

    private void scanEntries(@Nullable EntryRange range) {
      if (range == null || range.entries().isEmpty() || partition.isDeleted()) {
        endScan(ErrorCode.EXPIRED);
        return;
      }
      long index = range.firstIndex();
      for (LogEntry entry : range.entries()) {
        if (index > partition.getReplica().getAppliedIndex()) {
          break;
        }
        index++;
        scannedBytes += entry.payload().length;
        WriteEntry write = WriteEntry.findWrite(entry);
        if (write != null) {
          addWrite(write);
        } else if (entry.type() == LogEntry.Type.COMMAND) {
          for (Object item : PartitionEntries.decodeCommand(entry.payload())) {
            if (item instanceof PartitionEntries.Marker marker
                && marker.transactionId().equals(request.transactionId())) {
              endScan(
                  marker.committed() && !batches.isEmpty() ? ErrorCode.NONE : ErrorCode.EXPIRED);
              return;
            }
          }
        }
      }
      readEntries(index);
    }

    private void addWrite(WriteEntry write) {
      if (!write.getKind().isTransactional()
          || write.getProducerId() != request.transactionId().producerId()
          || !write.getTransactionId().equals(request.transactionId())) {
        return;
      }
      FoundBatch original = batches.get(write.getSequence());
      List<FoundRecord> records = List.of();
      if (original != null) {
        records = original.records();
      } else if (isReadable) {
        records = readRecords(write);
      }
      batches.put(
          write.getSequence(),
          new FoundBatch(write.getBaseOffset(), write.getRecordCount(), records));
    }

    private List<FoundRecord> readRecords(WriteEntry write) {
      List<FoundRecord> records = new ArrayList<>();
      if (recordBytes < FindRecords.MAX_RECORD_BYTES) {
        RecordCursor cursor = RecordCursor.openBatch(write.getBatch());
        while (recordBytes < FindRecords.MAX_RECORD_BYTES && cursor.readRecord()) {
          recordBytes += cursor.getEncodedRecord().readableBytes() + FOUND_RECORD_OVERHEAD_BYTES;
          List<FoundHeader> headers = new ArrayList<>();
          cursor.visitHeaders(
              (key, value) ->
                  headers.add(
                      new FoundHeader(key.toString(StandardCharsets.UTF_8), copyBytes(value))));
          records.add(
              new FoundRecord(
                  cursor.getTimestamp(),
                  copyBytes(cursor.getKey()),
                  copyBytes(cursor.getValue()),
                  headers));
        }
      }
      return records;
    }

    /** The log can outlive records that a deletion or a compaction has removed for consumers. */
    private void endScan(ErrorCode error) {
      scanCount--;
      if (error != ErrorCode.NONE) {
        connection.send(FoundRecords.createRefusal(request, error));
        return;
      }
      long firstOriginalOffset =
          Math.max(partition.getLogStartOffset(), partition.getState().compactedLog.getEndOffset());
      connection.send(
          new FoundRecords(
              request.requestId(),
              ErrorCode.NONE,
              isReadable,
              batches.values().stream()
                  .map(
                      batch ->
                          batch.baseOffset() >= firstOriginalOffset
                              ? batch
                              : new FoundBatch(batch.baseOffset(), batch.recordCount(), List.of()))
                  .toList()));
    }
  }

  private static byte @Nullable [] copyBytes(@Nullable ByteBuf bytes) {
    return bytes == null ? null : ByteBufUtil.getBytes(bytes);
  }
}
