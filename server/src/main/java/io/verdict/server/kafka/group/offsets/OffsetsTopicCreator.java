package io.verdict.server.kafka.group.offsets;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.NodeTiming;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the offsets topic when a consumer group first needs it. */
public final class OffsetsTopicCreator {
  private static final Logger LOG = LoggerFactory.getLogger(OffsetsTopicCreator.class);
  private static final int PARTITION_COUNT = 16;
  private static final int REPLICATION_FACTOR = 3;

  /** Each segment starts with a snapshot of the latest records, so old segments are not needed. */
  private static final String SEGMENT_BYTES = Integer.toString(64 << 20);

  private final ClusterView cluster;
  private boolean isRequestPending;
  private ErrorCode lastError = ErrorCode.NONE;

  public OffsetsTopicCreator(ClusterView cluster) {
    this.cluster = cluster;
  }

  /** Returns the node that coordinates {@code consumerGroupId}, or {@code NO_NODE}. */
  public int findCoordinator(String consumerGroupId) {
    createTopicIfAbsent();
    int groupId = OffsetsTopic.findPartition(cluster.getMetadata(), consumerGroupId);
    return groupId == OffsetsTopic.NO_PARTITION
        ? NodeIdentity.NO_NODE
        : cluster.getLeaderId(groupId);
  }

  public void createTopicIfAbsent() {
    if (isRequestPending || cluster.getMetadata().getTopic(OffsetsTopic.NAME) != null) {
      return;
    }
    isRequestPending = true;
    cluster.sendAdminRequest(
        new AdminOperation.CreateTopic(
            OffsetsTopic.NAME,
            PARTITION_COUNT,
            selectReplicationFactor(cluster.getMetadata()),
            new TreeMap<>(
                Map.of("segment.bytes", SEGMENT_BYTES, "retention.bytes", SEGMENT_BYTES))),
        /* validateOnly= */ false,
        new NodeTiming(cluster.getTiming()).getDelegatedRequestTimeoutNanos(),
        response -> {
          isRequestPending = false;
          ErrorCode error = response.error();
          if (error != lastError && error != ErrorCode.NONE && error != ErrorCode.TOPIC_EXISTS) {
            LOG.warn("Cannot create {}: {}: {}", OffsetsTopic.NAME, error, response.detail());
          }
          lastError = error;
        });
  }

  /**
   * With fewer than three brokers, offsets get as many replicas as the best replicated topic.
   * Without a topic, the other brokers may still be starting, so the creation must fail.
   */
  private static int selectReplicationFactor(ClusterMetadata metadata) {
    return metadata.getBrokers().size() >= REPLICATION_FACTOR
        ? REPLICATION_FACTOR
        : metadata.getPartitions().stream()
            .mapToInt(partition -> partition.targetNodeIds().length)
            .max()
            .orElse(REPLICATION_FACTOR);
  }
}
