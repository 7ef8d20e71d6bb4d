package io.verdict.server.partition.transaction;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.GatewayMessage.BacklogReport;
import io.verdict.protocol.message.GatewayMessage.WriteVote;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.VoteRows;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.TransactionTiming;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.PacedSender;
import io.verdict.server.runtime.ShardPacketBudget;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends one event loop's votes and inquiries no faster than the controllers process them. Both are
 * repeated for every pending transaction, and a controller that reads such a backlog at once misses
 * its heartbeats, and passes the backlog to a successor. Here a repetition replaces its queued
 * copy. See journal/bugs/resources/election-collapse.md.
 */
public final class ShardSender implements ClusterView.Listener {

  /** A wide transaction has an inquiry for each partition, which must not displace the votes. */
  private static final double MAX_INQUIRY_USAGE = 7.0 / 8;

  /** Each kind has its own queue per shard, so that a backlog of commits delays no abort. */
  enum Kind {
    VOTE,
    INQUIRY
  }

  private record Route(Kind kind, int shard) {}

  /** A message that may have to wait. */
  interface Request {
    Message getMessage();

    /** Returns what this request has in common with its repetitions. */
    Object getKey();

    /** Returns false if the request may be dropped from its queue. */
    boolean isNeeded();

    /** Returns the heap that it takes in a queue. */
    int getSizeBytes();

    default void onSent() {}
  }

  private final LoopContext context;
  private final ClusterView cluster;
  private final ShardPacketBudget budget;
  private final PacedSender<VoteRows> pacedSender;
  private final Map<Connection, CongestionWindow> windows = new LinkedHashMap<>();

  /** The queues that have messages, each by deduplication key and oldest first. */
  private final Map<Route, Map<Object, Request>> queues = new HashMap<>();

  /** The keys of {@link #queues} in round-robin order. */
  private final ArrayDeque<Route> queuedRoutes = new ArrayDeque<>();

  private final MemoryBudget queueBudget;

  public ShardSender(LoopContext context) {
    this.context = context;
    cluster = context.cluster();
    queueBudget = context.getBudget(MemoryUse.SHARD_MESSAGES);
    budget = new ShardPacketBudget(cluster);
    pacedSender =
        new PacedSender<>(context.loop(), VoteRows::new, connectionCount -> computeIntervalNanos());
  }

  public void registerHandlers() {
    context.dispatcher().register(BacklogReport.class, this::handleReport);
    context.dispatcher().addCloseListener((connection, reason) -> windows.remove(connection));
    context.loop().scheduleRepeating(cluster.getTiming().getResponseNanos(), this::repeatProbes);
    cluster.addListener(this);
  }

  @Override
  public void onRouteChange(int groupId) {
    if (!GroupIds.isPartition(groupId)) {
      drainQueues();
    }
  }

  /**
   * Returns whether {@code request} was sent at once. Otherwise it waits, in the position of any
   * request with an equal key, or is dropped for lack of a connection.
   */
  boolean sendMessage(Kind kind, int shard, Request request) {
    Route route = new Route(kind, shard);
    Map<Object, Request> queue = queues.isEmpty() ? null : queues.get(route);
    if (queue == null) {
      Connection connection = findConnection(route);
      if (connection == null || trySend(connection, request)) {
        return connection != null;
      }
      queue = new LinkedHashMap<>();
      queues.put(route, queue);
      queuedRoutes.add(route);
    }
    boolean isAdmitted =
        kind == Kind.VOTE
            || queueBudget.getUsedBytes() < queueBudget.getLimitBytes() * MAX_INQUIRY_USAGE;
    if (isAdmitted && queueBudget.tryReserveBytes(request.getSizeBytes())) {
      Request replaced = queue.put(request.getKey(), request);
      if (replaced != null) {
        queueBudget.releaseBytes(replaced.getSizeBytes());
      }
    }
    return false;
  }

  /**
   * Sends a request that its sender repeats and limits itself, in the packets of the votes. Returns
   * false if there is no connection.
   */
  public boolean sendToLeader(int groupId, Message message) {
    Connection connection = cluster.getConnection(cluster.getLeaderId(groupId), groupId);
    if (connection != null) {
      pacedSender.sendMessage(connection, message);
    }
    return connection != null;
  }

