package io.verdict.protocol.net;

import java.util.UUID;

/**
 * One run of one node.
 *
 * @param clusterId {@link #UNKNOWN_CLUSTER_ID} until the node has founded or joined a cluster
 * @param directoryId identifies the data directory's history; an empty or rolled-back directory
 *     gets a new one
 * @param incarnationId random per process start
 */
public record NodeIdentity(UUID clusterId, int nodeId, long directoryId, long incarnationId) {
  public static final UUID UNKNOWN_CLUSTER_ID = new UUID(0, 0);

  /** Stands for the absence of a node, such as the leader of a group that has none. */
  public static final int NO_NODE = -1;

  /**
   * Returns an id that no run has, except with a probability of 2^-32, but that can still be traced
   * to {@code incarnationId}. It is idempotent.
   */
  public static long invalidateIncarnationId(long incarnationId) {
    return incarnationId & (-1L << Integer.SIZE);
  }
}
