package io.verdict.server.kafka.group.offsets;

import io.verdict.protocol.security.Operation;
import io.verdict.server.kafka.common.KafkaTables;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.group.ClientContext;
import io.verdict.server.kafka.group.GroupLoop;
import io.verdict.server.kafka.group.Reply;
import io.verdict.server.kafka.group.RequestValidator;
import io.verdict.server.kafka.group.RequestValidator.Topic;
import io.verdict.server.kafka.group.ResponseCollector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;

/** Serves one request that commits, fetches or deletes offsets outside a transaction. */
public final class OffsetHandler {
  private final GroupLoop loop;
  private final KafkaRequest request;
  private final ClientContext client;
  private final RequestValidator validator;

  public OffsetHandler(GroupLoop loop, KafkaRequest request) {
    this.loop = loop;
    this.request = request;
    this.client = ClientContext.fromRequest(request);
    this.validator = new RequestValidator(loop.getContext(), client.principalName());
  }

  public void commitOffsets(OffsetCommitRequestData data) {
    Errors refusal = validator.checkGroup(Operation.READ, data.groupId());
    OffsetCommitResponse.Builder response =
        OffsetCommitResponse.newBuilder(OffsetCommitResponse.useTopicIds(request.getVersion()));
    if (refusal == Errors.NONE) {
      data.topics().forEach(topic -> removeInvalidPartitions(topic, response));
      data.topics().removeIf(topic -> topic.partitions().isEmpty());
      if (data.topics().isEmpty()) {
        request.sendResponse(response.build().data());
        return;
      }
    }
    Reply<OffsetCommitResponseData> reply =
        new Reply<>(
            result -> request.sendResponse(response.merge(result).build().data()),
            error -> OffsetCommitRequest.getErrorResponse(data, error.error()));
    new OffsetCommit(loop, request, data, reply).executeRequest(refusal);
  }

  private void removeInvalidPartitions(
      OffsetCommitRequestTopic requested, OffsetCommitResponse.Builder response) {
    Topic topic = validator.resolveTopic(Operation.READ, requested.name(), requested.topicId());
    requested.setName(topic.name()).setTopicId(topic.id());
    topic.removeInvalidPartitions(
        requested.partitions(),
        partition -> partition.partitionIndex(),
        (error, index) -> response.addPartition(topic.id(), topic.name(), index, error));
  }

  public void fetchOffsets(OffsetFetchRequestData data) {
    short version = request.getVersion();
    List<OffsetFetchRequestGroup> groups =
        version >= OffsetFetchRequest.BATCH_MIN_VERSION
            ? data.groups()
            : List.of(convertToGroup(data));
    ResponseCollector<OffsetFetchResponseGroup> collector =
        new ResponseCollector<>(
            groups.size(),
            parts ->
                request.sendResponse(new OffsetFetchResponse.Builder(parts).build(version).data()));
    Set<String> requestedGroupIds = new HashSet<>();
    for (OffsetFetchRequestGroup group : groups) {
      Reply<OffsetFetchResponseGroup> reply =
          collector.addPart(error -> OffsetFetchResponse.groupError(group, error.error(), version));
      if (requestedGroupIds.add(group.groupId())) {
        fetchGroupOffsets(group, data.requireStable(), reply);
      } else {
        // Repeating a group must not multiply the size of the response.
        reply.sendError(Errors.INVALID_REQUEST);
      }
    }
  }

  private static OffsetFetchRequestGroup convertToGroup(OffsetFetchRequestData data) {
    OffsetFetchRequestGroup group = new OffsetFetchRequestGroup().setGroupId(data.groupId());
    if (data.topics() == null) {
      return group.setTopics(null);
    }
    for (OffsetFetchRequestTopic topic : data.topics()) {
      group
          .topics()
          .add(
              new OffsetFetchRequestTopics()
                  .setName(topic.name())
                  .setPartitionIndexes(topic.partitionIndexes()));
    }
    return group;
  }

  private void fetchGroupOffsets(
      OffsetFetchRequestGroup group, boolean requireStable, Reply<OffsetFetchResponseGroup> reply) {
    OffsetFetchRequestGroup query = group.duplicate();
    List<OffsetFetchResponseTopics> refusedTopics = new ArrayList<>();
    if (query.topics() != null) {
      query.topics().removeIf(requested -> !resolveFetchTopic(requested, refusedTopics));
      // Repeating a partition must not multiply its metadata in the response.
      Map<String, Set<Integer>> seenPartitions = new HashMap<>();
      for (OffsetFetchRequestTopics topic : query.topics()) {
        Set<Integer> seenIndexes =
            seenPartitions.computeIfAbsent(topic.name(), name -> new HashSet<>());
        topic.partitionIndexes().removeIf(index -> !seenIndexes.add(index));
      }
    }
    Consumer<OffsetFetchResponseGroup> sink =
        result -> {
          // The Java admin client omits a partition with an error, as if it had no offset.
          if (!requireStable
              && request.getConnection().isJavaClient()
              && hasPendingOffset(result)) {
            reply.sendError(Errors.COORDINATOR_LOAD_IN_PROGRESS);
            return;
          }
          if (result.errorCode() == Errors.NONE.code()) {
            result.setTopics(new ArrayList<>(result.topics()));
            if (query.topics() == null) {
              result.topics().removeIf(topic -> !resolveListedTopic(topic));
            }
            result.topics().addAll(refusedTopics);
          }
          reply.sendResult(result);
        };
    loop.callCoordinator(
        validator.checkGroup(Operation.DESCRIBE, group.groupId()),
        group.groupId(),
        new Reply<>(
            sink,
            error ->
                OffsetFetchResponse.groupError(
                    query, convertFetchError(query, error.error()), client.requestVersion())),
        (coordinator, result) -> coordinator.fetchOffsets(query, requireStable, result));
  }

