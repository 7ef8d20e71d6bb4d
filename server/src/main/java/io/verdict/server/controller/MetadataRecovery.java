package io.verdict.server.controller;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.NodeMessage.ReplicaList;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.RemoveTopic;
import io.verdict.protocol.metadata.MetadataDelta.SetBroker;
import io.verdict.protocol.metadata.MetadataDelta.SetTopic;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.metadata.PartitionChanges;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.raft.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A metadata leader's work after {@code verdict recover}, when the log may be older than the
 * brokers' disks. The entry that starts a recovery invalidates every registration, so no broker
 * creates or deletes a replica. The entry that ends it corrects the placements by what all brokers
 * store, and registers them again. Both are ordinary entries, which every release can apply.
 */
final class MetadataRecovery {
  private static final ThrottledLog WAITS = new ThrottledLog(MetadataRecovery.class);

  /** Exceeds the lost versions that only a client or another controller has seen. */
  private static final int SKIPPED_VERSION_COUNT = 10_000;

  private static final int MAX_UNAPPLIED_ENTRY_COUNT = 1_000;

  private final EventLoop loop;
  private final Replica replica;
  private final ClusterMetadata metadata;
  private final BrokerLiveness liveness;
  private final long earliestEndNanos;
  private final InventoryCollector collector;
  private long maxSeenVersion;
  private Set<Integer> missingBrokerIds = Set.of();

  MetadataRecovery(
      EventLoop loop,
      Replica replica,
      ClusterMetadata metadata,
      BrokerLiveness liveness,
      ReplicationTiming timing) {
    this.loop = loop;
    this.replica = replica;
    this.metadata = metadata;
    this.liveness = liveness;
    collector = new InventoryCollector(liveness);
    // A broker that registered in the lost interval is known only by its heartbeats.
    earliestEndNanos = loop.getActiveNanos() + timing.getStabilizationNanos();
    maxSeenVersion = metadata.getVersion();
  }

  /** Returns the entry that starts a recovery, to follow the last entry of {@code replica}. */
  static MetadataRecord.Entry createStartEntry(
      MetadataImage applied,
      Replica replica,
      @Nullable MetadataRestore restore,
      long wallClockMillis) {
    List<Change> changes = new ArrayList<>();
    MetadataImage image = replayLog(applied, replica, changes);
    // Running brokers can confirm the outdated settings as soon as this entry is committed.
    changes.addAll(RetentionSuspension.planChanges(image));
    if (restore != null) {
      changes.addAll(restore.planEpochChanges(image, replica, wallClockMillis));
    }
    image.getBrokers().forEach(broker -> changes.add(invalidateRegistration(broker)));
    return new MetadataRecord.Entry(
        MetadataState.createRecoveryRequestId(replica.getTerm()), new MetadataDelta(changes));
  }

  /** Returns the metadata from which a recovery of {@code replica} would continue. */
  static MetadataImage replayLog(MetadataImage applied, Replica replica) {
    return replayLog(applied, replica, new ArrayList<>());
  }

  /**
   * A leader has one command in flight, so the lost voters can have overwritten only the last. If
   * that deletes a topic, the changes that undo it are applied and put into {@code reversal}.
   */
  private static MetadataImage replayLog(
      MetadataImage applied, Replica replica, List<Change> reversal) {
    MetadataImage image = MetadataImage.createFromSnapshot(applied.createSnapshot());
    List<Change> lastReversal = List.of();
    for (long index = replica.getAppliedIndex() + 1; index <= replica.getLastIndex(); index++) {
      LogEntry entry = requireNonNull(replica.getLogReader().getCachedEntry(index));
      if (entry.type() == LogEntry.Type.COMMAND) {
        MetadataDelta delta =
            ((MetadataRecord.Entry) MetadataRecord.CODEC.decode(entry.payload())).delta();
        lastReversal = planDeletionReversal(image, delta);
        image.applyDelta(index, delta);
      }
    }
    image.applyDelta(image.getVersion(), new MetadataDelta(lastReversal));
    reversal.addAll(lastReversal);
    return image;
  }

  /** Returns the changes that restore the topics of {@code metadata} that {@code delta} deletes. */
  private static List<Change> planDeletionReversal(ClusterMetadata metadata, MetadataDelta delta) {
    Set<UUID> topicIds = new TreeSet<>();
    for (Change change : delta.changes()) {
      if (change instanceof RemoveTopic remove) {
        topicIds.add(remove.topicId());
      } else if (change instanceof SetTopic set) {
        topicIds.remove(set.topic().topicId());
      }
    }
    List<Change> changes = new ArrayList<>();
    PartitionChanges partitions = new PartitionChanges();
    for (UUID topicId : topicIds) {
      TopicMetadata topic = requireNonNull(metadata.getTopic(topicId));
      changes.add(new SetTopic(topic));
      for (int groupId : topic.groupIds()) {
        partitions.copyPartition(requireNonNull(metadata.getPartition(groupId)));
      }
    }
    changes.addAll(partitions.toChanges());
    return changes;
  }

  private static Change invalidateRegistration(BrokerMetadata broker) {
    return new SetBroker(
        new BrokerMetadata(
            broker.nodeId(),
            broker.directoryId(),
            NodeIdentity.invalidateIncarnationId(broker.incarnationId()),
            broker.address(),
            broker.rack(),
            /* alive= */ false,
            broker.draining()));
  }

  void recordReplicas(NodeIdentity broker, ReplicaList list) {
    collector.recordReplicas(broker, list.replicas());
    maxSeenVersion = Math.max(maxSeenVersion, list.metadataVersion());
  }

  /** Advances the recovery. Returns the changes that end it, or none while it must continue. */
  List<Change> planChanges() {
    ReplicaInventory inventory = collector.collectInventory();
    missingBrokerIds = findMissingBrokers(inventory);
    if (!missingBrokerIds.isEmpty()) {
      WAITS.logEvent(this::describeWait);
      return List.of();
    }
    if (!skipLostVersions() || loop.getActiveNanos() < earliestEndNanos) {
      return List.of();
    }
    return new RecoveryPlanner(metadata, inventory, collector::getIncarnationId)
        .planChanges(new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong()));
  }

  String describeWait() {
    return missingBrokerIds.isEmpty()
        ? "The metadata log is being recovered"
        : ("The recovery of the metadata log waits for brokers %s. Start them with this release;"
                + " a broker that is gone needs a substitute with its node.id and an empty data directory")
            .formatted(missingBrokerIds);
  }

  private Set<Integer> findMissingBrokers(ReplicaInventory inventory) {
    Set<Integer> nodeIds = new TreeSet<>();
    metadata.getBrokers().forEach(broker -> nodeIds.add(broker.nodeId()));
    liveness.listUpSessions().forEach(session -> nodeIds.add(session.identity.nodeId()));
    metadata
        .getPartitions()
        .forEach(partition -> nodeIds.addAll(inventory.getMemberIds(partition.groupId())));
    inventory
        .listUnknownPartitions(metadata)
        .forEach(groupId -> nodeIds.addAll(inventory.getMemberIds(groupId)));
    nodeIds.removeIf(inventory::hasNode);
    return nodeIds;
  }

  /**
   * A version is a log index, and a subscriber ignores those up to its own. Returns whether the log
   * has passed the lost versions that running subscribers hold.
   */
  private boolean skipLostVersions() {
    long targetIndex = maxSeenVersion + SKIPPED_VERSION_COUNT;
    replica.padLog(Math.min(targetIndex, replica.getAppliedIndex() + MAX_UNAPPLIED_ENTRY_COUNT));
    return replica.getLastIndex() >= targetIndex;
  }
}
