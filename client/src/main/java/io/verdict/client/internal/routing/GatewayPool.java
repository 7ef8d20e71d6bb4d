package io.verdict.client.internal.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.codec.MalformedDataException;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.Description;
import io.verdict.protocol.message.GatewayMessage.AttachProducer;
import io.verdict.protocol.message.GatewayMessage.DetachProducer;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.protocol.message.GatewayMessage.GatewayStatus;
import io.verdict.protocol.message.GatewayMessage.LeaderResponse;
import io.verdict.protocol.message.GatewayMessage.ProbeGateway;
import io.verdict.protocol.message.GatewayMessage.ProbeLeader;
import io.verdict.protocol.message.GatewayMessage.ReturnAddress;
import io.verdict.protocol.message.GatewayMessage.RoutesChanged;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.TransportRules;
import io.verdict.protocol.timing.ClientTiming;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A producer's two connections: the gateway that carries its requests, and a standby that takes
 * over without a handshake. Both are random brokers, or any node while no broker answers. Confined
 * to the event loop.
 */
final class GatewayPool {
  /** A connection lasts one to three times this, so that returned brokers get their share. */
  private static final long MIN_LIFETIME_NANOS = SECONDS.toNanos(60);

  /** Replaces that for a broker outside the client's rack, so that the client soon returns. */
  private static final long MIN_REMOTE_LIFETIME_NANOS = SECONDS.toNanos(5);

  private static final long NO_PROBE = Long.MAX_VALUE;
  private static final long NOT_NEEDED = Long.MAX_VALUE;

  /** What the pool needs from, and reports to, its owner. */
  interface Owner {
    @Nullable ClusterDescription getDescription();

    ClusterMetadata getMetadata();

    boolean isBrokerExcluded(BrokerMetadata broker);

    /** Returns whether pings may need the standby to pass the unacknowledged writes. */
    boolean hasWriteBacklog();

    /** Returns whether a backlog of writes is known to be arriving over {@code connection}. */
    boolean isTransferring(Connection connection);

    /** As {@link io.verdict.protocol.cluster.MetadataFollower#startSubscription}. */
    long startSubscription(boolean hasOtherSource);

    /** Receives a message of either gateway. */
    void receiveMessage(Message message, boolean isFromActiveGateway);

    /** Called when another gateway has become active, so that any request may have been lost. */
    void onGatewayChange();

    /** Called after each message and each close, which may change {@link #needsChecks}. */
    void updateTimer();
  }

  private final EventLoop loop;
  private final List<Address> bootstrapAddresses;

  /** Empty if the client names none. */
  private final String rack;

  private final Owner owner;
  private final PathComparisons comparisons;
  private final List<Link> attempts = new ArrayList<>();
  private @Nullable Link active;
  private @Nullable Link standby;
  private @Nullable String lastError;

  /** The attempts since the pool last needed no connection. */
  private int attemptCount;

  private long lastAttemptNanos;

  /** The active time from which the pool has needed a standby, or {@link #NOT_NEEDED}. */
  private long standbyNeedNanos = Long.MIN_VALUE;

  private int nextFallbackIndex;
  private boolean isPoolClosed;

  GatewayPool(EventLoop loop, List<Address> bootstrapAddresses, String rack, Owner owner) {
    this.rack = rack;
    this.loop = loop;
    this.bootstrapAddresses = bootstrapAddresses;
    this.owner = owner;
    comparisons = new PathComparisons(loop, this::getTiming);
    nextFallbackIndex = loop.getRandom().nextInt(bootstrapAddresses.size());
  }

  @Nullable Connection getActiveConnection() {
    return active == null ? null : active.connection;
  }

  /** Returns the standby's connection while the active gateway's probe waits in a queue. */
  @Nullable Connection getBypassConnection() {
    return standby != null && (comparisons.isStandbyAhead() || isTransferring())
        ? standby.connection
        : null;
  }

  /** Returns whether the active gateway is slowly receiving a backlog of writes. */
  boolean isTransferring() {
    return active != null && owner.isTransferring(active.connection);
  }

  /** Returns whether the standby took over a few seconds ago, because it was faster. */
  boolean isInCooldown() {
    return comparisons.isInCooldown();
  }

  /** Requires an active gateway. */
  ReturnAddress getReturnAddress() {
    Link gateway = requireNonNull(active);
    return new ReturnAddress(
        gateway.nodeId, gateway.connection.getPeer().loopIndex(), gateway.clientId);
  }

  /** Returns the address and cause of the latest connection failure. */
  @Nullable String getLastError() {
    return lastError;
  }

