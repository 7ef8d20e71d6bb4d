package io.verdict.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.metadata.AdminOperation.DeleteTopic;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataDelta.RemoveTopic;
import io.verdict.protocol.metadata.MetadataDelta.SetTopic;
import io.verdict.protocol.metadata.MetadataDelta.SetUnlocatedGroups;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class UnlocatedGroupsTest {
  /** A mark that remained would let the next recovery place the deleted topic's replicas. */
  @Test
  void topicDeletionRemovesOnlyTheMarksOfItsPartitions() throws AdminValidator.Rejection {
    UUID topicId = new UUID(1, 1);
    MetadataImage metadata = new MetadataImage();
    metadata.applyDelta(
        1,
        new MetadataDelta(
            List.of(
                new SetTopic(new TopicMetadata(topicId, "orders", new int[] {1002}, Map.of())),
                new SetUnlocatedGroups(List.of(1000, 1005)))));

    assertThat(
            new AdminValidator(metadata, RackPreference.NONE, () -> topicId)
                .createChanges(new DeleteTopic("orders")))
        .containsExactly(
            new RemoveTopic(topicId), new SetUnlocatedGroups(List.of(1000, 1002, 1003, 1005)));
  }
}
