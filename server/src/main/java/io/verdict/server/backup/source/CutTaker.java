package io.verdict.server.backup.source;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BackupMessage;
import io.verdict.protocol.message.BackupMessage.Cut;
import io.verdict.protocol.message.BackupMessage.GetLogEnds;
import io.verdict.protocol.message.BackupMessage.GroupCut;
import io.verdict.protocol.message.BackupMessage.HoldShard;
import io.verdict.protocol.message.BackupMessage.LeaderRun;
import io.verdict.protocol.message.BackupMessage.LogBounds;
import io.verdict.protocol.message.BackupMessage.LogEnds;
import io.verdict.protocol.message.BackupMessage.ReleaseShard;
import io.verdict.protocol.message.BackupMessage.Response;
import io.verdict.protocol.message.BackupMessage.ShardHeld;
import io.verdict.protocol.message.BackupMessage.ShardReleased;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.BackupTiming;
import io.verdict.server.backup.call.BackupCalls;
import io.verdict.server.backup.call.BackupException;
import io.verdict.server.backup.call.Steps;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Takes one cut, on a controller. The order of the steps makes it consistent:
 *
 * <ol>
 *   <li>Each partition reports its lower index. The entries up to it precede the hold, so their
 *       markers, compacted records and group offsets depend only on decisions inside the cut.
 *   <li>All shards are held at one instant, and report their ends.
 *   <li>The metadata is read linearizably. It names every partition and leader epoch that those
 *       decisions have used.
 *   <li>Each partition reports its upper index, in at least that epoch. A commit follows its
 *       writes, so they are all included.
 * </ol>
 */
final class CutTaker {
  private static final int MAX_NAMED_PARTITION_COUNT = 5;

  private final EventLoop loop;
  private final ClusterClient cluster;
  private final BackupCalls calls;
  private final BackupTiming timing;
  private final int shardCount;
  private final Map<Integer, LogBounds> lowerBounds = new HashMap<>();
  private final Map<Integer, LogBounds> upperBounds = new HashMap<>();
  private final Map<Integer, GroupCut> groups = new TreeMap<>();
  private final Map<Integer, List<LeaderRun>> leaderRunsByGroupId = new TreeMap<>();
  private final long[] lossIds;
  private long wallClockMillis;
  private long holdNanos;
  private int sealedShardCount;

  CutTaker(EventLoop loop, ClusterClient cluster, BackupCalls calls) {
    this.loop = loop;
    this.cluster = cluster;
    this.calls = calls;
    timing = new BackupTiming(cluster.getTiming());
    shardCount = requireNonNull(cluster.getDescription()).shardCount();
    lossIds = new long[shardCount];
  }

  /** Returns for how long the shards may have been held. */
  long getHoldNanos() {
    return holdNanos;
  }

  /** The result has no request id. */
  CompletableFuture<Cut> takeCut(long generationId) {
    return collectBounds(lowerBounds, /* awaitsDeferredCommits= */ false)
        .thenCompose(unused -> measureRoundTrip())
        .thenCompose(this::holdShards)
        .thenCompose(unused -> confirmMetadata())
        .thenCompose(unused -> collectBounds(upperBounds, /* awaitsDeferredCommits= */ true))
        .thenApply(unused -> createCut(generationId));
  }

  /** It also keeps a cut from holding any shard while another has no leader. */
  private CompletableFuture<Long> measureRoundTrip() {
    long startNanos = loop.getMonotonicNanos();
    return runForShards(
            shard -> callShard(shard, id -> new HoldShard(id, shard, 0, 0), ShardHeld.class))
        .thenApply(unused -> loop.getMonotonicNanos() - startNanos);
  }

  private CompletableFuture<Void> holdShards(long roundTripNanos) {
    long holdId = loop.getRandom().nextLong();
    long timeoutNanos = timing.getHoldTimeoutNanos(roundTripNanos);
    long startNanos = loop.getMonotonicNanos();
    wallClockMillis = loop.getWallClockMillis();
    holdNanos = timeoutNanos;
    return runForShards(
            shard ->
                callShard(
                    shard, id -> new HoldShard(id, shard, holdId, timeoutNanos), ShardHeld.class))
        .thenCompose(
            unused -> {
              holdNanos = Math.min(timeoutNanos, loop.getMonotonicNanos() - startNanos);
              return runForShards(shard -> releaseShard(shard, holdId));
            });
  }

  private CompletableFuture<Void> releaseShard(int shard, long holdId) {
    int groupId = GroupIds.getShardGroupId(shard);
    int nodeId = cluster.getLeaderId(groupId);
    return callShard(shard, id -> new ReleaseShard(id, shard, holdId), ShardReleased.class)
        .thenAccept(
            end -> {
              lossIds[shard] = end.lossId();
              sealedShardCount += end.isSealed() ? 1 : 0;
              if (!end.leaderRuns().isEmpty()) {
                leaderRunsByGroupId.put(groupId, end.leaderRuns());
              }
              groups.put(
                  groupId,
                  new GroupCut(
                      groupId,
                      nodeId,
                      end.baseIndex(),
                      end.index(),
                      end.index(),
                      end.logTimeMillis()));
            });
  }

  private CompletableFuture<Void> runForShards(Function<Integer, CompletableFuture<?>> action) {
    return Steps.runForEach(IntStream.range(0, shardCount).boxed().toList(), shardCount, action);
  }

