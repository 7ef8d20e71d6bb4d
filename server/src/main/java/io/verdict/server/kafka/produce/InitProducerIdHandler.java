package io.verdict.server.kafka.produce;

import com.google.common.math.IntMath;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducerResponse;
import io.verdict.protocol.transaction.Limits;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.transaction.KafkaProducerId;
import java.math.RoundingMode;
import java.util.function.BiConsumer;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Issues producer ids. A transactional one is a new epoch in the state log. */
final class InitProducerIdHandler implements ApiHandler<InitProducerIdRequestData> {
  /** Every client of transaction protocol V2 has it, so a client that is refused fences nobody. */
  private static final int FIRST_TRANSACTION_V2_VERSION = 5;

  private static final ThrottledLog REFUSALS = new ThrottledLog(InitProducerIdHandler.class);
  private static final Logger LOG = LoggerFactory.getLogger(InitProducerIdHandler.class);

  private final KafkaLoop loop;

  InitProducerIdHandler(KafkaLoop loop) {
    this.loop = loop;
  }

  @Override
  public void handleRequest(KafkaRequest request, InitProducerIdRequestData data) {
    String transactionalId = data.transactionalId();
    ResumptionState.getState(request).recordInitialization(transactionalId);
    int timeoutMillis = data.transactionTimeoutMs();
    int timeoutSeconds = IntMath.divide(timeoutMillis, 1_000, RoundingMode.CEILING);
    if (transactionalId == null) {
      // 63 random bits are unique enough, and need no quorum.
      long producerId = loop.getEventLoop().getRandom().nextLong() >>> 1;
      request.sendResponse(new InitProducerIdResponseData().setProducerId(producerId));
    } else if (request.getVersion() < FIRST_TRANSACTION_V2_VERSION
        && !request.getConnection().isLibrdkafka()) {
      request.sendResponse(createResponse(Errors.UNSUPPORTED_VERSION, -1));
    } else if (!Limits.isValidKey(transactionalId)) {
      request.sendResponse(createResponse(Errors.INVALID_REQUEST, -1));
    } else if (timeoutSeconds <= 0
        || !KafkaProducerId.isEncodableTimeout(timeoutSeconds)
        || !request.isValidTransactionTimeout(timeoutSeconds)) {
      // The response has no message field.
      REFUSALS.logEvent(
          () ->
              "Refused transaction.timeout.ms=%d: expected 1 to transaction.max.timeout.ms=%d, in %s"
                  .formatted(
                      timeoutMillis,
                      loop.node.getMaxTransactionTimeoutMillis(),
                      KafkaProducerId.TIMEOUT_RULE));
      request.sendResponse(createResponse(Errors.INVALID_TRANSACTION_TIMEOUT, -1));
    } else if (data.producerId() < 0) {
      replaceLatestEpoch(request, transactionalId, timeoutSeconds);
    } else {
      openEpoch(
          loop,
          request,
          transactionalId,
          KafkaProducerId.decodeId(data.producerId()),
          timeoutSeconds,
          (error, producerId) -> request.sendResponse(createResponse(error, producerId)));
    }
  }

  private void replaceLatestEpoch(
      KafkaRequest request, String transactionalId, int timeoutSeconds) {
    ObservedEpochs observed =
        request
            .getConnection()
            .getAttachment(
                ObservedEpochs.class, () -> new ObservedEpochs(loop.getEventLoop().getRandom()));
    loop.shards.openProducer(
        transactionalId,
        observed.removeEpoch(transactionalId),
        /* isOwner= */ false,
        request.getConnection().getPrincipal(),
        response -> {
          if (response != null && response.namesLatestEpoch()) {
            observed.addEpoch(
                transactionalId,
                new KafkaProducerId(response.producerId(), response.epoch(), timeoutSeconds));
          }
          if (response != null && response.error() == ErrorCode.PRODUCER_FENCED) {
            request.sendResponse(createResponse(Errors.CONCURRENT_TRANSACTIONS, -1));
          } else {
            reportEpoch(
                request,
                response,
                timeoutSeconds,
                (error, producerId) -> request.sendResponse(createResponse(error, producerId)));
          }
        });
  }

  /** Opens the successor of the client's own epoch {@code previous}. */
  static void openEpoch(
      KafkaLoop loop,
      KafkaRequest request,
      String transactionalId,
      KafkaProducerId previous,
      int timeoutSeconds,
      BiConsumer<Errors, Long> callback) {
    loop.shards.openProducer(
        transactionalId,
        previous,
        /* isOwner= */ true,
        request.getConnection().getPrincipal(),
        response -> reportEpoch(request, response, timeoutSeconds, callback));
  }

  /** Reports an error, or NONE and the Kafka producer id of the new epoch. */
  private static void reportEpoch(
      KafkaRequest request,
      @Nullable OpenProducerResponse response,
      int timeoutSeconds,
      BiConsumer<Errors, Long> callback) {
    if (response == null || response.error() != ErrorCode.NONE) {
      callback.accept(convertError(response), -1L);
      return;
    }
    KafkaProducerId id =
        new KafkaProducerId(response.producerId(), response.epoch(), timeoutSeconds);
    if (id.isEncodable() && request.isFromConnectSource()) {
      request
          .getConnection()
          .loop
          .shards
          .extendIdleTimeout(
              id,
              error -> {
                if (error == ErrorCode.NO_QUORUM) {
                  callback.accept(Errors.COORDINATOR_NOT_AVAILABLE, -1L);
                } else {
                  callback.accept(Errors.NONE, id.encodeId());
                }
              });
    } else if (id.isEncodable()) {
      callback.accept(Errors.NONE, id.encodeId());
    } else {
      LOG.warn("{} exceeds Kafka's 63 bits; use another transactional.id", id);
      callback.accept(Errors.POLICY_VIOLATION, -1L);
    }
  }

  private static Errors convertError(@Nullable OpenProducerResponse response) {
    if (response == null) {
      return Errors.COORDINATOR_NOT_AVAILABLE;
    }
    return switch (response.error()) {
      case PRODUCER_FENCED -> Errors.PRODUCER_FENCED;
      case NOT_AUTHORIZED -> Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
      case LIMIT_EXCEEDED -> Errors.POLICY_VIOLATION;
      default -> Errors.INVALID_REQUEST;
    };
  }

  private static InitProducerIdResponseData createResponse(Errors error, long producerId) {
    int kafkaEpoch =
        error == Errors.NONE ? KafkaProducerId.decodeId(producerId).getInitialKafkaEpoch() : -1;
    return new InitProducerIdResponseData()
        .setErrorCode(error.code())
        .setProducerId(producerId)
        .setProducerEpoch((short) kafkaEpoch);
  }
}
