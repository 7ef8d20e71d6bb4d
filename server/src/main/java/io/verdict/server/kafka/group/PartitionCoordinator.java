package io.verdict.server.kafka.group;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.runtime.Worker;
import io.verdict.server.kafka.group.membership.JoinBudget;
import io.verdict.server.kafka.group.membership.JoinEpochs;
import io.verdict.server.kafka.group.membership.PartitionOwnership;
import io.verdict.server.kafka.group.membership.PatternResolver;
import io.verdict.server.kafka.group.membership.SessionTracker;
import io.verdict.server.kafka.group.membership.StaticMemberIds;
import io.verdict.server.kafka.group.membership.SubscriptionPatterns;
import io.verdict.server.kafka.group.offsets.HeapShare;
import io.verdict.server.kafka.group.offsets.OffsetOrigins;
import io.verdict.server.kafka.group.offsets.OffsetReservations;
import io.verdict.server.kafka.group.offsets.OffsetRetention;
import io.verdict.server.kafka.group.offsets.OffsetTransaction;
import io.verdict.server.kafka.group.offsets.OffsetsClock;
import io.verdict.server.kafka.group.offsets.OffsetsLog;
import io.verdict.server.kafka.group.offsets.PendingTransactions;
import io.verdict.server.kafka.group.offsets.ProducerConnections;
import io.verdict.server.kafka.group.offsets.TransactionFloors;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.write.KeyedLog;
import io.verdict.server.partition.write.WriteHandler;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryUse;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard.DeletedTopic;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs Kafka's group state machine for one led partition of the offsets topic, on its event loop.
 *
 * <p>Records are applied when they are appended, and every response waits until all earlier appends
 * are committed. No record is rolled back: when an append fails, the coordinator closes and a new
 * one loads the committed state.
 */
public final class PartitionCoordinator {
  /** Refuses a transactional write. Each protocol has its own error for it. */
  public static final Errors DISK_FULL = Errors.KAFKA_STORAGE_ERROR;

  private static final Logger LOG = LoggerFactory.getLogger(PartitionCoordinator.class);

  /** The state machine drops a waiting request without an answer if its member sends another. */
  private static final long DEFERRED_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final long MAINTENANCE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The responses that need a checkpoint share one per interval. */
  private static final long CHECKPOINT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The wait is short, because a connection's heartbeats queue behind its OffsetFetch. */
  private static final int MAX_OUTCOME_POLL_COUNT = 100;

  private static final long OUTCOME_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final LoopContext context;
  private final Partition partition;
  private final int leaderEpoch;
  private final SnapshotRegistry snapshots = new SnapshotRegistry(new LogContext());
  private final OffsetsLog log;
  private final OffsetsClock clock;
  private final SessionTracker sessions;
  private final JoinBudget joinBudget;
  private final GroupConflicts conflicts;
  private final OffsetReservations reservations;
  private final TransactionFloors floors = new TransactionFloors();
  private final SubscriptionPatterns patterns = new SubscriptionPatterns();
  private final StaticMemberIds staticMemberIds = new StaticMemberIds();
  private final PartitionOwnership ownership;
  private final JoinEpochs joinEpochs;
  private final OffsetRetention retention;
  private final CoordinatorTimers timers;
  private final PatternResolver resolver;
  private final PendingTransactions transactions;
  private final ProducerConnections producerConnections;
  private final GroupCoordinatorShard groups;
  private final Set<CompletableFuture<?>> deferredResponses = new LinkedHashSet<>();
  private final EventLoop.Timer maintenanceTimer;
  private TopicCatalog topics;
  private long lastSnapshotEpoch;
  private boolean isLoaded;
  private boolean isClosed;

  /** A step of the state machine. It changes the state only if it returns. */
  @FunctionalInterface
  public interface WriteOperation<T> {
    CoordinatorResult<T, CoordinatorRecord> generateRecords(GroupCoordinatorShard groups);
  }

