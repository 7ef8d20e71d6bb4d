package io.verdict.client.internal.producer;

import io.verdict.client.internal.ClientConfig;
import io.verdict.client.internal.routing.GatewayClient;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.RequestTable;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.protocol.transaction.WriteSequences;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Obtains the producer's epoch, keeps it alive, and replaces it. Confined to the event loop. */
final class ProducerEpochManager {
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final int NONE = -1;

  private static final long MIN_REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A loss skips at least twice this much log time, and no cluster runs for so long. */
  private static final long MIN_LOSS_GAP_MILLIS = 1L << 39;

  /** An epoch that a loss is known to have closed before {@code detectionNanos}. */
  private record LostEpoch(long producerId, int epoch, long detectionNanos) {}

  private final EventLoop loop;
  private final GatewayClient view;
  private final TransactionRegistry registry;
  private final int shardCount;
  private final @Nullable String transactionalId;

  /** Names a producer without a transactional id. Its home shard's leader keeps it in memory. */
  private final @Nullable String clientId;

  private final Consumer<ErrorCode> onOpenResult;

  /** At most one request, with the shard that it is for. */
  private final RequestTable<Long, Integer> openRequests;

  /** Without a quorum the reported log time stops, although that of the leader may continue. */
  private final BitSet shardsWithQuorumAtRefresh = new BitSet();

  /** When each shard last lacked a quorum or changed its route, and so may have declared a loss. */
  private final long[] interruptionNanos;

  /** The value of {@link #interruptionNanos} that each shard's last refresh has followed. */
  private final long[] checkedInterruptionNanos;

  private @Nullable LostEpoch lostEpoch;
  private long producerId = NONE;
  private int epoch = NONE;
  private boolean fenced;
  private boolean isRefreshRequested;
  private long openRequestNanos;
  private long lastRefreshNanos;

  /** {@code onOpenResult} receives NONE after each new epoch, or the error that ended an open. */
  ProducerEpochManager(
      EventLoop loop,
      GatewayClient view,
      ClientConfig config,
      TransactionRegistry registry,
      int shardCount,
      Consumer<ErrorCode> onOpenResult) {
    this.loop = loop;
    this.view = view;
    this.registry = registry;
    this.shardCount = shardCount;
    interruptionNanos = new long[shardCount];
    Arrays.fill(interruptionNanos, loop.getMonotonicNanos());
    checkedInterruptionNanos = interruptionNanos.clone();
    this.onOpenResult = onOpenResult;
    transactionalId = config.getTransactionalId();
    clientId = transactionalId == null ? config.getCustomClientId() : null;
    openRequests = view.createRequestTable();
  }

  void openEpoch() {
    requestSuccessor(
        producerId == NONE ? CoordinatorMessage.OpenProducer.UNUSED_ID : producerId, epoch);
  }

  private void requestSuccessor(long previousProducerId, int previousEpoch) {
    openRequestNanos = loop.getMonotonicNanos();
    long requestId = loop.getRandom().nextLong();
    int shard = selectHomeShard();
    CoordinatorMessage.OpenProducer message =
        new CoordinatorMessage.OpenProducer(
            requestId, shard, transactionalId, previousProducerId, previousEpoch);
    openRequests.addRequest(requestId, GroupIds.getShardGroupId(shard), message, shard);
  }

  /**
   * Reacts to the fencing of {@code id}. The request names the fenced epoch, so it succeeds if that
   * epoch was closed as idle, and never fences a producer that has replaced this one.
   */
  void reopenEpoch(TransactionId id) {
    if (isCurrentEpoch(id) && !isOpening()) {
      openEpoch();
    }
  }

  boolean isOpening() {
    return !openRequests.getRequests().isEmpty();
  }

  boolean isCurrentEpoch(TransactionId id) {
    return id.producerId() == producerId && id.epoch() == epoch && !fenced;
  }

  void receiveResponse(CoordinatorMessage.OpenProducerResponse response) {
    if (openRequests.completeRequest(response.requestId(), response.error()) == null) {
      return;
    }

    if (producerId == NONE && response.error() == ErrorCode.PRODUCER_FENCED) {
      // A new instance replaces whichever epoch exists while its open call is in progress.
      if (response.namesLatestEpoch()) {
        requestSuccessor(response.producerId(), response.epoch());
      } else {
        openEpoch();
      }
      return;
    }
    if (response.error() == ErrorCode.NONE) {
      for (int shard = 0; shard < shardCount; shard++) {
        registry.resetLogTime(shard, response.logTimesMillis()[shard]);
        registry.logTimeEstimator.recordSample(
            shard, response.logTimesMillis()[shard], openRequestNanos);
      }
      producerId = response.producerId();
      epoch = response.epoch();
      lastRefreshNanos = loop.getMonotonicNanos();
      registry.setEpoch(producerId, epoch);
      if (clientId != null) {
        sendRefresh(Shards.getHomeShard(producerId, shardCount));
      }
    } else if (response.error() == ErrorCode.PRODUCER_FENCED) {
      fenced = true;
      registry.markFenced();
    }
    onOpenResult.accept(response.error());
  }

