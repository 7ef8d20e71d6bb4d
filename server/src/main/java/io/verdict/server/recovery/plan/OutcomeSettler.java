package io.verdict.server.recovery.plan;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.StoredShard.TailCommit;
import io.verdict.server.coordinator.format.StateRecord.SettleTransactions;
import io.verdict.server.partition.log.PartitionEntries;
import io.verdict.server.partition.log.StoredPartition;
import io.verdict.server.partition.log.WriteEntry;
import io.verdict.server.recovery.inspect.FoundOutcomes;
import io.verdict.server.recovery.inspect.NodeSummary;
import io.verdict.server.recovery.inspect.ReplicaSummary;
import io.verdict.server.recovery.plan.Findings.UndeliveredBatch;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides what partitions deliver after shards have lost entries. A surviving log cannot tell an
 * acknowledged commit from an overwritten one, but a marker follows only a durable decision. So a
 * transaction is delivered if the proven prefix commits it, or any partition has its commit marker.
 *
 * @param shards those with unproven entries, by shard number
 */
public record OutcomeSettler(List<NodeSummary> nodes, Map<Integer, LostShard> shards) {
  /**
   * A shard that is proven up to {@code provenIndex}, and the replicas from which it can continue.
   */
  public record LostShard(long provenIndex, List<ReplicaSummary> candidates) {
    private List<TailCommit> listUnprovenCommits() {
      return candidates.stream()
          .flatMap(
              replica -> requireNonNull(replica.shard()).listCommitsAfter(provenIndex).stream())
          .toList();
    }

    private boolean isProven(FoundOutcomes.LoggedDecision decision) {
      return decision.logIndex() <= provenIndex
          && candidates.stream()
              .anyMatch(replica -> replica.getTerm(decision.logIndex()) == decision.term());
    }
  }

  /**
   * Returns the unproven commits, and the lost shards' transactions that are open in some replica.
   */
  public List<TransactionId> listUnsettledIds() {
    Set<TransactionId> ids = new LinkedHashSet<>();
    shards
        .values()
        .forEach(
            shard ->
                shard.listUnprovenCommits().forEach(commit -> ids.add(commit.transactionId())));
    ids.addAll(listOpenIds());
    return List.copyOf(ids);
  }

  /** Needs the summaries of a search for {@link #listUnsettledIds}, as does the next method. */
  public SettleTransactions createSettlement(int shard) {
    Set<TransactionId> markedIds = listMarkedIds(PartitionEntries.Marker::committed);
    Set<TransactionId> decidedIds = listProvenIds();
    return new SettleTransactions(
        listOpenIds().stream()
            .filter(id -> id.shard() == shard && markedIds.contains(id) && !decidedIds.contains(id))
            .toList(),
        requireNonNull(shards.get(shard)).listUnprovenCommits().stream()
            .map(TailCommit::transactionId)
            .filter(id -> !markedIds.contains(id))
            .distinct()
            .toList());
  }

  /**
   * Returns the batches of the open transactions whose outcome no marker and no proven entry shows.
   */
  public List<UndeliveredBatch> listUndeliveredBatches(UUID clusterId, ClusterMetadata metadata) {
    Set<TransactionId> ids = listOpenIds();
    ids.removeAll(listMarkedIds(marker -> true));
    ids.removeAll(listProvenIds());
    Map<TransactionId, @Nullable String> keysById = new HashMap<>();
    shards.values().stream()
        .flatMap(shard -> shard.listUnprovenCommits().stream())
        .forEach(commit -> keysById.put(commit.transactionId(), commit.idempotencyKey()));
    return nodes.stream()
        .flatMap(node -> node.outcomes().batches().stream())
        .filter(batch -> ids.contains(batch.transactionId()))
        .distinct()
        .sorted(
            Comparator.comparingInt(FoundOutcomes.Batch::groupId)
                .thenComparingLong(FoundOutcomes.Batch::baseOffset))
        .map(
            batch ->
                describeBatch(
                    batch,
                    batch.groupId(),
                    keysById.get(batch.transactionId()),
                    clusterId,
                    metadata))
        .toList();
  }

