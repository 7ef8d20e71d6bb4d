package io.verdict.protocol.message;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.net.Address;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Messages about a node as a whole: its status, founding, and the witnesses of its disk. */
public sealed interface NodeMessage extends Message {
  /** Asks the receiving node for its status. */
  @Tag(1)
  record GetNodeStatus(long requestId) implements NodeMessage {}

  /**
   * Answers {@link GetNodeStatus}.
   *
   * @param cpuNanos user and system CPU time of the process since it started
   * @param servingGroupCount the groups that it leads with a quorum
   * @param underReplicatedGroupCount those of them with a missing or lagging replica
   * @param commitLatencyCounts the commits that it has decided, by latency bucket
   */
  @Tag(2)
  record NodeStatus(
      long requestId,
      int nodeId,
      long directoryId,
      long incarnationId,
      int loopCount,
      long cpuNanos,
      int servingGroupCount,
      int underReplicatedGroupCount,
      long[] commitLatencyCounts)
      implements NodeMessage {}

  /** A starting node asks what the receiver knows about the cluster and about the sender. */
  @Tag(3)
  record StartupQuery() implements NodeMessage, NodeOnly {}

  /**
   * Answers {@link StartupQuery}.
   *
   * @param founding null until the receiver has founded or joined a cluster
   * @param evidence the latest position that the receiver saw of the sender's directory
   */
  @Tag(4)
  record StartupAnswer(@Nullable Founding founding, @Nullable Evidence evidence)
      implements NodeMessage, NodeOnly {}

  /** Reports the sender's synced WAL position, and where it can query the receiver later. */
  @Tag(5)
  record PositionReport(Address address, long position) implements NodeMessage, NodeOnly {}

  /** Asks a node to confirm that its disk contains what the sender saw in an earlier run. */
  @Tag(6)
  record PositionChallenge(Evidence evidence) implements NodeMessage, NodeOnly {}

  /** Answers {@link PositionChallenge}; a node that cannot confirm stops instead. */
  @Tag(7)
  record PositionConfirmation(Evidence evidence) implements NodeMessage, NodeOnly {}

  /**
   * An operator asks for the receiver's groups in which no majority of the voters can ever answer.
   *
   * @param directoryIds each running node's directory; a voter with another one is lost permanently
   * @param apply whether such groups continue without their lost voters
   */
  @Tag(8)
  record RecoverGroups(long requestId, Map<Integer, Long> directoryIds, boolean apply)
      implements NodeMessage {}

  /**
   * As {@link RecoverGroups}, for the listed groups only. It needs wire version 3. The sender has
   * compared the replicas, so the receiver's need not be voters.
   *
   * @param generationsByGroupId for each listed group, the generation of some nodes' replicas, by
   *     node id. A voter of another generation is lost too. The receiver archives its own replica
   *     if that is incomplete and has {@link #ARCHIVED_GENERATION} here
   */
  @Tag(20)
  record RecoverListedGroups(
      RecoverGroups request, Map<Integer, Map<Integer, Long>> generationsByGroupId)
      implements NodeMessage {
    public static final long ARCHIVED_GENERATION = -1;
  }

  /** Asks the receiving node for its replicas. It needs wire version 3. */
  @Tag(21)
  record ListReplicas(long requestId) implements NodeMessage {}

  /**
   * Answers {@link ListReplicas}.
   *
   * @param metadataVersion the highest among the node's event loops
   */
  @Tag(22)
  record ReplicaList(
      long requestId, ErrorCode error, long metadataVersion, List<StoredReplica> replicas)
      implements NodeMessage {}

  /**
   * One node's replica of a group.
   *
   * @param generation differs from that of a replica that this directory has deleted
   * @param voter whether it is a voter of the latest membership in its log
   * @param memberIds the nodes of that membership
   * @param incomplete whether it may have a snapshot without all of the compacted records before it
   * @param firstMissingOffset the offset below which it has every retained record, or -1 if unknown
   */
  record StoredReplica(
      int groupId,
      int nodeId,
      long generation,
      long term,
      long lastIndex,
      long lastTerm,
      boolean voter,
      List<Integer> memberIds,
      boolean incomplete,
      long firstMissingOffset,
      boolean diskFull) {}

  /** Needs wire version 3. */
  @Tag(40)
  record GetWallClock() implements NodeMessage, NodeOnly {}

  /** Answers {@link GetWallClock}. */
  @Tag(41)
  record WallClockReport(long wallClockMillis) implements NodeMessage, NodeOnly {}

  /** Answers {@link RecoverGroups}. */
  @Tag(9)
  record RecoveryReport(long requestId, ErrorCode error, List<GroupWithoutMajority> groups)
      implements NodeMessage {}

  /** A group whose replica on the sender survives, with a log up to {@code lastIndex}. */
  record GroupWithoutMajority(int groupId, long lastIndex, List<Integer> lostNodeIds) {}

  /**
   * The facts that are fixed when a cluster is founded.
   *
   * @param controllers the initial voters of the metadata log and of every shard
   */
  record Founding(UUID clusterId, int shardCount, List<ReplicaId> controllers) {}

  /** A WAL position that one run of a node reported as synced. */
  record Evidence(long incarnationId, long position) {}
}
