package io.verdict.server.partition.write;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage.LocateWrite;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.protocol.transaction.WriteSequences;
import io.verdict.server.partition.BrokerContext;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.PartitionLeader;
import io.verdict.server.partition.log.PartitionState;
import io.verdict.server.partition.log.PartitionTransaction;
import io.verdict.server.partition.log.WriteKind;
import io.verdict.server.partition.producer.SequenceState;
import java.util.function.Consumer;

/** Tells producers the final offsets of their committed writes, during one leader epoch. */
public final class WriteLocator {
  private final BrokerContext context;
  private final Partition partition;
  private final PartitionLeader leader;

  /** The requests for transactions whose offsets may still change, as far as this leader knows. */
  private final ListMultimap<TransactionId, Consumer<ErrorCode>> waiters =
      LinkedListMultimap.create();

  public WriteLocator(BrokerContext context, Partition partition, PartitionLeader leader) {
    this.context = context;
    this.partition = partition;
    this.leader = leader;
  }

  void locateWrite(LocateWrite request, WriteCallback callback) {
    TransactionId id = request.transactionId();
    PartitionTransaction transaction = partition.getState().findTransaction(id);
    if (transaction == null || !transaction.isOpen()) {
      findOffset(request, callback);
    } else {
      if (!transaction.isCommitKnown && !waiters.containsKey(id)) {
        context.monitor().inquireOutcome(leader, id, null);
      }
      waiters.put(
          id,
          error -> {
            if (error == ErrorCode.NONE) {
              findOffset(request, callback);
            } else {
              callback.onComplete(error, WriteCallback.UNKNOWN_OFFSET);
            }
          });
    }
  }

  public void onOutcome(TransactionId id) {
    if (!waiters.isEmpty()) {
      waiters.removeAll(id).forEach(waiter -> waiter.accept(ErrorCode.NONE));
    }
  }

  public long prefetchState() {
    return waiters.size();
  }

  public void close(ErrorCode error) {
    waiters.values().forEach(waiter -> waiter.accept(error));
    waiters.clear();
  }

  private void findOffset(LocateWrite request, WriteCallback callback) {
    PartitionState state = partition.getState();
    long baseOffset = request.baseOffset();
    if (baseOffset >= state.abortedBatches.getStartOffset()
        && baseOffset < state.getNextOffset()
        && !state.abortedBatches.isAborted(baseOffset)) {
      callback.onComplete(ErrorCode.NONE, baseOffset);
      return;
    }
    TransactionId id = request.transactionId();
    long sequence = request.writeSequence();
    SequenceState sequences = state.sequences.getState(id.producerId());
    if (sequences == null
        && WriteSequences.isTimed(sequence)
        && sequence < state.getMinTimedSequence()) {
      // The state may have expired. Only a deposed leader may lack the write.
      partition
          .getReplica()
          .confirmLeadership(
              isConfirmed -> {
                if (isConfirmed) {
                  searchLog(id, sequence, callback);
                } else {
                  callback.onComplete(ErrorCode.NOT_LEADER, WriteCallback.UNKNOWN_OFFSET);
                }
              });
    } else if (sequences == null
        || sequences.epoch() != id.epoch()
        || sequence < 0
        || sequence >= sequences.nextSequence()) {
      // A deposed leader may lack the write.
      callback.onComplete(ErrorCode.NOT_LEADER, WriteCallback.UNKNOWN_OFFSET);
    } else {
      searchLog(id, sequence, callback);
    }
  }

  private void searchLog(TransactionId id, long sequence, WriteCallback callback) {
    partition
        .getWriteFinder()
        .findWriteOrCopy(
            new WriteFinder.Source(id.producerId(), id.epoch(), WriteKind.NATIVE),
            sequence,
            partition.getLogEndOffset(),
            (write, isComplete) -> {
              if (write != null
                  && write.getSequence() == sequence
                  && write.getTransactionId().equals(id)) {
                callback.onComplete(ErrorCode.NONE, write.getBaseOffset());
              } else {
                callback.onComplete(
                    isComplete ? ErrorCode.EXPIRED : ErrorCode.OVERLOADED,
                    WriteCallback.UNKNOWN_OFFSET);
              }
            });
  }
}