  PartitionCoordinator(
      LoopContext context,
      WriteHandler writeHandler,
      Partition partition,
      KeyedLog keyedLog,
      StateMachineFactory factory,
      Worker worker) {
    this.context = context;
    this.partition = partition;
    this.leaderEpoch = partition.getLeaderEpoch();
    MemoryBudget nodeBudget = context.getBudget(MemoryUse.CONSUMER_OFFSETS);
    HeapShare heap =
        new HeapShare(context.cluster()::getMetadata, partition.getGroupId(), nodeBudget);
    this.log = new OffsetsLog(keyedLog, heap::getLimitBytes, nodeBudget, this::close);
    this.clock = new OffsetsClock(context.loop());
    this.sessions = new SessionTracker(context.loop());
    this.ownership = new PartitionOwnership(context.loop());
    this.joinEpochs = new JoinEpochs(ownership);
    this.producerConnections = new ProducerConnections(context.loop());
    this.joinBudget =
        new JoinBudget(
            context.loop(), heap::getLimitBytes, context.getBudget(MemoryUse.JOINING_MEMBERS));
    this.conflicts =
        new GroupConflicts(context.loop(), partition.getLogEndOffset() > 0, heap.getLimitBytes());
    this.reservations = new OffsetReservations(context.loop());
    this.retention = factory.createRetention(context.cluster(), clock);
    this.timers =
        new CoordinatorTimers(
            context.loop(), context.cluster(), sessions, retention, this::executeInternalWrite);
    this.resolver = new PatternResolver(context, worker, timers);
    this.transactions = new PendingTransactions(context, writeHandler);
    this.groups = factory.createStateMachine(context, snapshots, clock, timers, resolver);
    this.topics = TopicCatalog.copyTopics(context.cluster().getMetadata());
    this.maintenanceTimer =
        context.loop().scheduleRepeating(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
    keyedLog.setOutcomeListener(this::applyOutcome);
  }

  /** Requires that every appended batch is committed. */
  void loadState() {
    // Topics may have been deleted while this partition had no coordinator.
    Set<DeletedTopic> deletedTopics = new LinkedHashSet<>();
    log.replayRecords(
        (offset, transactionId, record) -> {
          clock.restoreTime(record);
          OffsetOrigins.restoreOffset(record, topics);
          SubscriptionPatterns.expireMatches(record);
          applyRecord(offset, transactionId, record);
          if (record.key() instanceof OffsetCommitKey key
              && record.value() != null
              && record.value().message() instanceof OffsetCommitValue value
              && topics.topicMetadata(value.topicId()).isEmpty()) {
            deletedTopics.add(new DeletedTopic(value.topicId(), key.topic()));
          }
        },
        sessions);
    groups.onLoaded(topics);
    sessions.finishLoading();
    ownership.finishLoading(sessions.getCheckpointEntries());
    joinEpochs.finishLoading(sessions.getCheckpointEntries());
    isLoaded = true;
    deleteOffsets(List.copyOf(deletedTopics));
  }

  boolean isActive() {
    return !isClosed
        && !partition.isDeleted()
        && partition.isLeader()
        && partition.getLeaderEpoch() == leaderEpoch;
  }

  public GroupConflicts getConflicts() {
    return conflicts;
  }

  public OffsetReservations getReservations() {
    return reservations;
  }

  public TransactionFloors getFloors() {
    return floors;
  }

  public JoinEpochs getJoinEpochs() {
    return joinEpochs;
  }

  public ProducerConnections getProducerConnections() {
    return producerConnections;
  }

  public PartitionOwnership getOwnership() {
    return ownership;
  }

  public SubscriptionPatterns getPatterns() {
    return patterns;
  }

  public boolean reserveJoinMemory(JoinGroupRequestData join, int requestBytes) {
    return joinBudget.reserveMemory(join, requestBytes, topics.topicNames());
  }

  /** Refuses early at the limit, because reverting a new group scans all groups. */
  public void admitOffset(OffsetCommitKey key) {
    log.admitOffset(key);
  }

  PendingTransactions getTransactions() {
    return transactions;
  }

  /** Answers every waiting request with NOT_COORDINATOR. Repeated calls have no effect. */
  void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    maintenanceTimer.cancel();
    joinBudget.close();
    resolver.close();
    timers.close();
    transactions.close();
    log.close();
    for (CompletableFuture<?> response : List.copyOf(deferredResponses)) {
      response.completeExceptionally(Errors.NOT_COORDINATOR.exception());
    }
    if (isLoaded) {
      groups.onUnloaded();
    }
  }

