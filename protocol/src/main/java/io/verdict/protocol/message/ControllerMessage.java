package io.verdict.protocol.message;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.ScramUser;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Messages of cluster discovery, metadata distribution, broker liveness and administration. */
public sealed interface ControllerMessage extends Message {
  /** Asks any loop of any node for a {@link Description}. */
  @Tag(1)
  record GetDescription() implements ControllerMessage {}

  /** Answers {@link GetDescription}. */
  @Tag(2)
  record Description(ClusterDescription description) implements ControllerMessage {}

  /** Tests a silent connection to any loop of any node. */
  @Tag(3)
  record Ping() implements ControllerMessage {}

  /** Answers {@link Ping}. */
  @Tag(4)
  record Pong() implements ControllerMessage {}

  /**
   * Subscribes this connection to a controller's announcements, or changes its subscription.
   *
   * @param followMetadata whether to receive a {@link MetadataUpdate} for each later version too
   */
  @Tag(5)
  record Subscribe(boolean followMetadata, long metadataVersion) implements ControllerMessage {}

  /**
   * Sent periodically or after each {@link Poll}, and at once when the controller gains a
   * leadership.
   *
   * @param leaderships the elected groups that the sender leads
   * @param grants the reduced credits that nodes have reported in their polls
   */
  @Tag(6)
  record Announcement(
      long metadataVersion,
      List<Leadership> leaderships,
      @TaggedField(0) List<GatewayMessage.CreditGrant> grants)
      implements ControllerMessage {}

  /**
   * The sender's leadership of the metadata log or of a shard.
   *
   * @param quorumAgeMillis how long ago a majority last confirmed it
   * @param diskFull whether it refuses new work, because no majority has free disk space
   */
  record Leadership(int groupId, long term, long quorumAgeMillis, boolean diskFull) {}

  /**
   * Tells the subscribed nodes, from wire version 4 on, that the sender requests the votes of a
   * shard. It holds the shard's requests, so that they travel during the election.
   */
  @Tag(41)
  record Candidacy(int groupId, long term) implements ControllerMessage, NodeOnly {}

  /**
   * Advances a subscriber's metadata to {@code version}.
   *
   * @param baseVersion the version that {@code delta} applies to, or 0 for a snapshot
   * @param delta a {@code MetadataDelta}, encoded once for all subscribers
   */
  @Tag(7)
  record MetadataUpdate(long baseVersion, long version, byte[] delta)
      implements ControllerMessage {}

  /**
   * Asks the metadata leader to perform an operation.
   *
   * @param requestId random, and the same in retries, so that the operation is performed once
   * @param timeoutMillis the time after which the request is dropped if it is still queued
   */
  @Tag(8)
  record AdminRequest(
      UUID requestId, AdminOperation operation, boolean validateOnly, int timeoutMillis)
      implements ControllerMessage {}

  /** An {@link AdminRequest} that fails with CONFLICT instead of undoing a later operation. */
  @Tag(40)
  record OrderedAdminRequest(AdminRequest request, RequestOrder order)
      implements ControllerMessage {}

  /**
   * Answers {@link AdminRequest}.
   *
   * @param detail the cause of an error, for the user
   * @param metadataVersion a version that includes the operation's effect
   */
  @Tag(9)
  record AdminResponse(UUID requestId, ErrorCode error, String detail, long metadataVersion)
      implements ControllerMessage {}

  /**
   * Registers the sending broker, as identified by the handshake, and shows that it is alive.
   *
   * @param diskImpaired whether its disk is full or has been stalled for long
   */
  @Tag(10)
  record BrokerHeartbeat(
      Address address, @Nullable String rack, boolean diskImpaired, boolean shuttingDown)
      implements ControllerMessage, NodeOnly {}

  /** Tells the metadata leader the state of partitions that the sender was appointed to lead. */
  @Tag(11)
  record PartitionReports(List<PartitionReport> reports) implements ControllerMessage, NodeOnly {}