  private <T extends Response> CompletableFuture<T> callShard(
      int shard, LongFunction<BackupMessage> createRequest, Class<T> responseType) {
    int groupId = GroupIds.getShardGroupId(shard);
    int nodeId = cluster.getLeaderId(groupId);
    return calls.sendRequest(
        cluster.getConnection(nodeId, groupId),
        nodeId,
        timing.getLeaderTimeoutNanos(),
        createRequest,
        responseType);
  }

  private CompletableFuture<Void> confirmMetadata() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    cluster.confirmMetadata(
        isConfirmed -> {
          if (isConfirmed) {
            result.complete(null);
          } else {
            result.completeExceptionally(
                new BackupException(ErrorCode.NO_QUORUM, "The metadata log has no quorum"));
          }
        });
    return result;
  }

  /** Ends in a state in which {@code bounds} has every partition of the current metadata. */
  private CompletableFuture<Void> collectBounds(
      Map<Integer, LogBounds> bounds, boolean awaitsDeferredCommits) {
    long deadlineNanos = loop.getMonotonicNanos() + timing.getCollectionTimeoutNanos();
    return requestBounds(bounds, awaitsDeferredCommits)
        .thenCompose(
            unused ->
                Steps.repeatWhile(
                    () -> !listMissingPartitions(bounds).isEmpty(),
                    () ->
                        loop.getMonotonicNanos() > deadlineNanos
                            ? CompletableFuture.failedFuture(describeMissingPartitions(bounds))
                            : Steps.completeAfter(loop, timing.getRetryDelayNanos())
                                .thenCompose(
                                    elapsed -> requestBounds(bounds, awaitsDeferredCommits))));
  }

  private CompletableFuture<Void> requestBounds(
      Map<Integer, LogBounds> bounds, boolean awaitsDeferredCommits) {
    Map<Connection, Map<Integer, Integer>> epochsByConnection = new LinkedHashMap<>();
    for (PartitionMetadata partition : listMissingPartitions(bounds)) {
      Connection connection = cluster.getConnection(partition.leaderId(), partition.groupId());
      if (connection != null && connection.isOpen()) {
        epochsByConnection
            .computeIfAbsent(connection, unused -> new LinkedHashMap<>())
            .put(partition.groupId(), partition.leaderEpoch());
      }
    }

    return Steps.runForEach(
        epochsByConnection.entrySet(),
        Integer.MAX_VALUE,
        request ->
            calls
                .sendRequest(
                    request.getKey(),
                    requireNonNull(request.getKey().getPeer().node()).nodeId(),
                    timing.getLeaderTimeoutNanos(),
                    id -> new GetLogEnds(id, request.getValue(), awaitsDeferredCommits, isFinal()),
                    LogEnds.class)
                .exceptionally(failure -> new LogEnds(0, List.of()))
                .thenAccept(ends -> ends.logs().forEach(log -> bounds.put(log.groupId(), log))));
  }

  /** No entry of a partition can depend on a decision after the seals. */
  private boolean isFinal() {
    return sealedShardCount == shardCount;
  }

  private List<PartitionMetadata> listMissingPartitions(Map<Integer, LogBounds> bounds) {
    return cluster.getMetadata().getPartitions().stream()
        .filter(partition -> !bounds.containsKey(partition.groupId()))
        .toList();
  }

  private BackupException describeMissingPartitions(Map<Integer, LogBounds> bounds) {
    List<PartitionMetadata> missing = listMissingPartitions(bounds);
    List<String> names =
        missing.stream()
            .limit(MAX_NAMED_PARTITION_COUNT)
            .map(
                partition ->
                    requireNonNull(cluster.getMetadata().getTopic(partition.topicId())).name()
                        + "-"
                        + partition.partitionIndex())
            .toList();
    return new BackupException(
        ErrorCode.NO_QUORUM,
        "%d partitions have no serving leader, such as %s".formatted(missing.size(), names));
  }

  private Cut createCut(long generationId) {
    ClusterMetadata metadata = cluster.getMetadata();
    groups.put(
        GroupIds.METADATA,
        new GroupCut(
            GroupIds.METADATA,
            cluster.getLeaderId(GroupIds.METADATA),
            0,
            metadata.getVersion(),
            metadata.getVersion(),
            0));
    for (PartitionMetadata partition : metadata.getPartitions()) {
      int groupId = partition.groupId();
      LogBounds upper = requireNonNull(upperBounds.get(groupId));
      LogBounds lower =
          isFinal()
              ? upper
              : lowerBounds.getOrDefault(groupId, new LogBounds(groupId, upper.nodeId(), 0, 0));
      groups.put(
          groupId,
          new GroupCut(
              groupId,
              upper.nodeId(),
              lower.baseIndex(),
              lower.appliedIndex(),
              upper.appliedIndex(),
              0));
    }

    Hasher history = Hashing.sha256().newHasher().putLong(generationId);
    Arrays.stream(lossIds).forEach(history::putLong);
    List<Integer> controllerIds =
        requireNonNull(cluster.getDescription()).controllers().stream()
            .map(ClusterDescription.Controller::nodeId)
            .sorted()
            .toList();
    return new Cut(
        0,
        generationId,
        history.hash().asLong(),
        isFinal(),
        wallClockMillis,
        controllerIds,
        List.copyOf(groups.values()),
        loop.getWallClockMillis(),
        leaderRunsByGroupId);
  }
}
