package io.verdict.server.kafka.proxy;

import io.verdict.protocol.message.ProxyMessage.AppendBatch;
import io.verdict.protocol.message.ProxyMessage.OperationResult;
import io.verdict.protocol.message.ProxyMessage.PartitionOperation;
import io.verdict.protocol.message.ProxyMessage.ProxyRequest;
import io.verdict.protocol.message.ProxyMessage.ProxyResponse;
import io.verdict.protocol.net.Connection;
import io.verdict.server.kafka.common.Leadership;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.runtime.HandlerFailures;
import io.verdict.server.runtime.MemoryBudget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Performs the operations of proxies on the partitions that this broker leads. */
public final class ProxyExecutor {
  /** An estimate of the heap that a running operation retains, apart from its batch. */
  public static final int OPERATION_OVERHEAD_BYTES = 512;

  private final KafkaLoop loop;
  private final Map<Class<?>, OperationHandler<PartitionOperation>> handlers = new HashMap<>();

  /** Performs one kind of operation on the loop that owns its partition, and reports once. */
  public interface OperationHandler<T extends PartitionOperation> {
    void performOperation(
        KafkaLoop owner, int groupId, T operation, Consumer<OperationResult> callback);
  }

  ProxyExecutor(KafkaLoop loop) {
    this.loop = loop;
    loop.getContext().dispatcher().register(ProxyRequest.class, this::handleRequest);
  }

  <T extends PartitionOperation> void registerHandler(Class<T> type, OperationHandler<T> handler) {
    handlers.put(
        type,
        (owner, groupId, operation, callback) ->
            handler.performOperation(owner, groupId, type.cast(operation), callback));
  }

  /** Runs on {@code owner}, which is any loop. Reports null if the operation was not started. */
  void performOperation(
      KafkaLoop owner,
      int groupId,
      PartitionOperation operation,
      Consumer<@Nullable OperationResult> callback) {
    if (Leadership.checkLeader(owner.getPartition(groupId), Leadership.NO_EPOCH) != Errors.NONE) {
      callback.accept(null);
      return;
    }
    try {
      Objects.requireNonNull(handlers.get(operation.getClass()))
          .performOperation(owner, groupId, operation, callback);
    } catch (RuntimeException failure) {
      // The operation is a client's input, so a defect in its handler must not halt the node.
      HandlerFailures.reportFailure(failure);
      callback.accept(new OperationResult(Errors.UNKNOWN_SERVER_ERROR.code(), null));
    }
  }

  private void handleRequest(Connection connection, ProxyRequest request) {
    MemoryBudget budget = loop.node.requestBudget;
    if (!loop.node.hasAllLoops() || budget.getAvailableBytes() <= 0) {
      sendResponse(connection, request.requestId(), null);
      return;
    }
    int sizeBytes =
        OPERATION_OVERHEAD_BYTES
            + (request.operation() instanceof AppendBatch append ? append.batch().length : 0);
    long requestId = request.requestId();
    budget.reserveBytes(sizeBytes);
    performOperation(
        loop,
        request.groupId(),
        request.operation(),
        result -> {
          budget.releaseBytes(sizeBytes);
          sendResponse(connection, requestId, result);
        });
  }

  /** No budget covers a send buffer, so a full one gets only a read's offsets. */
  private static void sendResponse(
      Connection connection, long requestId, @Nullable OperationResult result) {
    OperationResult sent =
        result == null || connection.isWritable()
            ? result
            : new OperationResult(
                result.errorCode(),
                result.errorMessage(),
                result.offset(),
                result.logStartOffset(),
                result.timestamp(),
                result.leaderEpoch(),
                List.of());
    connection.send(new ProxyResponse(requestId, sent));
  }
}
