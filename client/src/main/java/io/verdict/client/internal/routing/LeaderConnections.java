package io.verdict.client.internal.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.Ping;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Direct connections to partition leaders, which save a busy producer's writes one hop, and the
 * gateway its packets. They are optional: a write without one goes through the gateway at once.
 * Confined to the event loop.
 */
public final class LeaderConnections {
  /** A short-lived producer would spend more on handshakes than it saves. */
  private static final int MIN_WRITE_COUNT = 32;

  /** With fewer writes, a connection costs its leader more than it saves. */
  private static final long MAX_NANOS_PER_LINK_WRITE = SECONDS.toNanos(2);

  /** The connections outlast a lower write rate for this long. */
  private static final long MAX_SURPLUS_NANOS = SECONDS.toNanos(60);

  /** With more writes, they share their packets on a saturated event loop. */
  private static final long MAX_NANOS_PER_BATCHED_WRITE = MILLISECONDS.toNanos(2);

  private static final long BATCHED_SURPLUS_NANOS = MILLISECONDS.toNanos(250);

  private final EventLoop loop;
  private final LoopSaturation saturation;
  private final int saturationClassIndex;
  private final GatewayClient view;
  private final long maxConnectionCount;
  private final Consumer<Connection> onConnectionLost;

  /** By node id and loop index. */
  private final Long2ObjectHashMap<Link> links = new Long2ObjectHashMap<>();

  private final Int2IntHashMap loopCountsByNodeId = new Int2IntHashMap(0);

  /** The time up to which the writes so far have kept the rate that justifies the connections. */
  private long justifiedUntilNanos = Long.MIN_VALUE;

  /** The same for the rate at which writes share packets. */
  private long batchedUntilNanos = Long.MIN_VALUE;

  private boolean opensConnections;

  public LeaderConnections(
      EventLoop loop,
      GatewayClient view,
      long maxConnectionCount,
      Consumer<Connection> onConnectionLost) {
    this.loop = loop;
    this.view = view;
    this.maxConnectionCount = maxConnectionCount;
    this.onConnectionLost = onConnectionLost;
    saturation = loop.getSharedInstance(LoopSaturation.class, () -> new LoopSaturation(loop));
    saturationClassIndex = saturation.addProducer();
  }

  /** Returns a working connection to a partition's leader, or null after starting to open one. */
  public @Nullable Connection findConnection(int groupId, long nowNanos) {
    ClusterMetadata metadata = view.getMetadata();
    PartitionMetadata partition = metadata.getPartition(groupId);
    long linkCount = Math.max(1, (long) metadata.getBrokers().size() * view.getLoopCount());
    if (partition == null || linkCount > maxConnectionCount) {
      return null;
    }
    recordWrite(linkCount, nowNanos);
    // The gateway takes all writes of a transaction in one packet, which saves a third of the CPU.
    if (saturation.isSelected(saturationClassIndex, nowNanos)
        && batchedUntilNanos - nowNanos < BATCHED_SURPLUS_NANOS) {
      return null;
    }
    long key = getLinkKey(partition);
    Link link = links.get(key);
    if (link != null && link.isUsable) {
      link.lastUseNanos = nowNanos;
      return link.connection;
    }
    if (!opensConnections
        || view.hasScarceSlots()
        || (link != null && loop.getActiveNanos() < link.expiryNanos)) {
      return null;
    }
    if (link != null) {
      link.connection.close();
    }
    BrokerMetadata broker = metadata.getBroker(partition.leaderId());
    if (broker != null && broker.alive() && !view.isBrokerExcluded(broker)) {
      links.put(key, new Link(broker, getLoopIndex(partition)));
    }
    return null;
  }

  /** Returns false unless a working connection to the partition's leader took {@code message}. */
  public boolean sendIfConnected(int groupId, Message message) {
    Link link = findUsableLink(groupId);
    if (link == null || !link.connection.isWritable()) {
      return false;
    }
    link.connection.send(message);
    return true;
  }

  /** Returns whether the loop of a partition's leader was sent a write after {@code timeNanos}. */
  public boolean wasUsedAfter(int groupId, long timeNanos) {
    Link link = findUsableLink(groupId);
    return link != null && link.lastUseNanos > timeNanos;
  }

  /** Returns whether the loop of a partition's leader has answered after {@code timeNanos}. */
  public boolean hasAnsweredAfter(int groupId, long timeNanos) {
    Link link = findUsableLink(groupId);
    return link != null && link.lastAnswerNanos > timeNanos;
  }

