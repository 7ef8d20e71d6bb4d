package io.verdict.server.group;

import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.timing.NodeTiming;
import io.verdict.server.group.PartitionCoordinator.WriteOperation;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.SendTimeBounds;
import io.verdict.server.kafka.connection.SendTimeBounds.Bound;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;

/**
 * One request that commits or deletes offsets outside a transaction. It overwrites no change that
 * may have been made after the request was sent.
 */
final class OffsetChange<T> {
  enum Kind {
    /** Every client repeats it after a retriable error. */
    MEMBER_COMMIT,
    NON_MEMBER_COMMIT,
    DELETION
  }

  private final GroupLoop loop;
  private final boolean isCommit;
  private final String consumerGroupId;
  private final Reply<T> reply;
  private final Function<PartitionCoordinator, WriteOperation<T>> operation;
  private final SendTimeBounds sendTime;
  private final NodeTiming timing;
  private final RequestOrder initialOrder;
  private final RequestOrder orderIfOpen;
  private final long earliestSendNanos;
  private final long arrivalNanos;

  /** The coordinator's loop sets it. */
  private volatile boolean needsWait;

  OffsetChange(
      GroupLoop loop,
      KafkaRequest request,
      Kind kind,
      String consumerGroupId,
      Reply<T> reply,
      Function<PartitionCoordinator, WriteOperation<T>> operation) {
    this.loop = loop;
    this.isCommit = kind != Kind.DELETION;
    this.consumerGroupId = consumerGroupId;
    this.reply = reply;
    this.operation = operation;
    sendTime = request.getConnection().getSendTime();
    timing = new NodeTiming(loop.getContext().cluster().getTiming());
    boolean isJavaClient = request.getConnection().isJavaClient();
    orderIfOpen =
        kind == Kind.MEMBER_COMMIT || isJavaClient
            ? sendTime.getProvenOrder(Bound::monotonicNanos)
            : sendTime.getArrivalOrder(Bound::monotonicNanos);
    // The Java admin client never pipelines.
    initialOrder =
        isJavaClient && !isCommit ? orderIfOpen : sendTime.getSettledOrder(Bound::monotonicNanos);
    earliestSendNanos = sendTime.pollEarliestSendNanos();
    arrivalNanos = sendTime.getArrivalNanos();
  }

  /** Unless {@code refusal}, the result of validation, is NONE, it is the response. */
  void executeRequest(Errors refusal) {
    startAttempt(refusal, /* hasWaited= */ false);
  }

  private void startAttempt(Errors refusal, boolean hasWaited) {
    long ageNanos = loop.getContext().loop().getMonotonicNanos() - arrivalNanos;
    boolean mayAwaitLaterCommit = isCommit && ageNanos < timing.getContendedCommitTimeoutNanos();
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
                      isCommit ? prepareCommit(coordinator.getContention(), changes) : changes,
                      hasWaited,
                      mayAwaitLaterCommit);
                },
                result));
  }

  private void finishAttempt(T result) {
    if (needsWait) {
      sendTime.awaitClose(
          () -> startAttempt(Errors.NONE, /* hasWaited= */ true), () -> reply.sendResult(result));
    } else {
      reply.sendResult(result);
    }
  }

  /** Omits the superseded offsets, and lets the others supersede waiting commits. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed append supersedes nothing.
  private CoordinatorResult<T, CoordinatorRecord> prepareCommit(
      OffsetContention contention, CoordinatorResult<T, CoordinatorRecord> changes) {
    CompletableFuture<Void> appendFuture = new CompletableFuture<>();
    var remaining =
        new CoordinatorResult<>(
            changes.records().stream()
                .filter(record -> !contention.isSuperseded(record, arrivalNanos))
                .toList(),
            changes.response(),
            appendFuture,
            changes.replayRecords(),
            changes.isAtomic());
    appendFuture.thenRun(
        () -> contention.trackCommit(GroupConflicts.listOffsetKeys(remaining), earliestSendNanos));
    return remaining;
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
    if (!isReserved && conflicts.tryAdmitChanges(keys, order)) {
      return changes;
    }
    boolean awaitsLaterCommit =
        mayAwaitLaterCommit
            && conflicts.hasOnlyRecurringConflicts(
                keys, order, timing.getContendedCommitIntervalNanos());
    needsWait = awaitsLaterCommit || (!hasWaited && !conflicts.hasConflict(keys, orderIfOpen));
    if (needsWait) {
      contention.startTracking();
      if (!awaitsLaterCommit && !isReserved && isCommit) {
        contention.reserveOffsets(keys, order.sessionId());
      }
    }
    throw new GroupConflicts.ConflictException();
  }
}
