package io.verdict.client.internal.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.client.BrokerExclusion;
import io.verdict.client.internal.ClientConfig;
import io.verdict.client.internal.producer.CallStatistics;
import io.verdict.protocol.cluster.MetadataFollower;
import io.verdict.protocol.cluster.RequestTable;
import io.verdict.protocol.cluster.RetryScheduler;
import io.verdict.protocol.cluster.SharedImages;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.Description;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.protocol.message.GatewayMessage.ForwardToLeaders;
import io.verdict.protocol.message.GatewayMessage.GatewayStatus;
import io.verdict.protocol.message.GatewayMessage.QuorumLease;
import io.verdict.protocol.message.GatewayMessage.QuotaStatus;
import io.verdict.protocol.message.GatewayMessage.ReportTraffic;
import io.verdict.protocol.message.GatewayMessage.ReturnAddress;
import io.verdict.protocol.message.GatewayMessage.RoutesChanged;
import io.verdict.protocol.message.HealthMessage.CallReport;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.ClientTiming;
import java.util.Arrays;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A producer's view of the cluster and its path to all leaders, both through a gateway. Confined to
 * the event loop.
 */
public final class GatewayClient implements GatewayPool.Owner {
  /** Resends per second after errors. Thousands of producers may be resending to one node. */
  private static final int RESEND_RATE = 100;

  /** Timeouts allow for a link of 10 MB/s. */
  private static final long TRANSFER_NANOS_PER_BYTE = 100;

  /** Fewer unacknowledged bytes do not explain a late answer to a probe. */
  private static final int MIN_BACKLOG_BYTES = 256 << 10;

  private static final int SLOW_UPLINK_FACTOR = 32;

  /** Each response lowers the silence timeout by this fraction, so eleven undo one doubling. */
  private static final int SILENCE_TIMEOUT_DECAY_DIVISOR = 16;

  private static final long NEVER_CONFIRMED = Long.MIN_VALUE / 2;

  /** Receives the events of the cluster. */
  public interface Listener {
    /** Called after the description or the metadata changed, with the affected partitions. */
    void onMetadataChange(int[] changedGroupIds);

    default void onGatewayStatus(GatewayStatus status) {}

    /** Called after the requests to leaders with a new route have been resent. */
    default void onRouteChange() {}

    /** Called after a probe, whose packet a report can share. */
    default void onGatewayProbe() {}

    default void onResponse(Message message) {}

    /** Returns false only if no request will start without a call of {@link #updateTimer}. */
    default boolean hasWork() {
      return true;
    }
  }

  /** Resends all of the producer's requests. */
  public final RetryScheduler retries;

  public final long maxLeaderConnections;

  /** Opens all of the producer's connections. */
  final RunWitness runWitness;

  private final EventLoop loop;
  private final BrokerExclusion brokerExclusion;
  private final ProducerQuota quota;

  /** A node applies the quota of each HTTP requester instead. */
  private final boolean isExemptFromQuota;

  private final MetadataFollower follower;
  private final GatewayPool pool;
  private final ResponseScheduler responses;
  private final EventLoop.ResettableTimer timer;
  private Listener listener;
  private @Nullable ClusterDescription description;

  /** By shard, a monotonic time after which it had a quorum. It ages while this process pauses. */
  private long[] confirmationNanos = {};

  private long controllerRouteNanos = NEVER_CONFIRMED;

  private boolean[] diskFullFlags = {};
  private boolean hasScarceSlots;
  private boolean isClosed;
  private long unacknowledgedBytes;
  private long lastProbeNanos;
  private long nextComparisonNanos;
  private long nextLeaderProbeNanos;

  /**
   * The silence after which a waiting producer probes its gateways, if that exceeds the interval of
   * the checks. Each such probe doubles it, up to the time of a first resend. A producer with few
   * calls would otherwise send dozens of packets for each call to a slow cluster, and thousands of
   * them would keep it slow.
   */
  private long silenceTimeoutNanos;

  /** Whether {@link #timer} is due within the interval of the checks. */
  private boolean isCheckScheduled;

  public GatewayClient(EventLoop loop, ClientConfig config, Listener listener) {
    this.loop = loop;
    this.listener = listener;
    follower = new MetadataFollower(loop.getSharedInstance(SharedImages.class, SharedImages::new));
    responses = loop.getSharedInstance(ResponseScheduler.class, () -> new ResponseScheduler(loop));
    brokerExclusion = config.getBrokerExclusion();
    quota = new ProducerQuota(config.getCustomClientId());
    isExemptFromQuota = config.isNodeClient();
    maxLeaderConnections = config.getLong("max.leader.connections");
    retries =
        new RetryScheduler(
            loop, () -> getMetadata().getTiming(), config.createBackoff(RESEND_RATE));
    retries.setTransferTime(this::getTransferNanos);
    runWitness = new RunWitness(loop, follower::getImage);
    pool =
        new GatewayPool(
            runWitness, config.getBootstrapAddresses(), config.getString("client.rack"), this);
    timer = loop.createTimer(this::checkGateways);
    pool.checkGateways();
    updateTimer();
  }

