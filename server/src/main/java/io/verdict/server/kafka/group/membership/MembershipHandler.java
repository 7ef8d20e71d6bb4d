package io.verdict.server.kafka.group.membership;

import com.google.common.base.Strings;
import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.security.Operation;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.SendTimeBounds;
import io.verdict.server.kafka.connection.SendTimeBounds.Bound;
import io.verdict.server.kafka.group.ClientContext;
import io.verdict.server.kafka.group.GroupConflicts;
import io.verdict.server.kafka.group.GroupLoop;
import io.verdict.server.kafka.group.PartitionCoordinator;
import io.verdict.server.kafka.group.Reply;
import io.verdict.server.kafka.group.RequestValidator;
import io.verdict.server.kafka.group.StateMachineFactory;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.UnreleasedInstanceIdException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.classic.ClassicGroupState;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.jspecify.annotations.Nullable;

/** Serves one membership request of the classic protocol or of KIP-848. */
public final class MembershipHandler {
  /** Kafka's state machine logs an error at this interval while no static member rejoins. */
  private static final int MIN_REBALANCE_TIMEOUT_MILLIS = 1_000;

  private static final int FIRST_BATCHED_LEAVE_VERSION = 3;

  private static final int MAX_REGEX_LENGTH = 1_024;

  private final GroupLoop loop;
  private final KafkaRequest request;
  private final ClientContext client;
  private final RequestValidator validator;
  private final SendTimeBounds sendTime;
  private final RequestOrder orderIfOpen;
  private volatile RequestOrder order;

  /** The coordinator's loop sets it if only a pipelined request would have a conflict. */
  private volatile boolean needsWait;

  public MembershipHandler(GroupLoop loop, KafkaRequest request) {
    this.loop = loop;
    this.request = request;
    this.sendTime = request.getConnection().getSendTime();
    this.order = sendTime.getSettledOrder(Bound::monotonicNanos);
    this.orderIfOpen = sendTime.getProvenOrder(Bound::monotonicNanos);
    this.client = ClientContext.fromRequest(request);
    this.validator = new RequestValidator(loop.getContext(), client.principalName());
  }

  public void joinGroup(JoinGroupRequestData data) {
    short version = request.getVersion();
    if (version == 0) {
      data.setRebalanceTimeoutMs(data.sessionTimeoutMs());
    }
    data.setRebalanceTimeoutMs(Math.max(MIN_REBALANCE_TIMEOUT_MILLIS, data.rebalanceTimeoutMs()));
    Reply<JoinGroupResponseData> reply =
        new Reply<>(
            response -> request.sendResponse(new JoinGroupResponse(response, version).data()),
            error ->
                new JoinGroupResponseData()
                    .setMemberId(data.memberId())
                    .setErrorCode(error.error().code()));
    if (data.sessionTimeoutMs() < GroupCoordinatorConfig.GROUP_MIN_SESSION_TIMEOUT_MS_DEFAULT
        || data.sessionTimeoutMs() > GroupCoordinatorConfig.GROUP_MAX_SESSION_TIMEOUT_MS_DEFAULT) {
      reply.sendError(Errors.INVALID_SESSION_TIMEOUT);
      return;
    }
    boolean isRejoin =
        data.memberId().isEmpty() && ClassicMembership.mayRejoinInBackground(request);
    callCoordinator(
        data.groupId(),
        reply,
        (coordinator, result) -> {
          if (coordinator.reserveJoinMemory(data, request.getSizeBytes())) {
            coordinator.executeDeferred(
                (groups, future) -> {
                  admitMembers(
                      coordinator, data.groupId(), Stream.ofNullable(data.groupInstanceId()));
                  return groups.classicGroupJoin(
                      client, data, future, /* topologyCleanupHandled= */ true);
                },
                storeStaticMemberId(
                    coordinator, data, isRejoin ? trackRejoin(coordinator, data, result) : result));
          } else {
            result.sendError(Errors.COORDINATOR_NOT_AVAILABLE);
          }
        });
  }

  private Reply<JoinGroupResponseData> storeStaticMemberId(
      PartitionCoordinator coordinator,
      JoinGroupRequestData data,
      Reply<JoinGroupResponseData> reply) {
    if (data.groupInstanceId() == null) {
      return reply;
    }
    return new Reply<>(
        response -> {
          if (response.errorCode() == Errors.NONE.code()) {
            coordinator.sendAfterMemberIdUpdate(client, data, response, reply);
          } else {
            reply.sendResult(response);
          }
        },
        reply.errorFactory());
  }

