package io.verdict.client.consumer;

import io.verdict.client.kafka.ConsumerDefaults;
import io.verdict.client.kafka.KafkaProperties;
import java.util.Arrays;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.config.ConfigException;

/** The checked properties of an {@link AtMostOnceConsumer}, with its defaults. */
final class ConsumerProperties {
  /**
   * A dead member's partitions move after the shortest session that the cluster allows, and the
   * other members keep theirs, so they need not wait for their calls in flight.
   */
  private static final Map<String, Object> CLASSIC_GROUP_DEFAULTS =
      Map.of(
          "session.timeout.ms", 6_000,
          "heartbeat.interval.ms", 1_000,
          "partition.assignment.strategy", CooperativeStickyAssignor.class.getName());

  final String groupId;
  final Map<String, Object> connectionProperties;
  private final Map<String, Object> properties;

  ConsumerProperties(Map<?, ?> original) {
    KafkaProperties source = new KafkaProperties(original);
    properties = source.toMap();
    Object groupIdValue = properties.get("group.id");
    if (groupIdValue == null) {
      throw new ConfigException("group.id is required");
    }
    groupId = groupIdValue.toString();
    requireValue("enable.auto.commit", "false");
    requireValue("auto.offset.reset", "earliest", "none");
    if (!String.valueOf(properties.get("group.protocol")).strip().equalsIgnoreCase("consumer")) {
      CLASSIC_GROUP_DEFAULTS.forEach(properties::putIfAbsent);
    }
    properties.putAll(ConsumerDefaults.resolveSettings(properties));
    connectionProperties = source.getConnectionProperties();
  }

  int getMaxPollRecords() {
    return new ConsumerConfig(properties).getInt("max.poll.records");
  }

  <K, V> Consumer<K, V> openConsumer() {
    return new KafkaConsumer<K, V>(
        properties,
        UncheckedDeserializer.createDeserializer(properties, /* isKey= */ true),
        UncheckedDeserializer.createDeserializer(properties, /* isKey= */ false));
  }

  Consumer<?, ?> openRangeStore() {
    return OffsetGroups.openRangeStore(new KafkaProperties(properties), groupId);
  }

  /** The first of {@code allowedValues} is the default. */
  private void requireValue(String name, String... allowedValues) {
    Object value = properties.computeIfAbsent(name, unused -> allowedValues[0]);
    if (Arrays.stream(allowedValues).noneMatch(value.toString().strip()::equalsIgnoreCase)) {
      throw new ConfigException(
          name, value, "It could skip records; use " + String.join(" or ", allowedValues));
    }
  }
}