  /**
   * Probes the leader of {@code groupId} through both gateways, or with {@link
   * PathComparisons#GATEWAY} those themselves. The standby takes over if it is clearly faster.
   *
   * @param transferNanos how long the data ahead of the active gateway's probe may take
   * @return false if it sent nothing, because an earlier comparison has not ended
   */
  boolean comparePaths(int groupId, long transferNanos) {
    long requestNanos = loop.getMonotonicNanos();
    if (active == null || !comparisons.startComparison(groupId, requestNanos, transferNanos)) {
      return false;
    }
    Message probe =
        groupId == PathComparisons.GATEWAY
            ? new ProbeGateway(requestNanos)
            : new Forward(
                groupId, MessageCodec.INSTANCE.encode(new ProbeLeader(groupId, requestNanos)));
    active.connection.send(probe);
    if (standby != null) {
      standby.connection.send(probe);
    }
    return true;
  }

  /** Requires an active gateway. */
  void probeActiveGateway() {
    Link gateway = requireNonNull(active);
    gateway.unansweredProbeNanos = loop.getMonotonicNanos();
    gateway.connection.send(new ProbeGateway(gateway.unansweredProbeNanos));
  }

  /** Returns whether the active gateway has not answered {@link #probeActiveGateway}. */
  boolean hasUnansweredProbe() {
    return active != null && active.unansweredProbeNanos != NO_PROBE;
  }

  /** Keeps the active gateway's lifetime from ending now. */
  void postponeRotation() {
    if (active != null && active.isPreferred()) {
      active.expiryNanos =
          Math.max(
              active.expiryNanos,
              loop.getActiveNanos() + getTiming().getGatewayProbeIntervalNanos());
    }
  }

  /** Returns false while only the end of a lifetime could make {@link #checkGateways} act. */
  boolean needsChecks() {
    return active == null
        || hasUnansweredProbe()
        || comparisons.hasComparisons()
        || !attempts.isEmpty()
        || !active.isPreferred()
        || needsStandby();
  }

  /** Replaces the gateways that are slow, silent or out of service. */
  void checkGateways() {
    if (isTransferring()) {
      // The probes wait behind the writes, and so would those of another gateway.
      comparisons.discardComparisons();
    }
    if (standby != null && comparisons.pollStandbyFailure()) {
      standby.expiryNanos = 0;
    }
    if (active != null
        && standby != null
        && (comparisons.isStandbyFaster() || (!active.isPreferred() && standby.isPreferred()))) {
      switchGateways();
    } else if (active != null
        && comparisons.getGatewayWaitNanos() > getTiming().getConnectionTimeoutNanos()) {
      active.failLink("no response");
    }
    for (Link attempt : List.copyOf(attempts)) {
      // An attempt includes the handshake and the metadata.
      if (loop.getActiveNanos() - attempt.startNanos
          > 2 * getTiming().getConnectionTimeoutNanos()) {
        attempt.failLink("no response");
      }
    }
    startAttemptIfDue();
  }

  void close() {
    isPoolClosed = true;
    List<Link> links = listLinks();
    active = null;
    standby = null;
    attempts.clear();
    links.forEach(Link::closeLink);
  }

  private ClientTiming getTiming() {
    return new ClientTiming(owner.getMetadata().getTiming());
  }

  private List<Link> listLinks() {
    List<Link> links = new ArrayList<>(attempts);
    Stream.ofNullable(active).forEach(links::add);
    Stream.ofNullable(standby).forEach(links::add);
    return links;
  }

  /** The former gateway still delivers its responses until it is replaced. */
  private void switchGateways() {
    Link former = active;
    active = standby;
    standby = former;
    if (former != null) {
      former.expiryNanos = 0;
    }
    comparisons.cancelComparisons();
    if (active != null) {
      owner.onGatewayChange();
    }
  }

  private boolean needsStandby() {
    return standby == null || !standby.isPreferred();
  }

  /** A silent server gets a competing attempt, and failures delay attempts only gradually. */
  private void startAttemptIfDue() {
    if (!needsStandby()) {
      standbyNeedNanos = NOT_NEEDED;
      attemptCount = 0;
      return;
    }
    standbyNeedNanos = Math.min(standbyNeedNanos, loop.getActiveNanos());
    long delayNanos =
        attempts.isEmpty()
            ? getTiming().getGatewayAttemptDelayNanos(attemptCount, active != null)
            : getCompetingAttemptDelayNanos();
    if (loop.getActiveNanos() - lastAttemptNanos < delayNanos) {
      return;
    }
    // A gateway without a quorum may be cut off, and then its metadata may offer no other broker.
    boolean isServed =
        active != null
            && active.showsQuorums
            && !comparisons.isGatewaySilent()
            && owner.getMetadata().getVersion() > 0;
    if (isServed && canPostponeStandby(requireNonNull(active))) {
      return;
    }
    BrokerMetadata broker = drawBroker();
    if (broker != null && (isServed || attemptCount % 2 == 0)) {
      startAttempt(broker.address(), drawLifetimeNanos(broker));
    } else if (!isServed) {
      startFallbackAttempt(broker != null);
    } else if (standby != null && active != null && active.isPreferred()) {
      standby.closeLink();
      standby = null;
    }
  }

