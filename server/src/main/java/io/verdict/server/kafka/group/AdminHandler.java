package io.verdict.server.kafka.group;

import io.verdict.protocol.security.Operation;
import io.verdict.server.kafka.common.KafkaTables;
import io.verdict.server.kafka.connection.AuthorizedOperations;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.group.offsets.OffsetDeletion;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResultCollection;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeGroupsResponse;
import org.apache.kafka.timeline.SnapshotRegistry;

/** Serves one request that describes or deletes groups. */
final class AdminHandler {
  private static final int FIRST_DESCRIBE_VERSION_WITH_MESSAGE = 6;
  private static final long LATEST = SnapshotRegistry.LATEST_EPOCH;

  private final GroupLoop loop;
  private final KafkaRequest request;
  private final ClientContext client;
  private final RequestValidator validator;

  AdminHandler(GroupLoop loop, KafkaRequest request) {
    this.loop = loop;
    this.request = request;
    this.client = ClientContext.fromRequest(request);
    this.validator = new RequestValidator(loop.getContext(), client.principalName());
  }

  void describeClassicGroups(DescribeGroupsRequestData data) {
    Set<String> names = new LinkedHashSet<>(data.groups());
    ResponseCollector<DescribeGroupsResponseData.DescribedGroup> collector =
        new ResponseCollector<>(
            names.size(),
            groups -> {
              for (DescribeGroupsResponseData.DescribedGroup group : groups) {
                if (data.includeAuthorizedOperations() && group.errorCode() == Errors.NONE.code()) {
                  group.setAuthorizedOperations(
                      AuthorizedOperations.encodeForGroup(request, group.groupId()));
                }
                if (request.getVersion() < FIRST_DESCRIBE_VERSION_WITH_MESSAGE) {
                  group.setErrorMessage(null);
                }
              }
              request.sendResponse(new DescribeGroupsResponseData().setGroups(groups));
            });
    for (String name : names) {
      loop.callCoordinator(
          validator.checkGroup(Operation.DESCRIBE, name),
          name,
          collector.addPart(error -> DescribeGroupsResponse.groupError(name, error.error())),
          (coordinator, result) ->
              coordinator.executeRead(
                  groups -> groups.describeGroups(client, List.of(name), LATEST).get(0), result));
    }
  }

  void describeConsumerGroups(ConsumerGroupDescribeRequestData data) {
    Set<String> names = new LinkedHashSet<>(data.groupIds());
    ResponseCollector<DescribedGroup> collector =
        new ResponseCollector<>(
            names.size(),
            groups ->
                request.sendResponse(
                    new ConsumerGroupDescribeResponseData()
                        .setGroups(
                            groups.stream()
                                .map(group -> authorizeDescription(group, data))
                                .toList())));
    for (String name : names) {
      loop.callCoordinator(
          validator.checkGroup(Operation.DESCRIBE, name),
          name,
          collector.addPart(error -> createDescriptionError(name, error.error())),
          (coordinator, result) ->
              coordinator.executeRead(
                  groups -> groups.consumerGroupDescribe(List.of(name), LATEST).get(0), result));
    }
  }

  private DescribedGroup authorizeDescription(
      DescribedGroup group, ConsumerGroupDescribeRequestData data) {
    boolean mayDescribeTopics =
        group.members().stream()
            .flatMap(member -> Stream.of(member.assignment(), member.targetAssignment()))
            .flatMap(assignment -> assignment.topicPartitions().stream())
            .allMatch(topic -> validator.mayDescribeTopic(topic.topicName()));
    if (!mayDescribeTopics) {
      return createDescriptionError(group.groupId(), Errors.TOPIC_AUTHORIZATION_FAILED);
    }
    return data.includeAuthorizedOperations() && group.errorCode() == Errors.NONE.code()
        ? group.setAuthorizedOperations(
            AuthorizedOperations.encodeForGroup(request, group.groupId()))
        : group;
  }

  private static DescribedGroup createDescriptionError(String name, Errors error) {
    return new DescribedGroup().setGroupId(name).setErrorCode(error.code());
  }

  void deleteGroups(DeleteGroupsRequestData data) {
    Set<String> names = new LinkedHashSet<>(data.groupsNames());
    ResponseCollector<DeletableGroupResultCollection> collector =
        new ResponseCollector<>(
            names.size(),
            parts -> {
              DeleteGroupsResponseData response = new DeleteGroupsResponseData();
              KafkaTables.reserveCapacity(response.results(), names.size());
              // An element belongs to one collection.
              parts.forEach(
                  part -> part.forEach(result -> response.results().add(result.duplicate())));
              request.sendResponse(response);
            });
    for (String name : names) {
      new OffsetDeletion<>(
              loop,
              request,
              name,
              collector.addPart(error -> createDeletionError(name, error.error())),
              groups -> groups.deleteGroups(client, List.of(name)))
          .executeRequest(validator.checkGroup(Operation.DELETE, name));
    }
  }

  private static DeletableGroupResultCollection createDeletionError(String name, Errors error) {
    DeletableGroupResultCollection results = new DeletableGroupResultCollection();
    results.add(new DeletableGroupResult().setGroupId(name).setErrorCode(error.code()));
    return results;
  }
}
