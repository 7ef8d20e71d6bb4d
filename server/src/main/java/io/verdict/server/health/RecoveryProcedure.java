package io.verdict.server.health;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.verdict.client.ClusterStatus;
import io.verdict.client.ToolRequests;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.NodeMessage.GroupWithoutMajority;
import io.verdict.protocol.message.NodeMessage.NodeStatus;
import io.verdict.protocol.message.NodeMessage.RecoverListedGroups;
import io.verdict.protocol.message.NodeMessage.ReplicaList;
import io.verdict.protocol.message.NodeMessage.StoredReplica;
import io.verdict.protocol.metadata.AdminOperation.RecreatePartitions;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.server.controller.ReplicaInventory;
import io.verdict.server.controller.RetentionSuspension;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** The steps of {@code verdict recover}. They block, and run once per instance. */
public final class RecoveryProcedure {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  /** This many group ids fit into one admin request. */
  private static final int RECREATION_BATCH_SIZE = 1_000;

  /** Blocks the caller, in real or in simulated time. */
  public interface Waiter {
    /** Returns once {@code future} is done. */
    void waitUntilDone(CompletableFuture<?> future);

    void waitFor(Duration duration);
  }

  /** A surviving replica of a group, which has lost its voters on {@code lostNodeIds}. */
  public record Survivor(
      int groupId, int nodeId, long lastIndex, List<Integer> lostNodeIds, LogState logState) {}

  /** Whether a survivor has all records up to its last index. */
  public enum LogState {
    COMPLETE,

    /** It was still copying compacted records. */
    INCOMPLETE,

    /** It is incomplete, and is archived because another survivor has more of those records. */
    SUPERSEDED
  }

  /** A partition, and the brokers on which it continues. */
  public record AffectedPartition(
      int groupId, String topic, int partition, List<Integer> nodeIds) {}

  /**
   * What a recovery affects.
   *
   * @param lostPartitions those without a surviving replica, which are created again, empty
   * @param movedPartitions those whose reassignment the surviving metadata lacks
   * @param unknownPartitions those that the surviving metadata lacks, under their new names
   * @param suspendedSettings the former values of the retention settings, by topic name
   */
  public record Findings(
      List<Survivor> survivors,
      List<AffectedPartition> lostPartitions,
      List<AffectedPartition> movedPartitions,
      List<AffectedPartition> unknownPartitions,
      Map<String, Map<String, String>> suspendedSettings,
      List<Integer> unreachableNodeIds) {
    public boolean needsRecovery() {
      return !survivors.isEmpty() || !lostPartitions.isEmpty();
    }
  }

  private final VerdictAdmin admin;
  private final ToolRequests requests;
  private final Waiter waiter;

  /** The current directory of each node that has answered. */
  private final Map<Integer, Long> directoryIds = new TreeMap<>();

  private final Set<Integer> unreachableNodeIds = new TreeSet<>();

  /** The nodes in {@code controllers}, which are the placement of the metadata log and shards. */
  private final Set<Integer> controllerIds = new TreeSet<>();

  /** The survivors of the groups whose recovery this run has started. */
  private final List<Survivor> startedSurvivors = new ArrayList<>();

  /**
   * The partitions that an earlier run left to brokers that may still return. Only a later run
   * continues one whose other voters have deleted their replicas.
   */
  private final Set<Integer> unlocatedGroupIds = new TreeSet<>();

  /** By group id, the nodes without whose answer the latest pass did not recover a group. */
  private final Map<Integer, Set<Integer>> missingNodeIds = new TreeMap<>();

  /** By group id, the learner that leads in place of survivors with full disks. */
  private final Map<Integer, Integer> substituteNodeIds = new TreeMap<>();

  /** Whether the metadata log is lost, or its recovery by an earlier run may be incomplete. */
  private boolean isPlacementOutdated;

  private Map<String, Map<String, String>> suspendedSettings = Map.of();

  public RecoveryProcedure(VerdictAdmin admin, Waiter waiter) {
    this.admin = admin;
    this.waiter = waiter;
    requests = new ToolRequests(admin);
  }

