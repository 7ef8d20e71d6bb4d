package io.verdict.server.kafka.admin;

import com.google.common.primitives.Shorts;
import io.verdict.protocol.message.CoordinatorMessage.ProducerDescription;
import io.verdict.protocol.message.CoordinatorMessage.ProducerDescriptions;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.Shards;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Describes the latest transaction of transactional ids, with the state log's producer id and
 * epoch. The state log holds no timeout, start time or partition list.
 */
final class DescribeTransactionsHandler implements ApiHandler<DescribeTransactionsRequestData> {
  private final KafkaLoop loop;

  DescribeTransactionsHandler(KafkaLoop loop) {
    this.loop = loop;
  }

  @Override
  public void handleRequest(KafkaRequest request, DescribeTransactionsRequestData data) {
    DescribeTransactionsResponseData response = new DescribeTransactionsResponseData();
    PendingResponse pending = new PendingResponse(() -> request.sendResponse(response));
    for (String transactionalId : data.transactionalIds()) {
      DescribeTransactionsResponseData.TransactionState state =
          new DescribeTransactionsResponseData.TransactionState()
              .setTransactionalId(transactionalId)
              .setTransactionStartTimeMs(-1);
      response.transactionStates().add(state);
      loop.shards.describeProducers(
          Shards.getHomeShard(transactionalId, loop.shards.getShardCount()),
          transactionalId,
          pending.addPart(descriptions -> copyDescription(descriptions, state)));
    }
    pending.completePart();
  }

  /** Returns Kafka's name for the state of a producer's latest transaction. */
  static String getStateName(ProducerDescription producer) {
    Decision decision = producer.decision();
    if (decision != null) {
      return decision.isCommitted() ? "CompleteCommit" : "CompleteAbort";
    }
    return producer.latestTransaction().sequence() < 0 ? "Empty" : "Ongoing";
  }

  private static void copyDescription(
      @Nullable ProducerDescriptions descriptions,
      DescribeTransactionsResponseData.TransactionState state) {
    if (descriptions == null) {
      state.setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code());
    } else if (descriptions.producers().isEmpty()) {
      state.setErrorCode(Errors.TRANSACTIONAL_ID_NOT_FOUND.code());
    } else {
      ProducerDescription producer = descriptions.producers().get(0);
      state
          .setTransactionState(getStateName(producer))
          .setProducerId(producer.latestTransaction().producerId())
          .setProducerEpoch(Shorts.saturatedCast(producer.latestTransaction().epoch()));
    }
  }
}
