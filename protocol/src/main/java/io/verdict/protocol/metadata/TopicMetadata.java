package io.verdict.protocol.metadata;

import java.util.Map;
import java.util.UUID;

/**
 * A topic.
 *
 * @param groupIds the group id of each partition, by partition index
 * @param configs settings that differ from the defaults, under Kafka's names
 */
public record TopicMetadata(
    UUID topicId, String name, int[] groupIds, Map<String, String> configs) {
  /**
   * Replaces the settings that a client may not describe, since an empty map means the defaults.
   */
  public static final String HIDDEN_CONFIGS_KEY = "hidden";
}
