package io.verdict.server.coordinator.epoch;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.FindIdleProducers;
import io.verdict.protocol.message.CoordinatorMessage.IdleProducers;
import io.verdict.protocol.message.CoordinatorMessage.RefreshProducer;
import io.verdict.protocol.message.CoordinatorMessage.TransactionRegistration;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.ShardMemory;
import io.verdict.server.coordinator.store.ShardStore;
import io.verdict.server.runtime.MemoryBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard's heap bounded by closing epochs, which moves them to the store: those that are
 * idle on every shard, and the largest ones if outcomes use too much memory. Closing an epoch
 * aborts its undecided transactions; a live producer reopens.
 *
 * <p>Near the limit of open epochs the idle timeout shrinks, so that single-use transactional ids
 * make room for new ones. That spares the epochs whose producer or open transaction this leader has
 * heard of, and those with a registered transaction.
 */
public final class EpochEvictor {
  private static final long SCAN_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final int MAX_CANDIDATES_PER_SCAN = 10_000;

  /** A refresh is logged only after this fraction of the idle timeout. */
  private static final int RENEWALS_PER_TIMEOUT = 4;

  /** The occupancy from which the idle timeout falls geometrically to its minimum at the limit. */
  private static final double PRESSURE_OCCUPANCY = 0.8;

  /** Outcomes keep one part in this many of their limit while the node's total is exhausted. */
  private static final int EXHAUSTED_OUTCOME_DIVISOR = 8;

  private static final long MIN_IDLE_TIMEOUT_MILLIS = 5_000;

  /** Within this time the partitions of every open transaction have asked a new leader about it. */
  private static final long DISCOVERY_NANOS = SECONDS.toNanos(10);

  /** Two refresh intervals of a native producer. */
  private static final long REFRESH_LIFETIME_MILLIS = 120_000;

  private final ShardState state;
  private final LegacyEpochs legacyEpochs;
  private final LeaderLog log;
  private final ClusterView cluster;
  private final EventLoop loop;
  private final long idleTimeoutMillis;
  private final LongHashSet renewingProducerIds = new LongHashSet();
  private @Nullable IdleQuery query;
  private final Map<Long, TransactionId> inquiredTransactions = new HashMap<>();
  private final Map<Long, Long> refreshMillisByProducerId = new HashMap<>();
  private final ShardMemory memory;
  private final MemoryBudget nodeBudget;
  private final long termStartNanos;
  private long lastBelowLimitNanos;
  private long reducedIdleTimeoutMillis = Long.MAX_VALUE;
  private long nextScanNanos;

  /** Locally idle epochs, those of them that no shard has seen in use, and the shards to answer. */
  private record IdleQuery(
      long requestId,
      List<ProducerEpoch> candidates,
      Set<Long> idleProducerIds,
      BitSet pendingShards) {}

  public EpochEvictor(
      ShardState state,
      ShardStore store,
      LeaderLog log,
      ClusterView cluster,
      EventLoop loop,
      CoordinatorConfig config) {
    this.state = state;
    this.legacyEpochs = new LegacyEpochs(state, store);
    this.log = log;
    this.cluster = cluster;
    this.loop = loop;
    this.memory = store.memory;
    this.nodeBudget = store.memory.openProducers();
    this.termStartNanos = loop.getActiveNanos();
    this.lastBelowLimitNanos = termStartNanos;
    this.idleTimeoutMillis = config.producerIdleTimeout().toMillis();
  }

  public void onTick() {
    if (loop.getMonotonicNanos() >= nextScanNanos && log.getResolutionError() == ErrorCode.NONE) {
      nextScanNanos = loop.getMonotonicNanos() + SCAN_INTERVAL_NANOS;
      inquiredTransactions.values().removeIf(id -> !state.isUndecided(id));
      refreshMillisByProducerId
          .values()
          .removeIf(millis -> state.getLogTimeMillis() - millis > REFRESH_LIFETIME_MILLIS);
      legacyEpochs.removeClosedEpochs();
      closeLargestEpochs();
      startIdleQuery();
    }
    if (state.getOpenEpochs().size() < memory.getMaxOpenProducers()) {
      lastBelowLimitNanos = loop.getActiveNanos();
    }
  }

  /**
   * Returns NONE if another epoch fits, and a retriable error while evictions may still make room.
   */
  ErrorCode getCapacityError() {
    if (state.getOpenEpochs().size() < memory.getMaxOpenProducers()) {
      return nodeBudget.isParentExhausted() ? ErrorCode.OVERLOADED : ErrorCode.NONE;
    }
    return loop.getActiveNanos() - lastBelowLimitNanos < 2 * DISCOVERY_NANOS
        ? ErrorCode.OVERLOADED
        : ErrorCode.LIMIT_EXCEEDED;
  }

