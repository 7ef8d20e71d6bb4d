package io.verdict.client.consumer;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Opens consumers that read and commit a group's offsets without joining it. */
final class OffsetGroups {
  private static final String RANGE_STORE_SUFFIX = ".completed";

  private OffsetGroups() {}

  static Consumer<?, ?> openGroup(Map<String, Object> connection, String groupId) {
    Map<String, Object> properties = new HashMap<>(connection);
    properties.put("group.id", groupId.strip());
    return new KafkaConsumer<>(
        properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  /** Opens the second group, which stores the {@link CompletedRanges} of {@code groupId}. */
  static Consumer<?, ?> openRangeStore(Map<String, Object> connection, String groupId) {
    Map<String, Object> properties = new HashMap<>(connection);
    properties.computeIfPresent("client.id", (name, clientId) -> clientId + RANGE_STORE_SUFFIX);
    return openGroup(properties, groupId.strip() + RANGE_STORE_SUFFIX);
  }
}
