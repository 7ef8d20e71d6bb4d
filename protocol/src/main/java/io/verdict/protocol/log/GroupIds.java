package io.verdict.protocol.log;

/**
 * The id space of replicated groups. A partition's id is never reused, so a request for a deleted
 * topic cannot reach a new topic of the same name.
 */
public final class GroupIds {
  public static final int METADATA = 0;
  public static final int MAX_SHARD_COUNT = 255;
  public static final int FIRST_PARTITION = MAX_SHARD_COUNT + 1;

  private GroupIds() {}

  public static int getShardGroupId(int shard) {
    return shard + 1;
  }

  public static int getShard(int groupId) {
    return groupId - 1;
  }

  public static boolean isShard(int groupId) {
    return groupId > METADATA && groupId < FIRST_PARTITION;
  }

  public static boolean isPartition(int groupId) {
    return groupId >= FIRST_PARTITION;
  }

  /**
   * Returns the index of the event loop that owns {@code groupId} on a node. Partitions use
   * Fibonacci hashing: leaders are placed round-robin, so a modulus could give all of them to one
   * loop.
   */
  public static int getLoopIndex(int groupId, int loopCount) {
    return isPartition(groupId)
        ? (int) ((Integer.toUnsignedLong(groupId * 0x9E3779B9) * loopCount) >>> Integer.SIZE)
        : Math.floorMod(groupId, loopCount);
  }
}
