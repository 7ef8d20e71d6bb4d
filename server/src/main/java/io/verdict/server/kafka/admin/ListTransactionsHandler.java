package io.verdict.server.kafka.admin;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.ProducerDescription;
import io.verdict.protocol.message.CoordinatorMessage.ProducerDescriptions;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.metadata.Reachability;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Lists the transactional ids with an open epoch. A client merges the lists of all brokers that a
 * Metadata response names, so the shards are divided among them.
 */
final class ListTransactionsHandler implements ApiHandler<ListTransactionsRequestData> {
  private final KafkaLoop loop;

  ListTransactionsHandler(KafkaLoop loop) {
    this.loop = loop;
  }

  @Override
  public void handleRequest(KafkaRequest request, ListTransactionsRequestData data) {
    List<Integer> brokerIds = Reachability.listReachableBrokers(loop.getMetadata());
    // A lagging broker would divide the shards among other brokers than the client has asked.
    loop.getContext()
        .cluster()
        .confirmMetadata(
            isConfirmed -> {
              if (isConfirmed
                  && brokerIds.equals(Reachability.listReachableBrokers(loop.getMetadata()))) {
                listTransactions(request, data, brokerIds);
              } else {
                request.sendResponse(
                    new ListTransactionsResponseData()
                        .setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code()));
              }
            });
  }

  private void listTransactions(
      KafkaRequest request, ListTransactionsRequestData data, List<Integer> brokerIds) {
    ListTransactionsResponseData response = new ListTransactionsResponseData();
    PendingResponse pending = new PendingResponse(() -> request.sendResponse(response));
    Set<String> states = new HashSet<>(data.stateFilters());
    Set<Long> producerIds = new HashSet<>(data.producerIdFilters());
    Predicate<ProducerDescription> filter =
        producer ->
            request.isAllowed(
                    Operation.DESCRIBE, ResourceType.TRANSACTIONAL_ID, producer.transactionalId())
                && (states.isEmpty()
                    || states.contains(DescribeTransactionsHandler.getStateName(producer)))
                && (producerIds.isEmpty()
                    || producerIds.contains(producer.latestTransaction().producerId()));
    int brokerIndex = brokerIds.indexOf(loop.getContext().identity().nodeId());
    for (int shard = brokerIndex;
        shard >= 0 && shard < loop.shards.getShardCount();
        shard += brokerIds.size()) {
      loop.shards.describeProducers(
          shard, null, pending.addPart(result -> addProducers(result, filter, response)));
    }
    pending.completePart();
  }

  private static void addProducers(
      @Nullable ProducerDescriptions descriptions,
      Predicate<ProducerDescription> filter,
      ListTransactionsResponseData response) {
    if (descriptions == null) {
      response.setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code());
      return;
    }
    if (descriptions.error() != ErrorCode.NONE) {
      response.setErrorCode(Errors.POLICY_VIOLATION.code());
    }
    for (ProducerDescription producer : descriptions.producers()) {
      if (filter.test(producer)) {
        response
            .transactionStates()
            .add(
                new ListTransactionsResponseData.TransactionState()
                    .setTransactionalId(producer.transactionalId())
                    .setProducerId(producer.latestTransaction().producerId())
                    .setTransactionState(DescribeTransactionsHandler.getStateName(producer)));
      }
    }
  }
}
