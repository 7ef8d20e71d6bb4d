package io.verdict.protocol.message;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.net.Address;
import java.util.Comparator;
import java.util.LinkedHashMap;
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
      long[] commitLatencyCounts,
      @TaggedField(0) boolean isWarmingUp)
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

  /**
   * Reports the sender's synced WAL position, and where it can query the receiver later.
   *
   * @param wallClockMillis the sender's clock, or 0 before release 0.5
   */
  @Tag(5)
  record PositionReport(Address address, long position, @TaggedField(0) long wallClockMillis)
      implements NodeMessage, NodeOnly {}

  /** Asks a node to confirm that its disk contains what the sender saw in an earlier run. */
  @Tag(6)
  record PositionChallenge(Evidence evidence) implements NodeMessage, NodeOnly {}

  /** Answers {@link PositionChallenge}; a node that cannot confirm stops instead. */
  @Tag(7)
  record PositionConfirmation(Evidence evidence) implements NodeMessage, NodeOnly {}

  // Release 0.3 used the tags 8, 9, 20 and 22 between `verdict recover` and the nodes.

  /** A metadata leader of release 0.3 sends it after a recovery. It is ignored. */
  @Tag(21)
  record ListReplicas(long requestId) implements NodeMessage, NodeOnly {}

  /** Needs wire version 3. */
  @Tag(40)
  record GetWallClock() implements NodeMessage, NodeOnly {}

  /** Answers {@link GetWallClock}. */
  @Tag(41)
  record WallClockReport(long wallClockMillis) implements NodeMessage, NodeOnly {}

  /**
   * The facts that are fixed when a cluster is founded.
   *
   * @param controllers the initial voters of the metadata log and of every shard
   */
  record Founding(UUID clusterId, int shardCount, List<ReplicaId> controllers) {}

  /** A WAL position that one run of a node reported as synced. */
  record Evidence(long incarnationId, long position) {}

  /** Asks a broker for its heaviest clients. Wire version 4. */
  @Tag(50)
  record GetClientTraffic(long requestId) implements NodeMessage {}

  /** Answers {@link GetClientTraffic}. */
  @Tag(51)
  record ClientTraffic(long requestId, ErrorCode error, List<ClientRate> clients)
      implements NodeMessage {
    public static final int MAX_CLIENT_COUNT = 1_000;
  }

  /** A client's recent traffic. {@code clientId} is null for a principal's native producers. */
  record ClientRate(
      String principal,
      @Nullable String clientId,
      long writtenBytesPerSecond,
      long readBytesPerSecond) {
    /** Adds up each client's rates, and returns the {@code limit} highest sums, highest first. */
    public static List<ClientRate> selectHeaviest(List<ClientRate> rates, int limit) {
      Map<ClientRate, ClientRate> sums = new LinkedHashMap<>();
      for (ClientRate rate : rates) {
        sums.merge(new ClientRate(rate.principal, rate.clientId, 0, 0), rate, ClientRate::addRate);
      }
      return sums.values().stream()
          .sorted(
              Comparator.comparingLong(sum -> -sum.writtenBytesPerSecond - sum.readBytesPerSecond))
          .limit(limit)
          .toList();
    }

    private ClientRate addRate(ClientRate other) {
      return new ClientRate(
          principal,
          clientId,
          writtenBytesPerSecond + other.writtenBytesPerSecond,
          readBytesPerSecond + other.readBytesPerSecond);
    }
  }
}