  /** Returns whether the shard's leader is behind with the votes of this loop or of others. */
  boolean hasBacklog(int shard) {
    return queues.containsKey(new Route(Kind.VOTE, shard)) || isCongested(shard);
  }

  /** Returns whether the shard's leader has recently reported that it is short of CPU. */
  private boolean isCongested(int shard) {
    CongestionWindow window = windows.get(findConnection(new Route(Kind.VOTE, shard)));
    return window != null && window.isCongested();
  }

  /**
   * Drops the queued votes of {@code shard}, which the caller must send again. Unless a controller
   * is congested, {@code burstCount} of them then need no round trip for the window to grow.
   */
  void restartVotes(int shard, int burstCount) {
    Route route = new Route(Kind.VOTE, shard);
    Connection connection = findConnection(route);
    if (connection != null && windows.values().stream().noneMatch(CongestionWindow::isCongested)) {
      getWindow(connection).admitBurst(burstCount);
    }
    Map<Object, Request> queue = queues.remove(route);
    if (queue != null) {
      queue.values().forEach(request -> queueBudget.releaseBytes(request.getSizeBytes()));
      queuedRoutes.remove(route);
    }
  }

  private @Nullable Connection findConnection(Route route) {
    int groupId = GroupIds.getShardGroupId(route.shard);
    int nodeId =
        route.kind == Kind.VOTE ? cluster.getLeaderId(groupId) : cluster.selectResolverId(groupId);
    return cluster.getConnection(nodeId, groupId);
  }

  private CongestionWindow getWindow(Connection connection) {
    CongestionWindow window = windows.get(connection);
    if (window == null) {
      window = new CongestionWindow(context.loop(), new TransactionTiming(cluster.getTiming()));
      windows.put(connection, window);
    }
    return window;
  }

  private boolean trySend(Connection connection, Request request) {
    CongestionWindow window = getWindow(connection);
    if (!connection.isWritable() || window.isFull()) {
      return false;
    }
    writeMessage(connection, request.getMessage());
    request.onSent();
    if (window.recordMessage() && connection.isOpen()) {
      writeMessage(connection, window.createProbe());
    }
    return true;
  }

  private void writeMessage(Connection connection, Message message) {
    if (message instanceof WriteVote vote && connection.supportsVersion(Versions.V4)) {
      pacedSender.openBatch(connection).addVote(vote);
    } else {
      pacedSender.sendMessage(connection, message);
    }
  }

  private void handleReport(Connection connection, BacklogReport report) {
    CongestionWindow window = windows.get(connection);
    if (window != null) {
      window.applyReport(report);
      if (window.isProbeDue()) {
        pacedSender.sendMessage(connection, window.createProbe());
      }
      drainQueues();
    }
  }

  /** No probe is sent during a handshake, and a controller that is starting ignores it. */
  private void repeatProbes() {
    windows.forEach(
        (connection, window) -> {
          if (window.isFull() && connection.isOpen()) {
            pacedSender.sendMessage(connection, window.createProbe());
          }
        });
    drainQueues();
  }

  /** Sends what the windows allow. A blocked route keeps its turn. */
  private void drainQueues() {
    ArrayDeque<Route> readyRoutes = new ArrayDeque<>(queuedRoutes);
    queuedRoutes.clear();
    while (!readyRoutes.isEmpty()) {
      Route route = readyRoutes.removeFirst();
      Iterator<Request> messages = requireNonNull(queues.get(route)).values().iterator();
      Request oldest = messages.hasNext() ? messages.next() : null;
      if (oldest == null) {
        queues.remove(route);
      } else if (trySendOrDrop(route, oldest)) {
        messages.remove();
        queueBudget.releaseBytes(oldest.getSizeBytes());
        readyRoutes.add(route);
      } else {
        queuedRoutes.add(route);
      }
    }
  }

  private boolean trySendOrDrop(Route route, Request request) {
    Connection connection = request.isNeeded() ? findConnection(route) : null;
    return connection == null || trySend(connection, request);
  }

  /** Gives every loop of every broker an equal share of a shard's packet rate. */
  private long computeIntervalNanos() {
    return budget.getPacketIntervalNanos()
        * cluster.getMetadata().getBrokers().size()
        * context.loopCount();
  }
}
