package io.verdict.server.kafka.metadata;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.NodeTiming;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Holds metadata requests from the loss of this loop's connection to a broker until that broker's
 * partitions have new leaders. Its clients lose their connections at the same time, and ask at
 * once. After an answer that still named it, the Java client would back off for 100 ms to 1 s.
 */
final class FailoverQueue implements ClusterView.Listener {
  private final EventLoop loop;
  private final ClusterView cluster;

  /** Further failed attempts to connect to these nodes hold nothing. */
  private final Set<Integer> disconnectedNodeIds = new HashSet<>();

  /** The running timeouts of the recently disconnected nodes. */
  private final Map<Integer, EventLoop.Timer> timersByNodeId = new HashMap<>();

  /** At most one per connection. */
  private final ArrayDeque<Runnable> requests = new ArrayDeque<>();

  FailoverQueue(EventLoop loop, ClusterView cluster) {
    this.loop = loop;
    this.cluster = cluster;
    cluster.addListener(this);
  }

  void runAfterFailover(Runnable request) {
    if (isFailoverExpected()) {
      requests.add(request);
    } else {
      request.run();
    }
  }

  @Override
  public void onConnectionClose(int nodeId, CloseReason reason) {
    long timeoutNanos = new NodeTiming(cluster.getTiming()).getFailoverTimeoutNanos();
    if (reason != CloseReason.LOCAL && disconnectedNodeIds.add(nodeId)) {
      timersByNodeId.put(nodeId, loop.schedule(timeoutNanos, () -> endTimeout(nodeId)));
    }
  }

  @Override
  public void onConnectionOpen(int nodeId) {
    disconnectedNodeIds.remove(nodeId);
    endTimeout(nodeId);
  }

  @Override
  public void onMetadataChange(int[] changedGroupIds) {
    releaseRequests();
  }

  private void endTimeout(int nodeId) {
    EventLoop.Timer timer = timersByNodeId.remove(nodeId);
    if (timer != null) {
      timer.cancel();
      releaseRequests();
    }
  }

  private void releaseRequests() {
    while (!requests.isEmpty() && !isFailoverExpected()) {
      requests.removeFirst().run();
    }
  }

  private boolean isFailoverExpected() {
    return timersByNodeId.keySet().stream().anyMatch(cluster.getMetadata()::isInService);
  }
}