  void refreshTopics() {
    if (!isActive()) {
      return;
    }
    TopicCatalog previous = topics;
    topics = TopicCatalog.copyTopics(context.cluster().getMetadata());
    if (previous.hasRecreatedPartition(topics)) {
      close(); // The next coordinator rewinds that partition's offsets while it loads.
      return;
    }
    TopicCatalog.Delta delta = previous.computeDelta(topics);
    groups.onMetadataUpdate(delta, topics);
    deleteOffsets(delta.listDeletedTopics());
  }

  <T> void executeRead(Function<GroupCoordinatorShard, T> query, Reply<T> reply) {
    execute(state -> new CoordinatorResult<>(List.of(), query.apply(state)), null, reply);
  }

  public <T> void executeWrite(WriteOperation<T> operation, Reply<T> reply) {
    if (admitWrite(reply)) {
      execute(operation, null, reply);
    }
  }

  /** Runs an operation whose response comes later, such as when a rebalance completes. */
  // The action only schedules a task, and futures are compared by identity.
  @SuppressWarnings({"FutureReturnValueIgnored", "CollectionUndefinedEquality"})
  public <T> void executeDeferred(
      BiFunction<
              GroupCoordinatorShard, CompletableFuture<T>, CoordinatorResult<?, CoordinatorRecord>>
          operation,
      Reply<T> reply) {
    CompletableFuture<T> response = new CompletableFuture<>();
    EventLoop loop = context.loop();
    EventLoop.Timer timeout =
        loop.schedule(
            DEFERRED_TIMEOUT_NANOS,
            () -> response.completeExceptionally(Errors.REBALANCE_IN_PROGRESS.exception()));
    deferredResponses.add(response);
    // The step that completes the future has not yet appended its records.
    response.whenComplete(
        (result, failure) ->
            loop.runBeforeFlush(
                () -> {
                  timeout.cancel();
                  deferredResponses.remove(response);
                  sendAfterCommit(
                      failure == null
                          ? result
                          : reply.errorFactory().apply(ApiError.fromThrowable(failure)),
                      reply);
                }));
    executeInternalWrite(
        state -> operation.apply(state, response),
        error -> response.completeExceptionally(error.exception()));
  }

  /** Sends {@code response} once a committed checkpoint has the current rejoins. */
  public <T> void sendAfterCheckpoint(T response, Reply<T> reply) {
    EventLoop loop = context.loop();
    loop.schedule(
        Math.floorMod(-loop.getMonotonicNanos(), CHECKPOINT_INTERVAL_NANOS),
        () -> {
          if (!isActive()) {
            reply.sendError(Errors.NOT_COORDINATOR);
          } else if (admitWrite(reply)) {
            appendCheckpoint();
            sendAfterCommit(response, reply);
          }
        });
  }

  /** Sends a static member's {@code response} once no stored id of its instance would fence it. */
  public void sendAfterMemberIdUpdate(
      ClientContext client,
      JoinGroupRequestData join,
      JoinGroupResponseData response,
      Reply<JoinGroupResponseData> reply) {
    WriteOperation<JoinGroupResponseData> update =
        state -> {
          List<CoordinatorRecord> records =
              staticMemberIds.hasOtherMemberId(
                      join.groupId(), join.groupInstanceId(), response.memberId())
                  ? staticMemberIds.createUpdate(
                      state
                          .describeGroups(
                              client, List.of(join.groupId()), SnapshotRegistry.LATEST_EPOCH)
                          .get(0))
                  : List.of();
          return new CoordinatorResult<>(
              records, response, null, /* replayRecords= */ false, /* isAtomic= */ true);
        };
    // The caller may be a callback of the log, which must not append.
    context.loop().execute(() -> executeWrite(update, reply));
  }