  /** Keeps the epoch of an open transaction, which may have no producer attached. */
  public void recordInquiry(TransactionId id) {
    if (state.isUndecided(id)) {
      inquiredTransactions.put(id.producerId(), id);
      renewIfDue(id.producerId(), id.epoch());
    }
  }

  public void refreshProducer(RefreshProducer message) {
    if (state.getOpenEpoch(message.producerId(), message.epoch()) != null) {
      refreshMillisByProducerId.put(message.producerId(), state.getLogTimeMillis());
      renewIfDue(message.producerId(), message.epoch());
    }
  }

  private void renewIfDue(long producerId, int epochNumber) {
    ProducerEpoch epoch = state.getOpenEpoch(producerId, epochNumber);
    if (epoch != null
        && state.isHomeShard(producerId)
        && getIdleMillis(epoch) >= idleTimeoutMillis / RENEWALS_PER_TIMEOUT) {
      renewProducer(producerId);
    }
  }

  public void findIdleProducers(Connection connection, FindIdleProducers message) {
    updateReducedIdleTimeout();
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

  public void handleIdleProducers(IdleProducers message) {
    if (query != null && query.requestId() == message.requestId()) {
      query.idleProducerIds().retainAll(createSet(message.producerIds()));
      recordAnswer(query, message.shard());
    }
  }

  /** Replaces any query in progress, whose messages may have been lost. */
  private void startIdleQuery() {
    updateReducedIdleTimeout();
    query = null;
    List<ProducerEpoch> candidates = new ArrayList<>();
    for (ProducerEpoch epoch : state.getOpenEpochs()) {
      if (hasOfflineParticipant(epoch.getProducerId())) {
        renewIfDue(epoch.getProducerId(), epoch.getEpoch());
      } else if (isIdle(epoch)
          && state.isHomeShard(epoch.getProducerId())
          && candidates.size() < MAX_CANDIDATES_PER_SCAN
          && !isWithinLegacyTimeout(epoch)) {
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
        lastBelowLimitNanos = loop.getActiveNanos();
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
    long limitBytes =
        memory.getMaxOutcomeBytes()
            / (nodeBudget.isParentExhausted() ? EXHAUSTED_OUTCOME_DIVISOR : 1);
    if (heapBytes <= limitBytes) {
      return;
    }
    List<ProducerEpoch> epochs = new ArrayList<>(state.getOpenEpochs());
    epochs.sort(Comparator.comparingLong(ProducerEpoch::estimateOutcomeHeapBytes).reversed());
    for (int index = 0; heapBytes > limitBytes; index++) {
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

  /** A transaction's timeout does not run while its partition is offline. */
  private boolean hasOfflineParticipant(long producerId) {
    for (TransactionRegistration registration : state.getRegistry().getRegistrations(producerId)) {
      for (int groupId : registration.groupIds()) {
        if (!cluster.hasQuorum(groupId) && !cluster.getMetadata().isPartitionDeleted(groupId)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Near the limit it returns false, because most legacy epochs may be single-use ones. */
  private boolean isWithinLegacyTimeout(ProducerEpoch epoch) {
    return reducedIdleTimeoutMillis >= idleTimeoutMillis
        && getIdleMillis(epoch) < LegacyEpochs.IDLE_TIMEOUT_MILLIS
        && legacyEpochs.mayBeLegacy(epoch);
  }

  private boolean isIdle(ProducerEpoch epoch) {
    long idleMillis = getIdleMillis(epoch);
    return idleMillis >= Math.min(idleTimeoutMillis, reducedIdleTimeoutMillis)
        && idleMillis >= getMinIdleMillis(epoch.getProducerId());
  }

  /**
   * Returns the idle time that an epoch is granted even near the limit. An offline partition sends
   * no inquiry, so a registered transaction must not depend on one to last for its timeout.
   */
  private long getMinIdleMillis(long producerId) {
    boolean isInUse =
        inquiredTransactions.containsKey(producerId)
            || refreshMillisByProducerId.containsKey(producerId);
    return state.getRegistry().getRegistrations(producerId).stream()
        .mapToLong(registration -> idleTimeoutMillis + registration.timeoutMillis())
        .max()
        .orElse(isInUse ? idleTimeoutMillis : 0);
  }

  private void updateReducedIdleTimeout() {
    double occupancy =
        nodeBudget.isParentExhausted()
            ? 1
            : Math.min(1, (double) state.getOpenEpochs().size() / memory.getMaxOpenProducers());
    double pressure =
        loop.getActiveNanos() - termStartNanos < DISCOVERY_NANOS
            ? 0
            : Math.max(0, (occupancy - PRESSURE_OCCUPANCY) / (1 - PRESSURE_OCCUPANCY));
    reducedIdleTimeoutMillis =
        (long)
            (idleTimeoutMillis
                * StrictMath.pow((double) MIN_IDLE_TIMEOUT_MILLIS / idleTimeoutMillis, pressure));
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