  /** Reads the log times soon, since their estimate may be behind. */
  void requestRefresh() {
    isRefreshRequested = true;
  }

  void advanceTime(long nowNanos) {
    if (producerId != NONE && !fenced && checkRefreshDue(nowNanos)) {
      lastRefreshNanos = nowNanos;
      isRefreshRequested = false;
      for (int shard = 0; shard < shardCount; shard++) {
        if (view.hadQuorumAfter(shard, interruptionNanos[shard])) {
          checkedInterruptionNanos[shard] = interruptionNanos[shard];
        }
        shardsWithQuorumAtRefresh.set(shard, view.hasQuorum(GroupIds.getShardGroupId(shard)));
        sendRefresh(shard);
      }
    }
  }

  private void sendRefresh(int shard) {
    view.sendToLeader(
        GroupIds.getShardGroupId(shard),
        new CoordinatorMessage.RefreshProducer(shard, producerId, epoch, clientId));
  }

  /** A quorum after an interruption shows that the shard has applied any loss that caused it. */
  private boolean checkRefreshDue(long nowNanos) {
    boolean hasResumed = false;
    for (int shard = 0; shard < shardCount; shard++) {
      interruptionNanos[shard] =
          view.hasQuorum(GroupIds.getShardGroupId(shard))
              ? Math.max(interruptionNanos[shard], view.getControllerRouteNanos())
              : nowNanos;
      hasResumed |=
          interruptionNanos[shard] != checkedInterruptionNanos[shard]
              && view.hadQuorumAfter(shard, interruptionNanos[shard]);
    }
    return nowNanos - lastRefreshNanos
        >= (hasResumed || isRefreshRequested ? MIN_REFRESH_INTERVAL_NANOS : REFRESH_INTERVAL_NANOS);
  }

  void receiveLogTime(CoordinatorMessage.LogTime response) {
    // A second restore of one backup draws another gap, which can be shorter than the first.
    if (Math.abs(response.logTimeMillis() - registry.getLogTimeMillis(response.shard()))
        >= MIN_LOSS_GAP_MILLIS) {
      registry.resetLogTime(response.shard(), response.logTimeMillis());
      handleLoss();
    }
    registry.advanceLogTime(response.shard(), response.logTimeMillis());
    // A former leader's answer to an earlier refresh would lower the estimate.
    if (shardsWithQuorumAtRefresh.get(response.shard())
        && response.logTimeMillis() == registry.getLogTimeMillis(response.shard())) {
      registry.logTimeEstimator.recordSample(
          response.shard(), response.logTimeMillis(), lastRefreshNanos);
    }
  }

  /**
   * Returns the log time for a new write's sequence. The log time stops during an outage, so this
   * extrapolates by one refresh interval at most.
   */
  long estimateSequenceTimeMillis(long nowNanos) {
    int shard = WriteSequences.CLOCK_SHARD;
    return Math.min(
        registry.logTimeEstimator.estimateLogTimeMillis(shard, nowNanos),
        registry.getLogTimeMillis(shard) + TimeUnit.NANOSECONDS.toMillis(REFRESH_INTERVAL_NANOS));
  }

  private void handleLoss() {
    lostEpoch = new LostEpoch(producerId, epoch, loop.getMonotonicNanos());
    // An idle instance must not take its transactional id from a successor whose open was lost.
    // Open transactions get their answers from the shards, which also causes a new epoch.
    if (transactionalId == null && !registry.hasTransactions() && !fenced && !isOpening()) {
      openEpoch();
    }
  }

  /**
   * Returns whether a loss is known to have closed the epoch of {@code id} by {@code timeNanos}.
   */
  boolean wasEpochLostBy(TransactionId id, long timeNanos) {
    return lostEpoch != null
        && lostEpoch.producerId() == id.producerId()
        && lostEpoch.epoch() == id.epoch()
        && lostEpoch.detectionNanos() <= timeNanos;
  }

  void closeEpoch() {
    if (producerId != NONE && !fenced) {
      view.sendToLeader(
          GroupIds.getShardGroupId(Shards.getHomeShard(producerId, shardCount)),
          new CoordinatorMessage.CloseProducer(producerId, epoch));
    }
  }

  private int selectHomeShard() {
    if (producerId != NONE) {
      return Shards.getHomeShard(producerId, shardCount);
    }
    return transactionalId == null
        ? loop.getRandom().nextInt(shardCount)
        : Shards.getHomeShard(transactionalId, shardCount);
  }
}
