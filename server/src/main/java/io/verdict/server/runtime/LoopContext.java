package io.verdict.server.runtime;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.server.security.Authorizer;

/** What every component on one event loop of a serving node is given. */
public record LoopContext(
    NodeIdentity identity,
    EventLoop loop,
    int loopIndex,
    int loopCount,
    MessageDispatcher dispatcher,
    ClusterView cluster,
    Authorizer authorizer,
    LoopMetrics metrics,
    NodeMemory memory,
    PeerClocks peerClocks,
    LoopLoad load,
    BackgroundQueue background) {
  /** Creates the metrics, the load measurement and the background queue of {@code loop}. */
  public static LoopContext create(
      NodeIdentity identity,
      EventLoop loop,
      int loopIndex,
      int loopCount,
      MessageDispatcher dispatcher,
      ClusterView cluster,
      Authorizer authorizer,
      NodeMemory memory,
      PeerClocks peerClocks) {
    LoopMetrics metrics = new LoopMetrics();
    LoopLoad load =
        new LoopLoad(loop, dispatcher::getMessageCount, metrics.traffic()::getTotalBytes);
    return new LoopContext(
        identity,
        loop,
        loopIndex,
        loopCount,
        dispatcher,
        cluster,
        authorizer,
        metrics,
        memory,
        peerClocks,
        load,
        new BackgroundQueue(loop, load));
  }

  public MemoryBudget getBudget(MemoryUse use) {
    return memory.getBudget(use);
  }

  public boolean ownsGroup(int groupId) {
    return GroupIds.getLoopIndex(groupId, loopCount) == loopIndex;
  }
}