  /** Thousands of producers lose a broker at once, so their random client ids spread them out. */
  private boolean canPostponeStandby(Link gateway) {
    ClientTiming timing = getTiming();
    long delayNanos = Math.floorMod(gateway.clientId, timing.getStandbyReplacementNanos());
    return loop.getActiveNanos() < standbyNeedNanos + delayNanos
        && gateway.isPreferred()
        && !owner.hasWriteBacklog()
        && comparisons.getGatewayWaitNanos() < timing.base().getRoundTripNanos();
  }

  private long drawLifetimeNanos(BrokerMetadata broker) {
    long localCount = owner.getMetadata().getBrokers().stream().filter(this::isLocal).count();
    if (localCount == 1 && isLocal(broker)) {
      // Its successor would be in another rack.
      return Long.MAX_VALUE / 2;
    }
    long minNanos =
        localCount == 0 || isLocal(broker) ? MIN_LIFETIME_NANOS : MIN_REMOTE_LIFETIME_NANOS;
    return loop.getRandom().nextLong(minNanos, 3 * minNanos);
  }

  private boolean isLocal(BrokerMetadata broker) {
    return rack.equals(broker.rack());
  }

  /** Without any gateway, the backoff starts only once every bootstrap server has an attempt. */
  private long getCompetingAttemptDelayNanos() {
    long responseNanos = getTiming().base().getResponseNanos();
    int serverCount = active == null ? bootstrapAddresses.size() : 1;
    return attempts.size() < serverCount
        ? responseNanos / attempts.size()
        : responseNanos << (attempts.size() - serverCount);
  }

  /**
   * Returns a broker in service that is not in use, or null. If possible, it is in the client's
   * rack, or else not in the active gateway's.
   */
  private @Nullable BrokerMetadata drawBroker() {
    ClusterMetadata metadata = owner.getMetadata();
    List<BrokerMetadata> candidates = new ArrayList<>(metadata.getBrokers());
    candidates.removeIf(
        broker ->
            !metadata.isInService(broker.nodeId())
                || owner.isBrokerExcluded(broker)
                || attempts.stream().anyMatch(attempt -> attempt.address.equals(broker.address())));
    BrokerMetadata current =
        active != null && active.isPreferred() ? metadata.getBroker(active.nodeId) : null;
    candidates.remove(current);
    // If both gateways have failed, the metadata cannot show it.
    if (standby != null && comparisons.isGatewaySilent() && candidates.size() > 1) {
      candidates.remove(metadata.getBroker(standby.nodeId));
    }
    // The local brokers may be unreachable before the metadata shows it.
    boolean hasLocalFailures = standby == null && attemptCount >= 2;
    if (!hasLocalFailures && candidates.stream().anyMatch(this::isLocal)) {
      candidates.removeIf(broker -> !isLocal(broker));
    } else if (current != null) {
      Predicate<BrokerMetadata> sharesRack =
          broker -> Objects.equals(broker.rack(), current.rack());
      if (!candidates.stream().allMatch(sharesRack)) {
        candidates.removeIf(sharesRack);
      }
    }
    return candidates.isEmpty()
        ? null
        : candidates.get(loop.getRandom().nextInt(candidates.size()));
  }

  private void startFallbackAttempt(boolean skipsBrokers) {
    List<Address> addresses = new ArrayList<>(bootstrapAddresses);
    if (skipsBrokers) {
      owner.getMetadata().getBrokers().forEach(broker -> addresses.remove(broker.address()));
    }
    ClusterDescription description = owner.getDescription();
    if (description != null) {
      description.controllers().forEach(controller -> addresses.add(controller.address()));
    }
    for (int count = 0; count < addresses.size(); count++) {
      nextFallbackIndex = (nextFallbackIndex + 1) % addresses.size();
      Address address = addresses.get(nextFallbackIndex);
      if (listLinks().stream()
          .noneMatch(link -> link.address.equals(address) && !isSilentAttempt(link))) {
        startAttempt(address, 0);
        return;
      }
    }
  }

  private boolean isSilentAttempt(Link link) {
    return link.nodeId == NodeIdentity.NO_NODE
        && loop.getActiveNanos() - link.startNanos >= TransportRules.NEXT_ADDRESS_DELAY_NANOS;
  }

