package io.verdict.server.controller;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.NodeMessage.ListReplicas;
import io.verdict.protocol.message.NodeMessage.ReplicaList;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.SetBroker;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.raft.Replica;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/**
 * A metadata leader's work after {@code verdict recover}, when the log may be older than the
 * brokers' disks. The entry that starts a recovery invalidates every registration, so no broker
 * creates or deletes a replica. The entry that ends it corrects the placements by what all brokers
 * store, and registers them again. Both are ordinary entries, which every release can apply.
 */
final class MetadataRecovery {
  private static final ThrottledLog WAITS = new ThrottledLog(MetadataRecovery.class);

  /** No run of a broker has this id, except with a probability of 2^-64. */
  private static final long NO_INCARNATION_ID = 0;

  /** Exceeds the lost versions that only a client or another controller has seen. */
  private static final int SKIPPED_VERSION_COUNT = 10_000;

  private static final int MAX_UNAPPLIED_ENTRY_COUNT = 1_000;

  private record Answer(NodeIdentity broker, ReplicaList list) {}

  private final EventLoop loop;
  private final Replica replica;
  private final ClusterMetadata metadata;
  private final BrokerLiveness liveness;
  private final long earliestEndNanos;
  private final Map<Integer, Connection> askedConnections = new TreeMap<>();
  private final Map<Integer, Answer> answers = new TreeMap<>();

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
    // A broker that registered in the lost interval is known only by its heartbeats.
    earliestEndNanos = loop.getActiveNanos() + timing.getStabilizationNanos();
    maxSeenVersion = metadata.getVersion();
  }

  /** Returns the entry that starts a recovery, to follow the last entry of {@code replica}. */
  static MetadataRecord.Entry createStartEntry(MetadataImage applied, Replica replica) {
    return new MetadataRecord.Entry(
        MetadataState.createRecoveryRequestId(replica.getTerm()),
        new MetadataDelta(
            replayLog(applied, replica).getBrokers().stream()
                .map(MetadataRecovery::invalidateRegistration)
                .toList()));
  }

  /** Returns a copy of {@code applied} with the remaining entries of {@code replica}. */
  static MetadataImage replayLog(MetadataImage applied, Replica replica) {
    MetadataImage image = MetadataImage.createFromSnapshot(applied.createSnapshot());
    for (long index = replica.getAppliedIndex() + 1; index <= replica.getLastIndex(); index++) {
      LogEntry entry = requireNonNull(replica.getLogReader().getCachedEntry(index));
      if (entry.type() == LogEntry.Type.COMMAND) {
        image.applyDelta(
            index, ((MetadataRecord.Entry) MetadataRecord.CODEC.decode(entry.payload())).delta());
      }
    }
    return image;
  }

  private static Change invalidateRegistration(BrokerMetadata broker) {
    return new SetBroker(
        new BrokerMetadata(
            broker.nodeId(),
            broker.directoryId(),
            NO_INCARNATION_ID,
            broker.address(),
            broker.rack(),
            /* alive= */ false,
            broker.draining()));
  }

  void recordReplicas(NodeIdentity broker, ReplicaList list) {
    answers.put(broker.nodeId(), new Answer(broker, list));
    maxSeenVersion = Math.max(maxSeenVersion, list.metadataVersion());
  }

  /** Advances the recovery. Returns the changes that end it, or none while it must continue. */
  List<Change> planChanges() {
    ReplicaInventory inventory = collectInventory();
    missingBrokerIds = findMissingBrokers(inventory);
    if (!missingBrokerIds.isEmpty()) {
      WAITS.logEvent(this::describeWait);
      return List.of();
    }
    if (!skipLostVersions() || loop.getActiveNanos() < earliestEndNanos) {
      return List.of();
    }
    return new RecoveryPlanner(
            metadata,
            inventory,
            nodeId -> requireNonNull(answers.get(nodeId)).broker.incarnationId())
        .planChanges(new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong()));
  }

  String describeWait() {
    return missingBrokerIds.isEmpty()
        ? "The metadata log is being recovered"
        : ("The recovery of the metadata log waits for brokers %s. Start them with this release;"
                + " a broker that is gone needs a substitute with its node.id and an empty data directory")
            .formatted(missingBrokerIds);
  }

  /** Returns what the running brokers have answered, and asks the others. */
  private ReplicaInventory collectInventory() {
    ReplicaInventory inventory = new ReplicaInventory();
    for (BrokerSession session : liveness.listUpSessions()) {
      int nodeId = session.identity.nodeId();
      Answer answer = answers.get(nodeId);
      Connection connection = session.connection;
      if (answer != null && answer.broker.equals(session.identity)) {
        inventory.addNode(nodeId, answer.list.replicas());
      } else if (connection != null
          && connection.supportsVersion(Versions.V3)
          && !connection.equals(askedConnections.put(nodeId, connection))) {
        connection.send(new ListReplicas(0));
      }
    }
    return inventory;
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
