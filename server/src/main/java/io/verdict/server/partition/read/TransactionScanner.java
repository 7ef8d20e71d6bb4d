package io.verdict.server.partition.read;

import com.google.common.collect.Iterables;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.AuditMessage.FindRecords;
import io.verdict.protocol.message.AuditMessage.FoundRecords;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.log.PartitionEntries;
import io.verdict.server.partition.log.PartitionSnapshot;
import io.verdict.server.partition.log.WriteEntry;
import io.verdict.server.raft.LogReader;
import io.verdict.server.raft.LogReader.EntryRange;
import io.verdict.server.raft.LogReader.Segment;
import io.verdict.server.runtime.LoopContext;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a committed transaction's records in one partition. No index holds them, so it searches one
 * segment at a time, the likeliest first. Any segment from the first write to the marker leads to
 * them, because a segment's head tells whether the transaction began earlier.
 */
public final class TransactionScanner {
  private static final int PAGE_BYTES = 512 << 10;

  /** Bounds the heap that scans use, and their share of the segment reader. */
  private static final int MAX_SCAN_COUNT = 8;

  /** A search gives up once it has read this many bytes and {@link #MIN_SEGMENT_COUNT} segments. */
  private static final long MAX_SEARCHED_BYTES = 512L << 20;

  private static final int MIN_SEGMENT_COUNT = 4;

  private record RequestKey(Connection connection, long requestId) {}

  private final LoopContext context;
  private final IntFunction<@Nullable Partition> partitionsByGroupId;
  private final Set<RequestKey> runningRequests = new HashSet<>();

  public TransactionScanner(
      LoopContext context, IntFunction<@Nullable Partition> partitionsByGroupId) {
    this.context = context;
    this.partitionsByGroupId = partitionsByGroupId;
  }