  private void startAttempt(Address address, long lifetimeNanos) {
    attemptCount++;
    lastAttemptNanos = loop.getActiveNanos();
    attempts.add(new Link(address, lifetimeNanos));
  }

  /** One connection. It is an attempt until the first {@link GatewayStatus}. */
  private final class Link implements ConnectionHandler {
    final Address address;
    final long startNanos = loop.getActiveNanos();
    final Connection connection;

    /** The active time from which any other broker is preferred. */
    long expiryNanos;

    int nodeId = NodeIdentity.NO_NODE;
    long clientId;
    long unansweredProbeNanos = NO_PROBE;

    /** Whether its latest status had current evidence for every shard. */
    boolean showsQuorums;

    private boolean isClosed;

    Link(Address address, long lifetimeNanos) {
      this.address = address;
      expiryNanos = startNanos + lifetimeNanos;
      // A random group selects a random event loop.
      int groupId = loop.getRandom().nextInt(GroupIds.FIRST_PARTITION);
      connection = loop.connect(address, groupId, this);
    }

    boolean isPreferred() {
      return loop.getActiveNanos() < expiryNanos && owner.getMetadata().isInService(nodeId);
    }

    /** TransactionState ids could be valid in another cluster that has taken the address. */
    @Override
    public void onOpen(Connection opened) {
      NodeIdentity identity = opened.getPeer().node();
      if (identity == null || !isInCluster(identity.clusterId())) {
        failLink("another cluster answered: " + identity);

      } else {
        nodeId = identity.nodeId();
        opened.send(new AttachProducer(owner.startSubscription(active != null)));
        opened.send(new ProbeGateway(loop.getMonotonicNanos()));
      }
    }

    @Override
    public void onMessage(Connection source, Message message) {
      if (isClosed) {
        return;
      }
      try {
        receiveMessage(
            message instanceof LeaderResponse response
                ? MessageCodec.INSTANCE.decode(response.message())
                : message);
      } catch (MalformedDataException exception) {
        failLink(exception.toString());
      }
      owner.updateTimer();
    }

    @Override
    public void onClose(Connection closed, CloseReason reason, String detail) {
      if (!isClosed) {
        failLink(detail);
        startAttemptIfDue();
        owner.updateTimer();
      }
    }

    private boolean isInCluster(UUID clusterId) {
      ClusterDescription description = owner.getDescription();
      return description == null || description.clusterId().equals(clusterId);
    }

    private void receiveMessage(Message message) {
      if (message instanceof ProbeLeader probe) {
        comparisons.recordAnswer(probe.groupId(), probe.requestNanos(), this == active);
      } else if (message instanceof Description response
          && !isInCluster(response.description().clusterId())) {
        failLink("it belongs to cluster " + response.description().clusterId());
      } else {
        if (message instanceof RoutesChanged routes && this == active) {
          Arrays.stream(routes.groupIds()).forEach(comparisons::cancelComparison);
        }
        owner.receiveMessage(message, this == active);
      }
      if (message instanceof GatewayStatus status && !isClosed) {
        comparisons.recordAnswer(PathComparisons.GATEWAY, status.requestNanos(), this == active);
        if (status.requestNanos() >= unansweredProbeNanos) {
          unansweredProbeNanos = NO_PROBE;
        }
        // The first status may precede the gateway's first poll of the controllers.
        showsQuorums = attempts.contains(this) || hasCurrentLease(status);
        if (attempts.remove(this)) {
          clientId = status.clientId();
          completeAttempt();
        }
      }
    }

    private boolean hasCurrentLease(GatewayStatus status) {
      long maxAgeMillis = NANOSECONDS.toMillis(getTiming().getLeaseRenewalNanos());
      return status.shards().size() == requireNonNull(owner.getDescription()).shardCount()
          && status.shards().stream().allMatch(shard -> shard.quorumAgeMillis() <= maxAgeMillis);
    }

    private void completeAttempt() {
      Link surplus = needsStandby() ? standby : this;
      if (surplus != this) {
        standby = this;
      }
      if (surplus != null) {
        surplus.closeLink();
      }
      if (active == null) {
        switchGateways();
      }
      checkGateways();
    }

    void failLink(String cause) {
      lastError = address + ": " + cause;
      closeLink();
      attempts.remove(this);
      if (this == standby) {
        standby = null;
        comparisons.forgetStandby();
      } else if (this == active) {
        active = null;
        switchGateways();
      }
    }

    void closeLink() {
      if (!isPoolClosed && nodeId != NodeIdentity.NO_NODE) {
        connection.send(new DetachProducer());
      }
      isClosed = true;
      connection.close();
    }
  }
}
