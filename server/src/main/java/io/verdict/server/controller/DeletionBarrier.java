package io.verdict.server.controller;

import io.verdict.protocol.cluster.RequestTable;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.DeletionsMarked;
import io.verdict.protocol.message.CoordinatorMessage.MarkDeletions;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Versions;
import io.verdict.server.runtime.LoopContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/**
 * Delays the response to a topic's deletion until every shard has logged which Kafka transactions
 * lost records to it. A commit that follows the response is then refused, even by a leader whose
 * metadata lags. The deletion itself does not wait.
 *
 * <p>One round of requests is in flight, and covers all deletions that preceded its start.
 */
final class DeletionBarrier {
  private final LoopContext context;
  private final ClusterMetadata metadata;

  /** Keyed by request id. */
  private final RequestTable<Long, Long> requests;

  private Map<UUID, Waiter> coveredWaiters = new LinkedHashMap<>();
  private Map<UUID, Waiter> laterWaiters = new LinkedHashMap<>();

  private record Waiter(long deadlineNanos, Runnable responder) {}

  /** The {@code metadata} must contain a deletion by the time that its response is added. */
  DeletionBarrier(LoopContext context, ClusterMetadata metadata) {
    this.context = context;
    this.metadata = metadata;
    requests = RequestTable.createForLeaders(context.loop(), context.cluster());
    context
        .dispatcher()
        .register(DeletionsMarked.class, (connection, response) -> handleResponse(response));
  }

  /** Drops {@code responder} at {@code deadlineNanos}, when its client reports a timeout. */
  void addResponse(UUID adminRequestId, long deadlineNanos, Runnable responder) {
    if (metadata.getClusterVersion() < Versions.V3) {
      responder.run();
      return;
    }
    (coveredWaiters.containsKey(adminRequestId) ? coveredWaiters : laterWaiters)
        .put(adminRequestId, new Waiter(deadlineNanos, responder));
    startRoundIfIdle();
  }

  void expireWaiters() {
    long nowNanos = context.loop().getMonotonicNanos();
    coveredWaiters.values().removeIf(waiter -> waiter.deadlineNanos() <= nowNanos);
    laterWaiters.values().removeIf(waiter -> waiter.deadlineNanos() <= nowNanos);
    startRoundIfIdle();
  }

  private void startRoundIfIdle() {
    if (!coveredWaiters.isEmpty()) {
      return;
    }
    requests.removeRequests(requestId -> true);
    if (laterWaiters.isEmpty()) {
      return;
    }
    coveredWaiters = laterWaiters;
    laterWaiters = new LinkedHashMap<>();
    int[] liveGroupIds =
        metadata.getPartitions().stream().mapToInt(PartitionMetadata::groupId).sorted().toArray();
    int shardCount = Objects.requireNonNull(context.cluster().getDescription()).shardCount();
    for (int shard = 0; shard < shardCount; shard++) {
      long requestId = context.loop().getRandom().nextLong();
      requests.addRequest(
          requestId,
          GroupIds.getShardGroupId(shard),
          new MarkDeletions(requestId, shard, metadata.getNextGroupId(), liveGroupIds),
          requestId);
    }
  }

  private void handleResponse(DeletionsMarked response) {
    if (requests.completeRequest(response.requestId(), response.error()) != null
        && requests.getRequests().isEmpty()) {
      coveredWaiters.values().forEach(waiter -> waiter.responder().run());
      coveredWaiters.clear();
      startRoundIfIdle();
    }
  }
}
