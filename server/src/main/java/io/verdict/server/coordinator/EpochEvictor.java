package io.verdict.server.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.FindIdleProducers;
import io.verdict.protocol.message.CoordinatorMessage.IdleProducers;
import io.verdict.protocol.message.CoordinatorMessage.RefreshProducer;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard's heap bounded by closing epochs, which moves them to the store: those that are
 * idle on every shard, and the largest ones if outcomes use too much memory. Closing an epoch is
 * always safe; a live producer reopens.
 */
final class EpochEvictor {
  private static final long SCAN_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final int MAX_CANDIDATES_PER_SCAN = 10_000;
  private static final long MAX_OUTCOME_HEAP_BYTES = 128L << 20;

  /** A refresh is logged only after this fraction of the idle timeout. */
  private static final int RENEWALS_PER_TIMEOUT = 4;

  private final ShardState state;
  private final LeaderLog log;
  private final ClusterView cluster;
  private final EventLoop loop;
  private final long idleTimeoutMillis;
  private final LongHashSet renewingProducerIds = new LongHashSet();
  private @Nullable IdleQuery query;
  private long nextScanNanos;

  /** Locally idle epochs, those of them that no shard has seen in use, and the shards to answer. */
  private record IdleQuery(
      long requestId,
      List<ProducerEpoch> candidates,
      Set<Long> idleProducerIds,
      BitSet pendingShards) {}

  EpochEvictor(
      ShardState state,
      LeaderLog log,
      ClusterView cluster,
      EventLoop loop,
      CoordinatorConfig config) {
    this.state = state;
    this.log = log;
    this.cluster = cluster;
    this.loop = loop;
    this.idleTimeoutMillis = config.producerIdleTimeout().toMillis();
  }

  void onTick() {
    if (loop.getMonotonicNanos() >= nextScanNanos && log.getResolutionError() == ErrorCode.NONE) {
      nextScanNanos = loop.getMonotonicNanos() + SCAN_INTERVAL_NANOS;
      closeLargestEpochs();
      startIdleQuery();
    }
  }

  void refreshProducer(RefreshProducer message) {
    ProducerEpoch epoch = state.getOpenEpoch(message.producerId(), message.epoch());
    if (epoch != null
        && state.isHomeShard(message.producerId())
        && getIdleMillis(epoch) >= idleTimeoutMillis / RENEWALS_PER_TIMEOUT) {
      renewProducer(message.producerId());
    }
  }

  void findIdleProducers(Connection connection, FindIdleProducers message) {
    long[] idleProducerIds =
        Arrays.stream(message.producerIds())
            .filter(
                producerId -> {
                  ProducerEpoch epoch = state.getOpenEpoch(producerId);
                  return epoch == null || isIdle(epoch);
                })
            .toArray();
    connection.send(
        new IdleProducers(
            message.shard(), message.homeShard(), message.requestId(), idleProducerIds));
  }

  void handleIdleProducers(IdleProducers message) {
    if (query != null && query.requestId() == message.requestId()) {
      query.idleProducerIds().retainAll(createSet(message.producerIds()));
      recordAnswer(query, message.shard());
    }
  }

  /** Replaces any query in progress, whose messages may have been lost. */
  private void startIdleQuery() {
    query = null;
    List<ProducerEpoch> candidates = new ArrayList<>();
    for (ProducerEpoch epoch : state.getOpenEpochs()) {
      if (isIdle(epoch)
          && state.isHomeShard(epoch.getProducerId())
          && candidates.size() < MAX_CANDIDATES_PER_SCAN) {
        candidates.add(epoch);
      }
    }
    if (candidates.isEmpty()) {
      return;
    }
    long[] producerIds = candidates.stream().mapToLong(ProducerEpoch::getProducerId).toArray();
    query =
        new IdleQuery(
            loop.getRandom().nextLong(), candidates, createSet(producerIds), new BitSet());
    query.pendingShards().set(0, state.getShardCount());
    for (int shard = 0; shard < state.getShardCount(); shard++) {
      if (shard != state.getShard()) {
        cluster.sendToLeader(
            GroupIds.getShardGroupId(shard),
            new FindIdleProducers(shard, state.getShard(), query.requestId(), producerIds));
      }
    }
    recordAnswer(query, state.getShard());
  }

  private void recordAnswer(IdleQuery answered, int shard) {
    answered.pendingShards().clear(shard);
    if (!answered.pendingShards().isEmpty()) {
      return;
    }
    query = null;
    for (ProducerEpoch epoch : answered.candidates()) {
      if (answered.idleProducerIds().contains(epoch.getProducerId()) && isIdle(epoch)) {
        log.closeEpoch(epoch);
      } else {
        renewProducer(epoch.getProducerId());
      }
    }
  }

  private void closeLargestEpochs() {
    long heapBytes = 0;
    for (ProducerEpoch epoch : state.getOpenEpochs()) {
      heapBytes += epoch.estimateOutcomeHeapBytes();
    }
    if (heapBytes <= MAX_OUTCOME_HEAP_BYTES) {
      return;
    }
    List<ProducerEpoch> epochs = new ArrayList<>(state.getOpenEpochs());
    epochs.sort(Comparator.comparingLong(ProducerEpoch::estimateOutcomeHeapBytes).reversed());
    for (int index = 0; heapBytes > MAX_OUTCOME_HEAP_BYTES; index++) {
      heapBytes -= epochs.get(index).estimateOutcomeHeapBytes();
      log.closeEpoch(epochs.get(index));
    }
  }

  private void renewProducer(long producerId) {
    if (renewingProducerIds.add(producerId)) {
      log.appendRecord(
          new StateRecord.RenewProducer(producerId),
          index -> renewingProducerIds.remove(producerId));
    }
  }

  private boolean isIdle(ProducerEpoch epoch) {
    return getIdleMillis(epoch) >= idleTimeoutMillis;
  }

  private long getIdleMillis(ProducerEpoch epoch) {
    return state.getLogTimeMillis() - epoch.getLastActivityMillis();
  }

  private static Set<Long> createSet(long[] values) {
    Set<Long> set = new HashSet<>();
    Arrays.stream(values).forEach(set::add);
    return set;
  }
}