  public void setListener(Listener newListener) {
    listener = newListener;
  }

  @Override
  public @Nullable ClusterDescription getDescription() {
    return description;
  }

  @Override
  public ClusterMetadata getMetadata() {
    return follower.getImage();
  }

  @Override
  public boolean isBrokerExcluded(BrokerMetadata broker) {
    return brokerExclusion.isExcluded(broker);
  }

  public ClientTiming getTiming() {
    return new ClientTiming(getMetadata().getTiming());
  }

  /** As {@link io.verdict.protocol.cluster.ClusterView#hasQuorum}, for a shard or a partition. */
  public boolean hasQuorum(int groupId) {
    return GroupIds.isPartition(groupId)
        ? follower.hasPartitionQuorum(groupId)
        : loop.getMonotonicNanos() < getQuorumExpiryNanos(groupId);
  }

  /** Returns the monotonic time until which {@link #hasQuorum} holds for a shard. */
  public long getQuorumExpiryNanos(int shardGroupId) {
    return confirmationNanos[GroupIds.getShard(shardGroupId)] + getTiming().getLeaseLifetimeNanos();
  }

  /** Returns when the route to the leader of any controller's log last changed. */
  public long getControllerRouteNanos() {
    return controllerRouteNanos;
  }

  /** Returns whether {@code shard} is known to have had a quorum after {@code timeNanos}. */
  public boolean hadQuorumAfter(int shard, long timeNanos) {
    return confirmationNanos[shard] > timeNanos;
  }

  /** Returns the age of the oldest evidence of any shard. */
  public long getLeaseAgeNanos() {
    long oldestNanos = confirmationNanos.length == 0 ? NEVER_CONFIRMED : Long.MAX_VALUE;
    for (long timeNanos : confirmationNanos) {
      oldestNanos = Math.min(oldestNanos, timeNanos);
    }
    return loop.getMonotonicNanos() - oldestNanos;
  }

  /** Records that a shard had a quorum after the monotonic time {@code timeNanos}. */
  public void recordQuorum(int shard, long timeNanos) {
    confirmationNanos[shard] = Math.max(confirmationNanos[shard], timeNanos);
  }

  /** Returns whether a shard's leader has announced that no majority has free disk space. */
  public boolean isDiskFull(int shardGroupId) {
    return diskFullFlags[GroupIds.getShard(shardGroupId)];
  }

  /** Returns the gateway's number of event loops, which is usually that of every broker. */
  public int getLoopCount() {
    Connection gateway = pool.getActiveConnection();
    return gateway == null ? 1 : gateway.getPeer().loopCount();
  }

  /**
   * Returns whether the gateway is short of client connections. A producer connects to all leaders
   * or to none, so the other brokers are too.
   */
  boolean hasScarceSlots() {
    return hasScarceSlots;
  }

  /** Returns the address and cause of the latest connection failure, for error messages. */
  public @Nullable String getLastConnectionError() {
    return pool.getLastError();
  }

  /** Requires {@link #canSend}. */
  public ReturnAddress getReturnAddress() {
    return pool.getReturnAddress();
  }

  public boolean canSend() {
    Connection gateway = pool.getActiveConnection();
    return gateway != null && gateway.isWritable() && isClusterUpgraded();
  }

  /** Returns false if {@code message} was certainly not sent. */
  public boolean sendToLeader(int groupId, Message message) {
    if (!canSend()) {
      return false;
    }
    sendToGateway(new Forward(groupId, encodeForLeader(message)));
    return true;
  }

  /** As {@link #sendToLeader}, and tests the path to the leader after a timeout. */
  public boolean sendRequest(int groupId, Message message, RetryScheduler.Cause cause) {
    if (cause == RetryScheduler.Cause.TIMEOUT) {
      probeLeaders(groupId);
    }
    return sendToLeader(groupId, message);
  }

  /**
   * Sends a ping once to each event loop that leads any of the groups, also behind a backlog of
   * writes. Its interval and the gateway's timeout bound what it adds to that backlog. The standby
   * gets a copy meanwhile, since the backlog can outlast the leaders' silence timeout.
   */
  public void sendToLeaders(int[] groupIds, Message message) {
    if (pool.getActiveConnection() != null && isClusterUpgraded()) {
      Message ping = new ForwardToLeaders(groupIds, encodeForLeader(message));
      sendToGateway(ping);
      Connection bypass = pool.getBypassConnection();
      if (bypass != null) {
        bypass.send(ping);
      }
    }
  }

