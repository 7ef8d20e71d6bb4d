package io.verdict.protocol.message;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.KeyAge;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.LostInterval;
import io.verdict.protocol.transaction.TransactionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Messages to and from the state-log shards. Every request is idempotent, and its sender resends it
 * until it is answered. Responses may be out of order.
 */
public sealed interface CoordinatorMessage extends Message {
  /** A request that any controller accepts, and forwards if another one leads the shard. */
  interface Forwardable extends Message {}

  /**
   * Asks a producer's home shard for a new epoch. The home shard is the hash of {@code
   * transactionalId}, or any shard for a producer without one; it equals {@code producerId %
   * shardCount}.
   *
   * @param requestId random per open, and the same in its retries
   * @param previousProducerId with {@code previousEpoch}, the epoch that must be the latest of
   *     {@code transactionalId}, or else the response is PRODUCER_FENCED. So a delayed request
   *     fences no later instance. A new instance begins with {@link OpenProducer#UNUSED_ID}.
   *     Clients of version 1 send -1, which is no condition
   * @param delegatingPrincipal the client for which a node opens the producer; ignored from clients
   */
  @Tag(1)
  record OpenProducer(
      long requestId,
      int shard,
      @Nullable String transactionalId,
      long previousProducerId,
      int previousEpoch,
      @Nullable String delegatingPrincipal)
      implements CoordinatorMessage {
    /** Requires that the transactional id has no epoch; a refusal names its latest one. */
    public static final long UNUSED_ID = -2;

    public OpenProducer(
        long requestId,
        int shard,
        @Nullable String transactionalId,
        long previousProducerId,
        int previousEpoch) {
      this(requestId, shard, transactionalId, previousProducerId, previousEpoch, null);
    }
  }

  /**
   * Answers {@link OpenProducer} once every shard has committed the epoch. A producer without a
   * transactional id gets a new producer id each time.
   *
   * @param logTimesMillis a recent log time of each shard; empty with an error
   */
  @Tag(2)
  record OpenProducerResponse(
      long requestId, ErrorCode error, long producerId, int epoch, long[] logTimesMillis)
      implements CoordinatorMessage {
    /** Returns whether this refuses {@link OpenProducer#UNUSED_ID} with the epoch to replace. */
    public boolean namesLatestEpoch() {
      return error == ErrorCode.PRODUCER_FENCED && producerId >= 0;
    }
  }

  /** Commits a transaction whose writes are all acknowledged, unless it is already decided. */
  @Tag(3)
  record CommitTransaction(
      TransactionId transactionId, int[] participantGroupIds, @Nullable String idempotencyKey)
      implements CoordinatorMessage {}

  /** Aborts a transaction unless it is already decided. This is also how a handle is resolved. */
  @Tag(4)
  record AbortTransaction(
      TransactionId transactionId, int[] participantGroupIds, AbortReason reason)
      implements CoordinatorMessage, Forwardable {}

  /** Reads a transaction's decision without making one. */
  @Tag(5)
  record GetTransactionStatus(TransactionId transactionId)
      implements CoordinatorMessage, Forwardable {}

  /**
   * Answers {@link CommitTransaction}, {@link AbortTransaction} and {@link GetTransactionStatus}.
   * An error says nothing about the outcome.
   *
   * @param decision null with an error, or when a status request finds the transaction open
   * @param logTimeMillis a committed log time of the shard
   */
  @Tag(6)
  record TransactionStatus(
      TransactionId transactionId, ErrorCode error, @Nullable Decision decision, long logTimeMillis)
      implements CoordinatorMessage {}

  /** A {@link GetTransactionStatus} whose answer no earlier one can replace. Cluster version 3. */
  @Tag(110)
  record GetNumberedStatus(long requestId, TransactionId transactionId)
      implements CoordinatorMessage, Forwardable {}

  /** Answers {@link GetNumberedStatus}. */
  @Tag(111)
  record NumberedStatus(long requestId, TransactionStatus status) implements CoordinatorMessage {}

