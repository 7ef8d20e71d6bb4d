package io.verdict.server.kafka.group;

import io.verdict.protocol.InvariantViolation;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.group.membership.MembershipHandler;
import io.verdict.server.kafka.group.offsets.OffsetHandler;
import io.verdict.server.kafka.group.offsets.TransactionalOffsetHandler;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/** The table of group APIs. Registration loads none of the handlers' classes. */
final class GroupApis {
  private GroupApis() {}

  static void registerHandlers(KafkaLoop kafka, GroupLoop loop) {
    ApiHandler<ApiMessage> handler = (request, data) -> dispatchRequest(loop, request, data);
    kafka.registerHandler(ApiKeys.JOIN_GROUP, 0, 9, handler);
    kafka.registerHandler(ApiKeys.SYNC_GROUP, 0, 5, handler);
    kafka.registerHandler(ApiKeys.HEARTBEAT, 0, 4, handler);
    kafka.registerHandler(ApiKeys.LEAVE_GROUP, 0, 5, handler);
    kafka.registerHandler(ApiKeys.CONSUMER_GROUP_HEARTBEAT, 0, 1, handler);
    kafka.registerHandler(ApiKeys.OFFSET_COMMIT, 2, 10, handler);
    kafka.registerHandler(ApiKeys.OFFSET_FETCH, 1, 10, handler);
    kafka.registerHandler(ApiKeys.OFFSET_DELETE, 0, 0, handler);
    kafka.registerHandler(ApiKeys.TXN_OFFSET_COMMIT, 3, 6, handler);
    kafka.registerHandler(ApiKeys.LIST_GROUPS, 0, 5, handler);
    kafka.registerHandler(ApiKeys.DESCRIBE_GROUPS, 0, 6, handler);
    kafka.registerHandler(ApiKeys.CONSUMER_GROUP_DESCRIBE, 0, 1, handler);
    kafka.registerHandler(ApiKeys.DELETE_GROUPS, 0, 3, handler);
  }

  private static void dispatchRequest(GroupLoop loop, KafkaRequest request, ApiMessage data) {
    switch (request.getHeader().apiKey()) {
      case JOIN_GROUP ->
          new MembershipHandler(loop, request).joinGroup((JoinGroupRequestData) data);
      case SYNC_GROUP ->
          new MembershipHandler(loop, request).syncGroup((SyncGroupRequestData) data);
      case HEARTBEAT ->
          new MembershipHandler(loop, request).handleClassicHeartbeat((HeartbeatRequestData) data);
      case LEAVE_GROUP ->
          new MembershipHandler(loop, request).leaveGroup((LeaveGroupRequestData) data);
      case CONSUMER_GROUP_HEARTBEAT ->
          new MembershipHandler(loop, request)
              .handleConsumerHeartbeat((ConsumerGroupHeartbeatRequestData) data);
      case OFFSET_COMMIT ->
          new OffsetHandler(loop, request).commitOffsets((OffsetCommitRequestData) data);
      case OFFSET_FETCH ->
          new OffsetHandler(loop, request).fetchOffsets((OffsetFetchRequestData) data);
      case OFFSET_DELETE ->
          new OffsetHandler(loop, request).deleteOffsets((OffsetDeleteRequestData) data);
      case TXN_OFFSET_COMMIT ->
          new TransactionalOffsetHandler(loop)
              .commitOffsets(request, (TxnOffsetCommitRequestData) data);
      case LIST_GROUPS -> loop.getLister().listGroups(request, (ListGroupsRequestData) data);
      case DESCRIBE_GROUPS ->
          new AdminHandler(loop, request).describeClassicGroups((DescribeGroupsRequestData) data);
      case CONSUMER_GROUP_DESCRIBE ->
          new AdminHandler(loop, request)
              .describeConsumerGroups((ConsumerGroupDescribeRequestData) data);
      case DELETE_GROUPS ->
          new AdminHandler(loop, request).deleteGroups((DeleteGroupsRequestData) data);
      default ->
          throw new InvariantViolation("No group handler for " + request.getHeader().apiKey());
    }
  }
}
