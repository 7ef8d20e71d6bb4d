package io.verdict.server.kafka.admin;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Ints;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.metadata.TopicMetadata;
import java.util.Map;
import java.util.Objects;

/** Kafka's topic settings that have one value in Verdict. They are checked, and never stored. */
record FixedTopicSettings(int replicationFactor) {
  private static final String MIN_IN_SYNC_REPLICAS = "min.insync.replicas";

  static FixedTopicSettings forTopic(ClusterMetadata metadata, TopicMetadata topic) {
    return new FixedTopicSettings(
        Objects.requireNonNull(metadata.getPartition(topic.groupIds()[0])).targetNodeIds().length);
  }

  Map<String, String> getValues() {
    return ImmutableMap.of(
        "compression.type",
        "producer",
        "message.timestamp.type",
        "CreateTime",
        MIN_IN_SYNC_REPLICAS,
        String.valueOf(getMajority()),
        "unclean.leader.election.enable",
        "false");
  }

  /**
   * Returns the other settings of {@code configs}, normalized.
   *
   * @throws IllegalArgumentException if the topic does not satisfy one of the fixed settings
   */
  Map<String, String> removeSettings(Map<String, String> configs) {
    Map<String, String> remaining = TopicConfig.normalizeConfigs(configs);
    for (Map.Entry<String, String> fixed : getValues().entrySet()) {
      String value = remaining.remove(fixed.getKey());
      if (value != null && !isSatisfied(fixed, value)) {
        throw new IllegalArgumentException(
            "%s='%s' is not supported; this topic has '%s'"
                .formatted(fixed.getKey(), value, fixed.getValue()));
      }
    }
    return remaining;
  }

  private boolean isSatisfied(Map.Entry<String, String> fixed, String value) {
    if (!fixed.getKey().equals(MIN_IN_SYNC_REPLICAS)) {
      return value.equalsIgnoreCase(fixed.getValue());
    }
    Integer replicaCount = Ints.tryParse(value);
    return replicaCount != null && replicaCount >= 1 && replicaCount <= getMajority();
  }

  private int getMajority() {
    return replicationFactor / 2 + 1;
  }
}
