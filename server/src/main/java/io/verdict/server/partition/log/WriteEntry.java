package io.verdict.server.partition.log;

import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.batch.RecordBatches;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A view of the log entry of a write: a fixed header, then the record batch exactly as consumers
 * receive it. The first byte is the {@link WriteKind}, and also identifies the layout.
 */
@SuppressWarnings("ByteBufferBackingArray")
public // The buffers wrap whole arrays.
final class WriteEntry {
  private static final int PRODUCER_ID = 1;
  private static final int EPOCH = 9;
  private static final int SHARD = 13;
  private static final int TRANSACTION_SEQUENCE = 14;
  private static final int SEQUENCE = 22;
  private static final int TIMEOUT_MILLIS = 30;
  private static final int BATCH = 34;

  private static final WriteKind[] KINDS = WriteKind.values();

  // A ByteBuffer for each entry would be a twentieth of a broker's allocation.
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] payload;

  public WriteEntry(byte[] payload) {
    this.payload = payload;
  }

  /** Returns the write in {@code entry}, or null if it is another kind of entry. */
  public static @Nullable WriteEntry findWrite(LogEntry entry) {
    return entry.type() == LogEntry.Type.COMMAND && !ControlEntry.isControlEntry(entry.payload())
        ? new WriteEntry(entry.payload())
        : null;
  }

  /** The base offset and the leader epoch are outside the batch's checksum. */
  @SuppressWarnings("EnumOrdinal") // The ordinal is the stored form; constants are only appended.
  public static byte[] encodeWrite(
      WriteKind kind,
      TransactionId transactionId,
      long sequence,
      int timeoutMillis,
      byte[] batch,
      long baseOffset,
      int leaderEpoch) {
    return ByteBuffer.allocate(BATCH + batch.length)
        .put((byte) kind.ordinal())
        .putLong(transactionId.producerId())
        .putInt(transactionId.epoch())
        .put((byte) transactionId.shard())
        .putLong(transactionId.sequence())
        .putLong(sequence)
        .putInt(timeoutMillis)
        .put(batch)
        .putLong(BATCH + RecordBatches.BASE_OFFSET, baseOffset)
        .putInt(BATCH + RecordBatches.LEADER_EPOCH, leaderEpoch)
        .array();
  }

  /** Returns the entry that moves this write to {@code baseOffset}. */
  @SuppressWarnings("EnumOrdinal")
  public byte[] encodeCopy(long baseOffset, int leaderEpoch) {
    return ByteBuffer.wrap(payload.clone())
        .put(0, (byte) WriteKind.MOVED.ordinal())
        .putLong(BATCH + RecordBatches.BASE_OFFSET, baseOffset)
        .putInt(BATCH + RecordBatches.LEADER_EPOCH, leaderEpoch)
        .array();
  }

  byte[] getPayload() {
    return payload;
  }

  public WriteKind getKind() {
    return KINDS[payload[0]];
  }

  public long getProducerId() {
    return (long) LONGS.get(payload, PRODUCER_ID);
  }

  public int getEpoch() {
    return (int) INTS.get(payload, EPOCH);
  }

  public TransactionId getTransactionId() {
    return new TransactionId(
        getProducerId(),
        getEpoch(),
        Byte.toUnsignedInt(payload[SHARD]),
        (long) LONGS.get(payload, TRANSACTION_SEQUENCE));
  }

  public long getSequence() {
    return (long) LONGS.get(payload, SEQUENCE);
  }

  int getTimeoutMillis() {
    return (int) INTS.get(payload, TIMEOUT_MILLIS);
  }

  public long getBaseOffset() {
    return (long) LONGS.get(payload, BATCH + RecordBatches.BASE_OFFSET);
  }

  public int getRecordCount() {
    return (int) INTS.get(payload, BATCH + RecordBatches.RECORD_COUNT);
  }

  /** Returns the offset after the last record. */
  public long getEndOffset() {
    return getBaseOffset() + getRecordCount();
  }

  long getMaxTimestamp() {
    return (long) LONGS.get(payload, BATCH + RecordBatches.MAX_TIMESTAMP);
  }

  public int getBatchSize() {
    return payload.length - BATCH;
  }

  /** Returns the batch without copying it. */
  public ByteBuffer getBatch() {
    return ByteBuffer.wrap(payload).slice(BATCH, getBatchSize());
  }
}