  /** The client learns its new member id only once the next coordinator would check it too. */
  private static Reply<JoinGroupResponseData> trackRejoin(
      PartitionCoordinator coordinator,
      JoinGroupRequestData data,
      Reply<JoinGroupResponseData> reply) {
    return new Reply<>(
        response -> {
          if (response.memberId().isEmpty()) {
            reply.sendResult(response);
          } else {
            coordinator.getOwnership().trackClassicRejoin(data, response.memberId());
            coordinator.sendAfterCheckpoint(response, reply);
          }
        },
        reply.errorFactory());
  }

  public void syncGroup(SyncGroupRequestData data) {
    ClassicMembership.recordSync(request);
    Reply<SyncGroupResponseData> reply =
        new Reply<>(
            request::sendResponse,
            error -> new SyncGroupResponseData().setErrorCode(error.error().code()));
    if (!new SyncGroupRequest(data, request.getVersion())
        .areMandatoryProtocolTypeAndNamePresent()) {
      reply.sendError(Errors.INCONSISTENT_GROUP_PROTOCOL);
      return;
    }
    callCoordinator(
        data.groupId(),
        reply,
        (coordinator, result) ->
            coordinator.executeDeferred(
                (groups, future) -> groups.classicGroupSync(client, data, future), result));
  }

  public void handleClassicHeartbeat(HeartbeatRequestData data) {
    // Clients treat COORDINATOR_LOAD_IN_PROGRESS as fatal here. Loading restarts every session.
    Reply<HeartbeatResponseData> reply =
        new Reply<>(
            request::sendResponse,
            error ->
                new HeartbeatResponseData()
                    .setErrorCode(
                        (error.is(Errors.COORDINATOR_LOAD_IN_PROGRESS)
                                ? Errors.NONE
                                : error.error())
                            .code()));
    callCoordinator(
        data.groupId(),
        reply,
        (coordinator, result) ->
            coordinator.executeWrite(
                groups -> {
                  var heartbeat = groups.classicGroupHeartbeat(client, data);
                  recordConnection(coordinator, data.groupId(), data.memberId());
                  return heartbeat;
                },
                result));
  }

  /** Other clients' delayed commits get a retriable refusal, which needs no such evidence. */
  private void recordConnection(
      PartitionCoordinator coordinator, String consumerGroupId, String memberId) {
    if (request.getConnection().isLibrdkafka()) {
      coordinator.getConflicts().recordConnection(consumerGroupId, memberId, orderIfOpen);
    }
  }

  public void leaveGroup(LeaveGroupRequestData data) {
    ClassicMembership.recordLeave(request);
    short version = request.getVersion();
    if (version < FIRST_BATCHED_LEAVE_VERSION) {
      data.setMembers(List.of(new MemberIdentity().setMemberId(data.memberId())));
    }
    Reply<LeaveGroupResponseData> reply =
        new Reply<>(
            response -> request.sendResponse(new LeaveGroupResponse(response, version).data()),
            error -> createLeaveError(data, error.error()));
    callCoordinator(
        data.groupId(),
        reply,
        (coordinator, result) ->
            coordinator.executeWrite(
                groups -> {
                  admitMembers(
                      coordinator,
                      data.groupId(),
                      data.members().stream()
                          .filter(member -> member.memberId().isEmpty())
                          .map(MemberIdentity::groupInstanceId));
                  return groups.classicGroupLeave(client, data);
                },
                storeDeparture(coordinator, result)));
  }

  /** Until the rebalance completes, only the checkpoint records that a classic member has left. */
  private static Reply<LeaveGroupResponseData> storeDeparture(
      PartitionCoordinator coordinator, Reply<LeaveGroupResponseData> reply) {
    return new Reply<>(
        response -> {
          if (response.errorCode() == Errors.NONE.code()) {
            coordinator.sendAfterCheckpoint(response, reply);
          } else {
            reply.sendResult(response);
          }
        },
        reply.errorFactory());
  }

