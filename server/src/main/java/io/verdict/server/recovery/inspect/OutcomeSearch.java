package io.verdict.server.recovery.inspect;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.partition.log.PartitionEntries;
import io.verdict.server.partition.log.WriteEntry;
import io.verdict.server.partition.log.WriteKind;
import io.verdict.server.wal.OfflineLogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;

/** Reads logs in full, to find the writes, markers and decisions of some transactions. */
final class OutcomeSearch {
  private static final int MAX_KEYS_PER_BATCH = 100;
  private static final int MAX_KEY_LENGTH = 256;

  private final Set<TransactionId> ids;
  private final List<PartitionEntries.Marker> markers = new ArrayList<>();
  private final List<FoundOutcomes.LoggedDecision> decisions = new ArrayList<>();
  private final List<FoundOutcomes.Batch> batches = new ArrayList<>();
  private final List<FoundOutcomes.DeferredWrite> deferredWrites = new ArrayList<>();

  OutcomeSearch(List<TransactionId> ids) {
    this.ids = new LinkedHashSet<>(ids);
  }

  /** Continues after corrupt entries, and passes their descriptions to {@code onDefect}. */
  void searchLog(OfflineLogReader reader, ReplicaSummary replica, Consumer<String> onDefect)
      throws IOException {
    int groupId = replica.groupId();
    if (ids.isEmpty() || groupId == GroupIds.METADATA) {
      return;
    }
    Set<Long> deferredOffsets =
        replica.partition() == null ? Set.of() : Set.copyOf(replica.partition().deferredOffsets());
    reader.readIntactEntries(
        groupId,
        (index, entry) -> {
          if (entry.type() == LogEntry.Type.COMMAND && GroupIds.isPartition(groupId)) {
            examinePartitionEntry(groupId, deferredOffsets, entry.payload());
          } else if (entry.type() == LogEntry.Type.COMMAND) {
            examineShardEntry(index, entry);
          }
          return true;
        },
        onDefect);
  }

  FoundOutcomes getResult() {
    return new FoundOutcomes(List.copyOf(ids), markers, decisions, batches, deferredWrites);
  }

  private void examineShardEntry(long index, LogEntry entry) {
    StateLogEntry decoded = StateLogEntry.decodePayload(entry.payload());
    for (TransactionId id : decoded.listDecidedIds()) {
      if (ids.contains(id)) {
        decisions.add(new FoundOutcomes.LoggedDecision(id, index, entry.term()));
      }
    }
  }

  private void examinePartitionEntry(int groupId, Set<Long> deferredOffsets, byte[] payload) {
    for (Object item : PartitionEntries.decodeCommand(payload)) {
      if (item instanceof PartitionEntries.Marker marker && ids.contains(marker.transactionId())) {
        markers.add(marker);
      } else if (item instanceof PartitionEntries.Write write
          && ids.contains(write.transactionId())) {
        WriteEntry entry = new WriteEntry(payload);
        if (deferredOffsets.contains(write.baseOffset())) {
          deferredWrites.add(new FoundOutcomes.DeferredWrite(groupId, payload));
        }
        if (entry.getKind() != WriteKind.MOVED) {
          batches.add(
              new FoundOutcomes.Batch(
                  entry.getTransactionId(),
                  groupId,
                  write.baseOffset(),
                  write.recordCount(),
                  readKeys(entry)));
        }
      }
    }
  }

  private static List<String> readKeys(WriteEntry write) {
    return Streams.stream(MemoryRecords.readableRecords(write.getBatch()).records())
        .filter(record -> record.hasKey())
        .limit(MAX_KEYS_PER_BATCH)
        .map(record -> Ascii.truncate(Utils.utf8(record.key()), MAX_KEY_LENGTH, "..."))
        .toList();
  }
}
