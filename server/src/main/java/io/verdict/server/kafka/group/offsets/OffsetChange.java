package io.verdict.server.kafka.group.offsets;

import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.timing.NodeTiming;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.SendTimeBounds;
import io.verdict.server.kafka.connection.SendTimeBounds.Bound;
import io.verdict.server.kafka.group.GroupConflicts;
import io.verdict.server.kafka.group.GroupLoop;
import io.verdict.server.kafka.group.PartitionCoordinator;
import io.verdict.server.kafka.group.PartitionCoordinator.WriteOperation;
import io.verdict.server.kafka.group.Reply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.jspecify.annotations.Nullable;

/**
 * One request that commits or deletes offsets outside a transaction. It overwrites no change that
 * may have been made after the request was sent.
 */
public final class OffsetChange<T> {
  private final GroupLoop loop;
  private final @Nullable OffsetCommitRequestData commit;
  private final boolean isCommit;
  private final boolean isFromMember;
  private final String consumerGroupId;
  private final Reply<T> reply;
  private final Function<PartitionCoordinator, WriteOperation<T>> operation;
  private final SendTimeBounds sendTime;
  private final NodeTiming timing;
  private final RequestOrder initialOrder;
  private final RequestOrder orderIfOpen;
  private final long earliestSendNanos;
  private final long arrivalNanos;
  private final boolean isRetriedInBackground;
  private final RefusedCommits refusedCommits;
  private final RefusedCommits.Attempt attempt;
  private final boolean expectsOtherRetry;

  /** The coordinator's loop sets this and {@link #needsWait}. */
  private volatile boolean hasConflict;

  private volatile boolean needsWait;

  /** For a deletion, {@code commit} is null. */
  public OffsetChange(
      GroupLoop loop,
      KafkaRequest request,
      @Nullable OffsetCommitRequestData commit,
      String consumerGroupId,
      Reply<T> reply,
      Function<PartitionCoordinator, WriteOperation<T>> operation) {
    this.loop = loop;
    this.commit = commit;
    this.isCommit = commit != null;
    this.consumerGroupId = consumerGroupId;
    this.reply = reply;
    this.operation = operation;
    sendTime = request.getConnection().getSendTime();
    arrivalNanos = sendTime.getArrivalNanos();
    timing = new NodeTiming(loop.getContext().cluster().getTiming());
    boolean isJavaClient = request.getConnection().isJavaClient();
    isFromMember = commit != null && commit.generationIdOrMemberEpoch() >= 0;
    // Every client repeats a member's commit after a retriable error.
    orderIfOpen =
        isFromMember || isJavaClient
            ? sendTime.getProvenOrder(Bound::monotonicNanos)
            : sendTime.getArrivalOrder(Bound::monotonicNanos);
    // The Java admin client never pipelines.
    initialOrder =
        isJavaClient && !isCommit ? orderIfOpen : sendTime.getSettledOrder(Bound::monotonicNanos);
    isRetriedInBackground = isCommit && request.getConnection().isLibrdkafka();
    refusedCommits =
        request.getConnection().getAttachment(RefusedCommits.class, RefusedCommits::new);
    attempt =
        commit == null
            ? RefusedCommits.Attempt.createFirst(arrivalNanos)
            : refusedCommits.identifyAttempt(commit, arrivalNanos, timing);
    expectsOtherRetry =
        commit != null && attempt.mayBeRetry() && refusedCommits.expectsOtherRetry(commit);
    // The connection's bounds do not apply to an earlier attempt.
    earliestSendNanos = attempt.mayBeRetry() ? Long.MIN_VALUE : sendTime.pollEarliestSendNanos();
  }

  /** Unless {@code refusal}, the result of validation, is NONE, it is the response. */
  public void executeRequest(Errors refusal) {
    startAttempt(refusal, /* hasWaited= */ false);
  }

  private void startAttempt(Errors refusal, boolean hasWaited) {
    long ageNanos = loop.getContext().loop().getMonotonicNanos() - arrivalNanos;
    boolean mayAwaitLaterCommit = isCommit && ageNanos < timing.getContendedCommitTimeoutNanos();
    hasConflict = false;
    needsWait = false;
    loop.callCoordinator(
        refusal,
        consumerGroupId,
        new Reply<>(this::finishAttempt, reply.errorFactory()),
        (coordinator, result) ->
            coordinator.executeWrite(
                groups -> {
                  var changes = operation.apply(coordinator).generateRecords(groups);
                  return admitChanges(
                      coordinator,
                      isCommit
                          ? prepareCommit(coordinator.getContention(), groups, changes)
                          : changes,
                      hasWaited,
                      mayAwaitLaterCommit);
                },
                result));
  }

  private void finishAttempt(T result) {
    if (needsWait) {
      sendTime.awaitClose(
          () -> startAttempt(Errors.NONE, /* hasWaited= */ true), () -> reply.sendResult(result));
      return;
    }
    if (hasConflict && isRetriedInBackground && commit != null) {
      refusedCommits.recordRefusal(commit, attempt, loop.getContext().loop().getMonotonicNanos());
    }
    reply.sendResult(result);
  }

