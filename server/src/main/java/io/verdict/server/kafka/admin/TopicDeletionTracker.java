package io.verdict.server.kafka.admin;

import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.server.runtime.ChangeTracker;
import io.verdict.server.runtime.LoopContext;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/** Remembers, by monotonic time, when one event loop learned of each topic name's deletion. */
final class TopicDeletionTracker implements ClusterView.Listener {
  private static final int MAX_NAME_COUNT = 1_000;

  private final LoopContext context;
  private final Map<UUID, String> namesByTopicId = new HashMap<>();
  private ChangeTracker<String> deletions;

  TopicDeletionTracker(LoopContext context) {
    this.context = context;
    deletions = restartTracking();
    context.cluster().addListener(this);
  }

  boolean mayPrecedeDeletion(String topicName, RequestOrder order) {
    return deletions.hasConflict(topicName, order);
  }

  @Override
  public void onMetadataDelta(long baseVersion, MetadataDelta delta) {
    if (baseVersion == 0) {
      deletions = restartTracking();
      return;
    }
    for (MetadataDelta.Change change : delta.changes()) {
      if (change instanceof MetadataDelta.SetTopic set) {
        namesByTopicId.put(set.topic().topicId(), set.topic().name());
      } else if (change instanceof MetadataDelta.RemoveTopic removal) {
        String name = namesByTopicId.remove(removal.topicId());
        if (name != null) {
          deletions.recordChange(
              name, context.loop().getMonotonicNanos(), RequestOrder.UNCONDITIONAL);
        }
      }
    }
  }

  /** A snapshot does not tell which topics were deleted before it. */
  private ChangeTracker<String> restartTracking() {
    namesByTopicId.clear();
    for (var topic : context.cluster().getMetadata().getTopics()) {
      namesByTopicId.put(topic.topicId(), topic.name());
    }
    return new ChangeTracker<>(context.loop().getMonotonicNanos(), MAX_NAME_COUNT);
  }
}
