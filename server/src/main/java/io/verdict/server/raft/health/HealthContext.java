package io.verdict.server.raft.health;

import io.verdict.server.raft.context.HostContext;
import io.verdict.server.raft.context.ReplicaContext;
import io.verdict.server.runtime.LoopLoad;
import java.util.Collection;
import java.util.List;

/** The measurements of one event loop. */
public interface HealthContext extends HostContext {
  Collection<? extends ReplicaContext> getReplicas();

  PeerMonitor getPeerMonitor();

  /** Starts to measure at the first call, so that loops without elected groups do not. */
  int getLossPerMille();

  long getOtherLoopStallNanos();

  LoopLoad getLoad();

  /** Elected groups prefer the nodes with the highest. */
  int getLeaderPriority();

  /** Returns the load of each event loop of this node. */
  List<LoopLoad> listNodeLoads();
}