  /** Runs {@code operation}, whose records take effect only if the transaction commits. */
  public <T> void executeTransactionalWrite(
      OffsetTransaction transaction,
      String principal,
      WriteOperation<T> operation,
      Reply<T> reply) {
    transactions.admitWrite(
        transaction.id(),
        principal,
        error -> {
          if (error != Errors.NONE) {
            reply.sendError(error);
          } else if (partition.getReplica().getAppendError() == ErrorCode.DISK_FULL) {
            reply.sendError(DISK_FULL);
          } else if (admitWrite(reply)) {
            execute(
                state -> {
                  CoordinatorResult<T, CoordinatorRecord> result = operation.generateRecords(state);
                  List<?> keys = GroupConflicts.listOffsetKeys(result.records());
                  conflicts.recordChanges(keys, RequestOrder.UNCONDITIONAL);
                  conflicts.recordBarriers(keys, RequestOrder.UNCONDITIONAL);
                  result.records().forEach(this::trackRewind);
                  return result;
                },
                transaction,
                reply);
          }
        });
  }

  /** Must precede the replay of a transaction's {@code record}. */
  private void trackRewind(CoordinatorRecord record) {
    if (record.key() instanceof OffsetCommitKey key
        && record.value().message() instanceof OffsetCommitValue value
        && value.offset() < Math.max(readOffset(key), floors.getHighestOffset(key))) {
      conflicts.recordRewind(key);
    }
  }

  private long readOffset(OffsetCommitKey key) {
    var topic =
        new OffsetFetchRequestTopics()
            .setName(key.topic())
            .setPartitionIndexes(List.of(key.partition()));
    var request = new OffsetFetchRequestGroup().setGroupId(key.group()).setTopics(List.of(topic));
    return readCommittedOffsets(request).topics().get(0).partitions().get(0).committedOffset();
  }

  /** A deposed leader lacks its successor's offsets, so leadership is confirmed first. */
  public void fetchOffsets(
      OffsetFetchRequestGroup request,
      boolean requireStable,
      Reply<OffsetFetchResponseGroup> reply) {
    partition
        .getReplica()
        .confirmLeadership(
            isLeader -> {
              if (!isLeader) {
                reply.sendError(Errors.NOT_COORDINATOR);
              } else if (requireStable) {
                executeRead(state -> readStableOffsets(request), reply);
              } else {
                fetchOffsetsAfter(
                    transactions.listTransactions(request.groupId()),
                    MAX_OUTCOME_POLL_COUNT,
                    request,
                    reply);
              }
            });
  }

  /**
   * Serves a client that does not ask for stable offsets. A consumer would repeat the input of a
   * committed transaction if it got the offset before it, so the transactions that were pending at
   * the request are awaited. Later ones are not, which lets tools describe a busy group.
   */
  private void fetchOffsetsAfter(
      List<TransactionId> earlierTransactions,
      int remainingPollCount,
      OffsetFetchRequestGroup request,
      Reply<OffsetFetchResponseGroup> reply) {
    if (earlierTransactions.stream().noneMatch(transactions::isPending)) {
      executeRead(state -> readCommittedOffsets(request), reply);
    } else if (remainingPollCount == 0 || isClosed) {
      executeRead(state -> readStableOffsets(request), reply);
    } else {
      context
          .loop()
          .schedule(
              OUTCOME_POLL_NANOS,
              () -> fetchOffsetsAfter(earlierTransactions, remainingPollCount - 1, request, reply));
    }
  }

