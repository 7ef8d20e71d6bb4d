package io.verdict.server.coordinator.format;

import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.message.CoordinatorMessage.EpochChange;
import io.verdict.protocol.message.CoordinatorMessage.TransactionRegistration;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.TransactionId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change to a shard. The leader validates it against every earlier record, including
 * uncommitted ones, so applying it is unconditional and never reads the key-value store.
 */
public sealed interface StateRecord {
  /**
   * Commits an undecided transaction of an open epoch, and its unused key if it has one. Readers
   * use {@link StateLogEntry#listCommits}, which covers {@link CommitBatch} too.
   */
  @Tag(1)
  record Commit(TransactionId transactionId, @Nullable String idempotencyKey)
      implements StateRecord {}

  /**
   * Replaces all {@link Commit} records of an entry in cluster version 4, and is its first record.
   *
   * @param rows for each commit: its producer id, epoch and sequence, the length of its key or 0,
   *     the number of its participants, and the group id and offset of each
   * @param keys the concatenated keys, in UTF-8
   */
  @Tag(60)
  record CommitBatch(int shard, long wallClockMillis, long[] rows, byte[] keys)
      implements StateRecord {}

  /** Aborts an undecided transaction of an open epoch. */
  @Tag(2)
  record Abort(TransactionId transactionId, AbortReason reason, @Nullable TransactionId keyWinner)
      implements StateRecord {}

  /** Closes an unused key permanently. */
  sealed interface KeyClosure extends StateRecord {
    String key();

    KeyRecord createKeyRecord(long logIndex);
  }

  /** A closure that every release can apply. */
  @Tag(3)
  record CloseKey(String key, long handleHorizonMillis) implements KeyClosure {
    @Override
    public KeyRecord createKeyRecord(long logIndex) {
      return new KeyRecord.Closed(handleHorizonMillis, logIndex);
    }
  }

  /** Exempts a committed key from expiry, because a key handle was resolved to it. */
  @Tag(4)
  record RetainKey(String key, TransactionId winner, long winnerLogIndex) implements KeyRetention {
    @Override
    public KeyRecord createKeyRecord() {
      return new KeyRecord.Committed(winner, winnerLogIndex, true);
    }
  }

  /** As {@link RetainKey}, but keeps the commit time. It needs cluster version 5. */
  @Tag(61)
  record RetainDatedKey(
      String key, TransactionId winner, long winnerLogIndex, long commitTimeSeconds)
      implements KeyRetention {
    @Override
    public KeyRecord createKeyRecord() {
      return new KeyRecord.RetainedCommit(winner, winnerLogIndex, commitTimeSeconds);
    }
  }

  /** Exempts a committed key from expiry. */
  sealed interface KeyRetention extends StateRecord {
    String key();

    KeyRecord createKeyRecord();
  }

  /** Issues an epoch on its home shard, and closes the producer's previous one. */
  @Tag(5)
  record OpenEpoch(
      long requestId,
      @Nullable String transactionalId,
      long producerId,
      int epoch,
      String principal)
      implements StateRecord {}

  /**
   * Closes an epoch if it is open, which aborts its undecided transactions on this shard. The home
   * shard also propagates it.
   */
  @Tag(6)
  record CloseEpoch(long producerId, int epoch) implements StateRecord {}

  /** Applies the next epoch change of another shard. */
  @Tag(7)
  record ImportEpochChange(int homeShard, EpochChange change) implements StateRecord {}

  /** Notes that every shard has committed this shard's epoch changes up to {@code lastNumber}. */
  @Tag(8)
  record CompletePropagation(long lastNumber, long[] logTimesMillis) implements StateRecord {
    @Override
    public String toString() {
      return "CompletePropagation[lastNumber=%s, logTimesMillis=%s]"
          .formatted(lastNumber, Arrays.toString(logTimesMillis));
    }
  }

  /** Restarts a producer's idle timeout. */
  @Tag(9)
  record RenewProducer(long producerId) implements StateRecord {}

  /**
   * Marks that {@code verdict recover} may have lost entries before this one. It closes every epoch
   * and retires every producer id of this shard.
   */
  @Tag(10)
  record RecoverShard() implements StateRecord {}

  /** Gives up the changes of another shard up to {@code lastNumber}, which a recovery lost. */
  @Tag(11)
  record SkipEpochChanges(int homeShard, long lastNumber) implements StateRecord {}