  /** Reports the calls that {@code statistics} has counted, or keeps them if it cannot send. */
  public void reportCalls(CallStatistics statistics) {
    CallReport report = canSend() ? statistics.takeReport(loop.getMonotonicNanos()) : null;
    if (report != null) {
      sendToGateway(report);
    }
  }

  public ProducerQuota getQuota() {
    return quota;
  }

  private void reportTraffic() {
    Connection gateway = pool.getActiveConnection();
    if (!isExemptFromQuota
        && gateway != null
        && gateway.supportsVersion(Versions.V4)
        && canSend()) {
      ReportTraffic report = quota.takeReport();
      if (report != null) {
        gateway.send(report);
      }
    }
  }

  /** Returns a table of requests to the leaders of their groups. */
  public <K, V> RequestTable<K, V> createRequestTable() {
    return new RequestTable<>(
        retries, (request, cause) -> sendRequest(request.getGroupId(), request.message, cause));
  }

  /** Moves to the standby gateway if only that one reaches the leader of one of the groups. */
  public void probeLeaders(int... groupIds) {
    if (loop.getActiveNanos() >= nextLeaderProbeNanos && canSend()) {
      nextLeaderProbeNanos = loop.getActiveNanos() + getTiming().getGatewayProbeIntervalNanos();
      for (int groupId : groupIds) {
        pool.comparePaths(groupId, getBacklogNanos());
      }
    }
  }

  /**
   * Returns whether a probe or the gateway shows that earlier writes have not reached it. A copy
   * would only wait behind them, and a change of gateway resends them anyway.
   */
  public boolean hasWritesInTransit() {
    return pool.isTransferring() || (hasWriteBacklog() && pool.getBypassConnection() != null);
  }

  @Override
  public boolean isTransferring(Connection connection) {
    return hasWriteBacklog()
        && connection.getLastProgressNanos()
            > loop.getActiveNanos() - getTiming().getTransferProgressNanos();
  }

  @Override
  public boolean hasWriteBacklog() {
    return unacknowledgedBytes > MIN_BACKLOG_BYTES;
  }

  public void addUnacknowledgedBytes(long byteCount) {
    unacknowledgedBytes += byteCount;
  }

  /** Closes the connections and stops all resending, without calling the listener. */
  public void close() {
    isClosed = true;
    timer.cancel();
    retries.clearRequests();
    pool.close();
  }

  @Override
  public void receiveMessage(Message message, boolean isFromActiveGateway) {
    if (message instanceof GatewayStatus status) {
      applyStatus(status);
      if (!quota.hasReported()) {
        reportTraffic();
      }
    } else if (message instanceof QuotaStatus status) {
      quota.applyStatus(status, loop.getMonotonicNanos());
    } else if (message instanceof RoutesChanged routes) {
      if (isFromActiveGateway) {
        IntHashSet groupIds = new IntHashSet();
        Arrays.stream(routes.groupIds()).forEach(groupIds::add);
        if (!Arrays.stream(routes.groupIds()).allMatch(GroupIds::isPartition)) {
          controllerRouteNanos = loop.getMonotonicNanos();
        }
        retries.resendRequests(
            request -> groupIds.contains(request.getGroupId()), RetryScheduler.Cause.ROUTE_CHANGE);
        listener.onRouteChange();
      }
    } else if (message instanceof MetadataUpdate update) {
      MetadataFollower.Change change = follower.applyUpdate(update);
      if (change != null) {
        listener.onMetadataChange(change.update().changedGroupIds());
      }
    } else if (message instanceof Description response) {
      setDescription(response.description());
    } else {
      silenceTimeoutNanos -= silenceTimeoutNanos / SILENCE_TIMEOUT_DECAY_DIVISOR;
      responses.submitResponse(message, this::handleResponse);
    }
  }

  private void handleResponse(Message response) {
    if (!isClosed) {
      listener.onResponse(response);
    }
  }

  @Override
  public long startSubscription(boolean hasOtherSource) {
    return follower.startSubscription(hasOtherSource);
  }

  @Override
  public void onGatewayChange() {
    controllerRouteNanos = loop.getMonotonicNanos();
    retries.resendRequests(request -> true, RetryScheduler.Cause.RESET);
    listener.onRouteChange();
  }

  /** A gateway forwards the bytes unchanged, and any leader supports the cluster version. */
  public byte[] encodeForLeader(Message message) {
    return MessageCodec.INSTANCE.encode(message, getMetadata().getClusterVersion());
  }

  public boolean isClusterUpgraded() {
    return getMetadata().getClusterVersion() >= Versions.OLDEST;
  }

