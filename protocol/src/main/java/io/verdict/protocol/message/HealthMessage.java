package io.verdict.protocol.message;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.message.BrokerMessage.OpenTransaction;
import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.metadata.PartitionSummary;
import io.verdict.protocol.security.CertificateStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Messages of the health check. None influences a node's behavior. */
public sealed interface HealthMessage extends Message {

  /** Asks the receiving node what it observes. */
  @Tag(1)
  record GetNodeHealth(long requestId) implements HealthMessage {}

  /**
   * Answers {@link GetNodeHealth}.
   *
   * @param servedPartitionCount the partitions that it leads with a quorum
   * @param relayedNodeIds the nodes that it reaches only through a third one
   * @param impairments its findings about controllers; those about brokers are in the metadata
   * @param blockers the transactions that have held back its readers longest, or null if the
   *     requester may not describe the cluster
   * @param calls the sum of the reports that producers have sent it since it started
   * @param certificate null if the requester may not describe the cluster, without TLS, and before
   *     wire version 4
   * @param backupAge the one of {@code backupAges} that release 0.4 shows, or null
   * @param backupAges one for each backup whose archiver has reported to this controller
   */
  @Tag(2)
  record NodeHealth(
      long requestId,
      boolean diskFull,
      int servedPartitionCount,
      List<Integer> relayedNodeIds,
      List<Impairment> impairments,
      @Nullable List<OpenTransaction> blockers,
      CallReport calls,
      @TaggedField(0) @Nullable CertificateStatus certificate,
      @TaggedField(1) @Nullable BackupAge backupAge,
      @TaggedField(2) boolean isFenced,
      @TaggedField(3) List<BackupAge> backupAges,
      @TaggedField(4) boolean hasBrokerRole)
      implements HealthMessage {}

  /**
   * A producer tells any node about the commit calls that have ended since its last report.
   *
   * @param latencyCounts the admitted calls by bucket of {@code LatencyHistogram}, whatever their
   *     outcome
   * @param unknownCount the calls that returned no final outcome, refused ones included
   * @param refusedCount those of {@code unknownCount} that sent nothing; 0 before release 0.4
   */
  @Tag(3)
  record CallReport(
      long[] latencyCounts, long totalNanos, long unknownCount, @TaggedField(0) long refusedCount)
      implements HealthMessage {}

  /** Asks a producer's home shard for its transactional id. */
  @Tag(4)
  record FindTransactionalId(long requestId, long producerId) implements HealthMessage {}

  /** Answers {@link FindTransactionalId}. An id is null if the shard knows none. */
  @Tag(5)
  record TransactionalIdResult(
      long requestId,
      ErrorCode error,
      @Nullable String transactionalId,
      @TaggedField(0) @Nullable String clientId)
      implements HealthMessage {
    public TransactionalIdResult(
        long requestId, ErrorCode error, @Nullable String transactionalId) {
      this(requestId, error, transactionalId, null);
    }
  }

  /** Asks the receiving node which groups it leads. It needs wire version 3. */
  @Tag(10)
  record GetGroupStates(long requestId) implements HealthMessage {}

  /**
   * Answers {@link GetGroupStates}.
   *
   * @param controllerIds the controllers in its configuration, in ascending order
   * @param partitionIds the partitions in its metadata of {@code metadataVersion}, or null unless
   *     it is a controller
   * @param rackSharingCount how many of {@code partitionIds} use fewer racks than they could
   * @param foreignNodeIds the nodes of another cluster that it has rejected recently
   * @param unconfirmedQuorumCount the elected groups of whose quorum it has no recent evidence
   * @param partitionSummary the counts of {@code partitionIds}, or null unless it is a controller
   * @param undrainedNodeIds the draining brokers that have replicas in its metadata
   */
  @Tag(11)
  record GroupStates(
      long requestId,
      List<LedGroup> ledGroups,
      List<Integer> controllerIds,
      long metadataVersion,
      @Nullable List<Integer> partitionIds,
      int rackSharingCount,
      List<Integer> foreignNodeIds,
      int unconfirmedQuorumCount,
      @Nullable PartitionSummary partitionSummary,
      @TaggedField(0) List<Integer> undrainedNodeIds)
      implements HealthMessage {}

  /** Asks a controller to send {@link ReachabilityConfirmed}. It needs wire version 4. */
  @Tag(20)
  record ConfirmReachability() implements HealthMessage, NodeOnly {}

  /** Answers {@link ConfirmReachability}, on a connection that the controller has opened. */
  @Tag(21)
  record ReachabilityConfirmed() implements HealthMessage, NodeOnly {}

  /** A group that the sender leads with a quorum. */
  record LedGroup(int groupId, boolean fullyReplicated) {}

  /**
   * The age of a backup's newest restore point, which is overdue after {@code maxAgeMillis} unless
   * that is 0.
   *
   * @param backupId 0 for the reports of release 0.4
   * @param url empty for those, and if the requester may not describe the cluster
   * @param hasFailedDeletion whether its archiver cannot delete an expired chain
   */
  record BackupAge(
      long ageMillis,
      long maxAgeMillis,
      @TaggedField(0) long backupId,
      @TaggedField(1) String url,
      @TaggedField(2) boolean hasFailedDeletion) {
    /**
     * Returns the oldest backup with a schedule, or else the newest. An overdue one precedes all.
     */
    public static Optional<BackupAge> selectSummary(Collection<BackupAge> ages) {
      return ages.stream()
          .max(
              Comparator.comparing(BackupAge::isOverdue)
                  .thenComparingLong(
                      age -> age.maxAgeMillis() > 0 ? age.ageMillis() : -1 - age.ageMillis()));
    }

    public boolean isOverdue() {
      return maxAgeMillis > 0 && ageMillis > maxAgeMillis;
    }
  }
}