  /**
   * Replaces {@link RecoverShard} in cluster version 2, and also follows a restore. The undecided
   * transactions of the epochs that it closes are aborted for partitions, and lost for clients.
   */
  @Tag(20)
  record DeclareLoss(long term, long wallClockMillis) implements StateRecord {}

  /** Dates the log, so that a later loss can name its start. It needs cluster version 2. */
  @Tag(21)
  record SetWallClock(long wallClockMillis) implements StateRecord {}

  /**
   * Names the process that appends this entry and the rest of its term, so that a backup can detect
   * a rollback. It needs cluster version 5.
   */
  @Tag(48)
  record NameLeader(long incarnationId) implements StateRecord {}

  /**
   * Follows {@link DeclareLoss} in its entry, from cluster version 3. Clients get no outcome from
   * the entries in this range, which may be empty, and the loss needs an {@link AcknowledgeLoss}.
   *
   * @param commits the commits in that range, whose log indexes are not stored permanently
   */
  @Tag(40)
  record WithholdOutcomes(
      long firstIndex, long lastIndex, List<WithheldOutcomes.SequenceRun> commits)
      implements StateRecord {}

  /**
   * Follows {@link DeclareLoss} in its entry, from cluster version 4. It replaces the outcomes that
   * partitions get, so that they deliver only proven commits.
   *
   * @param committedIds the open transactions that have a commit marker in some partition
   * @param abortedIds the commits in the withheld entries that have none
   */
  @Tag(43)
  record SettleTransactions(List<TransactionId> committedIds, List<TransactionId> abortedIds)
      implements StateRecord {}

  /**
   * Precedes every decision after a recovery, from cluster version 4. It closes every epoch, since
   * a recovered partition may lack acknowledged writes of the undecided transactions.
   */
  @Tag(44)
  record StartGeneration(long generationId) implements StateRecord {}

  /**
   * Replaces {@link StartGeneration} after a promotion that has lost nothing, from cluster version
   * 5. The epochs of Kafka producers stay open, because Flink cannot write the transaction of a
   * completed checkpoint again.
   */
  @Tag(47)
  record StartLosslessGeneration(long generationId) implements StateRecord {}

  /**
   * The last decision of a fenced cluster precedes this record. Only a new generation admits
   * further ones.
   */
  @Tag(45)
  record Seal() implements StateRecord {}

  /**
   * Declares that a key from before a time may have committed in another system. It needs cluster
   * version 4.
   *
   * @param ageMillis how long that time precedes this entry
   */
  @Tag(46)
  record DeclareKeyCutover(long ageMillis) implements StateRecord {}

  /** Admits unstored keys without a creation time again, after every earlier loss. */
  @Tag(41)
  record AcknowledgeLoss() implements StateRecord {}

  /** Replaces {@link CloseKey} in cluster version 3, if the two horizons differ. */
  @Tag(42)
  record CloseKeyWithHorizons(
      String key, long handleHorizonMillis, long keyHorizonMillis, long minCreationMillis)
      implements KeyClosure {
    @Override
    public KeyRecord createKeyRecord(long logIndex) {
      return new KeyRecord.ClosedWithHorizons(
          handleHorizonMillis, keyHorizonMillis, minCreationMillis, logIndex);
    }
  }

  /**
   * Replaces {@link OpenEpoch} for a transactional id in cluster version 3. The id's epochs are
   * ordered by log index, since their numbers wrap around.
   *
   * @param registersTransactions whether each write follows a {@link RegisterTransaction}
   */
  @Tag(50)
  record OpenOrderedEpoch(OpenEpoch open, boolean registersTransactions) implements StateRecord {}

  /**
   * Adds to the registration of an undecided transaction and tracks its epoch. It is ignored for
   * any other transaction.
   */
  @Tag(51)
  record RegisterTransaction(TransactionRegistration registration) implements StateRecord {}

  /** Notes that a partition of a registered transaction was deleted, without deciding it. */
  @Tag(52)
  record MarkIncomplete(TransactionId transactionId) implements StateRecord {}

  /** Precedes the deletion of these partitions, from cluster version 3. */
  @Tag(53)
  record MarkPartitions(int[] groupIds) implements StateRecord {}

  /** Reverts {@link MarkPartitions} for a deletion that did not take effect. */
  @Tag(54)
  record UnmarkPartitions(int[] groupIds) implements StateRecord {}
}