  /** Changes nothing. */
  public Findings examineCluster() {
    queryDirectories();

    ReplicaInventory inventory = collectInventory();
    ClusterMetadata metadata = readMetadata(inventory);
    inventory.getGroupIds().stream()
        .filter(
            groupId -> metadata.isGroupUnlocated(groupId) && metadata.getPartition(groupId) != null)
        .forEach(unlocatedGroupIds::add);
    List<Survivor> survivors = findSurvivors(inventory);
    boolean isMetadataLost = includesMetadata(survivors);
    isPlacementOutdated = isMetadataLost || hasInvalidatedRegistration(metadata);
    // The client has no address for a broker that registered after that checkpoint.
    metadata.getBrokers().stream()
        .map(BrokerMetadata::nodeId)
        .filter(nodeId -> !directoryIds.containsKey(nodeId))
        .forEach(unreachableNodeIds::add);
    PartitionFindings partitions = new PartitionFindings(metadata, inventory);
    return new Findings(
        survivors,
        partitions.listLostPartitions(),
        isMetadataLost ? partitions.listMovedPartitions() : List.of(),
        isMetadataLost ? partitions.listUnknownPartitions() : List.of(),
        isMetadataLost ? RetentionSuspension.listSuspendedSettings(metadata) : Map.of(),
        List.copyOf(unreachableNodeIds));
  }

  /** Recovers what {@link #examineCluster} lists, and the groups on brokers that it cannot know. */
  public Findings recoverCluster() throws IOException {
    Findings findings = examineCluster();
    if (!isPlacementOutdated
        && listGroupIds(findings.survivors()).stream().anyMatch(GroupIds::isPartition)) {
      // Without a quorum, every answering controller may lack a move. This commits an empty entry.
      requireUpgradedNodes();
      recreatePartitions(List.of());
      findings = examineCluster();
    }
    List<AffectedPartition> unknownPartitions = List.of();
    if (includesMetadata(findings.survivors()) || !findings.lostPartitions().isEmpty()) {
      requireUpgradedNodes();
    }
    suspendedSettings = findings.suspendedSettings();
    // An outdated placement may omit a broker with later entries, so partitions are deferred.
    recoverGroups(
        findings.survivors().stream()
            .filter(survivor -> !isPlacementOutdated || !GroupIds.isPartition(survivor.groupId()))
            .toList());
    if (isPlacementOutdated && !missingNodeIds.containsKey(GroupIds.METADATA)) {
      // No request is performed until the metadata agrees with the brokers' disks.
      recreatePartitions(List.of());
      queryDirectories();
      recoverGroups(findSurvivors(collectInventory()));
      unknownPartitions = examinePartitions().listRecoveredPartitions();
    }
    failIfNodesAreMissing();
    List<AffectedPartition> lostPartitions = confirmLosses(findings.lostPartitions());
    Lists.partition(lostPartitions, RECREATION_BATCH_SIZE).forEach(this::recreatePartitions);
    return new Findings(
        List.copyOf(startedSurvivors),
        lostPartitions,
        findings.movedPartitions(),
        unknownPartitions,
        findings.suspendedSettings(),
        List.copyOf(unreachableNodeIds));
  }

  /** Returns the groups and settings that a failed {@link #recoverCluster} may have changed. */
  public Findings getPartialFindings() {
    return new Findings(
        List.copyOf(startedSurvivors),
        List.of(),
        List.of(),
        List.of(),
        includesMetadata(startedSurvivors) ? suspendedSettings : Map.of(),
        List.copyOf(unreachableNodeIds));
  }

  /** A metadata recovery invalidates every registration until it has corrected the placements. */
  private static boolean hasInvalidatedRegistration(ClusterMetadata metadata) {
    return metadata.getBrokers().stream()
        .map(BrokerMetadata::incarnationId)
        .anyMatch(id -> id == NodeIdentity.invalidateIncarnationId(id));
  }