  /** A missing group is reported for each member. */
  private static LeaveGroupResponseData createLeaveError(LeaveGroupRequestData data, Errors error) {
    LeaveGroupResponseData response = new LeaveGroupResponseData();
    if (error != Errors.UNKNOWN_MEMBER_ID) {
      return response.setErrorCode(error.code());
    }
    for (MemberIdentity member : data.members()) {
      response
          .members()
          .add(
              new MemberResponse()
                  .setMemberId(member.memberId())
                  .setGroupInstanceId(member.groupInstanceId())
                  .setErrorCode(error.code()));
    }
    return response;
  }

  public void handleConsumerHeartbeat(ConsumerGroupHeartbeatRequestData data) {
    Reply<ConsumerGroupHeartbeatResponseData> reply =
        new Reply<>(
            request::sendResponse,
            error ->
                new ConsumerGroupHeartbeatResponseData()
                    .setErrorCode(error.error().code())
                    .setErrorMessage(error.message()));
    String defect = findDefect(data);
    List<String> topics = Objects.requireNonNullElse(data.subscribedTopicNames(), List.of());
    if (defect != null) {
      reply.sendError(new ApiError(Errors.INVALID_REQUEST, defect));
    } else if (data.serverAssignor() != null
        && !StateMachineFactory.ASSIGNORS.contains(data.serverAssignor())) {
      reply.sendError(
          new ApiError(
              Errors.UNSUPPORTED_ASSIGNOR,
              "group.remote.assignor must be one of " + StateMachineFactory.ASSIGNORS));
    } else if (loop.getContext().authorizer().isReady()
        && !topics.stream().allMatch(validator::mayDescribeTopic)) {
      reply.sendError(Errors.TOPIC_AUTHORIZATION_FAILED);
    } else {
      callCoordinator(
          data.groupId(),
          reply,
          (coordinator, result) ->
              coordinator.executeWrite(
                  groups -> {
                    coordinator.getPatterns().admitHeartbeat(data);
                    if (data.memberEpoch() == 0) {
                      checkConvertible(groups, data.groupId());
                    }
                    if (data.memberEpoch() <= 0) {
                      admitMembers(
                          coordinator,
                          data.groupId(),
                          Stream.of(
                              Objects.requireNonNullElse(data.instanceId(), data.memberId())));
                    }
                    return coordinator
                        .getOwnership()
                        .executeHeartbeat(
                            data,
                            request.getConnection().isJavaClient(),
                            () -> {
                              var heartbeat = applyHeartbeat(groups, data);
                              recordConnection(coordinator, data.groupId(), data.memberId());
                              return data.memberEpoch() == 0
                                  ? coordinator
                                      .getJoinEpochs()
                                      .raiseEpoch(data.groupId(), heartbeat)
                                  : heartbeat;
                            });
                  },
                  storeFencing(coordinator, data, result)));
    }
  }

  private CoordinatorResult<ConsumerGroupHeartbeatResponseData, CoordinatorRecord> applyHeartbeat(
      GroupCoordinatorShard groups, ConsumerGroupHeartbeatRequestData data) {
    if (data.memberEpoch() == 0 && !isCompleteJoin(data)) {
      // librdkafka omits its rejoin if it has left during a rebalance. This error causes one.
      throw Errors.FENCED_MEMBER_EPOCH.exception();
    }
    try {
      return groups.consumerGroupHeartbeat(client, data);
    } catch (UnreleasedInstanceIdException e) {
      if (!ownsInstanceId(groups, data)) {
        throw e;
      }
      // The state machine accepts a repeated join only without the instance id, which it keeps.
      return groups.consumerGroupHeartbeat(client, data.duplicate().setInstanceId(null));
    }
  }

  private static boolean ownsInstanceId(
      GroupCoordinatorShard groups, ConsumerGroupHeartbeatRequestData data) {
    return groups
        .consumerGroupDescribe(List.of(data.groupId()), SnapshotRegistry.LATEST_EPOCH)
        .get(0)
        .members()
        .stream()
        .anyMatch(
            member ->
                member.memberId().equals(data.memberId())
                    && data.instanceId().equals(member.instanceId()));
  }

