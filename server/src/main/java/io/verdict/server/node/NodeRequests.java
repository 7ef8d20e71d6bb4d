package io.verdict.server.node;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.NodeMessage.GetNodeStatus;
import io.verdict.protocol.message.NodeMessage.NodeStatus;
import io.verdict.protocol.message.NodeMessage.RecoverGroups;
import io.verdict.protocol.message.NodeMessage.RecoveryReport;
import io.verdict.protocol.message.TraceMessage;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.trace.Tracer;
import io.verdict.server.raft.RaftHost.LeaderCounts;
import io.verdict.server.runtime.LatencyHistogram;
import io.verdict.server.runtime.LoopContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Answers, on one event loop, the requests that concern all the loops of the node. */
record NodeRequests(LoopContext context, Supplier<List<NodeLoop>> loops, LongSupplier cpuNanos) {
  void registerHandlers() {
    context.dispatcher().register(GetNodeStatus.class, this::reportStatus);
    context.dispatcher().register(RecoverGroups.class, this::recoverGroups);
    context.dispatcher().register(TraceMessage.TakeTrace.class, Tracer::answerRequest);
  }

  private void reportStatus(Connection connection, GetNodeStatus request) {
    NodeIdentity identity = context.identity();
    collectResults(
        loop -> loop.raft().countLeaders(),
        new ArrayList<>(),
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
                        loops.get().stream()
                            .map(loop -> loop.context().metrics().commitLatency())
                            .toList()))));
  }

  private void recoverGroups(Connection connection, RecoverGroups request) {
    collectResults(
        loop -> loop.raft().recoverGroups(request.directoryIds(), request.apply()),
        new ArrayList<>(),
        groups ->
            connection.send(
                new RecoveryReport(
                    request.requestId(),
                    ErrorCode.NONE,
                    groups.stream().flatMap(List::stream).toList())));
  }

  /** Runs {@code query} on each remaining loop in turn, then {@code callback} on this one. */
  private <T> void collectResults(
      Function<NodeLoop, T> query, List<T> results, Consumer<List<T>> callback) {
    if (results.size() == loops.get().size()) {
      context.loop().execute(() -> callback.accept(results));
      return;
    }
    NodeLoop next = loops.get().get(results.size());
    next.context()
        .loop()
        .execute(
            () -> {
              results.add(query.apply(next));
              collectResults(query, results, callback);
            });
  }
}