  /**
   * One partition's state in {@code leaderEpoch}.
   *
   * @param serving false, with empty lists, if the appointee has long been without a quorum
   * @param voters the latest committed membership
   * @param caughtUpNodeIds the replicas that lack few or no committed entries
   * @param stateSize null unless serving, and before release 0.5
   */
  record PartitionReport(
      int groupId,
      int leaderEpoch,
      boolean serving,
      List<ReplicaId> voters,
      List<Integer> caughtUpNodeIds,
      @TaggedField(0) @Nullable StateSize stateSize) {}

  /**
   * The heap that each replica of a partition needs for its consumer offsets or, in any other
   * topic, for its producers' sequences.
   *
   * @param budgetBytes the leader's limit for that state in all of its replicas
   */
  record StateSize(long heapBytes, long budgetBytes) {}

  /**
   * Tells a broker of its appointments in a metadata entry that is not committed yet, and may never
   * be. Wire version 4.
   */
  @Tag(32)
  record ProposedAppointments(int[] groupIds, int[] leaderEpochs)
      implements ControllerMessage, NodeOnly {
    public ProposedAppointments {
      if (groupIds.length != leaderEpochs.length) {
        throw new IllegalArgumentException(
            "Invalid appointments: %d groupIds, %d leaderEpochs"
                .formatted(groupIds.length, leaderEpochs.length));
      }
    }
  }

  /** Tells a controller the recent traffic of the partitions that the sender leads. */
  @Tag(31)
  record PartitionLoads(Map<Integer, Long> entriesPerSecondByGroupId)
      implements ControllerMessage, NodeOnly {}

  /** Tells the metadata leader how many brokers' heartbeats reach the sending controller. */
  @Tag(12)
  record BrokerReachability(int brokerCount) implements ControllerMessage, NodeOnly {}

  /**
   * Asks a controller for a {@link PollResponse} and an {@link Announcement}, and ends a client's
   * periodic announcements on this connection.
   *
   * @param requestNanos the sender's monotonic time
   * @param creditMillis the credit time of a node's event loop, or 0 unless load has reduced it
   */
  @Tag(13)
  record Poll(long requestNanos, @TaggedField(0) int creditMillis) implements ControllerMessage {}

  /**
   * Answers {@link Poll}. Every later announcement on this connection was created after {@code
   * requestNanos}.
   *
   * @param intervalMillis unused since wire version 2
   */
  @Tag(14)
  record PollResponse(long requestNanos, int intervalMillis) implements ControllerMessage {}

  /**
   * Tells a controller what one event loop of a broker measures.
   *
   * @param diskStallNanos how long the broker's disk has made no progress, or 0 if that is usual
   * @param lossPerMille the share of its packets that are retransmissions
   * @param loopDelayNanos how late its event loop runs timers
   * @param queueDelayNanos how long its events wait for other work
   * @param utilizationPerMille the thousandths of a core that it uses
   * @param workRate null before wire version 5
   */
  @Tag(30)
  record ServiceReport(
      List<PeerMeasurement> peers,
      long diskStallNanos,
      int lossPerMille,
      long loopDelayNanos,
      @TaggedField(0) long queueDelayNanos,
      @TaggedField(1) int utilizationPerMille,
      @TaggedField(2) @Nullable WorkRate workRate)
      implements ControllerMessage, NodeOnly {}

  /**
   * The median round trip to a broker that shares a partition with the sender.
   *
   * @param pauseNanos its longest recent silence that ended by itself
   */
  record PeerMeasurement(
      int nodeId, long roundTripNanos, boolean silent, @TaggedField(0) long pauseNanos) {}

  /** Asks any node whose metadata has reached {@code minMetadataVersion} for the ACLs and users. */
  @Tag(20)
  record DescribeAccess(long requestId, long minMetadataVersion) implements ControllerMessage {}

  /** Answers {@link DescribeAccess}. */
  @Tag(21)
  record AccessDescription(long requestId, ErrorCode error, List<Acl> acls, List<ScramUser> users)
      implements ControllerMessage {}

  /** Tells a client why its connection is being closed. The transport consumes it. */
  @Tag(22)
  record ProtocolError(String detail) implements ControllerMessage {}

  /**
   * Tells a client that its input is arriving, but slowly. The transport sends and consumes it.
   * Wire version 5.
   */
  @Tag(57)
  record TransferProgress() implements ControllerMessage {}
}