  /** Reports a partition with a pending offset as UNSTABLE_OFFSET_COMMIT, which is retriable. */
  private OffsetFetchResponseGroup readStableOffsets(OffsetFetchRequestGroup request) {
    OffsetFetchResponseGroup response = groups.fetchOffsets(request, SnapshotRegistry.LATEST_EPOCH);
    if (request.topics() == null) {
      // The state machine lists only the partitions that already have a stable offset.
      transactions.addPendingPartitions(response);
    }
    ownership.trackFetch(request, response);
    return response;
  }

  /** The state machine ignores pending offsets when it reads from a snapshot. */
  private OffsetFetchResponseGroup readCommittedOffsets(OffsetFetchRequestGroup request) {
    long epoch = ++lastSnapshotEpoch;
    snapshots.idempotentCreateSnapshot(epoch);
    try {
      return groups.fetchOffsets(request, epoch);
    } finally {
      snapshots.deleteSnapshot(epoch);
    }
  }

  private void runMaintenance() {
    joinBudget.releaseExpiredReservations();
    ErrorCode error = partition.getReplica().getAppendError();
    if (!isActive() || error == ErrorCode.NO_QUORUM) {
      // An isolated leader never hears of its successor, and its clients must look for that one.
      close();
    } else if (error == ErrorCode.NONE) {
      appendCheckpoint();
    }
  }

  private void appendCheckpoint() {
    Map<String, Long> entries = ownership.listCheckpointEntries();
    joinEpochs.addCheckpointEntry(entries);
    byte[] checkpoint = sessions.pollCheckpoint(entries);
    if (checkpoint != null) {
      log.appendCheckpoint(checkpoint, context.loop().getWallClockMillis());
    }
  }

  private void deleteOffsets(List<DeletedTopic> deletedTopics) {
    if (!deletedTopics.isEmpty()) {
      timers.schedule(
          "delete-offsets-" + deletedTopics.get(0).id(),
          0,
          TimeUnit.MILLISECONDS,
          /* retry= */ true,
          () -> groups.onTopicsDeleted(deletedTopics));
    }
  }

  private void executeInternalWrite(
      Function<GroupCoordinatorShard, CoordinatorResult<?, CoordinatorRecord>> operation,
      Consumer<Errors> onFailure) {
    executeWrite(
        state -> {
          CoordinatorResult<?, CoordinatorRecord> result = operation.apply(state);
          return new CoordinatorResult<>(
              result.records(),
              Errors.NONE,
              result.appendFuture(),
              result.replayRecords(),
              result.isAtomic());
        },
        new Reply<Errors>(
            error -> {
              if (error != Errors.NONE) {
                onFailure.accept(error);
              }
            },
            ApiError::error));
  }

  /** Refuses before the state changes, so that overload does not close the coordinator. */
  private boolean admitWrite(Reply<?> reply) {
    boolean isAdmitted =
        !log.isBacklogged() && partition.getReplica().getAppendError() == ErrorCode.NONE;
    if (!isAdmitted) {
      reply.sendError(Errors.COORDINATOR_NOT_AVAILABLE);
    }
    return isAdmitted;
  }

