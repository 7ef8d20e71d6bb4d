package io.verdict.protocol.metadata;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.ScramUser;
import io.verdict.protocol.security.ScramVerifier;
import io.verdict.protocol.timing.Timing;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Changes that take effect together, in order. A snapshot is the delta from empty metadata.
 * Partitions are grouped by their new value, which keeps the encoding to a few bytes per partition
 * and lets the partitions share their arrays on the heap.
 */
public record MetadataDelta(List<Change> changes) {
  public static final Codec<MetadataDelta> CODEC = Codec.of(MetadataDelta.class);

  /** Returns the changes that a client of {@code wireVersion} can decode. */
  public MetadataDelta limitToVersion(int wireVersion) {
    return new MetadataDelta(
        changes.stream().filter(change -> change.getMinVersion() <= wireVersion).toList());
  }

  /** Returns this delta without the operator's texts, which are most of a list of impairments. */
  public MetadataDelta omitImpairmentDetails() {
    return new MetadataDelta(
        changes.stream()
            .map(change -> change instanceof SetImpairments set ? set.omitDetails() : change)
            .toList());
  }

  /** One change. */
  public sealed interface Change {
    /**
     * Returns the first supported one of {@link Versions} that has this change. Older clients do
     * not get it.
     */
    default int getMinVersion() {
      return Versions.OLDEST;
    }
  }

  /** Registers or updates a broker. */
  @Tag(1)
  public record SetBroker(BrokerMetadata broker) implements Change {}

  /** Unregisters a broker. */
  @Tag(2)
  public record RemoveBroker(int nodeId) implements Change {}

  /** Creates or updates a topic. Its new partitions have no replicas and no leader yet. */
  @Tag(3)
  public record SetTopic(TopicMetadata topic) implements Change {}

  /** Deletes a topic and its partitions. */
  @Tag(4)
  public record RemoveTopic(UUID topicId) implements Change {}

  /** Sets the placement of the partitions in {@code groupIds}. */
  @Tag(5)
  public record SetReplicas(
      int[] groupIds, int[] replicaNodeIds, int[] targetNodeIds, List<ReplicaId> initialVoters)
      implements Change {}

  /** Appoints the leader of the partitions in {@code groupIds}, each at its own epoch. */
  @Tag(6)
  public record SetLeader(int[] groupIds, int[] leaderEpochs, int leaderId, long incarnationId)
      implements Change {}

  /** Keeps the group ids of deleted partitions reserved in a snapshot. */
  @Tag(7)
  public record SetNextGroupId(int nextGroupId) implements Change {}

  /** Starts or ends a rebalance. */
  @Tag(8)
  public record SetRebalancing(boolean rebalancing) implements Change {}

  /** Raises the cluster version, or publishes the timing that clients use. */
  @Tag(9)
  public record SetClusterSettings(int clusterVersion, Timing timing) implements Change {}

  /** Replaces the list of impaired brokers. */
  @Tag(15)
  public record SetImpairments(List<Impairment> impairments) implements Change {
    private SetImpairments omitDetails() {
      return new SetImpairments(
          impairments.stream()
              .map(each -> new Impairment(each.nodeId(), each.cause(), each.demoted(), ""))
              .toList());
    }
  }

  /** Sets the replicas that a reassignment has added to a partition, until they are voters. */
  @Tag(16)
  public record SetAddingReplicas(int groupId, List<Integer> nodeIds) implements Change {}

  /**
   * Replaces the group ids for which a recovery found no replica.
   *
   * @param bounds in ascending order, each range's first id and the id after its last
   */
  @Tag(17)
  public record SetUnlocatedGroups(List<Integer> bounds) implements Change {}

  /**
   * Reserves the unused group ids below {@code endGroupId} for the next entry. Unlike those below
   * {@link SetNextGroupId}, they do not count as deleted.
   */
  @Tag(18)
  public record ReserveGroupIds(int endGroupId) implements Change {}

  /**
   * Stops all writes, decisions and administration, because a standby replaces this cluster. Only a
   * restore clears it.
   */
  @Tag(40)
  public record SetFenced(boolean isFenced) implements Change {
    @Override
    public int getMinVersion() {
      return Versions.V4;
    }
  }

  /** A change to {@link AccessMetadata}. It is never sent to clients. */
  public sealed interface AccessChange extends Change {}

  /** Adds the ACLs that are absent. */
  @Tag(20)
  public record AddAcls(List<Acl> acls) implements AccessChange {}

  /** Removes the ACLs that are present. */
  @Tag(21)
  public record RemoveAcls(List<Acl> acls) implements AccessChange {}

  /** Creates a SCRAM user or replaces its password. */
  @Tag(22)
  public record SetVerifier(ScramVerifier verifier) implements AccessChange {}

  /** Deletes a SCRAM user. */
  @Tag(23)
  public record RemoveVerifier(ScramUser user) implements AccessChange {}

  /** Replaces all quotas of {@code entity}, in bytes per second. Cluster version 4. */
  @Tag(24)
  public record SetQuotas(QuotaEntity entity, Map<String, Long> rates) implements AccessChange {}
}
