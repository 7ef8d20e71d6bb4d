package io.verdict.server.node;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.LatencyHistogram;
import io.verdict.protocol.message.NodeMessage.ClientRate;
import io.verdict.protocol.message.NodeMessage.ClientTraffic;
import io.verdict.protocol.message.NodeMessage.GetClientTraffic;
import io.verdict.protocol.message.NodeMessage.GetNodeStatus;
import io.verdict.protocol.message.NodeMessage.GetWallClock;
import io.verdict.protocol.message.NodeMessage.NodeStatus;
import io.verdict.protocol.message.NodeMessage.WallClockReport;
import io.verdict.protocol.message.TraceMessage;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.trace.Tracer;
import io.verdict.server.raft.core.RaftHost.LeaderCounts;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.LoopMetrics;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Answers, on one event loop, the requests that concern all the loops of the node. */
record NodeRequests(
    LoopContext context, LoopQueries loops, LongSupplier cpuNanos, BooleanSupplier isWarmingUp) {

  void registerHandlers() {
    context.dispatcher().register(GetNodeStatus.class, this::reportStatus);
    context.dispatcher().register(GetClientTraffic.class, this::reportTraffic);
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
                        loops.getMetrics().stream().map(LoopMetrics::commitLatency).toList()),
                    isWarmingUp.getAsBoolean())));
  }

  private void reportTraffic(Connection connection, GetClientTraffic request) {
    loops.collectResults(
        loop ->
            loop.context().metrics().traffic().listRates(loop.context().loop().getMonotonicNanos()),
        rates ->
            connection.send(
                new ClientTraffic(
                    request.requestId(),
                    ErrorCode.NONE,
                    ClientRate.selectHeaviest(
                        rates.stream().flatMap(List::stream).toList(),
                        ClientTraffic.MAX_CLIENT_COUNT))));
  }
}
