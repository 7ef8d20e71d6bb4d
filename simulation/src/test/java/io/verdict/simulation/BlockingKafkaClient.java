package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.jspecify.annotations.Nullable;

/** Sends Kafka requests in a scenario, and runs it until each is answered or abandoned. */
final class BlockingKafkaClient {
  private record Result(Errors error, @Nullable AbstractResponse response) {}

  final KafkaProtocolClient connections;

  BlockingKafkaClient(Scenario scenario, boolean isJava) {
    this(scenario, isJava, "kafka");
  }

  BlockingKafkaClient(Scenario scenario, boolean isJava, String clientId) {
    connections = new KafkaProtocolClient(scenario.context, scenario.cluster, clientId, isJava);
  }

  void delayNextRequest(ApiKeys delayedKey, Duration delay) {
    Set<ApiKeys> pendingKeys = EnumSet.of(delayedKey);
    connections.requestDelay = apiKey -> pendingKeys.remove(apiKey) ? delay : Duration.ZERO;
  }

  /** Sends {@code request} once. */
  Errors callNode(SimulatedNode node, ApiMessage request) {
    return awaitResult(callback -> connections.sendToNode(node.getNodeId(), request, callback))
        .error();
  }

  Errors callLeader(TopicPartition partition, ApiMessage request) {
    return retryCall(callback -> connections.sendToLeader(partition, request, callback)).error();
  }

  AbstractResponse callCoordinator(CoordinatorType type, String key, ApiMessage request) {
    return requireNonNull(
        retryCall(callback -> connections.sendToCoordinator(type, key, request, callback))
            .response());
  }

  InitProducerIdResponseData initializeProducer(String transactionalId) {
    return initializeProducer(transactionalId, Duration.ofMinutes(10));
  }

  InitProducerIdResponseData initializeProducer(String transactionalId, Duration timeout) {
    AbstractResponse response =
        callCoordinator(
            CoordinatorType.TRANSACTION,
            transactionalId,
            new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs((int) timeout.toMillis()));
    assertThat(KafkaRequests.getError(response)).isEqualTo(Errors.NONE);
    return ((InitProducerIdResponse) response).data();
  }

  Errors endTransaction(
      String transactionalId, InitProducerIdResponseData producer, boolean isCommit) {
    return KafkaRequests.getError(
        callCoordinator(
            CoordinatorType.TRANSACTION,
            transactionalId,
            new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(producer.producerId())
                .setProducerEpoch(producer.producerEpoch())
                .setCommitted(isCommit)));
  }

  /** Returns a request with the first batch of {@code producer}'s transaction in a partition. */
  static ProduceRequestData createFirstProduce(
      String transactionalId,
      InitProducerIdResponseData producer,
      TopicPartition partition,
      SimpleRecord record) {
    MemoryRecords batch =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE,
            producer.producerId(),
            producer.producerEpoch(),
            /* baseSequence= */ 0,
            record);
    return KafkaRequests.createProduce(transactionalId, partition, batch);
  }

  private Result retryCall(Consumer<KafkaProtocolClient.Callback> call) {
    return awaitResult(callback -> connections.callWithRetries(call, callback));
  }

  private Result awaitResult(Consumer<KafkaProtocolClient.Callback> call) {
    CompletableFuture<Result> result = new CompletableFuture<>();
    call.accept((error, response) -> result.complete(new Result(error, response)));
    connections.context.simulator.runUntil(result::isDone, Duration.ofSeconds(30));
    return result.join();
  }
}