  public void findRecords(Connection connection, FindRecords request) {
    RequestKey key = new RequestKey(connection, request.requestId());
    if (runningRequests.contains(key)) {
      return; // The client resends its request during a long scan.
    }
    Partition partition = partitionsByGroupId.apply(request.groupId());
    if (partition == null || !partition.isLeader() || !partition.getReplica().hasQuorum()) {
      connection.send(FoundRecords.createRefusal(request, ErrorCode.NOT_LEADER));
    } else if (partition.isInternal()) {
      connection.send(FoundRecords.createRefusal(request, ErrorCode.INVALID_REQUEST));
    } else if (runningRequests.size() >= MAX_SCAN_COUNT || !connection.isWritable()) {
      connection.send(FoundRecords.createRefusal(request, ErrorCode.OVERLOADED));
    } else {
      runningRequests.add(key);
      new Scan(connection, request, partition).startSearch();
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
    private final FoundBatches batches;
    private final ArrayDeque<Segment> remainingSegments = new ArrayDeque<>();

    /** The end of the current segment, or MAX_VALUE once the scan continues to the marker. */
    private long lastIndex;

    private long scannedBytes;
    private int segmentCount;
    private boolean hasUnreadableSegment;

    Scan(Connection connection, FindRecords request, Partition partition) {
      this.connection = connection;
      this.request = request;
      this.partition = partition;
      log = partition.getReplica().getLogReader();
      batches =
          new FoundBatches(request.includesRecords() && mayRead(connection, request.groupId()));
    }

    void startSearch() {
      if (request.offset() >= 0) {
        List<Segment> segments = log.getSegments();
        remainingSegments.add(
            segments.get(findIndex(segments, segment -> segment.endOffset() > request.offset())));
        searchNextSegment();
      } else {
        log.readEntriesFromTimestamp(request.commitTimeMillis(), 1, this::searchByTime);
      }
    }

    /**
     * Orders the segments by their distance from two estimates, since neither is reliable. A
     * replica's move resets the segments' ages, and applications choose the records' timestamps.
     */
    private void searchByTime(@Nullable EntryRange atTimestamp) {
      if (partition.isDeleted()) {
        endScan(ErrorCode.NOT_LEADER);
        return;
      }
      List<Segment> segments = List.copyOf(log.getSegments());
      long commitAgeMillis = context.loop().getWallClockMillis() - request.commitTimeMillis();
      int indexByAge = findIndex(segments, segment -> segment.ageMillis() <= commitAgeMillis);
      int indexByTimestamp =
          findIndex(
              segments,
              segment -> atTimestamp != null && segment.lastIndex() >= atTimestamp.firstIndex());
      IntStream.range(0, segments.size())
          .boxed()
          .sorted(
              Comparator.comparingInt(
                  index ->
                      Math.min(Math.abs(index - indexByAge), Math.abs(index - indexByTimestamp))))
          .forEach(index -> remainingSegments.add(segments.get(index)));
      searchNextSegment();
    }

    private void searchNextSegment() {
      Segment segment = remainingSegments.poll();
      if (partition.isDeleted()) {
        endScan(ErrorCode.NOT_LEADER);
      } else if (segment == null) {
        endScan(hasUnreadableSegment ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.EXPIRED);
      } else if (scannedBytes > MAX_SEARCHED_BYTES && segmentCount >= MIN_SEGMENT_COUNT) {
        endScan(ErrorCode.LIMIT_EXCEEDED);
      } else {
        segmentCount++;
        partition
            .getSegmentHeads()
            .readSnapshot(segment.baseIndex(), head -> startAtHead(segment, head));
      }
    }

    private void startAtHead(Segment segment, @Nullable PartitionSnapshot head) {
      lastIndex = segment.lastIndex();
      if (head == null) {
        handleFailedRead(() -> segment.baseIndex() < log.getBaseIndex());
        return;
      }
      var state = head.base();
      for (PartitionSnapshot.Transaction open : state.transactions()) {
        if (open.id().equals(request.transactionId()) && open.baseOffsets().length > 0) {
          readFromOffset(Arrays.stream(open.baseOffsets()).min().orElseThrow());
          return;
        }
      }
      if (request.offset() >= 0 && request.offset() < state.nextOffset()) {
        endScan(ErrorCode.EXPIRED);
      } else {
        readEntries(segment.baseIndex() + 1);
      }
    }

    private void readFromOffset(long firstOffset) {
      BooleanSupplier isExpired = () -> firstOffset < partition.getFirstWriteOffset();
      lastIndex = Long.MAX_VALUE;
      if (isExpired.getAsBoolean()) {
        endScan(ErrorCode.EXPIRED);
      } else {
        log.readEntriesFromOffset(firstOffset, PAGE_BYTES, range -> scanEntries(range, isExpired));
      }
    }

    private void readEntries(long firstIndex) {
      if (firstIndex > lastIndex) {
        searchNextSegment();
      } else if (firstIndex > partition.getReplica().getAppliedIndex() || !connection.isOpen()) {
        endScan(ErrorCode.TIMED_OUT); // The offsets are final only once the marker is applied.
      } else {
        log.readEntries(
            firstIndex,
            PAGE_BYTES,
            range -> scanEntries(range, () -> firstIndex <= log.getBaseIndex()));
      }
    }

    /** A read fails for deleted and for corrupt data, and only the former proves an absence. */
    private void handleFailedRead(BooleanSupplier isExpired) {
      if (lastIndex == Long.MAX_VALUE) {
        remainingSegments.clear();
      }
      hasUnreadableSegment |= partition.isDeleted() || !isExpired.getAsBoolean();
      searchNextSegment();
    }

    private void scanEntries(@Nullable EntryRange range, BooleanSupplier isExpired) {
      if (range == null || range.entries().isEmpty() || partition.isDeleted()) {
        handleFailedRead(isExpired);
        return;
      }
      long index = range.firstIndex();
      for (LogEntry entry : range.entries()) {
        if (index > Math.min(lastIndex, partition.getReplica().getAppliedIndex())) {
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
      if (write.getKind().isTransactional()
          && write.getProducerId() == request.transactionId().producerId()
          && write.getTransactionId().equals(request.transactionId())) {
        batches.addWrite(write);
        lastIndex = Long.MAX_VALUE;
      }
    }

    /** The log can outlive records that a deletion or a compaction has removed for consumers. */
    private void endScan(ErrorCode error) {
      runningRequests.remove(new RequestKey(connection, request.requestId()));
      if (error != ErrorCode.NONE) {
        connection.send(FoundRecords.createRefusal(request, error));
        return;
      }
      long firstOriginalOffset =
          Math.max(partition.getLogStartOffset(), partition.getState().compactedLog.getEndOffset());
      connection.send(batches.createResponse(request.requestId(), firstOriginalOffset));
    }
  }

  /** Returns the index of the first segment that matches, or else that of the last one. */
  private static int findIndex(List<Segment> segments, Predicate<Segment> predicate) {
    int index = Iterables.indexOf(segments, predicate::test);
    return index < 0 ? segments.size() - 1 : index;
  }
}
