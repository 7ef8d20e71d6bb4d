package io.verdict.server.kafka;

import io.verdict.protocol.message.ControllerMessage.AdminResponse;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.OffsetsTopic;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** Sends admin operations to the metadata leader, and converts its answers to Kafka's errors. */
final class AdminForwarder {
  static final int DEFAULT_TIMEOUT_MILLIS = 25_000;

  private static final int MIN_TIMEOUT_MILLIS = 1_000;

  private AdminForwarder() {}

  static void sendOperation(
      KafkaLoop loop,
      AdminOperation operation,
      boolean validateOnly,
      int timeoutMillis,
      Consumer<ApiError> callback) {
    // The upper limit lets the error arrive before a client's default request timeout.
    int waitMillis = Math.max(MIN_TIMEOUT_MILLIS, Math.min(timeoutMillis, DEFAULT_TIMEOUT_MILLIS));
    loop.getContext()
        .cluster()
        .sendAdminRequest(
            operation,
            validateOnly,
            TimeUnit.MILLISECONDS.toNanos(waitMillis),
            response -> callback.accept(convertResponse(operation, response)));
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
