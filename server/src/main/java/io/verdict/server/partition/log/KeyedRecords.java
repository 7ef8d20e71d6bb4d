package io.verdict.server.partition.log;

import io.verdict.protocol.transaction.TransactionId;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * The latest committed record of each key, from a partition's keyed writes. It is part of every
 * snapshot, so retention can delete the segments of such a partition without losing a value.
 */
public final class KeyedRecords {
  /** In offset order. */
  private final Map<ByteBuffer, KeyedRecord> recordsByKey = new LinkedHashMap<>();

  /** Keyed writes from the first one without a marker on. They take effect in offset order. */
  private final UnstableWrites unstableWrites = new UnstableWrites();

  private long sizeBytes;

  /** The latest record of a key. A record with a null value deletes its key instead. */
  public record KeyedRecord(long offset, byte[] key, byte[] value) {}

  /**
   * A batch that has not taken effect, and is not known to be aborted.
   *
   * @param openTransactionId null if the batch is committed
   */
  public record UnstableBatch(ByteBuffer batch, @Nullable TransactionId openTransactionId) {}

  /** The number of some records, and their encoded size. */
  public record Size(long recordCount, long sizeBytes) {
    /** The objects of a record here and in Kafka's state machine. */
    private static final int RECORD_HEAP_BYTES = 450;

    /** Those two have a copy of the key and value, and so has the latest snapshot. */
    private static final int COPY_COUNT = 3;

    /** Returns the heap of these records on a leader, which every replica may become. */
    public long estimateHeapBytes() {
      return RECORD_HEAP_BYTES * recordCount + COPY_COUNT * sizeBytes;
    }
  }

  KeyedRecords(PartitionSnapshot.Version1 snapshot, AbortedBatches abortedBatches) {
    snapshot.keyedRecords().forEach(this::putRecord);
    Set<TransactionId> unmarkedIds =
        snapshot.transactions().stream()
            .map(PartitionSnapshot.Transaction::id)
            .collect(Collectors.toSet());
    for (byte[] payload : snapshot.unstableKeyedWrites()) {
      WriteEntry write = new WriteEntry(payload);
      if (!abortedBatches.isAborted(write.getBaseOffset())) {
        unstableWrites.addWrite(
            write,
            write.getKind().isTransactional() && unmarkedIds.contains(write.getTransactionId()));
      }
    }
  }

  public List<KeyedRecord> listRecords() {
    return List.copyOf(recordsByKey.values());
  }

  public Size getStableSize() {
    return new Size(recordsByKey.size(), sizeBytes);
  }

  public Size getUnstableSize() {
    return unstableWrites.getSize();
  }

  public @Nullable KeyedRecord findRecord(byte[] key) {
    return recordsByKey.get(ByteBuffer.wrap(key));
  }

  public List<WriteEntry> listUnstableWrites() {
    return unstableWrites.listWrites();
  }

  boolean hasUnstableWrites() {
    return !unstableWrites.isEmpty();
  }

  void addWrite(WriteEntry write) {
    unstableWrites.addWrite(write, write.getKind().isTransactional());
    applyStableWrites();
  }

  void applyMarker(TransactionId id, boolean committed) {
    unstableWrites.applyMarker(id, committed);
    applyStableWrites();
  }

  private void applyStableWrites() {
    WriteEntry write;
    while ((write = unstableWrites.pollStableWrite()) != null) {
      applyBatch(write.getBatch());
    }
  }

  private void applyBatch(ByteBuffer batch) {
    for (var record : MemoryRecords.readableRecords(batch).records()) {
      if (record.hasKey()) {
        byte[] key = copyBytes(record.key());
        KeyedRecord previous = recordsByKey.remove(ByteBuffer.wrap(key));
        if (previous != null) {
          sizeBytes -= previous.key().length + previous.value().length;
        }
        if (record.hasValue()) {
          putRecord(new KeyedRecord(record.offset(), key, copyBytes(record.value())));
        }
      }
    }
  }

  private void putRecord(KeyedRecord record) {
    recordsByKey.put(ByteBuffer.wrap(record.key()), record);
    sizeBytes += record.key().length + record.value().length;
  }

  private static byte[] copyBytes(ByteBuffer source) {
    byte[] bytes = new byte[source.remaining()];
    source.get(source.position(), bytes);
    return bytes;
  }
}
