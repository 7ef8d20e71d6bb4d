package io.verdict.server.kafka.group.membership;

import com.google.common.base.Strings;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.Collection;
import java.util.Set;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;

/** Keeps unsafe subscription patterns, new or stored, from one coordinator's state machine. */
public final class SubscriptionPatterns {
  /** All patterns of a group are compiled, and their matches collected, at once. */
  private static final int MAX_PATTERNS_PER_GROUP = 100;

  /** By group id and member id. */
  private final Table<String, String, Subscription> subscriptions = HashBasedTable.create();

  private record Subscription(String pattern, @Nullable String defect) {
    Subscription(String pattern) {
      this(pattern, PatternValidator.findDefect(pattern));
    }
  }

  /** Throws INVALID_REGULAR_EXPRESSION if the member's new or stored pattern is refused. */
  void admitHeartbeat(ConsumerGroupHeartbeatRequestData heartbeat) {
    String pattern = heartbeat.subscribedTopicRegex();
    Subscription subscription =
        pattern == null
            ? subscriptions.get(heartbeat.groupId(), heartbeat.memberId())
            : new Subscription(pattern);
    if (subscription == null || subscription.pattern().isEmpty() || heartbeat.memberEpoch() < 0) {
      return;
    }
    if (subscription.defect() != null) {
      throw Errors.INVALID_REGULAR_EXPRESSION.exception(subscription.defect());
    }
    Collection<Subscription> existing = subscriptions.row(heartbeat.groupId()).values();
    if (pattern != null
        && !existing.contains(subscription)
        && Set.copyOf(existing).size() >= MAX_PATTERNS_PER_GROUP) {
      throw Errors.INVALID_REGULAR_EXPRESSION.exception(
          "A group has at most " + MAX_PATTERNS_PER_GROUP + " distinct subscription patterns");
    }
  }

  /**
   * Returns what the state machine must replay for {@code record}. A log of release 0.2 may have an
   * unsafe pattern, which is removed.
   */
  public CoordinatorRecord trackRecord(CoordinatorRecord record) {
    if (record.key() instanceof ConsumerGroupRegularExpressionKey key
        && PatternValidator.findDefect(key.regularExpression()) != null) {
      return CoordinatorRecord.tombstone(key);
    }
    if (!(record.key() instanceof ConsumerGroupMemberMetadataKey key)) {
      return record;
    }
    subscriptions.remove(key.groupId(), key.memberId());
    if (record.value() != null
        && record.value().message() instanceof ConsumerGroupMemberMetadataValue member
        && !Strings.isNullOrEmpty(member.subscribedTopicRegex())) {
      Subscription subscription = new Subscription(member.subscribedTopicRegex());
      subscriptions.put(key.groupId(), key.memberId(), subscription);
      if (subscription.defect() != null) {
        return CoordinatorRecord.record(
            key,
            new ApiMessageAndVersion(
                member.duplicate().setSubscribedTopicRegex(""), record.value().version()));
      }
    }
    return record;
  }

  /**
   * Makes the next heartbeat resolve a loaded pattern again. Its stored time may be in the future
   * of {@link io.verdict.server.kafka.group.offsets.OffsetsClock}, which would postpone every
   * resolution in its group.
   */
  public static void expireMatches(CoordinatorRecord record) {
    if (record.value() != null
        && record.value().message() instanceof ConsumerGroupRegularExpressionValue matches) {
      matches.setTimestamp(0);
    }
  }
}
