package io.verdict.client.internal.producer;

import static java.util.Objects.requireNonNull;

import io.verdict.client.VerdictException;
import io.verdict.client.internal.ClientConfig;
import io.verdict.client.internal.Decisions;
import io.verdict.client.internal.MissingPermissions;
import io.verdict.client.internal.routing.GatewayClient;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.GatewayMessage.GatewayStatus;
import io.verdict.protocol.message.GatewayMessage.WritesAcknowledged;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.ClientTiming;
import io.verdict.protocol.transaction.AbortReason;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A producer's life cycle and event dispatch. Confined to the event loop. */
public final class ProducerSession implements GatewayClient.Listener {
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Finds the transactions that have begun without a flush, of which the loop hears nothing. */
  private static final long IDLE_TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long NEVER = Long.MAX_VALUE;

  public final TransactionRegistry registry;
  public final ProducerCredits credits;
  final TransactionDriver driver;
  public final CompletableFuture<Void> closed = new CompletableFuture<>();

  /** The application's thread reads it in a close. */
  public volatile long abortTimeoutNanos;

  /** Of the controllers and brokers. Any thread may read it. */
  public volatile List<Address> nodeAddresses = List.of();

  private final @Nullable String transactionalId;
  private final EventLoop loop;
  private final GatewayClient cluster;
  private final int shardCount;
  private final ProducerEpochManager epochManager;
  private final EventLoop.ResettableTimer timer;
  private final CompletableFuture<ProducerSession> opened;
  private boolean hasEpoch;
  private boolean stopped;
  private long lastTickNanos;

  /** Whether {@link #timer} is due within {@link #TICK_NANOS}. */
  private boolean isTickScheduled;

  private long callsDeadlineNanos = NEVER;
  private long abortsDeadlineNanos = NEVER;

  /** Requests an epoch, and completes {@code opened} when transactions can begin. */
  ProducerSession(
      EventLoop loop,
      GatewayClient cluster,
      ClusterDescription description,
      ClientConfig config,
      BatchEncoder encoder,
      CompletableFuture<ProducerSession> opened) {
    this.loop = loop;
    this.cluster = cluster;
    this.opened = opened;
    shardCount = description.shardCount();
    transactionalId = config.getTransactionalId();
    registry = new TransactionRegistry(loop, config, description.clusterId(), shardCount);
    credits = new ProducerCredits(loop, cluster, shardCount);
    epochManager =
        new ProducerEpochManager(
            loop, cluster, config, registry, shardCount, this::receiveOpenResult);
    driver = new TransactionDriver(loop, cluster, encoder, registry, credits, epochManager);
    timer = loop.createTimer(this::advanceTime);
    updateNodeAddresses();
    cluster.setListener(this);
    epochManager.openEpoch();
    updateTimers();
  }

  public void addCall(KeyedCommitCall call) {
    driver.admission.addCall(call);
    updateTimers();
  }

  public void addFlush(TransactionDriver.Flush flush) {
    driver.admission.addFlush(flush);
    updateTimers();
  }

  public void abortTransaction(TransactionState transaction, AbortReason reason, String detail) {
    driver.abortTransaction(transaction, reason, detail);
    updateTimers();
  }

  @Override
  public boolean hasWork() {
    return cluster.retries.hasRequests()
        || driver.hasWork()
        || !opened.isDone()
        || callsDeadlineNanos != NEVER;
  }

  @Override
  public void onResponse(Message message) {
    if (message instanceof WritesAcknowledged acknowledgement) {
      driver.decisions.receiveAcknowledgement(acknowledgement);
    } else if (message instanceof BrokerMessage.WriteResponse response) {
      driver.receiveWriteResponse(response);
    } else if (message instanceof BrokerMessage.WriteOffsetsResponse response) {
      driver.receiveOffsetsResponse(response);
    } else if (message instanceof CoordinatorMessage.TransactionStatus status) {
      driver.receiveStatus(status, /* horizonMillis= */ Long.MAX_VALUE);
      advanceClose();
    } else if (message instanceof CoordinatorMessage.StableCommit commit) {
      driver.receiveStatus(commit.toStatus(), commit.horizonMillis());
      advanceClose();
    } else if (message instanceof CoordinatorMessage.NumberedStatus status) {
      driver.receiveNumberedStatus(status);
    } else if (message instanceof BrokerMessage.WriteLocation location) {
      driver.positions.receiveLocation(location);
      advanceClose();
    } else if (message instanceof CoordinatorMessage.OpenProducerResponse response) {
      epochManager.receiveResponse(response);

    } else if (message instanceof CoordinatorMessage.KeyCoverageReport report) {
      driver.closedKeys.receiveReport(report);
    } else if (message instanceof CoordinatorMessage.LogTime logTime) {
      epochManager.receiveLogTime(logTime);
    }
    updateTickTimer();
  }

  @Override
  public void onRouteChange() {
    driver.applyRouteChange();
  }