  /**
   * After NOT_COORDINATOR or COORDINATOR_NOT_AVAILABLE, librdkafka's consumer never repeats the
   * fetch for its assignment, and reads nothing. KAFKA_STORAGE_ERROR is the only error after which
   * it both looks up the coordinator and retries. A consumer always names its topics.
   */
  private Errors convertFetchError(OffsetFetchRequestGroup query, Errors error) {
    return request.getConnection().isLibrdkafka()
            && query.topics() != null
            && (error == Errors.NOT_COORDINATOR || error == Errors.COORDINATOR_NOT_AVAILABLE)
        ? Errors.KAFKA_STORAGE_ERROR
        : error;
  }

  private static boolean hasPendingOffset(OffsetFetchResponseGroup result) {
    return result.topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .anyMatch(partition -> partition.errorCode() == Errors.UNSTABLE_OFFSET_COMMIT.code());
  }

  /** Returns false if the topic was refused. As in Kafka, an unknown name just has no offsets. */
  private boolean resolveFetchTopic(
      OffsetFetchRequestTopics requested, List<OffsetFetchResponseTopics> refusedTopics) {
    Topic topic = validator.resolveTopic(Operation.DESCRIBE, requested.name(), requested.topicId());
    requested.setName(topic.name()).setTopicId(topic.id());
    if (topic.error() == Errors.NONE || topic.error() == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
      return true;
    }
    OffsetFetchResponseTopics refused =
        new OffsetFetchResponseTopics().setName(topic.name()).setTopicId(topic.id());
    for (int partitionIndex : requested.partitionIndexes()) {
      refused
          .partitions()
          .add(
              new OffsetFetchResponsePartitions()
                  .setPartitionIndex(partitionIndex)
                  .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET)
                  .setErrorCode(topic.error().code()));
    }
    refusedTopics.add(refused);
    return false;
  }

  private boolean resolveListedTopic(OffsetFetchResponseTopics listed) {
    Topic topic = validator.resolveTopic(Operation.DESCRIBE, listed.name(), Uuid.ZERO_UUID);
    listed.setTopicId(topic.id());
    return topic.error() == Errors.NONE;
  }

  public void deleteOffsets(OffsetDeleteRequestData data) {
    Errors refusal = validator.checkGroup(Operation.DELETE, data.groupId());
    Map<String, Map<Integer, Short>> errorsByTopic = new LinkedHashMap<>();
    Set<TopicPartition> seenPartitions = new HashSet<>();
    for (OffsetDeleteRequestTopic requested : data.topics()) {
      // The coordinator's response is a hash table, in which equal partitions would take cubic
      // time.
      requested
          .partitions()
          .removeIf(
              partition ->
                  !seenPartitions.add(
                      new TopicPartition(requested.name(), partition.partitionIndex())));
      Topic topic = validator.resolveTopic(Operation.READ, requested.name(), Uuid.ZERO_UUID);
      topic.removeInvalidPartitions(
          requested.partitions(),
          partition -> partition.partitionIndex(),
          (error, index) ->
              errorsByTopic
                  .computeIfAbsent(topic.name(), unused -> new LinkedHashMap<>())
                  .put(index, error.code()));
    }
    KafkaTables.addElements(
        data.topics(),
        KafkaTables.takeElements(data.topics()).stream()
            .filter(topic -> !topic.partitions().isEmpty())
            .toList());
    Reply<OffsetDeleteResponseData> reply =
        new Reply<>(
            result -> request.sendResponse(addErrors(result, errorsByTopic)),
            error -> new OffsetDeleteResponseData().setErrorCode(error.error().code()));
    new OffsetDeletion<>(
            loop, request, data.groupId(), reply, groups -> groups.deleteOffsets(client, data))
        .executeRequest(refusal);
  }

  private static OffsetDeleteResponseData addErrors(
      OffsetDeleteResponseData result, Map<String, Map<Integer, Short>> errorsByTopic) {
    if (result.errorCode() != Errors.NONE.code()) {
      return result;
    }
    for (var topic : result.topics()) {
      Map<Integer, Short> errors =
          errorsByTopic.computeIfAbsent(topic.name(), unused -> new LinkedHashMap<>());
      topic
          .partitions()
          .forEach(partition -> errors.put(partition.partitionIndex(), partition.errorCode()));
    }
    OffsetDeleteResponseData response = new OffsetDeleteResponseData();
    KafkaTables.reserveCapacity(response.topics(), errorsByTopic.size());
    errorsByTopic.forEach(
        (name, errors) -> {
          var topic = new OffsetDeleteResponseData.OffsetDeleteResponseTopic().setName(name);
          KafkaTables.reserveCapacity(topic.partitions(), errors.size());
          errors.forEach(
              (index, errorCode) ->
                  KafkaTables.appendByIndex(
                      topic.partitions(),
                      new OffsetDeleteResponseData.OffsetDeleteResponsePartition()
                              .setErrorCode(errorCode)
                          ::setPartitionIndex,
                      index));
          response.topics().add(topic);
        });
    return response;
  }
}
