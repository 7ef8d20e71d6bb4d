package io.verdict.client.internal.producer;

import io.verdict.protocol.net.NodeIdentity;
import org.agrona.collections.Long2LongCounterMap;

/**
 * Finds the <em>dominant</em> broker, which nearly all of a producer's work in flight needs. If it
 * is slow, that work exhausts the accounts that all calls share, although other calls would add to
 * no queue. Those may then exceed the shared credit, but only by a seventh of that work. Confined
 * to the event loop.
 */
final class DominantBrokerDetector {
  private static final double MIN_FRACTION = 7.0 / 8;

  /** The whole cost of the flushes that write to each broker. */
  private final Long2LongCounterMap bytesByNodeId = new Long2LongCounterMap(0);

  /** {@code nodeIds} must be distinct. A negative {@code costBytes} removes a flush. */
  void addFlush(int[] nodeIds, long costBytes) {
    for (int nodeId : nodeIds) {
      bytesByNodeId.addAndGet(nodeId, costBytes);
    }
  }

  /** Returns a broker that nearly all of {@code totalBytes} need, or {@code NO_NODE}. */
  int findNodeId(long totalBytes) {
    int[] nodeId = {NodeIdentity.NO_NODE};
    bytesByNodeId.forEach(
        (candidateId, bytes) -> {
          if (bytes >= MIN_FRACTION * totalBytes) {
            nodeId[0] = (int) candidateId;
          }
        });
    return nodeId[0];
  }
}
