package io.verdict.server.partition.read;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.AuditMessage.MarkerPage;
import io.verdict.protocol.message.AuditMessage.PartitionEvent;
import io.verdict.protocol.message.AuditMessage.ReadMarkers;
import io.verdict.protocol.message.AuditMessage.State;
import io.verdict.protocol.net.Connection;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.log.ControlEntry;
import io.verdict.server.partition.log.PartitionEntries;
import io.verdict.server.raft.LogReader.EntryRange;
import io.verdict.server.raft.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Serves the transactional writes and the markers of one event loop's replicas to an audit. */
public final class MarkerReader {
  private static final int PAGE_BYTES = 512 << 10;

  /** Bounds the heap that audits use, and their share of the segment reader. */
  private static final int MAX_PENDING_READS = 16;

  private final IntFunction<@Nullable Partition> partitionsByGroupId;
  private int pendingReadCount;

  public MarkerReader(IntFunction<@Nullable Partition> partitionsByGroupId) {
    this.partitionsByGroupId = partitionsByGroupId;
  }

  public void readMarkers(Connection connection, ReadMarkers request) {
    Partition partition = partitionsByGroupId.apply(request.groupId());
    if (partition == null) {
      connection.send(MarkerPage.createRefusal(request, ErrorCode.UNKNOWN_TOPIC));
      return;
    }
    Replica replica = partition.getReplica();
    long firstIndex = Math.max(request.firstIndex(), replica.getLogReader().getBaseIndex() + 1);
    if (firstIndex > replica.getAppliedIndex()) {
      connection.send(createPage(request, replica, new EntryRange(firstIndex, List.of())));
    } else if (pendingReadCount >= MAX_PENDING_READS || !connection.isWritable()) {
      connection.send(MarkerPage.createRefusal(request, ErrorCode.OVERLOADED));
    } else {
      pendingReadCount++;
      replica
          .getLogReader()
          .readEntries(
              firstIndex,
              PAGE_BYTES,
              range -> {
                pendingReadCount--;
                // A retry skips entries that retention has deleted, and reads repaired ones.
                connection.send(
                    range == null
                        ? MarkerPage.createRefusal(request, ErrorCode.TIMED_OUT)
                        : createPage(request, replica, range));
              });
    }
  }

  private static MarkerPage createPage(ReadMarkers request, Replica replica, EntryRange range) {
    List<PartitionEvent> events = new ArrayList<>();
    List<Long> recoveryIndexes = new ArrayList<>();
    int formerGroupId = 0;
    long index = range.firstIndex();
    for (LogEntry entry : range.entries()) {
      if (index > replica.getAppliedIndex()) {
        break;
      }
      List<?> items =
          entry.type() == LogEntry.Type.COMMAND
              ? PartitionEntries.decodeCommand(entry.payload())
              : List.of();
      for (Object item : items) {
        if (item instanceof PartitionEntries.Marker marker) {
          State state = marker.committed() ? State.COMMITTED : State.ABORTED;
          events.add(new PartitionEvent(index, marker.transactionId(), state));
        } else if (item instanceof PartitionEntries.Write write && write.transactionId() != null) {
          events.add(new PartitionEvent(index, write.transactionId(), State.OPEN));
        } else if (item instanceof ControlEntry.MarkRecovery recovery) {
          recoveryIndexes.add(index);
          formerGroupId = Math.max(formerGroupId, recovery.formerGroupId());
        }
      }
      index++;
    }
    return new MarkerPage(
        request.requestId(),
        ErrorCode.NONE,
        range.firstIndex(),
        index,
        replica.getAppliedIndex(),
        replica.hasQuorum(),
        events,
        recoveryIndexes,
        formerGroupId);
  }
}