  /**
   * Replaces the {@link TransactionStatus} of a commit, if no partition is known to have deferred
   * the transaction.
   *
   * @param horizonMillis the acknowledged offsets are final if the producer knew a later log time
   *     of the shard before its first write
   */
  @Tag(70)
  record StableCommit(
      TransactionId transactionId, long logIndex, long logTimeMillis, long horizonMillis)
      implements CoordinatorMessage {
    public TransactionStatus toStatus() {
      return new TransactionStatus(
          transactionId, ErrorCode.NONE, new Decision.Commit(logIndex), logTimeMillis);
    }
  }

  /** Tells a participant's leader an outcome: after the decision, or in answer to an inquiry. */
  @Tag(7)
  record PushOutcome(int groupId, TransactionId transactionId, boolean committed)
      implements CoordinatorMessage, NodeOnly {}

  /**
   * A partition leader's inquiry. Only a decision is answered, by {@link PushOutcome} on the same
   * connection. An open transaction's shard remembers the inquirer as a participant.
   *
   * @param abortReason if not null, an undecided transaction is aborted for this reason
   */
  @Tag(8)
  record InquireOutcome(int groupId, TransactionId transactionId, @Nullable AbortReason abortReason)
      implements CoordinatorMessage, NodeOnly, Forwardable {}

  /** A broker asks a producer's home shard about an epoch. */
  @Tag(9)
  record CheckProducer(long requestId, long producerId, int epoch)
      implements CoordinatorMessage, NodeOnly {}

  /**
   * Answers {@link CheckProducer}, linearizably.
   *
   * @param error NONE if every shard has committed the epoch and it is current; PRODUCER_FENCED,
   *     which is permanent and sent only once no shard can commit under it; UNKNOWN_PRODUCER; or a
   *     retriable error
   * @param principal the principal that opened the epoch
   */
  @Tag(10)
  record ProducerStatus(
      long requestId, long producerId, int epoch, ErrorCode error, String principal)
      implements CoordinatorMessage, NodeOnly {}

  /** Asks a leader for {@link OpenEpochs}. A refusal is not answered. Wire version 4. */
  @Tag(160)
  record ListOpenEpochs(long requestId, int shard) implements CoordinatorMessage, NodeOnly {}

  /**
   * Lists epochs of their home shard for which a {@link CheckProducer} that was sent with the
   * request would have got no error. An omission says nothing. Wire version 4.
   */
  @Tag(161)
  record OpenEpochs(long requestId, int shard, List<PrincipalEpochs> principals)
      implements CoordinatorMessage, NodeOnly {}

  /** The epochs that one principal has opened, in two arrays of equal length. */
  record PrincipalEpochs(String principal, long[] producerIds, int[] epochs) {}

  /**
   * Fetches a shard's log time. At the home shard it also keeps the epoch from being closed as
   * idle.
   *
   * @param clientId the application's {@code client.id}, by which tools name the producer
   */
  @Tag(11)
  record RefreshProducer(
      int shard, long producerId, int epoch, @TaggedField(0) @Nullable String clientId)
      implements CoordinatorMessage {
    public RefreshProducer(int shard, long producerId, int epoch) {
      this(shard, producerId, epoch, null);
    }
  }

  /** Answers {@link RefreshProducer} with a committed log time. */
  @Tag(12)
  record LogTime(int shard, long logTimeMillis) implements CoordinatorMessage {}

  /**
   * Asks the home shard to close an epoch now, which aborts its undecided transactions. It has no
   * response; if it is lost, the epoch is closed as idle.
   */
  @Tag(13)
  record CloseProducer(long producerId, int epoch) implements CoordinatorMessage {}

  /** Reads the state of an idempotency key without deciding it. */
  @Tag(14)
  record LookupKey(long requestId, String key) implements CoordinatorMessage, Forwardable {}

  /**
   * Returns the transaction that committed an idempotency key, or else closes the key.
   *
   * @param handleLogTimeMillis the log time of the key handle, or {@link #NO_HANDLE}
   */
  @Tag(15)
  record ResolveKey(long requestId, String key, long handleLogTimeMillis)
      implements CoordinatorMessage, Forwardable {
    public static final long NO_HANDLE = -1;
  }

