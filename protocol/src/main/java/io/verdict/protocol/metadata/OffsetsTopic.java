package io.verdict.protocol.metadata;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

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

  /** Returns whether a record's key is that of a consumer offset. */
  public static boolean isOffsetKey(ByteBuffer key) {
    return readKeyType(key) <= 1;
  }

  /**
   * Returns whether a record's key belongs to a group's membership. The highest type is a
   * coordinator's session checkpoint.
   */
  public static boolean isMembershipKey(@Nullable ByteBuffer key) {
    return key != null && !isOffsetKey(key) && readKeyType(key) < Short.MAX_VALUE;
  }

  private static int readKeyType(ByteBuffer key) {
    return key.remaining() < Short.BYTES ? 0 : key.getShort(key.position());
  }
}
