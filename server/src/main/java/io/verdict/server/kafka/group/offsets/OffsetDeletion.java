package io.verdict.server.kafka.group.offsets;

import io.verdict.protocol.RequestOrder;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.SendTimeBounds;
import io.verdict.server.kafka.connection.SendTimeBounds.Bound;
import io.verdict.server.kafka.group.GroupConflicts;
import io.verdict.server.kafka.group.GroupLoop;
import io.verdict.server.kafka.group.PartitionCoordinator.WriteOperation;
import io.verdict.server.kafka.group.Reply;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;

/** Deletes offsets or a group, unless one of the offsets may have changed after the request. */
public final class OffsetDeletion<T> {
  private final GroupLoop loop;
  private final String consumerGroupId;
  private final Reply<T> reply;
  private final WriteOperation<T> operation;
  private final SendTimeBounds sendTime;
  private final RequestOrder initialOrder;
  private final RequestOrder orderIfOpen;

  /** The coordinator's loop sets it. */
  private volatile boolean needsWait;

  public OffsetDeletion(
      GroupLoop loop,
      KafkaRequest request,
      String consumerGroupId,
      Reply<T> reply,
      WriteOperation<T> operation) {
    this.loop = loop;
    this.consumerGroupId = consumerGroupId;
    this.reply = reply;
    this.operation = operation;
    sendTime = request.getConnection().getSendTime();
    if (request.getConnection().isJavaClient()) {
      // The Java admin client repeats a refused request, and never pipelines.
      initialOrder = sendTime.getProvenOrder(Bound::monotonicNanos);
      orderIfOpen = initialOrder;
    } else {
      initialOrder = sendTime.getSettledOrder(Bound::monotonicNanos);
      orderIfOpen = sendTime.getArrivalOrder(Bound::monotonicNanos);
    }
  }

  /** Unless {@code refusal}, the result of validation, is NONE, it is the response. */
  public void executeRequest(Errors refusal) {
    startAttempt(refusal, initialOrder);
  }

  private void startAttempt(Errors refusal, RequestOrder order) {
    needsWait = false;
    loop.callCoordinator(
        refusal,
        consumerGroupId,
        new Reply<>(this::finishAttempt, reply.errorFactory()),
        (coordinator, result) ->
            coordinator.executeWrite(
                groups ->
                    admitDeletion(
                        coordinator.getConflicts(), operation.generateRecords(groups), order),
                result));
  }

  private void finishAttempt(T response) {
    if (needsWait) {
      sendTime.awaitClose(
          () -> startAttempt(Errors.NONE, orderIfOpen), () -> reply.sendResult(response));
    } else {
      reply.sendResult(response);
    }
  }

  private CoordinatorResult<T, CoordinatorRecord> admitDeletion(
      GroupConflicts conflicts,
      CoordinatorResult<T, CoordinatorRecord> result,
      RequestOrder order) {
    List<?> keys = GroupConflicts.listOffsetKeys(result.records());
    if (conflicts.hasConflict(keys, order)) {
      needsWait = !conflicts.hasConflict(keys, orderIfOpen);
      throw new GroupConflicts.ConflictException();
    }
    conflicts.recordChanges(keys, order);
    return result;
  }
}
