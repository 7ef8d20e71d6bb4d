package io.verdict.server.partition.log;

import io.verdict.protocol.transaction.TransactionId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes a partition's log entries for inspection. */
public final class PartitionEntries {
  private PartitionEntries() {}

  /** A record batch; {@code transactionId} is null outside a transaction. */
  public record Write(
      @Nullable TransactionId transactionId, long baseOffset, int recordCount, int sizeBytes) {}

  /** The end of a transaction in one partition. */
  public record Marker(TransactionId transactionId, boolean committed) {}

  /** Returns a command's contents: a {@link Write}, {@link Marker}s or a control record. */
  public static List<?> decodeCommand(byte[] payload) {
    if (!ControlEntry.isControlEntry(payload)) {
      WriteEntry write = new WriteEntry(payload);
      return List.of(
          new Write(
              write.getKind().isTransactional() ? write.getTransactionId() : null,
              write.getBaseOffset(),
              write.getRecordCount(),
              write.getBatchSize()));
    }
    ControlEntry entry = ControlEntry.decodeEntry(payload);
    if (entry instanceof ControlEntry.CompactedRecords records) {
      return List.of(records.chunk()); // Like a write, it is described without its records.
    }
    return entry instanceof ControlEntry.Markers markers
        ? Stream.concat(
                markers.committed().stream().map(id -> new Marker(id, true)),
                markers.aborted().stream().map(id -> new Marker(id, false)))
            .toList()
        : List.of(entry);
  }
}
