package io.verdict.server.kafka.proxy;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.server.kafka.connection.ConnectionAttachment;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.runtime.LoopContext;
import java.util.Arrays;

/**
 * Makes kafkajs drop fewer records while brokers of earlier releases name the real leaders to it.
 * Its retry skips each broker that has answered, so a broker that may have become a leader refuses
 * a connection's next Produce request, as release 0.3 does. It cannot withdraw an earlier answer.
 */
final class UpgradeGuard implements ClusterView.Listener {
  private final LoopContext context;
  private final ProxySupport support;

  /** Counts the metadata changes of partitions that this broker leads afterwards. */
  private long changeCount;

  /** A connection's latest Produce request without a proxy. */
  private static final class LatestRequest implements ConnectionAttachment {
    long requestNumber;
    long changeCount;
    boolean isRefused;
  }

  UpgradeGuard(LoopContext context) {
    this.context = context;
    support = ProxySupport.getShared(context);
    context.cluster().addListener(this);
  }

  @Override
  public void onMetadataChange(int[] changedGroupIds) {
    int ownId = context.identity().nodeId();
    if (Arrays.stream(changedGroupIds).anyMatch(id -> context.cluster().getLeaderId(id) == ownId)) {
      changeCount++;
    }
  }

  /** Gives all batches of {@code request} the same answer. */
  boolean admitBatch(KafkaRequest request) {
    if (!request.expectsResponse() || support.canAllBrokersForward()) {
      return true;
    }
    LatestRequest latest =
        request.getConnection().getAttachment(LatestRequest.class, LatestRequest::new);
    long requestNumber = request.getConnection().getSendTime().getRequestCount();
    if (requestNumber != latest.requestNumber) {
      // Consecutive refusals could exhaust the client's retries.
      latest.isRefused =
          latest.requestNumber > 0 && !latest.isRefused && latest.changeCount != changeCount;
      latest.requestNumber = requestNumber;
      latest.changeCount = changeCount;
    }
    return !latest.isRefused;
  }
}
