package io.verdict.server.node;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.LatencyHistogram;
import io.verdict.protocol.message.BrokerMessage.OpenTransaction;
import io.verdict.protocol.message.HealthMessage.BackupAge;
import io.verdict.protocol.message.HealthMessage.CallReport;
import io.verdict.protocol.message.HealthMessage.GetGroupStates;
import io.verdict.protocol.message.HealthMessage.GetNodeHealth;
import io.verdict.protocol.message.HealthMessage.GroupStates;
import io.verdict.protocol.message.HealthMessage.LedGroup;
import io.verdict.protocol.message.HealthMessage.NodeHealth;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.PartitionSummary;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.security.CertificateStatus;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.server.backup.source.PointTracker;
import io.verdict.server.controller.RackSpread;
import io.verdict.server.health.ReachabilityCheck;
import io.verdict.server.identity.ForeignNodes;
import io.verdict.server.partition.Broker;
import io.verdict.server.partition.Partition;
import io.verdict.server.raft.LogStore;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.LoopMetrics;
import io.verdict.server.security.MetadataFilter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reports what the node's event loops observe, for the health check. */
record HealthRequests(
    LoopQueries loops,
    LogStore logStore,
    ForeignNodes foreignNodes,
    Supplier<@Nullable CertificateStatus> certificateSource,
    PointTracker backups) {
  /** A younger transaction is ordinary work in progress. */
  private static final long MIN_BLOCKER_AGE_MILLIS = 1_000;

  private static final int MAX_BLOCKED_PARTITION_COUNT = 500;

  private record LoopHealth(
      int servedPartitionCount,
      List<Integer> relayedNodeIds,
      List<Impairment> impairments,
      List<OpenTransaction> blockers,
      boolean hasBroker) {}

  void registerHandlers() {
    LoopContext context = loops.context();
    ReachabilityCheck.registerResponder(context);
    context
        .dispatcher()
        .register(
            GetNodeHealth.class,
            (connection, request) ->
                loops.collectResults(
                    HealthRequests::observeLoop,
                    results -> reportHealth(connection, request, results)));
    context
        .dispatcher()
        .register(
            GetGroupStates.class,
            (connection, request) ->
                loops.collectResults(
                    loop -> loop.raft().listLedGroups(),
                    groups -> reportGroupStates(connection, request, groups)));
    context
        .dispatcher()
        .register(CallReport.class, (connection, report) -> addCalls(context.metrics(), report));
  }

  private void reportGroupStates(
      Connection connection, GetGroupStates request, List<List<LedGroup>> groupsByLoop) {
    LoopContext context = loops.context();
    ClusterMetadata metadata = context.cluster().getMetadata();
    ClusterDescription description = Objects.requireNonNull(context.cluster().getDescription());
    List<Integer> controllerIds =
        description.controllers().stream()
            .map(ClusterDescription.Controller::nodeId)
            .sorted()
            .toList();
    boolean isController = controllerIds.contains(context.identity().nodeId());
    MetadataFilter filter =
        new MetadataFilter(context.authorizer(), metadata, connection.getPeer().principal());
    connection.send(
        new GroupStates(
            request.requestId(),
            groupsByLoop.stream().flatMap(List::stream).toList(),
            controllerIds,
            metadata.getVersion(),
            isController
                ? metadata.getPartitions().stream().map(PartitionMetadata::groupId).toList()
                : null,
            isController
                ? (int)
                    metadata.getPartitions().stream()
                        .filter(new RackSpread(metadata)::usesTooFewRacks)
                        .count()
                : 0,
            foreignNodes.listNodeIds(),
            (int)
                IntStream.rangeClosed(0, description.shardCount())
                    .filter(groupId -> !context.cluster().hasQuorum(groupId))
                    .count(),
            isController
                ? PartitionSummary.countPartitions(
                    metadata, filter::isVisible, context.cluster()::hasQuorum)
                : null,
            metadata.getBrokers().stream()
                .filter(BrokerMetadata::draining)
                .map(BrokerMetadata::nodeId)
                .filter(nodeId -> hasReplicas(metadata, nodeId))
                .toList()));
  }

  private static boolean hasReplicas(ClusterMetadata metadata, int nodeId) {
    return metadata.getPartitions().stream()
        .anyMatch(partition -> Ints.contains(partition.replicaNodeIds(), nodeId));
  }

  private static void addCalls(LoopMetrics metrics, CallReport report) {
    if (metrics.callLatency().addCounts(report.latencyCounts(), report.totalNanos())) {
      long unknownCount =
          Longs.constrainToRange(report.unknownCount(), 0, LatencyHistogram.MAX_ADDED_COUNT);
      metrics.unknownCalls().add(unknownCount);
      metrics.refusedCalls().add(Longs.constrainToRange(report.refusedCount(), 0, unknownCount));
    }
  }

  private static LoopHealth observeLoop(NodeLoop loop) {
    int servedCount = 0;
    List<OpenTransaction> blockers = new ArrayList<>();
    Broker broker = loop.broker();
    for (Partition partition : broker == null ? List.<Partition>of() : broker.getPartitions()) {
      if (partition.isLeader()
          && Objects.requireNonNull(loop.raft().getReplica(partition.getGroupId())).hasQuorum()) {
        servedCount++;
        partition.listOpenTransactions(1).stream()
            .filter(oldest -> oldest.firstOffset() != OpenTransaction.DEFERRED)
            .filter(oldest -> oldest.ageMillis() >= MIN_BLOCKER_AGE_MILLIS)
            .forEach(blockers::add);
      }
    }
    return new LoopHealth(
        servedCount,
        loop.context().cluster().getRelayedNodeIds(),
        loop.raft().getControllerImpairments(),
        blockers,
        broker != null);
  }

  private void reportHealth(
      Connection connection, GetNodeHealth request, List<LoopHealth> results) {
    ErrorCode error =
        loops
            .context()
            .authorizer()
            .authorizeRequest(
                connection.getPeer().principal(),
                Operation.DESCRIBE,
                ResourceType.CLUSTER,
                ResourceType.CLUSTER_NAME);
    List<OpenTransaction> blockers =
        results.stream()
            .flatMap(loop -> loop.blockers.stream())
            .sorted(Comparator.comparingLong(OpenTransaction::ageMillis).reversed())
            .limit(MAX_BLOCKED_PARTITION_COUNT)
            .toList();
    List<LatencyHistogram> latencies =
        loops.getMetrics().stream().map(LoopMetrics::callLatency).toList();
    List<BackupAge> backupAges = backups.listAges(/* includesUrls= */ error == ErrorCode.NONE);
    connection.send(
        new NodeHealth(
            request.requestId(),
            logStore.isDiskFull(),
            results.stream().mapToInt(LoopHealth::servedPartitionCount).sum(),
            results.stream().flatMap(loop -> loop.relayedNodeIds.stream()).distinct().toList(),
            results.stream().flatMap(loop -> loop.impairments.stream()).toList(),
            error == ErrorCode.NONE ? blockers : null,
            new CallReport(
                LatencyHistogram.sumBucketCounts(latencies),
                latencies.stream().mapToLong(LatencyHistogram::getTotalNanos).sum(),
                loops.getMetrics().stream().mapToLong(loop -> loop.unknownCalls().sum()).sum(),
                loops.getMetrics().stream().mapToLong(loop -> loop.refusedCalls().sum()).sum()),
            error == ErrorCode.NONE ? certificateSource.get() : null,
            BackupAge.selectSummary(backupAges).orElse(null),
            loops.context().cluster().getMetadata().isFenced(),
            backupAges,
            results.stream().anyMatch(LoopHealth::hasBroker)));
  }
}
