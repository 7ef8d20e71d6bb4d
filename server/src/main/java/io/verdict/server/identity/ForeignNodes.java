package io.verdict.server.identity;

import io.verdict.protocol.net.Clock;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.NodeTiming;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The running nodes that connect to this one, but belong to a cluster that it does not. It is
 * thread-safe.
 */
public final class ForeignNodes {
  private static final int MAX_NODE_COUNT = 1_000;

  private final Clock clock;
  private final long timeoutNanos;
  private final Map<Integer, Long> contactNanosByNodeId = new ConcurrentSkipListMap<>();

  public ForeignNodes(Clock clock, NodeTiming timing) {
    this.clock = clock;
    timeoutNanos = timing.getForeignNodeTimeoutNanos();
  }

  public void recordContact(NodeIdentity node) {
    if (contactNanosByNodeId.size() < MAX_NODE_COUNT) {
      contactNanosByNodeId.put(node.nodeId(), clock.getMonotonicNanos());
    }
  }

  public List<Integer> listNodeIds() {
    long nowNanos = clock.getMonotonicNanos();
    contactNanosByNodeId.values().removeIf(contactNanos -> nowNanos - contactNanos > timeoutNanos);
    return List.copyOf(contactNanosByNodeId.keySet());
  }
}