  private void sendToGateway(Message message) {
    requireNonNull(pool.getActiveConnection()).send(message);
  }

  /** A gateway may have seemed slow because the uplink is, and each resend would add to that. */
  private long getTransferNanos() {
    long transferNanos = unacknowledgedBytes * TRANSFER_NANOS_PER_BYTE;
    return pool.isInCooldown()
        ? transferNanos
            + Math.min(SLOW_UPLINK_FACTOR * transferNanos, getTiming().getConnectionTimeoutNanos())
        : transferNanos;
  }

  /** Under overload probes wait in queues too, and a change of gateway would resend everything. */
  long getBacklogNanos() {
    return getTransferNanos()
        + Math.max(0, retries.getLongestResponseNanos() - getTiming().getMaxUnqueuedCommitNanos());
  }

  private void setDescription(ClusterDescription received) {
    if (description == null) {
      confirmationNanos = new long[received.shardCount()];
      Arrays.fill(confirmationNanos, NEVER_CONFIRMED);
      diskFullFlags = new boolean[received.shardCount()];
    }
    description = received;
    listener.onMetadataChange(new int[0]);
  }

  /** The network may have held the status for any time, so it is dated by the probe before it. */
  private void applyStatus(GatewayStatus status) {
    for (QuorumLease lease : status.shards()) {
      long ageNanos = MILLISECONDS.toNanos(lease.quorumAgeMillis());
      recordQuorum(lease.shard(), status.requestNanos() - ageNanos);
      if (ageNanos < getTiming().getLeaseLifetimeNanos()) {
        diskFullFlags[lease.shard()] = lease.diskFull();
      }
    }
    hasScarceSlots = status.hasScarceSlots();
    listener.onGatewayStatus(status);
  }

  /** An idle producer's next check is at its next routine probe. */
  @Override
  public void updateTimer() {
    ClientTiming timing = getTiming();
    long idleDelayNanos =
        retries.hasRequests() || listener.hasWork() || pool.needsChecks()
            ? -1
            : Math.min(
                timing.getLeaseRenewalNanos() - getLeaseAgeNanos(),
                lastProbeNanos + timing.getGatewayProbeIntervalNanos() - loop.getActiveNanos());
    if (idleDelayNanos >= 0) {
      isCheckScheduled = false;
      timer.setDueNanos(loop.getMonotonicNanos() + idleDelayNanos + 1);
    } else if (!isCheckScheduled) {
      isCheckScheduled = true;
      timer.setDueNanos(
          Math.min(timer.getDueNanos(), loop.getMonotonicNanos() + timing.getGatewayCheckNanos()));
    }
  }

  private void checkGateways() {
    isCheckScheduled = false;
    if (retries.hasRequests()
        && retries.getLongestResponseNanos() > getTiming().getMaxUnqueuedCommitNanos()) {
      pool.postponeRotation();
    }
    pool.checkGateways();
    Connection gateway = pool.getActiveConnection();
    if (gateway != null) {
      probeGatewaysIfDue(gateway);
    }
    updateTimer();
  }

  /** The standby can win only against a slow answer, so a routine probe omits it. */
  private void probeGatewaysIfDue(Connection gateway) {
    ClientTiming timing = getTiming();
    long nowNanos = loop.getActiveNanos();
    long probeAgeNanos = nowNanos - lastProbeNanos;
    long roundTripNanos = timing.base().getRoundTripNanos();
    long leaseAgeNanos = getLeaseAgeNanos();
    long minSilenceNanos = Math.max(silenceTimeoutNanos, timing.getGatewayCheckNanos());
    boolean isSilent =
        Math.min(retries.getOldestWaitNanos(), nowNanos - gateway.getLastReceiveNanos())
            >= minSilenceNanos;
    boolean isSuspected =
        isSilent
            || (probeAgeNanos >= roundTripNanos
                && (pool.hasUnansweredProbe()
                    || leaseAgeNanos > timing.getLeaseRenewalNanos() + roundTripNanos));
    boolean isDue =
        probeAgeNanos
            >= (leaseAgeNanos > timing.getLeaseRenewalNanos()
                ? roundTripNanos
                : timing.getGatewayProbeIntervalNanos());
    if (isSuspected || (isDue && nowNanos >= nextComparisonNanos)) {
      nextComparisonNanos = nowNanos + timing.getStandbyProbeIntervalNanos();
      if (pool.comparePaths(PathComparisons.GATEWAY, getBacklogNanos()) && isSilent) {
        silenceTimeoutNanos = Math.min(2 * minSilenceNanos, timing.getMinResendNanos());
      }
    } else if (isDue) {
      pool.probeActiveGateway();
    } else {
      return;
    }
    lastProbeNanos = nowNanos;
    reportTraffic();
    listener.onGatewayProbe();
  }
}
