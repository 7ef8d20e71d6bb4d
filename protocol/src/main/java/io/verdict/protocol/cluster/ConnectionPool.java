package io.verdict.protocol.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.Ping;
import io.verdict.protocol.message.ControllerMessage.Pong;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.routing.LinkRouter;
import io.verdict.protocol.timing.ClientTiming;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** At most one connection to each event loop of each node, reopened with backoff. */
final class ConnectionPool {
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(10);

  private static final long NOT_WAITING = -1;

  /** What the pool needs from, and reports to, the cluster client. */
  interface Owner {
    ClientTiming getTiming();

    @Nullable Address getAddress(int nodeId);

    boolean isInCluster(NodeIdentity identity);

    /** Returns whether a failed connection is reopened before anybody asks for it. */
    boolean shouldReconnect(int nodeId);

    /** Reports an open connection, and the groups whose messages may have been lost or unsent. */
    void onOpen(int nodeId, IntStream interruptedGroupIds);

    /** Returns the groups that {@code nodeId} leads. */
    IntStream getLedGroupIds(int nodeId);

    /** Returns false to pass the message on to the application's handler. */
    boolean onMessage(int nodeId, Message message);

    void onClose(int nodeId, Connection connection, CloseReason reason, String error);
  }

  private final EventLoop loop;
  private final LinkRouter router;
  private final ConnectionHandler handler;
  private final Owner owner;
  private final boolean isNode;

  /** By node id, the slots by remote loop index. Before the first handshake there is one slot. */
  private final Int2ObjectHashMap<Slot[]> slotsByNodeId = new Int2ObjectHashMap<>();

  private boolean closed;

  ConnectionPool(
      EventLoop loop, LinkRouter router, ConnectionHandler handler, Owner owner, boolean isNode) {
    this.loop = loop;
    this.router = router;
    this.handler = handler;
    this.owner = owner;
    this.isNode = isNode;
  }

  @Nullable Connection getConnection(int nodeId, int groupId) {
    Slot[] slots = slotsByNodeId.get(nodeId);
    if (slots == null) {
      if (closed || owner.getAddress(nodeId) == null) {
        return null;
      }
      slots = new Slot[] {new Slot(nodeId, groupId, false)};
      slotsByNodeId.put(nodeId, slots);
    }
    Slot slot = slots[GroupIds.getLoopIndex(groupId, slots.length)];
    slot.hasUnansweredUse = true;
    return slot.open ? slot.connection : slot.getPendingConnection(groupId);
  }

  /** Pings silent connections, and closes those that stay silent. */
  void checkConnections() {
    long nowNanos = loop.getActiveNanos();
    for (Slot slot : listSlots()) {
      slot.checkSilence(nowNanos);
    }
  }

  /** Reconnects at once to a node that is known to be running again. */
  void resetBackoff(int nodeId) {
    Slot[] slots = slotsByNodeId.get(nodeId);
    if (slots != null) {
      for (Slot slot : slots) {
        if (slot.connection == null && slot.interrupted) {
          slot.backoffNanos = 0;
          slot.openConnection();
        }
      }
    }
  }

  void close() {
    closed = true;
    listSlots().forEach(Slot::retireConnection);
    slotsByNodeId.clear();
  }

  private List<Slot> listSlots() {
    List<Slot> allSlots = new ArrayList<>();
    slotsByNodeId.values().forEach(slots -> allSlots.addAll(List.of(slots)));
    return allSlots;
  }

  /** The connection to one remote event loop. */
  private final class Slot implements ConnectionHandler {
    private final int nodeId;

    /** A group of the remote loop: its index, once the node's loop count is known. */
    private int routingGroupId;

    private boolean loopCountKnown;
    private @Nullable Connection connection;
    private boolean open;
    private boolean hasUnansweredUse;
    private boolean retired;

    /** Whether a connection has failed since one was last open. */
    private boolean interrupted;

    /** The groups that found no connection since one was last open. */
    private @Nullable IntHashSet unsentGroupIds;

    /** Why this end closed the connection, or null. */
    private @Nullable String failure;

    private @Nullable Address connectedAddress;
    private long waitStartNanos = NOT_WAITING;
    private long openNanos;
    private long backoffNanos;
    private long retryNanos;

    Slot(int nodeId, int routingGroupId, boolean loopCountKnown) {
      this.nodeId = nodeId;
      this.routingGroupId = routingGroupId;
      this.loopCountKnown = loopCountKnown;
    }

    /**
     * A node may queue messages behind the handshake, which rejects another cluster. A client's
     * handshake does not, and its transaction ids could be valid in a cluster that took the port.
     */
    @Nullable Connection getPendingConnection(int groupId) {
      if (connection == null && loop.getMonotonicNanos() >= retryNanos) {
        openConnection();
      }
      if (isNode && connection != null && (loopCountKnown || groupId == routingGroupId)) {
        return connection;
      }
      if (unsentGroupIds == null) {
        unsentGroupIds = new IntHashSet();
      }
      unsentGroupIds.add(groupId);
      return null;
    }

    void openConnection() {
      Address address = owner.getAddress(nodeId);
      if (address != null && connection == null && !retired) {
        failure = null;
        waitStartNanos = loop.getActiveNanos();
        connectedAddress = address;
        connection = router.connect(nodeId, address, routingGroupId, this);
      }
    }

