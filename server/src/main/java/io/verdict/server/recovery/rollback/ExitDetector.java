package io.verdict.server.recovery.rollback;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.server.runtime.LoopContext;
import java.util.HashMap;
import java.util.Map;

/** Removes a started run whose node refuses connections, so that no election waits for it. */
final class ExitDetector implements ClusterView.Listener {
  private final LoopContext context;
  private final PositionStore store;
  private final Map<Integer, Refusal> firstRefusalsByNodeId = new HashMap<>();

  private record Refusal(NodeIdentity run, long activeNanos) {}

  ExitDetector(LoopContext context, PositionStore store) {
    this.context = context;
    this.store = store;
  }

  @Override
  public void onConnectionClose(int nodeId, CloseReason reason) {
    NodeIdentity run = reason == CloseReason.REFUSED ? store.findStartedRun(nodeId) : null;
    if (run == null) {
      return;
    }
    long nowNanos = context.loop().getActiveNanos();
    Refusal first = firstRefusalsByNodeId.get(nodeId);
    // The first refusals may answer attempts from before that run listened.
    if (first == null || !first.run().equals(run)) {
      firstRefusalsByNodeId.put(nodeId, new Refusal(run, nowNanos));
    } else if (nowNanos - first.activeNanos() > context.cluster().getTiming().getResponseNanos()) {
      store.removeStartedRun(run);
    }
  }
}
