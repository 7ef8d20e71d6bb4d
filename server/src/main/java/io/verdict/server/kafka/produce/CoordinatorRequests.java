package io.verdict.server.kafka.produce;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.partition.Broker;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** What the requests to a transaction coordinator have in common, in both protocols. */
final class CoordinatorRequests {
  private CoordinatorRequests() {}

  static boolean isCoordinator(KafkaLoop loop) {
    return loop.getBroker() != null
        && !loop.coordinators.shouldRedirect(loop.getContext().identity().nodeId());
  }

  /** Reports NONE if the client opened the epoch of {@code id}, which may be fenced by now. */
  static void checkOwner(
      KafkaLoop loop,
      KafkaRequest request,
      String transactionalId,
      TransactionId id,
      Consumer<Errors> callback) {
    Broker broker = loop.getBroker();
    if (broker == null) {
      callback.accept(Errors.NOT_COORDINATOR);
    } else if (!Limits.isValidKey(transactionalId)
        || id.shard() != Shards.getHomeShard(transactionalId, loop.shards.getShardCount())) {
      callback.accept(Errors.INVALID_PRODUCER_ID_MAPPING);
    } else {
      // A fenced epoch can commit nothing more, but its transaction may have committed before.
      broker
          .getWriteHandler()
          .checkTransaction(
              id,
              request.getConnection().getPrincipal(),
              error ->
                  callback.accept(
                      error == ErrorCode.NONE || error == ErrorCode.PRODUCER_FENCED
                          ? Errors.NONE
                          : convertError(error)));
    }
  }

  /** Returns the error for a proposal that got no decision. */
  static Errors convertFailure(@Nullable TransactionStatus status) {
    return convertError(status == null ? ErrorCode.TIMED_OUT : status.error());
  }

  private static Errors convertError(ErrorCode error) {
    return switch (error) {
      case UNKNOWN_PRODUCER, INVALID_REQUEST -> Errors.INVALID_PRODUCER_ID_MAPPING;
      case NOT_AUTHORIZED -> Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
      default -> Errors.COORDINATOR_NOT_AVAILABLE;
    };
  }
}
