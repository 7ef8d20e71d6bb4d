package io.verdict.protocol.metadata;

/** The internal topic that holds consumer groups and their committed offsets. */
public final class OffsetsTopic {
  public static final String NAME = "__consumer_offsets";
  public static final int NO_PARTITION = -1;

  private OffsetsTopic() {}

  /**
   * Returns the group id of the partition whose leader coordinates {@code consumerGroupId}, or
   * {@link #NO_PARTITION} while the topic does not exist. The result never changes afterwards.
   */
  public static int findPartition(ClusterMetadata metadata, String consumerGroupId) {
    TopicMetadata topic = metadata.getTopic(NAME);
    return topic == null
        ? NO_PARTITION
        : topic.groupIds()[Math.floorMod(consumerGroupId.hashCode(), topic.groupIds().length)];
  }
}