  /**
   * Answers {@link LookupKey} and {@link ResolveKey}. An error says nothing about the key.
   *
   * @param winner the transaction that committed the key, in state COMMITTED
   * @param logIndex the index of the entry that committed or closed the key, or 0
   * @param retentionMillis a commit that is at most this old would have been found; {@link
   *     Long#MAX_VALUE} if any would
   * @param commitTimeSeconds by the leader's clock, or 0 if it is not stored
   */
  @Tag(16)
  record KeyStatus(
      long requestId,
      ErrorCode error,
      KeyState state,
      @Nullable TransactionId winner,
      long logIndex,
      long retentionMillis,
      @TaggedField(0) long commitTimeSeconds)
      implements CoordinatorMessage {
    public KeyStatus(
        long requestId,
        ErrorCode error,
        KeyState state,
        @Nullable TransactionId winner,
        long logIndex,
        long retentionMillis) {
      this(requestId, error, state, winner, logIndex, retentionMillis, 0);
    }
  }

  /**
   * As {@link CommitTransaction}, but aborts an undecided transaction once the shard's log time
   * exceeds {@code deadlineLogTimeMillis}. With {@code keyAge}, if the key may have had a commit
   * that the shard no longer stores, the answer is EXPIRED or OUTCOME_LOST, and the transaction is
   * aborted.
   */
  @Tag(151)
  record CommitWithDeadline(
      CommitTransaction commit, @Nullable KeyAge keyAge, long deadlineLogTimeMillis)
      implements CoordinatorMessage {}

  /**
   * As {@link LookupKey}, or with {@code resolve} as {@link ResolveKey}. If the key may have had a
   * commit that the shard no longer stores, the answer is an error, and the key is not closed.
   */
  @Tag(61)
  record QueryDatedKey(long requestId, String key, long ageMillis, boolean resolve)
      implements CoordinatorMessage, Forwardable {}

  /**
   * As {@link ResolveKey}, for a handle whose log time precedes its key's creation. Needs cluster
   * version 3.
   */
  @Tag(130)
  record ResolveDatedHandle(long requestId, String key, long handleLogTimeMillis)
      implements CoordinatorMessage, Forwardable {}

  /**
   * As {@link LookupKey}, but refused where a resolution of the handle would be. Needs cluster
   * version 3.
   */
  @Tag(135)
  record LookupKeyHandle(
      long requestId, String key, long handleLogTimeMillis, boolean hasCreationTime)
      implements CoordinatorMessage, Forwardable {}

  /**
   * Asks which commits a shard may no longer store. That only grows, so it also bounds earlier
   * answers.
   */
  @Tag(62)
  record GetKeyCoverage(long requestId, int shard) implements CoordinatorMessage, Forwardable {}

  /**
   * Answers {@link GetKeyCoverage}, linearizably.
   *
   * @param horizonAgeMillis an older commit may have expired; {@link Long#MAX_VALUE} if none can
   *     have
   */
  @Tag(63)
  record KeyCoverageReport(
      long requestId, ErrorCode error, long horizonAgeMillis, List<LostInterval> lostIntervals)
      implements CoordinatorMessage {
    public static KeyCoverageReport createRefusal(GetKeyCoverage request, ErrorCode error) {
      return new KeyCoverageReport(request.requestId(), error, 0, List.of());
    }
  }

  /**
   * Carries a home shard's epoch changes to another shard, which applies each once and in order.
   *
   * @param firstNumber the number of the first change; a home shard numbers its changes from 1
   */
  @Tag(17)
  record PropagateEpochs(int shard, int homeShard, long firstNumber, List<EpochChange> changes)
      implements CoordinatorMessage, NodeOnly {}

  /** Answers {@link PropagateEpochs}: {@code shard} has committed the changes up to a number. */
  @Tag(18)
  record EpochsPropagated(int shard, int homeShard, long lastNumber, long logTimeMillis)
      implements CoordinatorMessage, NodeOnly {}

  /** A home shard asks {@code shard} which of these producers are idle there too. */
  @Tag(19)
  record FindIdleProducers(int shard, int homeShard, long requestId, long[] producerIds)
      implements CoordinatorMessage, NodeOnly {}

  /** Answers {@link FindIdleProducers}. */
  @Tag(20)
  record IdleProducers(int shard, int homeShard, long requestId, long[] producerIds)
      implements CoordinatorMessage, NodeOnly {}