  private static boolean includesMetadata(List<Survivor> survivors) {
    return survivors.stream().anyMatch(survivor -> survivor.groupId() == GroupIds.METADATA);
  }

  private void queryDirectories() {
    Map<Integer, CompletableFuture<NodeStatus>> responses = new TreeMap<>();
    ClusterStatus status = awaitResult(admin.describeClusterAsync());
    status.controllers().forEach(controller -> controllerIds.add(controller.nodeId()));
    for (int nodeId : status.getNodeIds()) {
      responses.put(nodeId, requests.getNodeStatusAsync(nodeId));
    }
    directoryIds.clear();
    unreachableNodeIds.clear();
    responses.forEach(
        (nodeId, response) -> {
          waiter.waitUntilDone(response);
          if (response.isCompletedExceptionally()) {
            unreachableNodeIds.add(nodeId);
          } else {
            directoryIds.put(nodeId, response.join().directoryId());
          }
        });
  }

  /** Nodes of older releases are absent from the result. */
  private ReplicaInventory collectInventory() {
    Map<Integer, CompletableFuture<Optional<ReplicaList>>> responses = new TreeMap<>();
    directoryIds.keySet().forEach(nodeId -> responses.put(nodeId, requests.listReplicas(nodeId)));
    ReplicaInventory inventory = new ReplicaInventory();
    responses.forEach(
        (nodeId, response) ->
            awaitResult(response).ifPresent(list -> inventory.addNode(nodeId, list.replicas())));
    return inventory;
  }

  private void requireUpgradedNodes() throws IOException {
    ReplicaInventory inventory = collectInventory();
    List<Integer> olderIds =
        directoryIds.keySet().stream().filter(nodeId -> !inventory.hasNode(nodeId)).toList();
    if (!olderIds.isEmpty()) {
      throw new IOException(
          "Nodes %s cannot list their replicas. Upgrade them to this release and repeat"
              .formatted(olderIds));
    }
  }

  /** Returns all survivors of the groups whose most up-to-date survivor has no majority. */
  private List<Survivor> findSurvivors(ReplicaInventory inventory) {
    List<Integer> groupIds =
        listGroupIds(
            askReplicas(inventory, inventory.getGroupIds(), inventory::listBestSurvivors, false));
    List<Survivor> survivors = askReplicas(inventory, groupIds, inventory::listSurvivors, false);
    List<StoredReplica> superseded = findSupersededReplicas(inventory, groupIds);
    return survivors.stream()
        .map(
            survivor ->
                containsReplica(superseded, survivor.groupId(), survivor.nodeId())
                    ? new Survivor(
                        survivor.groupId(),
                        survivor.nodeId(),
                        survivor.lastIndex(),
                        survivor.lostNodeIds(),
                        LogState.SUPERSEDED)
                    : survivor)
        .toList();
  }

  /** Omits a group if its remaining survivor's outdated membership would prevent its recovery. */
  private List<StoredReplica> findSupersededReplicas(
      ReplicaInventory inventory, List<Integer> groupIds) {
    List<StoredReplica> replicas =
        groupIds.stream()
            .flatMap(groupId -> inventory.listSupersededSurvivors(groupId).stream())
            .toList();
    if (replicas.isEmpty()) {
      return replicas;
    }
    List<Integer> recoverableIds =
        listGroupIds(
            askReplicas(
                inventory,
                groupIds,
                groupId ->
                    inventory.listSurvivors(groupId).stream()
                        .filter(replica -> !replicas.contains(replica))
                        .limit(1)
                        .toList(),
                false));
    return replicas.stream().filter(replica -> recoverableIds.contains(replica.groupId())).toList();
  }

  private static boolean containsReplica(List<StoredReplica> replicas, int groupId, int nodeId) {
    return replicas.stream()
        .anyMatch(replica -> replica.groupId() == groupId && replica.nodeId() == nodeId);
  }

  private static List<Integer> listGroupIds(List<Survivor> survivors) {
    return survivors.stream().map(Survivor::groupId).distinct().toList();
  }