  /**
   * Returns an imported replica's undecided transactions that have a commit marker on some node.
   * The earlier recovery may have lost their commits, so the shards cannot settle them. Deferred
   * ones count only if all deferred writes are readable.
   */
  List<TransactionId> listCommittedIds(NodeSummary importedNode, ReplicaSummary replica) {
    Set<TransactionId> markedIds = listMarkedIds(PartitionEntries.Marker::committed);
    StoredPartition partition = requireNonNull(replica.partition());
    boolean hasAllWrites =
        listDeferredWrites(importedNode, replica).size() == partition.deferredOffsets().size();
    List<TransactionId> ids = hasAllWrites ? partition.listUndecidedIds() : partition.openIds();
    return ids.stream().filter(markedIds::contains).toList();
  }

  /** Returns them in offset order. */
  static List<WriteEntry> listDeferredWrites(NodeSummary node, ReplicaSummary replica) {
    return node.outcomes().deferredWrites().stream()
        .filter(write -> write.groupId() == replica.groupId())
        .map(write -> new WriteEntry(write.payload()))
        .toList();
  }

  /**
   * Returns the batches of an imported replica's other undecided transactions. An abort marker
   * excludes none, because the earlier recovery has aborted the commits that it lost.
   *
   * @param newGroupId the group as which {@code replica} continues
   */
  List<UndeliveredBatch> listUndeliveredBatches(
      NodeSummary importedNode,
      ReplicaSummary replica,
      int newGroupId,
      UUID clusterId,
      ClusterMetadata metadata) {
    Set<TransactionId> ids = new HashSet<>(requireNonNull(replica.partition()).listUndecidedIds());
    listCommittedIds(importedNode, replica).forEach(ids::remove);
    return importedNode.outcomes().batches().stream()
        .filter(
            batch -> batch.groupId() == replica.groupId() && ids.contains(batch.transactionId()))
        .map(batch -> describeBatch(batch, newGroupId, null, clusterId, metadata))
        .toList();
  }

  private static UndeliveredBatch describeBatch(
      FoundOutcomes.Batch batch,
      int groupId,
      @Nullable String idempotencyKey,
      UUID clusterId,
      ClusterMetadata metadata) {
    PartitionMetadata partition = metadata.getPartition(groupId);
    return new UndeliveredBatch(
        new TransactionHandle(clusterId, batch.transactionId()).toString(),
        idempotencyKey,
        groupId,
        partition == null ? null : requireNonNull(metadata.getTopic(partition.topicId())).name(),
        partition == null ? -1 : partition.partitionIndex(),
        batch.baseOffset(),
        batch.recordCount(),
        batch.recordKeys());
  }

  private Set<TransactionId> listOpenIds() {
    return nodes.stream()
        .flatMap(node -> node.replicas().stream())
        .map(ReplicaSummary::partition)
        .filter(Objects::nonNull)
        .flatMap(partition -> partition.unmarkedIds().stream())
        .filter(id -> shards.containsKey(id.shard()))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private Set<TransactionId> listMarkedIds(Predicate<PartitionEntries.Marker> filter) {
    return nodes.stream()
        .flatMap(node -> node.outcomes().markers().stream())
        .filter(filter)
        .map(PartitionEntries.Marker::transactionId)
        .collect(Collectors.toSet());
  }

  private Set<TransactionId> listProvenIds() {
    return nodes.stream()
        .flatMap(node -> node.outcomes().decisions().stream())
        .filter(
            decision -> {
              LostShard shard = shards.get(decision.transactionId().shard());
              return shard != null && shard.isProven(decision);
            })
        .map(FoundOutcomes.LoggedDecision::transactionId)
        .collect(Collectors.toSet());
  }
}