  /**
   * Asks a home shard about the latest epoch of {@code transactionalId}, or if that is null about
   * all its transactional ids with an open epoch.
   */
  @Tag(21)
  record DescribeProducers(long requestId, int shard, @Nullable String transactionalId)
      implements CoordinatorMessage {}

  /** Answers {@link DescribeProducers}. An unknown transactional id is left out. */
  @Tag(22)
  record ProducerDescriptions(long requestId, ErrorCode error, List<ProducerDescription> producers)
      implements CoordinatorMessage {}

  /**
   * A broker asks whether a transaction is still undecided, before it writes its consumer offsets.
   * The shard also registers that write, as for {@link RegisterTransaction}.
   */
  @Tag(23)
  record VerifyTransaction(long requestId, TransactionId transactionId)
      implements CoordinatorMessage, NodeOnly {}

  /**
   * Answers {@link VerifyTransaction}, linearizably.
   *
   * @param error NONE if the transaction is undecided, WRITE_REJECTED if it is decided
   */
  @Tag(24)
  record TransactionVerification(long requestId, TransactionId transactionId, ErrorCode error)
      implements CoordinatorMessage, NodeOnly {}

  /**
   * A broker asks a home shard for an epoch's first transaction that is not committed. The requests
   * of Kafka's transaction protocol V1 belong to it.
   */
  @Tag(80)
  record GetCurrentTransaction(long requestId, long producerId, int epoch)
      implements CoordinatorMessage, NodeOnly {}

  /**
   * Answers {@link GetCurrentTransaction}, linearizably.
   *
   * @param sequence -1 if the epoch is not open
   * @param isOpen whether the transaction can still commit
   * @param hasBegun whether a registration, a write or an abort shows that the producer has begun
   *     it
   */
  @Tag(81)
  record CurrentTransaction(
      long requestId, ErrorCode error, long sequence, boolean isOpen, boolean hasBegun)
      implements CoordinatorMessage, NodeOnly {
    public static CurrentTransaction createEmpty(GetCurrentTransaction request, ErrorCode error) {
      return new CurrentTransaction(request.requestId(), error, -1, false, false);
    }
  }

  /**
   * As {@link CommitTransaction} from a broker, but does not wait until a partition shows a record.
   */
  @Tag(82)
  record CommitEvenIfEmpty(TransactionId transactionId) implements CoordinatorMessage, NodeOnly {}

  /**
   * What the producer of a Kafka transaction is about to do. Its commit request states none of it.
   *
   * @param hasWrites whether it writes records or consumer offsets
   * @param groupIds the partitions of those records
   * @param timeoutMillis the transaction's timeout, or 0 if it is unknown
   * @param hasBegun whether a producer of protocol V1 has certainly begun it. Any other
   *     registration may stem from a delayed request of the previous transaction
   */
  record TransactionRegistration(
      TransactionId transactionId,
      boolean hasWrites,
      int[] groupIds,
      int timeoutMillis,
      boolean hasBegun) {
    public TransactionRegistration(
        TransactionId transactionId, boolean hasWrites, int[] groupIds, int timeoutMillis) {
      this(transactionId, hasWrites, groupIds, timeoutMillis, /* hasBegun= */ false);
    }
  }

  /**
   * A broker has a shard log {@code registration}, and confirm that its transaction is undecided.
   * Needs wire version 3.
   */
  @Tag(100)
  record RegisterTransaction(long requestId, TransactionRegistration registration)
      implements CoordinatorMessage, NodeOnly {}

  /**
   * Answers {@link RegisterTransaction}, linearizably.
   *
   * @param error NONE if the transaction is undecided, WRITE_REJECTED if it is aborted, CONFLICT if
   *     it is committed
   */
  @Tag(101)
  record RegistrationResult(long requestId, ErrorCode error)
      implements CoordinatorMessage, NodeOnly {}

  /**
   * A shard's replica tells another how much of each registered transaction's timeout it has
   * observed. Needs wire version 3.
   */
  @Tag(150)
  record TransactionAges(int shard, List<TransactionAge> ages)
      implements CoordinatorMessage, NodeOnly {}

  /** An element of {@link TransactionAges}; {@code ageMillis} excludes outages. */
  record TransactionAge(TransactionId transactionId, long ageMillis) {}