  /** Pings a partition's leader after a timeout. A connection that stays silent is suspended. */
  public void testConnection(int groupId) {
    Link link = findUsableLink(groupId);
    if (link != null && link.pingTimer == null) {
      link.connection.send(new Ping());
      long timeoutNanos =
          view.getTiming().base().getDurableResponseNanos() + view.getBacklogNanos();
      link.startPingTimer(timeoutNanos);
    }
  }

  /**
   * Closes the connections if the write rate no longer justifies them. Requires that no transaction
   * is open, because a leader aborts those of a producer that disconnects.
   */
  public void closeIfUnused(long nowNanos) {
    if (nowNanos > justifiedUntilNanos && !links.isEmpty()) {
      close();
    }
  }

  public void close() {
    links.values().forEach(link -> link.connection.close());
    links.clear();
  }

  private void recordWrite(long linkCount, long nowNanos) {
    batchedUntilNanos =
        Math.min(
            Math.max(batchedUntilNanos, nowNanos) + MAX_NANOS_PER_BATCHED_WRITE / linkCount,
            nowNanos + 2 * BATCHED_SURPLUS_NANOS);
    if (nowNanos > justifiedUntilNanos) {
      justifiedUntilNanos = nowNanos;
      opensConnections = false;
    }
    long writeNanos = MAX_NANOS_PER_LINK_WRITE / linkCount;
    long surplusNanos = justifiedUntilNanos + writeNanos - nowNanos;
    long minSurplusNanos = Math.max(MIN_WRITE_COUNT, 2 * linkCount) * writeNanos;
    if (!opensConnections && surplusNanos > minSurplusNanos) {
      opensConnections = true;
      surplusNanos = MAX_SURPLUS_NANOS;
    }
    justifiedUntilNanos =
        nowNanos + (opensConnections ? Math.min(surplusNanos, MAX_SURPLUS_NANOS) : surplusNanos);
  }

  private @Nullable Link findUsableLink(int groupId) {
    PartitionMetadata partition = view.getMetadata().getPartition(groupId);
    Link link = partition == null ? null : links.get(getLinkKey(partition));
    return link != null && link.isUsable ? link : null;
  }

  private long getLinkKey(PartitionMetadata partition) {
    return (long) partition.leaderId() << Integer.SIZE | getLoopIndex(partition);
  }

  private int getLoopIndex(PartitionMetadata partition) {
    return GroupIds.getLoopIndex(
        partition.groupId(), Math.max(1, loopCountsByNodeId.get(partition.leaderId())));
  }

  private final class Link implements ConnectionHandler {
    final Connection connection;
    boolean isUsable;
    EventLoop.@Nullable Timer pingTimer;
    long lastUseNanos = Long.MIN_VALUE;
    long lastAnswerNanos = Long.MIN_VALUE;

    /** The active time from which a new connection replaces this one. */
    long expiryNanos;

    private final int nodeId;

    Link(BrokerMetadata broker, int loopIndex) {
      nodeId = broker.nodeId();
      connection = view.runWitness.connect(broker.address(), loopIndex, this);
      suspendLink();
    }

    @Override
    public void onOpen(Connection opened) {
      NodeIdentity identity = opened.getPeer().node();
      if (identity != null
          && identity.nodeId() == nodeId
          && identity.clusterId().equals(requireNonNull(view.getDescription()).clusterId())) {
        loopCountsByNodeId.put(nodeId, opened.getPeer().loopCount());
        resumeLink();
      } else {
        opened.close();
      }
    }

    @Override
    public void onMessage(Connection source, Message message) {
      resumeLink();
      lastAnswerNanos = loop.getMonotonicNanos();
      view.receiveMessage(message, false);
    }

    @Override
    public void onClose(Connection closed, CloseReason reason, String detail) {
      failLink();
    }

    void startPingTimer(long timeoutNanos) {
      pingTimer =
          loop.schedule(
              timeoutNanos,
              () -> {
                if (view.isTransferring(connection)) {
                  startPingTimer(view.getTiming().base().getDurableResponseNanos());
                } else {
                  failLink();
                }
              });
    }

    void failLink() {
      cancelPing();
      suspendLink();
      onConnectionLost.accept(connection);
    }

    private void cancelPing() {
      if (pingTimer != null) {
        pingTimer.cancel();
        pingTimer = null;
      }
    }

    private void suspendLink() {
      isUsable = false;
      expiryNanos = loop.getActiveNanos() + view.getTiming().getConnectionTimeoutNanos();
    }

    private void resumeLink() {
      cancelPing();
      isUsable = true;
      expiryNanos = Long.MAX_VALUE;
    }
  }
}
