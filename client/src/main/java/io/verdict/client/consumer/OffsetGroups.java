package io.verdict.client.consumer;

import io.verdict.client.kafka.ConsumerDefaults;
import io.verdict.client.kafka.KafkaProperties;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Opens consumers that read and commit a group's offsets without joining it. */
final class OffsetGroups {
  private static final String RANGE_STORE_SUFFIX = ".completed";

  private OffsetGroups() {}

  static Consumer<?, ?> openGroup(KafkaProperties source, String groupId) {
    return openConsumer(source, groupId, /* suffix= */ "");
  }

  /** Opens the second group, which stores the {@link CompletedRanges} of {@code groupId}. */
  static Consumer<?, ?> openRangeStore(KafkaProperties source, String groupId) {
    return openConsumer(source, groupId, RANGE_STORE_SUFFIX);
  }

  private static Consumer<?, ?> openConsumer(
      KafkaProperties source, String groupId, String suffix) {
    Map<String, Object> properties = source.getConnectionProperties();
    properties.putAll(ConsumerDefaults.resolveSettings(source.toMap()));
    properties.computeIfPresent("client.id", (name, clientId) -> clientId + suffix);
    properties.put("group.id", groupId.strip() + suffix);
    return new KafkaConsumer<>(
        properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }
}
