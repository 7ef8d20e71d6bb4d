package io.verdict.server.recovery.plan;

import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.SetTopic;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Turns off retention and compaction in recovered metadata. Any topic's settings may have been
 * replaced in the lost interval, so only the operator knows which records may be deleted.
 */
final class RetentionSuspension {

  private RetentionSuspension() {}

  /** Returns the current values of the settings that a recovery overrides, by topic name. */
  static Map<String, Map<String, String>> listSuspendedSettings(ClusterMetadata metadata) {
    Map<String, Map<String, String>> settingsByTopic = new TreeMap<>();
    metadata
        .getTopics()
        .forEach(topic -> settingsByTopic.put(topic.name(), getSuspendedSettings(topic)));
    settingsByTopic.values().removeIf(Map::isEmpty);
    return settingsByTopic;
  }

  static List<Change> planChanges(ClusterMetadata metadata) {
    List<Change> changes = new ArrayList<>();
    for (TopicMetadata topic : metadata.getTopics()) {
      Map<String, String> overrides = getOverrides(topic);
      if (!overrides.isEmpty()) {
        Map<String, String> configs = TopicConfig.normalizeConfigs(topic.configs());
        configs.putAll(overrides);
        changes.add(
            new SetTopic(
                new TopicMetadata(topic.topicId(), topic.name(), topic.groupIds(), configs)));
      }
    }
    return changes;
  }

  private static Map<String, String> getSuspendedSettings(TopicMetadata topic) {
    Map<String, String> settings = TopicConfig.parse(topic.configs()).toMap();
    settings.keySet().retainAll(getOverrides(topic).keySet());
    return settings;
  }

  private static Map<String, String> getOverrides(TopicMetadata topic) {
    TopicConfig config = TopicConfig.parse(topic.configs());
    Map<String, String> overrides = new TreeMap<>();
    overrides.put("retention.ms", Long.toString(TopicConfig.UNLIMITED));
    overrides.put("retention.bytes", Long.toString(TopicConfig.UNLIMITED));
    if (config.isCompacted()) {
      overrides.put("min.compaction.lag.ms", Long.toString(Long.MAX_VALUE));
      overrides.put("delete.retention.ms", Long.toString(Long.MAX_VALUE));
    }
    config.toMap().forEach(overrides::remove);
    return overrides;
  }
}