  /** A broker asks whether a Kafka transaction is certainly unused. Needs wire version 3. */
  @Tag(102)
  record GetTransactionUsage(long requestId, TransactionId transactionId)
      implements CoordinatorMessage, NodeOnly {}

  /**
   * Answers {@link GetTransactionUsage}, linearizably.
   *
   * @param isUnused whether the log proves that the transaction is neither decided nor registered
   */
  @Tag(103)
  record TransactionUsage(long requestId, ErrorCode error, boolean isUnused)
      implements CoordinatorMessage, NodeOnly {}

  /**
   * Commits a Kafka transaction whose {@link CommitTransaction} got UNKNOWN_TOPIC, without its
   * deleted partitions. Only a shard of cluster version 3 gives that answer.
   */
  @Tag(104)
  record CommitRemainingPartitions(TransactionId transactionId)
      implements CoordinatorMessage, NodeOnly {}

  /** Has a shard refuse commits to partitions that are about to be deleted. Cluster version 3. */
  @Tag(105)
  record MarkDeletions(long requestId, int shard, int[] groupIds)
      implements CoordinatorMessage, NodeOnly {}

  /** Answers {@link MarkDeletions}. NONE means that the marks are committed. */
  @Tag(106)
  record DeletionsMarked(long requestId, ErrorCode error) implements CoordinatorMessage, NodeOnly {}

  /** Asks the metadata leader about marked partitions that still exist. Other nodes ignore it. */
  @Tag(107)
  record FindAbandonedDeletions(long requestId, int shard, int[] groupIds)
      implements CoordinatorMessage, NodeOnly {}

  /** The queried partitions that will not be deleted without another {@link MarkDeletions}. */
  @Tag(108)
  record AbandonedDeletions(long requestId, int shard, int[] groupIds)
      implements CoordinatorMessage, NodeOnly {}

  /**
   * The latest epoch of a transactional id.
   *
   * @param latestTransaction the epoch's last transaction on its home shard that is decided, or
   *     that is known to have a write. Its sequence is -1 if there is none
   * @param decision null if that transaction is open, or if there is none
   */
  record ProducerDescription(
      String transactionalId, TransactionId latestTransaction, @Nullable Decision decision) {}

  /**
   * Carries a resolution or an inquiry from a controller to the shard's leader.
   *
   * @param requesterId names the connection on which the controller received {@code message}
   * @param clientPrincipal the client that the leader must authorize, or null for a node
   */
  @Tag(25)
  record ForwardedRequest(long requesterId, @Nullable String clientPrincipal, byte[] message)
      implements CoordinatorMessage, NodeOnly {}

  /** Carries the answer to a {@link ForwardedRequest}. */
  @Tag(26)
  record ForwardedResponse(long requesterId, byte[] message)
      implements CoordinatorMessage, NodeOnly {}

  /**
   * Opens an epoch, which closes the producer's earlier one, or only closes an epoch.
   *
   * @param principal the owner of the opened epoch, or null to close the epoch
   */
  record EpochChange(long producerId, int epoch, @Nullable String principal) {}

  /** Asks a shard's leader for the principal that opened a transaction's producer epoch. */
  @Tag(27)
  record GetTransactionOwner(long requestId, TransactionId transactionId)
      implements CoordinatorMessage {}

  /** Answers {@link GetTransactionOwner}; {@code principal} is empty after an error. */
  @Tag(28)
  record TransactionOwner(long requestId, ErrorCode error, String principal)
      implements CoordinatorMessage {}

  // Releases 0.1 and 0.2 used tags 29 to 32 and 60.

  /** Sent to a shard's leader by a follower without space for entries, from wire version 3. */
  @Tag(120)
  record GetKeyHorizon(int shard, long term) implements CoordinatorMessage, NodeOnly {}

  /**
   * Answers {@link GetKeyHorizon} with its {@code term}, and the horizon and log time of the
   * sender's last applied entry.
   */
  @Tag(121)
  record CommittedKeyHorizon(
      int shard, long term, long keyHorizonMillis, long appliedIndex, long logTimeMillis)
      implements CoordinatorMessage, NodeOnly {}
}
