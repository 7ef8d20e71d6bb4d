package io.verdict.server.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.Timing;
import io.verdict.server.controller.AdminValidator.Rejection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MetadataSizeLimitTest {
  private final MetadataImage image = new MetadataImage();
  private final MetadataSizeLimit limit = new MetadataSizeLimit(image);

  @Test
  void refusesGrowthBeforeTheSnapshotExceedsAMessageOfTheClusterVersion() throws Rejection {
    applyChange(new MetadataDelta.SetClusterSettings(Versions.V4, Timing.DEFAULT));

    assertThatThrownBy(() -> addTopics(20)).hasMessageContaining("bytes of metadata");

    assertThat(MetadataDelta.CODEC.encode(image.createSnapshot(), Versions.V4).length)
        .isBetween(11 << 20, 12 << 20);
    limit.checkOperation(new AdminOperation.DeleteTopic("any"), createTopic());
    applyChange(new MetadataDelta.SetClusterSettings(Versions.V5, Timing.DEFAULT));
    addTopics(9);
  }

  private void addTopics(int topicCount) throws Rejection {
    for (int index = 0; index < topicCount; index++) {
      limit.checkOperation(new AdminOperation.CreateTopic("any", 1, 1, Map.of()), createTopic());
      applyChange(createTopic().get(0));
    }
  }

  /** Stands for the 1 MiB of about 1,100 topics with the longest names and settings. */
  private List<Change> createTopic() {
    String name = image.getVersion() + "t".repeat(1 << 20);
    return List.of(
        new MetadataDelta.SetTopic(
            new TopicMetadata(new UUID(1, image.getVersion()), name, new int[0], Map.of())));
  }

  private void applyChange(Change change) {
    MetadataDelta delta = new MetadataDelta(List.of(change));
    limit.recordEntry(MetadataDelta.CODEC.encode(delta, Versions.LATEST).length);
    image.applyDelta(image.getVersion() + 1, delta);
  }
}
