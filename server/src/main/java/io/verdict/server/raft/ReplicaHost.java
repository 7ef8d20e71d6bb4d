package io.verdict.server.raft;

import io.verdict.protocol.log.ReplicaId;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one event loop. Partitions have appointed leaders, and the other groups elect
 * theirs.
 */
public interface ReplicaHost {
  /** Returns the groups found on disk. Each is opened before the loop handles a message. */
  int[] getStoredGroupIds();

  /**
   * Opens a group's replica, and creates it if it is not stored.
   *
   * @param initialVoters for a new replica, the group's founding membership. A replica that is not
   *     in it starts empty, and counts towards no majority until a leader has made it a voter
   * @param factory creates the state machine, which must not use the replica in its constructor
   */
  <T extends StateMachine> T openReplica(
      int groupId, List<ReplicaId> initialVoters, Function<Replica, T> factory);

  /** Returns the open replica of {@code groupId}, or null. */
  @Nullable Replica getReplica(int groupId);

  /** Closes a replica and deletes its log. Its state machine is not called again. */
  void deleteReplica(int groupId);

  /**
   * Closes an open replica and moves its log to {@code directory}. The group cannot be opened again
   * before {@code onDeleted} runs.
   */
  void archiveReplica(int groupId, String directory, Runnable onDeleted);
}
