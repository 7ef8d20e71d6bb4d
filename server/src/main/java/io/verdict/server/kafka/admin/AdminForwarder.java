package io.verdict.server.kafka.admin;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.message.ControllerMessage.AdminResponse;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.SendTimeBounds;
import io.verdict.server.kafka.connection.SendTimeBounds.Bound;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/**
 * Sends one request's admin operations to the metadata leader, unless they would undo a change that
 * may be later than the request, and converts the answers to Kafka's errors.
 */
final class AdminForwarder {
  static final int DEFAULT_TIMEOUT_MILLIS = 25_000;

  private static final int MIN_TIMEOUT_MILLIS = 1_000;
  private static final ApiError CONFLICT =
      new ApiError(
          Errors.NOT_CONTROLLER,
          "The resource may have changed since this request was sent; repeat it");

  private record Part(
      AdminOperation operation,
      boolean validateOnly,
      long deadlineNanos,
      Consumer<ApiError> callback) {}

  private final KafkaConnection connection;
  private final EventLoop loop;
  private final List<Part> parts = new ArrayList<>();
  private boolean hasConflict;

  AdminForwarder(KafkaRequest request) {
    this.connection = request.getConnection();
    this.loop = connection.loop.getEventLoop();
  }

  /** Adds an operation of the request. All of them must be added in one loop iteration. */
  void sendOperation(
      AdminOperation operation,
      boolean validateOnly,
      int timeoutMillis,
      Consumer<ApiError> callback) {
    // The upper limit lets the error arrive before a client's default request timeout.
    int waitMillis = Math.max(MIN_TIMEOUT_MILLIS, Math.min(timeoutMillis, DEFAULT_TIMEOUT_MILLIS));
    long deadlineNanos = loop.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
    addPart(new Part(operation, validateOnly, deadlineNanos, callback));
  }

  private void addPart(Part part) {
    if (part.validateOnly()) {
      performPart(part, RequestOrder.UNCONDITIONAL);
      return;
    }
    if (parts.isEmpty()) {
      // The Java admin client never pipelines.
      RequestOrder order =
          connection.isJavaClient()
              ? connection.getSendTime().getProvenOrder(Bound::metadataVersion)
              : connection.getSendTime().getSettledOrder(Bound::metadataVersion);
      loop.runBeforeFlush(() -> performParts(order, this::handleConflict));
    }
    parts.add(part);
  }

  /** Checks all parts first, because a client that is refused repeats them all. */
  private void performParts(RequestOrder order, Runnable onConflict) {
    hasConflict = false;
    PendingResponse checks =
        new PendingResponse(
            () -> {
              if (connection.isClosed()) {
                refuseParts();
              } else if (hasConflict) {
                onConflict.run();
              } else {
                parts.forEach(part -> performPart(part, order));
              }
            });
    for (Part part : parts) {
      sendPart(
          part,
          /* validateOnly= */ true,
          order,
          checks.addPart(response -> handleCheck(part, response)));
    }
    checks.completePart();
  }

  private void handleCheck(Part part, AdminResponse response) {
    hasConflict |= response.error() == ErrorCode.CONFLICT;
    if (response.error() == ErrorCode.TIMED_OUT) {
      parts.remove(part);
      part.callback().accept(convertResponse(part.operation(), response));
    }
  }

  private void handleConflict() {
    if (connection.isJavaClient()) {
      refuseParts();
      return;
    }
    SendTimeBounds sendTime = connection.getSendTime();
    sendTime.awaitClose(
        () -> performParts(sendTime.getUndelayedOrder(Bound::metadataVersion), this::refuseParts),
        this::refuseParts);
  }

  private void refuseParts() {
    if (connection.isJavaClient()) {
      // No error code makes it repeat every kind of request, but a disconnection does.
      connection.close();
    }
    parts.forEach(part -> part.callback().accept(CONFLICT));
  }

  private void performPart(Part part, RequestOrder order) {
    sendPart(
        part,
        part.validateOnly(),
        order,
        response -> part.callback().accept(convertResponse(part.operation(), response)));
  }

  private void sendPart(
      Part part, boolean validateOnly, RequestOrder order, Consumer<AdminResponse> callback) {
    long timeoutNanos = Math.max(0, part.deadlineNanos() - loop.getMonotonicNanos());
    connection
        .loop
        .getContext()
        .cluster()
        .sendAdminRequest(part.operation(), validateOnly, order, timeoutNanos, callback);
  }

  /** Returns null unless {@code topicName} is the topic that only the cluster may change. */
  static @Nullable ApiError refuseInternalTopic(String topicName) {
    return topicName.equals(OffsetsTopic.NAME)
        ? new ApiError(Errors.INVALID_TOPIC_EXCEPTION, "Topic '" + topicName + "' is internal")
        : null;
  }

  private static ApiError convertResponse(AdminOperation operation, AdminResponse response) {
    Errors error =
        switch (response.error()) {
          case NONE -> Errors.NONE;
          case CONFLICT -> CONFLICT.error();
          case UNKNOWN_TOPIC -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
          case TOPIC_EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
          case NOT_ENOUGH_BROKERS -> Errors.INVALID_REPLICATION_FACTOR;
          case LIMIT_EXCEEDED -> Errors.POLICY_VIOLATION;
          case NOT_AUTHORIZED -> Errors.CLUSTER_AUTHORIZATION_FAILED;
          case INVALID_REQUEST -> getInvalidRequestError(operation);
          default -> Errors.REQUEST_TIMED_OUT;
        };
    return error == Errors.NONE ? ApiError.NONE : new ApiError(error, response.detail());
  }

  private static Errors getInvalidRequestError(AdminOperation operation) {
    if (operation instanceof AdminOperation.CreateTopic topic) {
      if (!TopicConfig.isValidTopicName(topic.name())) {
        return Errors.INVALID_TOPIC_EXCEPTION;
      }
      return topic.partitionCount() == 0 || topic.partitionCount() < -1
          ? Errors.INVALID_PARTITIONS
          : Errors.INVALID_REPLICATION_FACTOR;
    }
    if (operation instanceof AdminOperation.DeleteUser) {
      return Errors.RESOURCE_NOT_FOUND;
    }
    if (operation instanceof AdminOperation.ConfigureTopic) {
      return Errors.INVALID_CONFIG;
    }
    if (operation instanceof AdminOperation.GrowTopic) {
      return Errors.INVALID_PARTITIONS;
    }
    return operation instanceof AdminOperation.ReassignPartition
        ? Errors.INVALID_REPLICA_ASSIGNMENT
        : Errors.INVALID_REQUEST;
  }
}
