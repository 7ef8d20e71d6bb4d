package io.verdict.server.kafka.connection;

import io.verdict.server.kafka.common.KafkaTables;
import io.verdict.server.kafka.common.PartitionResults;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;

/**
 * Answers a request that {@link RequestGuard} has denied. Clients batch unrelated resources, so the
 * permitted elements of a batch are still served.
 */
final class RequestDenial {
  private static final Map<ApiKeys, BatchedApi> BATCHED_APIS = new EnumMap<>(ApiKeys.class);

  /** The handler of such an API must return its results in a modifiable collection. */
  private record BatchedApi(
      Function<ApiMessage, Collection<Object>> getElements,
      Function<ApiMessage, Collection<Object>> getResults) {}

  static {
    addBatchedApi(
        ApiKeys.CREATE_PARTITIONS,
        CreatePartitionsRequestData::topics,
        CreatePartitionsResponseData::results);
    addBatchedApi(
        ApiKeys.CREATE_TOPICS, CreateTopicsRequestData::topics, CreateTopicsResponseData::topics);
    addBatchedApi(
        ApiKeys.DELETE_RECORDS,
        DeleteRecordsRequestData::topics,
        DeleteRecordsResponseData::topics);
    addBatchedApi(
        ApiKeys.DELETE_TOPICS,
        DeleteTopicsRequestData::topicNames,
        DeleteTopicsResponseData::responses);
    addBatchedApi(
        ApiKeys.DESCRIBE_CONFIGS,
        DescribeConfigsRequestData::resources,
        DescribeConfigsResponseData::results);
    addBatchedApi(
        ApiKeys.DESCRIBE_PRODUCERS,
        DescribeProducersRequestData::topics,
        DescribeProducersResponseData::topics);
    addBatchedApi(
        ApiKeys.DESCRIBE_TRANSACTIONS,
        DescribeTransactionsRequestData::transactionalIds,
        DescribeTransactionsResponseData::transactionStates);
    addBatchedApi(
        ApiKeys.FIND_COORDINATOR,
        FindCoordinatorRequestData::coordinatorKeys,
        FindCoordinatorResponseData::coordinators);
    addBatchedApi(
        ApiKeys.INCREMENTAL_ALTER_CONFIGS,
        IncrementalAlterConfigsRequestData::resources,
        IncrementalAlterConfigsResponseData::responses);
    addBatchedApi(
        ApiKeys.LIST_OFFSETS, ListOffsetsRequestData::topics, ListOffsetsResponseData::topics);
    addBatchedApi(
        ApiKeys.OFFSET_FOR_LEADER_EPOCH,
        OffsetForLeaderEpochRequestData::topics,
        OffsetForLeaderEpochResponseData::topics);
  }

  private RequestDenial() {}

  static void answerRequest(
      KafkaRequest request, ApiMessage data, Errors denial, ApiHandler<ApiMessage> handler) {
    ApiKeys apiKey = request.getHeader().apiKey();
    BatchedApi api = BATCHED_APIS.get(apiKey);
    if (api == null || api.getElements().apply(data).size() <= 1) {
      request.sendResponse(createErrorResponse(request, data, denial));
      return;
    }
    RequestGuard guard = request.getConnection().createGuard();
    Collection<Object> elements = api.getElements().apply(data);
    List<Object> permittedElements = new ArrayList<>();
    List<Object> deniedResults = new ArrayList<>();
    for (Object element : KafkaTables.takeElements(elements)) {
      elements.add(element);
      Errors error = guard.checkRequest(apiKey, data);
      if (error == Errors.NONE) {
        permittedElements.add(element);
      } else {
        deniedResults.addAll(
            KafkaTables.takeElements(
                api.getResults().apply(createErrorResponse(request, data, error))));
      }
      elements.remove(element);
    }
    KafkaTables.addElements(elements, permittedElements);
    request.setResponseEditor(
        response -> KafkaTables.addElements(api.getResults().apply(response), deniedResults));
    handler.handleRequest(request, data);
  }

  private static ApiMessage createErrorResponse(
      KafkaRequest request, ApiMessage data, Errors error) {
    // Kafka's own code would take cubic time for colliding keys; see KafkaTables.
    if (data instanceof AddPartitionsToTxnRequestData addition) {
      return PartitionResults.createResponse(addition, error);
    } else if (data instanceof DeleteRecordsRequestData deletion) {
      return PartitionResults.createResponse(deletion, error);
    } else if (data instanceof CreateTopicsRequestData creation) {
      for (var topic : creation.topics()) {
        topic.assignments().clear();
        topic.configs().clear();
      }
    } else if (data instanceof IncrementalAlterConfigsRequestData alteration) {
      alteration.resources().forEach(resource -> resource.configs().clear());
    }
    short version = request.getVersion();
    return AbstractRequest.parseRequest(
            request.getHeader().apiKey(), version, MessageUtil.toByteBufferAccessor(data, version))
        .request
        .getErrorResponse(error.exception())
        .data();
  }

  @SuppressWarnings("unchecked") // An element only moves between collections of its own type.
  private static <Q, R> void addBatchedApi(
      ApiKeys apiKey,
      Function<Q, Collection<?>> getElements,
      Function<R, Collection<?>> getResults) {
    BATCHED_APIS.put(
        apiKey,
        new BatchedApi(
            request -> (Collection<Object>) getElements.apply((Q) request),
            response -> (Collection<Object>) getResults.apply((R) response)));
  }
}
