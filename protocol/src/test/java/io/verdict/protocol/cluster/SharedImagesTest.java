package io.verdict.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.SetLeader;
import io.verdict.protocol.metadata.MetadataDelta.SetTopic;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.Timing;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SharedImagesTest {
  private static final int GROUP_ID = 5_000;
  private static final Change TOPIC = createTopic("orders");
  private static final Change LEADER = new SetLeader(new int[] {GROUP_ID}, new int[] {1}, 7, 1);

  private final SharedImages images = new SharedImages();
  private final MetadataFollower first = new MetadataFollower(images);
  private final MetadataFollower second = new MetadataFollower(images);

  @Test
  void showsEachFollowerOnlyItsOwnUpdates() {
    first.applyUpdate(createUpdate(0, 1, TOPIC));
    second.applyUpdate(createUpdate(0, 1, TOPIC));
    assertThat(second.getImage()).isSameAs(first.getImage());

    first.applyUpdate(createUpdate(1, 2, LEADER));
    assertThat(first.getImage().getPartition(GROUP_ID)).extracting("leaderId").isEqualTo(7);
    assertThat(second.getImage().getPartition(GROUP_ID)).extracting("leaderEpoch").isEqualTo(0);

    second.applyUpdate(createUpdate(1, 2, LEADER));
    assertThat(second.getImage()).isSameAs(first.getImage());
  }

  @Test
  void mergesFollowersThatStartedAtDifferentVersions() {
    first.applyUpdate(createUpdate(0, 1, TOPIC));
    first.applyUpdate(createUpdate(1, 2, LEADER));
    second.applyUpdate(createUpdate(0, 2, TOPIC, LEADER));

    assertThat(second.getImage()).isSameAs(first.getImage());
  }

  @Test
  void separatesDifferentViewsOfOneVersion() {
    first.applyUpdate(createUpdate(0, 1, TOPIC));
    second.applyUpdate(createUpdate(0, 1, createTopic("audit")));
    first.applyUpdate(createUpdate(1, 2, LEADER));
    second.applyUpdate(createUpdate(1, 2, LEADER));

    assertThat(first.getImage().getTopic("audit")).isNull();
    assertThat(second.getImage().getTopic("orders")).isNull();
  }

  @Test
  void copiesEveryPartOfAnImage() {
    first.applyUpdate(
        createUpdate(
            0,
            1,
            TOPIC,
            LEADER,
            new MetadataDelta.SetClusterSettings(Versions.LATEST, Timing.DEFAULT),
            new MetadataDelta.ReserveGroupIds(2 * GROUP_ID),
            new MetadataDelta.SetUnlocatedGroups(List.of(1, 2)),
            new MetadataDelta.SetAddingReplicas(GROUP_ID, List.of(8)),
            new MetadataDelta.SetRebalancing(true),
            new MetadataDelta.SetFenced(true)));
    MetadataImage image = first.getImage();

    assertThat(image.createCopy())
        .usingRecursiveComparison()
        .ignoringFieldsMatchingRegexes(".*changeCount")
        .isEqualTo(image);
  }

  private static Change createTopic(String name) {
    return new SetTopic(new TopicMetadata(new UUID(1, 1), name, new int[] {GROUP_ID}, Map.of()));
  }

  private static MetadataUpdate createUpdate(long baseVersion, long version, Change... changes) {
    return new MetadataUpdate(
        baseVersion,
        version,
        MetadataDelta.CODEC.encode(new MetadataDelta(List.of(changes)), Versions.LATEST));
  }
}