  /** Returns those of the selected replicas that have no majority without their lost voters. */
  private List<Survivor> askReplicas(
      ReplicaInventory inventory,
      List<Integer> groupIds,
      IntFunction<List<StoredReplica>> selectReplicas,
      boolean apply) {
    Map<Integer, Map<Integer, Map<Integer, Long>>> groupsByNodeId = new TreeMap<>();
    for (int groupId : groupIds) {
      Map<Integer, Long> generations = new TreeMap<>();
      // This run, or an interrupted one, may have archived a voter of a group that it recovers.
      if (apply || unlocatedGroupIds.contains(groupId)) {
        inventory
            .getReplicas(groupId)
            .forEach(replica -> generations.put(replica.nodeId(), replica.generation()));
      }
      for (StoredReplica replica : selectReplicas.apply(groupId)) {
        groupsByNodeId
            .computeIfAbsent(replica.nodeId(), unused -> new TreeMap<>())
            .put(groupId, generations);
      }
    }
    List<Survivor> survivors = new ArrayList<>();
    for (int nodeId : directoryIds.keySet()) {
      Map<Integer, Map<Integer, Long>> groups =
          inventory.hasNode(nodeId) ? groupsByNodeId.getOrDefault(nodeId, Map.of()) : null;
      for (GroupWithoutMajority group :
          awaitResult(requests.recoverGroups(nodeId, directoryIds, groups, apply))) {
        boolean isIncomplete =
            inventory.getReplicas(group.groupId()).stream()
                .anyMatch(replica -> replica.nodeId() == nodeId && replica.incomplete());
        survivors.add(
            new Survivor(
                group.groupId(),
                nodeId,
                group.lastIndex(),
                group.lostNodeIds(),
                isIncomplete ? LogState.INCOMPLETE : LogState.COMPLETE));
      }
    }
    return survivors;
  }

  /** Recovers the groups for which no node is missing. */
  private void recoverGroups(List<Survivor> candidates) throws IOException {
    ReplicaInventory inventory = collectInventory();
    ClusterMetadata metadata = readMetadata(inventory);
    missingNodeIds.clear();
    for (int groupId : listGroupIds(candidates)) {
      Set<Integer> nodeIds = findMissingNodes(inventory, metadata, groupId);
      if (!nodeIds.isEmpty()) {
        missingNodeIds.put(groupId, nodeIds);
      }
    }
    List<Survivor> survivors = omitWaitingGroups(candidates);
    startedSurvivors.addAll(survivors);
    List<Integer> groupIds = listGroupIds(survivors);
    // Only once, since each replica that the new leader rebuilds is incomplete for a while too.
    findSupersededReplicas(inventory, groupIds).forEach(this::archiveReplica);
    overrideMemberships(groupIds);
  }

  /**
   * Returns a group's voters and learners that have not answered. Each may have applied entries
   * that the best known survivor lacks, and would halt at the recovered log's conflicting ones.
   */
  private Set<Integer> findMissingNodes(
      ReplicaInventory inventory, ClusterMetadata metadata, int groupId) {
    Set<Integer> nodeIds = new TreeSet<>(inventory.getMemberIds(groupId));
    PartitionMetadata partition = metadata.getPartition(groupId);
    if (partition != null) {
      nodeIds.addAll(Ints.asList(partition.replicaNodeIds()));
    }
    if (!GroupIds.isPartition(groupId)) {
      nodeIds.addAll(controllerIds);
      // A controller that was removed from `controllers` has stopped permanently.
      nodeIds.retainAll(unreachableNodeIds);
    }
    nodeIds.removeAll(directoryIds.keySet());
    return nodeIds;
  }

  private List<Survivor> omitWaitingGroups(List<Survivor> survivors) {
    return survivors.stream()
        .filter(survivor -> !missingNodeIds.containsKey(survivor.groupId()))
        .toList();
  }

