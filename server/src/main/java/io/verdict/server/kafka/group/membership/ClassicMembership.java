package io.verdict.server.kafka.group.membership;

import io.verdict.server.kafka.connection.ConnectionAttachment;
import io.verdict.server.kafka.connection.KafkaRequest;

/**
 * Recognizes a librdkafka consumer that lost its classic membership and joins with a new member id.
 * Without a rebalance callback, it does so while its application processes earlier input.
 */
final class ClassicMembership implements ConnectionAttachment {
  /** Before any input, a member sends ApiVersions, JoinGroup, SyncGroup and OffsetFetch. */
  private static final int MIN_MEMBER_REQUEST_COUNT = 4;

  private boolean mayHaveBeenMember;

  private ClassicMembership(KafkaRequest request) {
    // librdkafka numbers its requests to the coordinator from 1, across all its connections.
    long earlierRequestCount =
        Integer.toUnsignedLong(request.getHeader().correlationId())
            - request.getConnection().getSendTime().getRequestCount();
    mayHaveBeenMember = earlierRequestCount >= MIN_MEMBER_REQUEST_COUNT;
  }

  static void recordSync(KafkaRequest request) {
    getAttachment(request).mayHaveBeenMember = true;
  }

  /** A member that left joins again only after its application has polled or subscribed. */
  static void recordLeave(KafkaRequest request) {
    getAttachment(request).mayHaveBeenMember = false;
  }

  static boolean mayRejoinInBackground(KafkaRequest request) {
    return request.getConnection().isLibrdkafka() && getAttachment(request).mayHaveBeenMember;
  }

  private static ClassicMembership getAttachment(KafkaRequest request) {
    return request
        .getConnection()
        .getAttachment(ClassicMembership.class, () -> new ClassicMembership(request));
  }
}