    void checkSilence(long nowNanos) {
      if (connection == null) {
        return;
      }
      // A connection to a former address would hide that the advertised one is unreachable.
      Address address = isNode && open ? owner.getAddress(nodeId) : null;
      if (address != null && !address.equals(connectedAddress)) {
        failConnection(connection, "its address changed from " + connectedAddress);
        return;
      }
      if (open && connection.getLastReceiveNanos() >= waitStartNanos) {
        waitStartNanos = NOT_WAITING;
      }
      if (waitStartNanos != NOT_WAITING) {
        long timeoutNanos = owner.getTiming().getConnectionTimeoutNanos();
        if (nowNanos - waitStartNanos > timeoutNanos) {
          // The same outage may have left the node's idle connections in retransmission backoff.
          for (Slot slot : slotsByNodeId.getOrDefault(nodeId, new Slot[0])) {
            slot.hasUnansweredUse = true;
          }
          failConnection(connection, "no response for " + timeoutNanos / 1_000_000 + " ms");
        }
      } else if ((isNode || hasUnansweredUse)
          && nowNanos - connection.getLastReceiveNanos() > owner.getTiming().getPingAfterNanos()) {
        // An idle client costs the nodes nothing.
        waitStartNanos = nowNanos;
        connection.send(new Ping());
      }
    }

    private void failConnection(Connection failed, String cause) {
      open = false;
      failure = cause;
      failed.close();
    }

    void retireConnection() {
      retired = true;
      open = false;
      if (connection != null) {
        connection.close();
      }
    }

    @Override
    public void onOpen(Connection opened) {
      if (retired || failure != null) {
        return;
      }
      Peer peer = opened.getPeer();
      NodeIdentity identity = peer.node();
      if (identity == null || identity.nodeId() != nodeId || !owner.isInCluster(identity)) {
        failConnection(opened, "another node or cluster answered: " + identity);
        return;
      }
      open = true;
      openNanos = loop.getMonotonicNanos();
      waitStartNanos = NOT_WAITING;
      boolean resized = adoptLoopCount(peer);
      // A first connection, of which a cluster has tens of thousands, scans no metadata.
      IntStream interruptedGroupIds =
          interrupted
              ? owner
                  .getLedGroupIds(nodeId)
                  .filter(
                      groupId ->
                          resized
                              || GroupIds.getLoopIndex(groupId, peer.loopCount())
                                  == peer.loopIndex())
              : Stream.ofNullable(unsentGroupIds)
                  .flatMap(IntHashSet::stream)
                  .mapToInt(Integer::intValue);
      unsentGroupIds = null;
      interrupted = false;
      handler.onOpen(opened);
      owner.onOpen(nodeId, interruptedGroupIds);
    }

    /** Returns whether the node's loop count was unknown or has changed. */
    private boolean adoptLoopCount(Peer peer) {
      Slot[] oldSlots = slotsByNodeId.get(nodeId);
      if (oldSlots == null || (loopCountKnown && oldSlots.length == peer.loopCount())) {
        return false;
      }
      for (Slot slot : oldSlots) {
        if (slot != this) {
          slot.retireConnection();
          interrupted = true;
        }
      }
      loopCountKnown = true;
      routingGroupId = peer.loopIndex();
      Slot[] slots = new Slot[peer.loopCount()];
      for (int index = 0; index < slots.length; index++) {
        slots[index] = index == peer.loopIndex() ? this : new Slot(nodeId, index, true);
      }
      slotsByNodeId.put(nodeId, slots);
      return true;
    }

    @Override
    public void onMessage(Connection source, Message message) {
      hasUnansweredUse = false;
      if (open && !(message instanceof Pong) && !owner.onMessage(nodeId, message)) {
        handler.onMessage(source, message);
      }
    }

    @Override
    public void onClose(Connection failed, CloseReason reason, String detail) {
      long nowNanos = loop.getMonotonicNanos();
      // The first retry is immediate, because its refusal is the evidence that the process is down.
      long maxBackoffNanos = owner.getTiming().getMaxReconnectBackoffNanos();
      boolean wasStable = open && nowNanos - openNanos > maxBackoffNanos;
      backoffNanos =
          wasStable ? 0 : Math.min(maxBackoffNanos, Math.max(MIN_BACKOFF_NANOS, 2 * backoffNanos));
      long delayNanos = backoffNanos / 2 + loop.getRandom().nextLong(backoffNanos / 2 + 1);
      retryNanos = nowNanos + delayNanos;
      connection = null;
      open = false;
      interrupted = true;
      if (closed) {
        return;
      }
      String cause = failure != null ? failure : detail;
      CloseReason reportedReason = failure != null ? CloseReason.LOST : reason;
      loop.schedule(delayNanos, this::reopenConnection);
      handler.onClose(failed, reportedReason, cause);
      owner.onClose(
          nodeId,
          failed,
          reportedReason,
          "node " + nodeId + " at " + owner.getAddress(nodeId) + ": " + cause);
    }

    private void reopenConnection() {
      if (owner.shouldReconnect(nodeId) && loop.getMonotonicNanos() >= retryNanos) {
        openConnection();
      }
    }
  }
}