  @Override
  public void onGatewayProbe() {
    cluster.reportCalls(registry.statistics);
    // It must see a lapse of the evidence that is shorter than an idle tick.
    epochManager.advanceTime(loop.getMonotonicNanos());
  }

  @Override
  public void onGatewayStatus(GatewayStatus status) {
    credits.applyGrants(status);
    driver.admission.scheduleDrain();
    reportQuorums();
    epochManager.advanceTime(loop.getMonotonicNanos());
  }

  @Override
  public void onMetadataChange(int[] changedGroupIds) {

    abortTimeoutNanos = cluster.getTiming().getAbortTimeoutNanos();
    updateNodeAddresses();
    driver.applyMetadataChange();
    reportQuorums();
  }

  /** Requires that the registry is closed. Commit calls may go on for {@code timeoutNanos}. */
  public void startClose(long timeoutNanos) {
    callsDeadlineNanos = loop.getMonotonicNanos() + timeoutNanos;
    for (TransactionState transaction : registry.getTransactions()) {
      if (transaction.getCommitCall() == null) {
        driver.abortTransaction(transaction, AbortReason.CLIENT_CLOSED, "The producer is closed");
      }
    }
    advanceClose();
    updateTimers();
  }

  boolean hasAllQuorums() {
    return IntStream.range(0, shardCount)
        .map(GroupIds::getShardGroupId)
        .allMatch(cluster::hasQuorum);
  }

  /** Releases the timers and connections. */
  void stopSession() {
    if (!stopped) {
      stopped = true;
      timer.cancel();
      driver.close();
      epochManager.closeEpoch();
      cluster.close();
      closed.complete(null);
    }
  }

  private void advanceTime() {
    long nowNanos = loop.getMonotonicNanos();
    lastTickNanos = nowNanos;
    isTickScheduled = false;
    reportQuorums();
    epochManager.advanceTime(nowNanos);
    driver.advanceTime(nowNanos);
    advanceClose();
    updateTimers();
  }

  private void updateTimers() {
    updateTickTimer();
    cluster.updateTimer();
  }

  private void updateTickTimer() {
    if (!hasWork()) {
      isTickScheduled = false;
      timer.setDueNanos(lastTickNanos + IDLE_TICK_NANOS);
    } else if (!isTickScheduled) {
      isTickScheduled = true;
      timer.setDueNanos(Math.min(timer.getDueNanos(), loop.getMonotonicNanos() + TICK_NANOS));
    }
  }

  private void updateNodeAddresses() {
    nodeAddresses =
        Stream.concat(
                requireNonNull(cluster.getDescription()).controllers().stream()
                    .map(ClusterDescription.Controller::address),
                cluster.getMetadata().getBrokers().stream().map(BrokerMetadata::address))
            .toList();
  }

  private void reportQuorums() {
    for (int shard = 0; shard < shardCount; shard++) {
      int groupId = GroupIds.getShardGroupId(shard);
      registry.reportShard(
          shard, cluster.getQuorumExpiryNanos(groupId), cluster.isDiskFull(groupId));
    }
    if (!opened.isDone() && hasEpoch && cluster.getMetadata().getVersion() > 0 && canRenewLease()) {
      opened.complete(this);
    }
  }

  /** A gateway without producers polls nobody, so its first evidence may be about to expire. */
  private boolean canRenewLease() {
    ClientTiming timing = cluster.getTiming();
    return cluster.getLeaseAgeNanos()
        < timing.getLeaseLifetimeNanos() - timing.getLeaseRenewalNanos();
  }

  private void receiveOpenResult(ErrorCode error) {
    if (!hasEpoch && error != ErrorCode.NONE) {
      opened.completeExceptionally(
          new VerdictException(
              error,
              switch (error) {
                case PRODUCER_FENCED ->
                    "Another producer opened the same transactional.id at the same time";
                case NOT_AUTHORIZED -> MissingPermissions.describeOpen(transactionalId);
                default -> "The cluster refused to open the producer: " + error;
              },
              registry.clusterId));
      return;
    }
    hasEpoch = true;
    for (TransactionState transaction : registry.getTransactions()) {
      if (!epochManager.isCurrentEpoch(transaction.id)) {
        driver.abortTransaction(
            transaction, AbortReason.FENCED, Decisions.describeReason(AbortReason.FENCED));
      }
    }
    reportQuorums();
    driver.retryCalls();
  }

  private void advanceClose() {
    if (callsDeadlineNanos == NEVER) {
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos >= callsDeadlineNanos && registry.hasCalls()) {
      registry.closeCalls();
      driver.advanceTime(nowNanos);
    }
    if (!registry.hasCalls()) {
      abortsDeadlineNanos = Math.min(abortsDeadlineNanos, nowNanos + abortTimeoutNanos);
      if (!registry.hasTransactions() || nowNanos >= abortsDeadlineNanos) {
        stopSession();
      }
    }
  }
}