  private void failIfNodesAreMissing() throws IOException {
    if (!missingNodeIds.isEmpty()) {
      throw new IOException(
          ("Groups %s wait for nodes %s, which did not answer and may have later entries."
                  + " Start every surviving node, and each lost one with an empty data directory,"
                  + " and repeat")
              .formatted(
                  missingNodeIds.keySet(),
                  missingNodeIds.values().stream()
                      .flatMap(Set::stream)
                      .distinct()
                      .sorted()
                      .toList()));
    }
  }

  /** Repeats the request, because its effect is in memory until a new leader commits it. */
  private void overrideMemberships(List<Integer> initialGroupIds) throws IOException {
    List<Integer> groupIds = initialGroupIds;
    for (int attemptCount = 0; !groupIds.isEmpty(); attemptCount++) {
      waitForAttempt(attemptCount, "Some groups have no leader");
      ReplicaInventory inventory = collectInventory();
      groupIds =
          listGroupIds(
              omitWaitingGroups(
                  askReplicas(
                      inventory, groupIds, groupId -> selectNewVoters(inventory, groupId), true)));
    }
  }

  /** Adds only one substitute per group, since two could each form a majority with other voters. */
  private List<StoredReplica> selectNewVoters(ReplicaInventory inventory, int groupId) {
    List<StoredReplica> replicas = new ArrayList<>(inventory.listBestSurvivors(groupId));
    StoredReplica substitute = inventory.findSubstituteLeader(groupId).orElse(null);
    if (substitute != null
        && substituteNodeIds.computeIfAbsent(groupId, unused -> substitute.nodeId())
            == substitute.nodeId()) {
      replicas.add(substitute);
    }
    return replicas;
  }

  private void archiveReplica(StoredReplica replica) {
    Map<Integer, Long> generations =
        Map.of(replica.nodeId(), RecoverListedGroups.ARCHIVED_GENERATION);
    awaitResult(
        requests.recoverGroups(
            replica.nodeId(), directoryIds, Map.of(replica.groupId(), generations), true));
  }

  /** Returns those of {@code candidates} for which every placed broker holds an empty learner. */
  private List<AffectedPartition> confirmLosses(List<AffectedPartition> candidates)
      throws IOException {
    Set<Integer> groupIds =
        candidates.stream().map(AffectedPartition::groupId).collect(Collectors.toSet());
    for (int attemptCount = 0; ; attemptCount++) {
      waitForAttempt(attemptCount, "Some brokers do not follow the metadata");
      PartitionFindings partitions = examinePartitions();
      List<AffectedPartition> lost =
          partitions.listLostPartitions().stream()
              .filter(partition -> groupIds.contains(partition.groupId()))
              .toList();
      if (lost.stream().allMatch(partition -> partitions.isOnAllBrokers(partition.groupId()))) {
        return lost;
      }
    }
  }

  private PartitionFindings examinePartitions() {
    ReplicaInventory inventory = collectInventory();
    return new PartitionFindings(readMetadata(inventory), inventory);
  }

  /**
   * Prefers a controller's log. The client's metadata lacks the topics that it may not describe,
   * and a restarted survivor publishes only its last checkpoint.
   */
  private ClusterMetadata readMetadata(ReplicaInventory inventory) {
    List<StoredReplica> metadataLogs = inventory.listSurvivors(GroupIds.METADATA);
    return awaitResult(
        metadataLogs.isEmpty()
            ? requests.copyMetadata()
            : requests.getLoggedMetadata(metadataLogs.get(0).nodeId()));
  }

  private void recreatePartitions(List<AffectedPartition> partitions) {
    awaitResult(
        admin.performOperationAsync(
            new RecreatePartitions(partitions.stream().map(AffectedPartition::groupId).toList())));
  }

  private void waitForAttempt(int attemptCount, String problem) throws IOException {
    if (attemptCount > TIMEOUT.dividedBy(RETRY_INTERVAL)) {
      throw new IOException(
          "%s after %d s. Start every surviving node and repeat"
              .formatted(problem, TIMEOUT.toSeconds()));
    }
    if (attemptCount > 0) {
      waiter.waitFor(RETRY_INTERVAL);
    }
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    waiter.waitUntilDone(future);
    try {
      return future.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }
}