  /** Omits the superseded offsets, and lets the others supersede waiting commits. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed append supersedes nothing.
  private CoordinatorResult<T, CoordinatorRecord> prepareCommit(
      OffsetContention contention,
      GroupCoordinatorShard groups,
      CoordinatorResult<T, CoordinatorRecord> changes) {
    if (isRetriedInBackground) {
      // A transaction can also overtake the commits that are queued behind this one.
      contention.startTracking();
    }
    // A non-member may be an admin client, which never retries.
    boolean mayBeNewCall = !isFromMember || attempt.isAmbiguous();
    long latestSendNanos = mayBeNewCall ? arrivalNanos : attempt.firstArrivalNanos();
    long sessionId = orderIfOpen.sessionId();
    List<CoordinatorRecord> records = new ArrayList<>();
    Set<TopicPartition> refusedPartitions = new HashSet<>();
    for (CoordinatorRecord record : changes.records()) {
      if (contention.isSuperseded(record.key(), sessionId, latestSendNanos)) {
        continue;
      }
      // A retry must not be applied, and a new call must not succeed unapplied.
      if (attempt.mayBeRetry()
          && record.key() instanceof OffsetCommitKey key
          && contention.mayBeSupersededByItsApplication(
              key, sessionId, attempt.firstArrivalNanos())) {
        // Without a write, a new call would not supersede the retry of an earlier one.
        if (expectsOtherRetry || !isAlreadyStored(groups, key, record)) {
          refusedPartitions.add(new TopicPartition(key.topic(), key.partition()));
        }
      } else {
        records.add(record);
      }
    }
    if (!refusedPartitions.isEmpty()) {
      hasConflict = true;
      setConflictErrors((OffsetCommitResponseData) changes.response(), refusedPartitions);
    }
    CompletableFuture<Void> appendFuture = new CompletableFuture<>();
    var remaining =
        new CoordinatorResult<>(
            records, changes.response(), appendFuture, changes.replayRecords(), changes.isAtomic());
    appendFuture.thenRun(
        () ->
            contention.trackCommit(
                GroupConflicts.listOffsetKeys(remaining),
                sessionId,
                attempt.firstArrivalNanos(),
                earliestSendNanos));
    return remaining;
  }

  private static boolean isAlreadyStored(
      GroupCoordinatorShard groups, OffsetCommitKey key, CoordinatorRecord record) {
    var topic =
        new OffsetFetchRequestTopics()
            .setName(key.topic())
            .setPartitionIndexes(List.of(key.partition()));
    var query = new OffsetFetchRequestGroup().setGroupId(key.group()).setTopics(List.of(topic));
    var stored =
        groups
            .fetchOffsets(query, SnapshotRegistry.LATEST_EPOCH)
            .topics()
            .get(0)
            .partitions()
            .get(0);
    return record.value().message() instanceof OffsetCommitValue value
        && stored.errorCode() == Errors.NONE.code()
        && stored.committedOffset() == value.offset()
        && stored.committedLeaderEpoch() == value.leaderEpoch()
        && value.metadata().equals(stored.metadata());
  }

  private static void setConflictErrors(
      OffsetCommitResponseData response, Set<TopicPartition> refusedPartitions) {
    for (var topic : response.topics()) {
      for (var partition : topic.partitions()) {
        if (refusedPartitions.contains(
            new TopicPartition(topic.name(), partition.partitionIndex()))) {
          partition.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        }
      }
    }
  }

  /**
   * Only a request that can then succeed waits. The bounds advance while the connection is idle,
   * which it would never be again if each queued request waited.
   */
  private CoordinatorResult<T, CoordinatorRecord> admitChanges(
      PartitionCoordinator coordinator,
      CoordinatorResult<T, CoordinatorRecord> changes,
      boolean hasWaited,
      boolean mayAwaitLaterCommit) {
    GroupConflicts conflicts = coordinator.getConflicts();
    OffsetContention contention = coordinator.getContention();
    List<?> keys = GroupConflicts.listOffsetKeys(changes);
    RequestOrder order = hasWaited ? orderIfOpen : initialOrder;
    boolean isReserved = !hasWaited && contention.isReservedByOtherSession(keys, order.sessionId());
    // A write behind that of a pending transaction would prevail even if the transaction commits.
    // A refusal would reorder librdkafka's commits, so they wait for the outcome from the start.
    boolean hasLaterPendingWrite =
        isCommit
            && (hasWaited
                || attempt.mayBeRetry()
                || (isRetriedInBackground && conflicts.hasConflict(keys, order)))
            && contention.hasPendingWrite(keys, attempt.firstArrivalNanos());
    if (!isReserved && !hasLaterPendingWrite && conflicts.tryAdmitChanges(keys, order)) {
      return changes;
    }
    boolean awaitsLaterCommit =
        mayAwaitLaterCommit
            && (hasLaterPendingWrite
                || conflicts.hasOnlyRecurringConflicts(
                    keys, order, timing.getContendedCommitIntervalNanos()));
    hasConflict = true;
    needsWait =
        awaitsLaterCommit
            || (!hasWaited && !hasLaterPendingWrite && !conflicts.hasConflict(keys, orderIfOpen));
    if (needsWait) {
      contention.startTracking();
    }
    if (needsWait && !awaitsLaterCommit && !isReserved && isCommit) {
      contention.reserveOffsets(keys, order.sessionId());
    }
    throw new GroupConflicts.ConflictException();
  }
}
