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
    LoopLoad load,
    BackgroundQueue background) {
  private LoopContext(
      NodeIdentity identity,
      EventLoop loop,
      int loopIndex,
      int loopCount,
      MessageDispatcher dispatcher,
      ClusterView cluster,
      Authorizer authorizer,
      LoopMetrics metrics,
      NodeMemory memory,
      LoopLoad load) {
    this(
        identity,
        loop,
        loopIndex,
        loopCount,
        dispatcher,
        cluster,
        authorizer,
        metrics,
        memory,
        load,
        new BackgroundQueue(loop, load));
  }

  public LoopContext(
      NodeIdentity identity,
      EventLoop loop,
      int loopIndex,
      int loopCount,
      MessageDispatcher dispatcher,
      ClusterView cluster,
      Authorizer authorizer,
      LoopMetrics metrics,
      NodeMemory memory) {
    this(
        identity,
        loop,
        loopIndex,
        loopCount,
        dispatcher,
        cluster,
        authorizer,
        metrics,
        memory,
        new LoopLoad(loop));
  }

  /** Creates the context of a node that does not authenticate its clients. */
  public LoopContext(
      NodeIdentity identity,
      EventLoop loop,
      int loopIndex,
      int loopCount,
      MessageDispatcher dispatcher,
      ClusterView cluster) {
    this(
        identity,
        loop,
        loopIndex,
        loopCount,
        dispatcher,
        cluster,
        Authorizer.UNRESTRICTED,
        new LoopMetrics(),
        new NodeMemory(MemoryConfig.DEFAULT));
  }

  public MemoryBudget getBudget(MemoryUse use) {
    return memory.getBudget(use);
  }

  public boolean ownsGroup(int groupId) {
    return GroupIds.getLoopIndex(groupId, loopCount) == loopIndex;
  }
}
