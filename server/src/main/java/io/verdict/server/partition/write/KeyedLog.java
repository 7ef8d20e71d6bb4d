package io.verdict.server.partition.write;

import io.netty.buffer.ByteBuf;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.PartitionLeader;
import io.verdict.server.partition.batch.RecordBatches;
import io.verdict.server.partition.log.KeyedRecords.KeyedRecord;
import io.verdict.server.partition.log.KeyedRecords.Size;
import io.verdict.server.partition.log.KeyedRecords.UnstableBatch;
import io.verdict.server.partition.log.PartitionState;
import io.verdict.server.partition.log.WriteEntry;
import io.verdict.server.partition.log.WriteKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition leader's interface to a component of this node that keeps key-value state in the
 * partition, such as the group coordinator. It is valid for one leader epoch, on the event loop.
 */
public final class KeyedLog {
  private static final TransactionId NO_TRANSACTION = new TransactionId(0, 0, 0, 0);

  private final PartitionLeader leader;
  private final PartitionState state;

  /** Receives outcomes. It may receive one more than once. */
  @FunctionalInterface
  public interface OutcomeListener {
    void onOutcome(TransactionId transactionId, boolean committed);
  }

  public KeyedLog(PartitionLeader leader, PartitionState state) {
    this.leader = leader;
    this.state = state;
  }

  /**
   * Returns the latest committed record of each key before the first write without a marker, by
   * offset.
   */
  public List<KeyedRecord> listRecords() {
    return state.keyedRecords.listRecords();
  }

  /** Returns the size of the keys and values of {@link #listRecords}. */
  public Size getStableSize() {
    return state.keyedRecords.getStableSize();
  }

  /** Returns the size of the batches that are kept until they are below the last stable offset. */
  public Size getUnstableSize() {
    return state.keyedRecords.getUnstableSize();
  }

  /** Returns the element of {@link #listRecords} with {@code key}, or null. */
  public @Nullable KeyedRecord findRecord(byte[] key) {
    return state.keyedRecords.findRecord(key);
  }

  /** Returns the batches that follow {@link #listRecords}, up to the log end offset. */
  public List<UnstableBatch> listUnstableBatches() {
    List<UnstableBatch> batches = new ArrayList<>();
    for (WriteEntry write : state.keyedRecords.listUnstableWrites()) {
      if (!state.abortedBatches.isAborted(write.getBaseOffset())) {
        TransactionId id = write.getTransactionId();
        boolean isOpen = write.getKind().isTransactional() && state.isOpen(id);
        batches.add(new UnstableBatch(write.getBatch(), isOpen ? id : null));
      }
    }
    return batches;
  }

  /** Sets the listener that learns the outcome of each transactional batch after it is applied. */
  public void setOutcomeListener(OutcomeListener listener) {
    leader.setOutcomeListener(listener);
  }

  /** Returns whether the fence of a replaced cluster would refuse {@code batch}. */
  public boolean isRefusedByFence(byte[] batch) {
    return leader.isFenced() && hasConsumerOffset(ByteBuffer.wrap(batch));
  }

  /** Returns whether {@code batch} commits or deletes a consumer offset. */
  public static boolean hasConsumerOffset(ByteBuffer batch) {
    return RecordBatches.findRecord(
            batch,
            record -> {
              ByteBuf key = record.getKey();
              return key != null && OffsetsTopic.isOffsetKey(key.nioBuffer());
            })
        != null;
  }

  /** Returns the offset that the next appended record will get. */
  public long getNextOffset() {
    return leader.getNextOffset();
  }

  /**
   * Appends a batch at {@link #getNextOffset}, or refuses it during the call. Nothing detects
   * duplicates.
   *
   * @param transactionId null, or one that {@link WriteHandler#checkTransaction} has accepted
   */
  public void appendBatch(
      byte[] batch,
      @Nullable TransactionId transactionId,
      int timeoutMillis,
      WriteCallback callback) {
    WriteRequest request =
        transactionId == null
            ? new WriteRequest(WriteKind.KEYED, NO_TRANSACTION, 0, 0, 0, batch, callback)
            : new WriteRequest(
                WriteKind.KEYED_TRANSACTIONAL, transactionId, 0, 0, timeoutMillis, batch, callback);
    appendWrite(request);
  }

  /** As {@link #appendBatch}, for a native producer. Requires cluster version 3. */
  public void appendNativeBatch(
      byte[] batch, TransactionId transactionId, int timeoutMillis, WriteCallback callback) {
    appendWrite(
        new WriteRequest(
            WriteKind.KEYED_NATIVE, transactionId, 0, 0, timeoutMillis, batch, callback));
  }

  private void appendWrite(WriteRequest request) {
    byte[] batch = request.batch();
    if (!leader.isActive()) {
      request.refuse(ErrorCode.NOT_LEADER);
    } else if (batch.length > TopicConfig.MAX_MESSAGE_BYTES_LIMIT) {
      request.refuse(ErrorCode.LIMIT_EXCEEDED);
    } else if (RecordBatches.validateBatch(batch) != null) {
      request.refuse(ErrorCode.INVALID_REQUEST);
    } else {
      WriteCallback admitted =
          leader.getRequestBudget().admitWrite(request.batch().length, request.callback());
      if (admitted != null) {
        leader.handleWrite(request.withCallback(admitted), null);
      }
    }
  }
}