  private <T> void execute(
      WriteOperation<T> operation, @Nullable OffsetTransaction transaction, Reply<T> reply) {
    TransactionId transactionId = transaction == null ? null : transaction.id();
    if (!isActive()) {
      reply.sendError(Errors.NOT_COORDINATOR);
      return;
    }
    CoordinatorResult<T, CoordinatorRecord> result = null;
    List<CoordinatorRecord> records;
    List<byte[]> batches;
    long epoch = ++lastSnapshotEpoch;
    snapshots.idempotentCreateSnapshot(epoch);
    try {
      result = operation.generateRecords(groups);
      records =
          result.records().stream().map(record -> OffsetOrigins.addOrigin(record, topics)).toList();
      records =
          transactionId == null
              ? retention.addDepartureTime(records)
              : transactions.removeDuplicates(transactionId, records);
      batches = log.encodeBatches(records, result.isAtomic(), context.loop().getWallClockMillis());
    } catch (RuntimeException e) {
      if (Errors.forException(e) == Errors.UNKNOWN_SERVER_ERROR) {
        LOG.warn("A group operation failed on groupId={}", partition.getGroupId(), e);
      }
      if (result == null || result.replayRecords()) {
        // An offset commit creates its group in memory before it returns any record.
        snapshots.revertToSnapshot(epoch);
      }
      if (result != null && result.appendFuture() != null) {
        result.appendFuture().completeExceptionally(e);
      }
      // These records are already applied. The future undoes only a classic group's single record.
      if (result != null && !result.replayRecords() && result.records().size() > 1) {
        close();
      }
      T refusal = reply.errorFactory().apply(ApiError.fromThrowable(e));
      if (e instanceof GroupConflicts.ConflictException) {
        // It reveals no uncommitted state, and its connection's queue must drain before a retry.
        reply.sendResult(refusal);
      } else {
        sendAfterCommit(refusal, reply);
      }
      return;
    } finally {
      snapshots.deleteSnapshot(epoch);
    }
    int deletedGroupEpoch = joinEpochs.getDeletedGroupEpoch();
    if (result.replayRecords()) {
      applyRecords(transactionId, records);
    } else {
      records.forEach(this::trackRecord);
    }
    if (joinEpochs.getDeletedGroupEpoch() != deletedGroupEpoch) {
      appendCheckpoint();
    }
    batches.forEach(batch -> log.appendBatch(batch, transaction));
    CompletableFuture<Void> appendFuture = result.appendFuture();
    if (appendFuture != null) {
      log.awaitCommit(
          () -> appendFuture.complete(null),
          () -> appendFuture.completeExceptionally(Errors.NOT_COORDINATOR.exception()));
    }
    sendAfterCommit(result.response(), reply);
  }

  private <T> void sendAfterCommit(T response, Reply<T> reply) {
    log.awaitCommit(
        () -> reply.sendResult(response), () -> reply.sendError(Errors.NOT_COORDINATOR));
  }

  /** A record that cannot be applied closes the coordinator, and is therefore never appended. */
  private void applyRecords(
      @Nullable TransactionId transactionId, List<CoordinatorRecord> records) {
    long offset = log.getNextOffset();
    try {
      for (CoordinatorRecord record : records) {
        applyRecord(offset++, transactionId, record);
      }
    } catch (RuntimeException e) {
      LOG.error("Reloading the consumer groups of groupId={}", partition.getGroupId(), e);
      close();
    }
  }

  private void applyRecord(
      long offset, @Nullable TransactionId transactionId, CoordinatorRecord record) {
    long alias =
        transactionId == null
            ? RecordBatch.NO_PRODUCER_ID
            : transactions.addRecord(transactionId, record);
    floors.trackRecord(offset, transactionId, record);
    groups.replay(offset, alias, RecordBatch.NO_PRODUCER_EPOCH, trackRecord(record));
  }

  /** Returns what the state machine must replay for {@code record}. */
  private CoordinatorRecord trackRecord(CoordinatorRecord record) {
    retention.trackRecord(record);
    ownership.trackRecord(record);
    joinEpochs.trackRecord(record);
    staticMemberIds.trackRecord(record);
    return patterns.trackRecord(record);
  }

  private void applyOutcome(TransactionId transactionId, boolean committed) {
    if (!isClosed) {
      floors.trackOutcome(transactionId, transactions.getOffsetKeys(transactionId), committed);
      transactions
          .removeTransaction(transactionId)
          .ifPresent(
              alias ->
                  groups.replayEndTransactionMarker(
                      alias,
                      RecordBatch.NO_PRODUCER_EPOCH,
                      committed ? TransactionResult.COMMIT : TransactionResult.ABORT));
    }
  }
}
