package io.verdict.server.node;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.LatencyHistogram;
import io.verdict.protocol.message.NodeMessage.GetNodeStatus;
import io.verdict.protocol.message.NodeMessage.GetWallClock;
import io.verdict.protocol.message.NodeMessage.ListReplicas;
import io.verdict.protocol.message.NodeMessage.NodeStatus;
import io.verdict.protocol.message.NodeMessage.RecoverGroups;
import io.verdict.protocol.message.NodeMessage.RecoverListedGroups;
import io.verdict.protocol.message.NodeMessage.RecoveryReport;
import io.verdict.protocol.message.NodeMessage.ReplicaList;
import io.verdict.protocol.message.NodeMessage.StoredReplica;
import io.verdict.protocol.message.NodeMessage.WallClockReport;
import io.verdict.protocol.message.TraceMessage;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.trace.Tracer;
import io.verdict.server.partition.Broker;
import io.verdict.server.raft.core.RaftHost.LeaderCounts;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.LoopMetrics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Answers, on one event loop, the requests that concern all the loops of the node. */
record NodeRequests(LoopContext context, LoopQueries loops, LongSupplier cpuNanos) {
  private static final long STARTUP_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private record LoopReplicas(long metadataVersion, List<StoredReplica> replicas) {}

  void registerHandlers() {
    context.dispatcher().register(GetNodeStatus.class, this::reportStatus);
    context
        .dispatcher()
        .register(
            RecoverGroups.class, (connection, request) -> recoverGroups(connection, request, null));
    context.dispatcher().register(RecoverListedGroups.class, this::recoverListedGroups);
    context.dispatcher().register(ListReplicas.class, this::listReplicas);
    context
        .dispatcher()
        .register(
            GetWallClock.class,
            (connection, request) ->
                connection.send(new WallClockReport(context.loop().getWallClockMillis())));
    context.dispatcher().register(TraceMessage.TakeTrace.class, Tracer::answerRequest);
  }

  private void reportStatus(Connection connection, GetNodeStatus request) {
    NodeIdentity identity = context.identity();
    loops.collectResults(
        loop -> loop.raft().countLeaders(),
        counts ->
            connection.send(
                new NodeStatus(
                    request.requestId(),
                    identity.nodeId(),
                    identity.directoryId(),
                    identity.incarnationId(),
                    context.loopCount(),
                    cpuNanos.getAsLong(),
                    counts.stream().mapToInt(LeaderCounts::servingCount).sum(),
                    counts.stream().mapToInt(LeaderCounts::underReplicatedCount).sum(),
                    LatencyHistogram.sumBucketCounts(
                        loops.getMetrics().stream().map(LoopMetrics::commitLatency).toList()))));
  }

  private void listReplicas(Connection connection, ListReplicas request) {
    if (loops.loops().get().isEmpty()) {
      // Another loop is still opening its replicas, and a partial list would deny them.
      context.loop().schedule(STARTUP_POLL_NANOS, () -> listReplicas(connection, request));
      return;
    }
    loops.collectResults(
        loop ->
            new LoopReplicas(
                loop.context().cluster().getMetadata().getVersion(),
                loop.raft().describeReplicas()),
        results ->
            connection.send(
                new ReplicaList(
                    request.requestId(),
                    ErrorCode.NONE,
                    results.stream().mapToLong(LoopReplicas::metadataVersion).max().orElseThrow(),
                    results.stream().flatMap(result -> result.replicas().stream()).toList())));
  }

  private void recoverListedGroups(Connection connection, RecoverListedGroups listed) {
    for (NodeLoop loop : loops.loops().get()) {
      Broker broker = loop.broker();
      if (broker != null && listed.request().apply()) {
        broker.getLoop().execute(() -> broker.archiveIncompleteReplicas(listed));
      }
    }
    recoverGroups(connection, listed.request(), listed.generationsByGroupId());
  }

  private void recoverGroups(
      Connection connection,
      RecoverGroups request,
      @Nullable Map<Integer, Map<Integer, Long>> generationsByGroupId) {
    loops.collectResults(
        loop ->
            loop.raft()
                .recoverGroups(request.directoryIds(), generationsByGroupId, request.apply()),
        groups ->
            connection.send(
                new RecoveryReport(
                    request.requestId(),
                    ErrorCode.NONE,
                    groups.stream().flatMap(List::stream).toList())));
  }
}
