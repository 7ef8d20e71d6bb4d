package io.verdict.server.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.protocol.metadata.AdminOperation.ConfigureTopic;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompactionSettingsTest {
  @ParameterizedTest
  @CsvSource({
    "cleanup.policy, compact",
    "cleanup.policy, 'delete, compact'",
    "delete.retention.ms, 0",
    "min.compaction.lag.ms, 5",
    "min.cleanable.dirty.ratio, 0.1"
  })
  void acceptsASetting(String key, String value) throws Exception {

    assertThat(configureTopic("state", key, value)).isEqualTo(Map.of(key, value));
  }

  @ParameterizedTest
  @CsvSource({
    "cleanup.policy, 'compact,'",
    "delete.retention.ms, -1",
    "min.cleanable.dirty.ratio, 1.5",
    "min.cleanable.dirty.ratio, half"
  })
  void refusesAnInvalidValue(String key, String value) {
    assertThatThrownBy(() -> configureTopic("state", key, value))
        .hasMessageStartingWith("%s='%s' is not", key, value);
  }

  @Test
  void refusesToCompactTheOffsetsTopic() {
    assertThatThrownBy(() -> configureTopic(OffsetsTopic.NAME, "cleanup.policy", "compact"))
        .hasMessageContaining("omit cleanup.policy");
  }

  private static Map<String, String> configureTopic(String name, String key, String value)
      throws AdminValidator.Rejection {
    MetadataImage metadata = new MetadataImage();
    metadata.applyDelta(
        1,
        new MetadataDelta(
            List.of(
                new MetadataDelta.SetTopic(
                    new TopicMetadata(new UUID(1, 1), name, new int[0], Map.of())))));
    List<MetadataDelta.Change> changes =
        new AdminValidator(metadata, RackPreference.NONE, UUID::randomUUID)
            .createChanges(new ConfigureTopic(name, Map.of(key, value), List.of()));
    return ((MetadataDelta.SetTopic) changes.get(0)).topic().configs();
  }
}