  /**
   * Delays the response to a heartbeat that adds a fencing or a departure to the checkpoint, or
   * removes a fencing.
   */
  private <T> Reply<T> storeFencing(
      PartitionCoordinator coordinator, ConsumerGroupHeartbeatRequestData data, Reply<T> reply) {
    boolean wasFenced = coordinator.getOwnership().awaitsRejoin(data);
    boolean isTrackedDeparture = data.memberEpoch() < 0 && request.getConnection().isJavaClient();
    return new Reply<>(
        response -> {
          if (wasFenced || isTrackedDeparture || coordinator.getOwnership().awaitsRejoin(data)) {
            coordinator.sendAfterCheckpoint(response, reply);
          } else {
            reply.sendResult(response);
          }
        },
        reply.errorFactory());
  }

  /**
   * Makes a KIP-848 member retry while a classic group collects its members. Converting the group
   * needs the protocol that they will select, and fails without it.
   */
  private void checkConvertible(GroupCoordinatorShard groups, String consumerGroupId) {
    String state =
        groups
            .describeGroups(client, List.of(consumerGroupId), SnapshotRegistry.LATEST_EPOCH)
            .get(0)
            .groupState();
    if (state.equals(ClassicGroupState.PREPARING_REBALANCE.toString())) {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception("The classic group is rebalancing");
    }
  }

  /** Returns the first violation of the preconditions of Kafka's state machine, or null. */
  private @Nullable String findDefect(ConsumerGroupHeartbeatRequestData data) {
    int epoch = data.memberEpoch();
    boolean isStaticLeave = epoch == ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH;
    boolean needsMemberId = request.getVersion() > 0 || (epoch != 0 && !isStaticLeave);
    if (epoch < ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH) {
      return "memberEpoch=" + epoch + " is invalid";
    } else if (needsMemberId && data.memberId().isBlank()) {
      return "memberId must not be empty";
    } else if (isBlank(data.instanceId()) || isBlank(data.rackId())) {
      return "instanceId and rackId must be null or not empty";
    } else if (isStaticLeave && data.instanceId() == null) {
      return "memberEpoch=" + epoch + " requires an instanceId";
    } else if (data.subscribedTopicRegex() != null
        && data.subscribedTopicRegex().length() > MAX_REGEX_LENGTH) {
      return "subscribedTopicRegex exceeds " + MAX_REGEX_LENGTH + " characters";
    } else if (epoch == 0 && !isCompleteJoin(data) && !request.getConnection().isLibrdkafka()) {
      return "memberEpoch=0 requires rebalanceTimeoutMs, a subscription and empty topicPartitions";
    }
    return null;
  }

  private static boolean isCompleteJoin(ConsumerGroupHeartbeatRequestData data) {
    return data.rebalanceTimeoutMs() != -1
        && data.topicPartitions() != null
        && data.topicPartitions().isEmpty()
        && (data.subscribedTopicNames() != null || data.subscribedTopicRegex() != null);
  }

  private static boolean isBlank(@Nullable String text) {
    return text != null && text.isBlank();
  }

  /** Orders the requests that replace or remove a member without naming its current epoch. */
  private void admitMembers(
      PartitionCoordinator coordinator, String consumerGroupId, Stream<String> names) {
    List<?> keys =
        names
            .filter(name -> !Strings.isNullOrEmpty(name))
            .map(name -> new GroupConflicts.MemberKey(consumerGroupId, name))
            .toList();
    GroupConflicts conflicts = coordinator.getConflicts();
    if (conflicts.hasConflict(keys, order)) {
      needsWait = !conflicts.hasConflict(keys, orderIfOpen);
      throw new GroupConflicts.ConflictException();
    }
    conflicts.recordChanges(keys, order);
  }

  private <T> void callCoordinator(
      String consumerGroupId,
      Reply<T> reply,
      BiConsumer<PartitionCoordinator, Reply<T>> operation) {
    Consumer<T> finishAttempt =
        response -> {
          if (needsWait) {
            needsWait = false;
            order = orderIfOpen;
            sendTime.awaitClose(
                () -> callCoordinator(consumerGroupId, reply, operation),
                () -> reply.sendResult(response));
          } else {
            reply.sendResult(response);
          }
        };
    loop.callCoordinator(
        validator.checkGroup(Operation.READ, consumerGroupId),
        consumerGroupId,
        new Reply<>(finishAttempt, reply.errorFactory()),
        operation);
  }
}
