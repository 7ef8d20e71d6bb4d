package io.verdict.server.raft.context;

import io.verdict.server.raft.GroupLog;
import io.verdict.server.raft.Member;
import io.verdict.server.raft.Replica;
import java.util.List;

/** A replica as its own parts see it. */
public interface ReplicaContext extends Replica, GroupLog.Owner {
  LogContext getReplicaLog();

  Member getMember();

  /** Returns the other nodes that are voters or should become voters. */
  List<Integer> getPeerIds();

  boolean isClosed();

  /** Returns whether commits wait for {@code nodeId} to catch up, as a voter or an appointee. */
  boolean isQuorumWaitingFor(int nodeId);

  /** Has the host poll this replica until it reports that no work is left. */
  void schedulePoll();

  void onSnapshotDownloaded();
}
