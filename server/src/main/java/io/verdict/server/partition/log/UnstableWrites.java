package io.verdict.server.partition.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.batch.RecordBatches;
import io.verdict.server.partition.batch.RecordCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keyed writes from the first one without a marker on, in offset order. One open transaction
 * holds back all later writes, so those without an effect are dropped: aborted ones, and those
 * whose keys all have a later committed value. An outcome counts from its marker on, because a
 * recovery can abort a commit that has none.
 */
final class UnstableWrites {
  private final Set<QueuedWrite> writes = new LinkedHashSet<>();
  private final Map<TransactionId, List<QueuedWrite>> unmarkedWrites = new HashMap<>();

  /** The last committed write of each key, among the queued writes without a tombstone. */
  private final Map<ByteBuffer, QueuedWrite> latestWrites = new HashMap<>();

  private long recordCount;
  private long sizeBytes;

  private static final class QueuedWrite {
    final WriteEntry entry;

    /** The number of keys that {@link #latestWrites} maps to this write. */
    int latestKeyCount;

    QueuedWrite(WriteEntry entry) {
      this.entry = entry;
    }
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  KeyedRecords.Size getSize() {
    return new KeyedRecords.Size(recordCount, sizeBytes);
  }

  List<WriteEntry> listWrites() {
    return writes.stream().map(write -> write.entry).toList();
  }

  /** Adds a write that is committed unless it {@code awaitsMarker}. */
  void addWrite(WriteEntry entry, boolean awaitsMarker) {
    QueuedWrite write = new QueuedWrite(entry);
    writes.add(write);
    recordCount += entry.getRecordCount();
    sizeBytes += entry.getBatchSize();
    if (awaitsMarker) {
      unmarkedWrites.computeIfAbsent(entry.getTransactionId(), id -> new ArrayList<>()).add(write);
    } else {
      dropSupersededWrites(write);
    }
  }

  void applyMarker(TransactionId id, boolean committed) {
    List<QueuedWrite> marked = unmarkedWrites.isEmpty() ? null : unmarkedWrites.remove(id);
    if (marked == null) {
      return;
    }
    for (QueuedWrite write : marked) {
      if (!committed) {
        removeWrite(write);
      } else if (writes.contains(write)) {
        dropSupersededWrites(write);
      }
    }
  }

  /** Removes and returns the first write, unless it awaits its marker. */
  @Nullable WriteEntry pollStableWrite() {
    QueuedWrite first = isEmpty() ? null : writes.iterator().next();
    if (first == null || unmarkedWrites.containsKey(first.entry.getTransactionId())) {
      return null;
    }
    removeWrite(first);
    return first.entry;
  }

  private void dropSupersededWrites(QueuedWrite committed) {
    // A tombstone also cancels pending transactional offsets, so its write must be replayed.
    // So must a membership record, because Kafka validates it against those of other keys.
    if (RecordBatches.findRecord(
            committed.entry.getBatch(), record -> !record.hasValue() || hasMembershipKey(record))
        != null) {
      return;
    }
    for (ByteBuffer key : listKeys(committed)) {
      QueuedWrite latest = latestWrites.get(key);
      if (latest == null || latest.entry.getBaseOffset() < committed.entry.getBaseOffset()) {
        latestWrites.put(key, committed);
        committed.latestKeyCount++;
        if (latest != null && --latest.latestKeyCount == 0) {
          removeWrite(latest);
        }
      }
    }
    if (committed.latestKeyCount == 0) {
      removeWrite(committed);
    }
  }

  private static boolean hasMembershipKey(RecordCursor record) {
    ByteBuf key = record.getKey();
    return key != null && OffsetsTopic.isMembershipKey(key.nioBuffer());
  }

  private void removeWrite(QueuedWrite write) {
    if (writes.remove(write)) {
      recordCount -= write.entry.getRecordCount();
      sizeBytes -= write.entry.getBatchSize();
      if (write.latestKeyCount > 0) {
        listKeys(write).forEach(key -> latestWrites.remove(key, write));
      }
    }
  }

  /** Returns copies, because a slice would keep a dropped write on the heap. */
  private static List<ByteBuffer> listKeys(QueuedWrite write) {
    List<ByteBuffer> keys = new ArrayList<>();
    try (RecordCursor records = RecordCursor.openBatch(write.entry.getBatch())) {
      while (records.readRecord()) {
        ByteBuf key = records.getKey();
        if (key != null) {
          keys.add(ByteBuffer.wrap(ByteBufUtil.getBytes(key)));
        }
      }
    }
    return keys;
  }
}
