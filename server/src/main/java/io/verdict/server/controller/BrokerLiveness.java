package io.verdict.server.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.BrokerHeartbeat;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.ReplicationTiming;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failure detector for brokers. Every controller runs it, so that a new metadata leader knows
 * at once who is alive. It measures active time, which leaves out this controller's own pauses.
 */
final class BrokerLiveness {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerLiveness.class);

  private static final long PROBE_RETRY_NANOS = MILLISECONDS.toNanos(20);
  private static final int MAX_PROBE_COUNT = 5;

  /** A broker's state in this controller's view. */
  enum Status {
    UP,
    DOWN,
    /** Silent, but the fault may be this controller's: the metadata is left as it is. */
    UNKNOWN
  }

  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final Runnable changeListener;
  private final LongSupplier confirmationAgeNanos;
  private final ReplicationTiming timing;
  private final long preferredLeaderDelayNanos;
  private final long reconnectGraceNanos;
  private final long minTimeoutNanos;
  private final long startNanos;
  private final Map<Integer, BrokerSession> sessions = new TreeMap<>();

  // The longest interval between two heartbeats of any broker, in this window and the one before.
  private long maxGapNanos;
  private long previousMaxGapNanos;
  private long gapWindowStartNanos;

  // The first and the last time at which most brokers were silent together.
  private long isolationStartNanos;
  private long isolationEndNanos;

  private long nextConflictWarningNanos;

  /**
   * @param confirmationAgeNanos the time since a majority confirmed this controller as the metadata
   *     leader, or 0 on a follower
   */
  BrokerLiveness(
      EventLoop loop,
      ClusterMetadata metadata,
      ControllerConfig config,
      ReplicationTiming timing,
      LongSupplier confirmationAgeNanos,
      Runnable changeListener) {
    this.confirmationAgeNanos = confirmationAgeNanos;
    this.loop = loop;
    this.metadata = metadata;
    this.changeListener = changeListener;
    this.timing = timing;
    preferredLeaderDelayNanos = config.preferredLeaderDelay().toNanos();
    reconnectGraceNanos = timing.getReconnectGraceNanos();
    isolationStartNanos = -reconnectGraceNanos;
    isolationEndNanos = -reconnectGraceNanos;
    minTimeoutNanos = timing.getBrokerTimeoutNanos();
    startNanos = loop.getActiveNanos();
  }

  Status getStatus(int nodeId) {
    BrokerSession session = sessions.get(nodeId);
    if (session != null) {
      return session.status;
    }
    long nowNanos = loop.getActiveNanos();
    return nowNanos - startNanos < reconnectGraceNanos
        ? Status.UNKNOWN
        : getSilentStatus(startNanos, nowNanos);
  }

  /**
   * A leader that no longer receives can still append, and its successor commits those entries. So
   * a silence counts only if a majority has answered this leader during its second half.
   */
  private Status getSilentStatus(long lastHeardNanos, long nowNanos) {
    return isPossiblyIsolated(nowNanos)
            || 2 * confirmationAgeNanos.getAsLong() > nowNanos - lastHeardNanos
        ? Status.UNKNOWN
        : Status.DOWN;
  }

  String describeFailure(int nodeId) {
    BrokerSession session = sessions.get(nodeId);
    if (session != null && session.exited) {
      return "its process has exited";
    }
    long lastHeardNanos = session == null ? startNanos : session.lastHeartbeatNanos;
    return "no heartbeat for " + (loop.getActiveNanos() - lastHeardNanos) / 1_000_000 + " ms";
  }

  @Nullable BrokerSession getUpSession(int nodeId) {
    BrokerSession session = sessions.get(nodeId);
    return session != null && session.isUp() ? session : null;
  }

  /**
   * Marks the silent brokers that their peers miss too, which no fault of this controller explains.
   */
  void recordMissedBrokers(IntPredicate isMissed) {
    sessions.forEach(
        (nodeId, session) -> session.isMissedByPeers = !session.isUp() && isMissed.test(nodeId));
  }

  List<BrokerSession> listUpSessions() {
    return sessions.values().stream().filter(BrokerSession::isUp).toList();
  }

  /** Returns the registered brokers that are down, or demoted for their silence. */
  List<Integer> listFailedBrokerIds() {
    return sessions.values().stream()
        .filter(
            session ->
                session.status == Status.DOWN
                    || session.service.isDemotedFor(Impairment.Cause.UNRESPONSIVE))
        .map(session -> session.identity.nodeId())
        .filter(nodeId -> metadata.getBroker(nodeId) != null)
        .toList();
  }

  List<Impairment> listImpairments() {
    return listUpSessions().stream()
        .flatMap(
            session -> Stream.ofNullable(session.service.getImpairment(session.identity.nodeId())))
        .toList();
  }

  void recordLeaderCounts() {
    Int2IntCounterMap counts = new Int2IntCounterMap(0);
    for (PartitionMetadata partition : metadata.getPartitions()) {
      BrokerSession session = sessions.get(partition.leaderId());
      if (session != null && session.identity.incarnationId() == partition.leaderIncarnationId()) {
        session.maxLeaderCount =
            Math.max(session.maxLeaderCount, counts.incrementAndGet(partition.leaderId()));
      }
    }
  }

  boolean isDiskStalled(int nodeId) {
    BrokerSession session = getUpSession(nodeId);
    return session != null && loop.getActiveNanos() < session.diskStallEndNanos;
  }

  /** Returns whether the broker reports a full disk, or an fsync beyond its timeout. */
  boolean isDiskImpaired(int nodeId) {
    BrokerSession session = getUpSession(nodeId);
    return session != null && session.heartbeat.diskImpaired();
  }

  int countUpBrokers() {
    return listUpSessions().size();
  }

  boolean isHealthyFor(int nodeId, long durationNanos) {
    BrokerSession session = sessions.get(nodeId);
    return session != null
        && session.isFitToLead()
        && loop.getActiveNanos() - session.healthySinceNanos >= durationNanos;
  }

  /** Returns whether a broker that is still up has missed a heartbeat. */
  boolean isAnyBrokerLate() {
    long nowNanos = loop.getActiveNanos();
    return listUpSessions().stream()
        .anyMatch(
            session ->
                nowNanos - session.lastHeartbeatNanos > 2 * timing.getHeartbeatIntervalNanos());
  }

  /** Gives brokers time to reconnect to a controller that was cut off until it was elected. */
  void restartIsolationPeriod() {
    isolationStartNanos = loop.getActiveNanos();
    updateStatuses();
  }

  void onHeartbeat(Connection connection, BrokerHeartbeat heartbeat) {
    long nowNanos = loop.getActiveNanos();
    NodeIdentity identity = Objects.requireNonNull(connection.getPeer().node());
    BrokerSession session = sessions.get(identity.nodeId());
    if (session != null && session.identity.equals(identity)) {
      long gapNanos = nowNanos - session.lastHeartbeatNanos;
      // A longer gap was an outage, which says nothing about the delays of healthy brokers.
      if (gapNanos <= 2 * minTimeoutNanos) {
        maxGapNanos = Math.max(maxGapNanos, gapNanos);
      }
    } else if (session != null && session.isUp() && session.connection != null) {
      warnOfConflict(session, heartbeat, nowNanos);
      return;
    } else {
      session =
          new BrokerSession(
              identity, heartbeat, new BrokerHealthHistory(timing, preferredLeaderDelayNanos));
      sessions.put(identity.nodeId(), session);
    }
    boolean changed = !session.isUp() || !session.heartbeat.equals(heartbeat);
    if (!session.isUp()) {
      session.upSinceNanos = nowNanos;
      session.service.recordReturn(nowNanos);
    }
    if (!session.isHealthy()) {
      session.healthySinceNanos = nowNanos;
    }
    session.heartbeat = heartbeat;
    session.lastHeartbeatNanos = nowNanos;
    session.connection = connection;
    session.exited = false;
    session.status = Status.UP;
    if (changed) {
      changeListener.run();
    }
  }

  /** The running incarnation keeps its node id, so that two processes do not alternate in it. */
  private void warnOfConflict(BrokerSession session, BrokerHeartbeat heartbeat, long nowNanos) {
    if (nowNanos >= nextConflictWarningNanos) {
      nextConflictWarningNanos = nowNanos + SECONDS.toNanos(10);
      LOG.warn(
          "Ignoring the broker at {} while node id {} is in use by the process at {}",
          heartbeat.address(),
          session.identity.nodeId(),
          session.heartbeat.address());
    }
  }

  void onClose(Connection connection) {
    for (BrokerSession session : sessions.values()) {
      if (connection.equals(session.connection)) {
        session.connection = null;
        new Probe(session).openConnection();
      }
    }
  }

  /** Returns the silence after which a broker is down. It grows while heartbeats arrive late. */
  long getTimeoutNanos() {
    return Math.max(
        minTimeoutNanos,
        Math.min(3 * minTimeoutNanos, 2 * Math.max(maxGapNanos, previousMaxGapNanos)));
  }

  void updateStatuses() {
    long nowNanos = loop.getActiveNanos();
    if (nowNanos - gapWindowStartNanos > timing.getPauseMemoryNanos()) {
      gapWindowStartNanos = nowNanos;
      previousMaxGapNanos = maxGapNanos;
      maxGapNanos = 0;
    }
    long timeoutNanos = getTimeoutNanos();
    if (areMostBrokersSilent(nowNanos, timeoutNanos / 2)) {
      if (nowNanos - isolationEndNanos > minTimeoutNanos) {
        isolationStartNanos = nowNanos;
      }
      isolationEndNanos = nowNanos;
    }
    boolean changed = false;
    for (BrokerSession session : sessions.values()) {
      long sessionTimeoutNanos = getTimeoutNanos(session, timeoutNanos);
      Status status =
          session.exited
              ? Status.DOWN
              : nowNanos - session.lastHeartbeatNanos > sessionTimeoutNanos
                  ? (session.isMissedByPeers
                      ? Status.DOWN
                      : getSilentStatus(session.lastHeartbeatNanos, nowNanos))
                  : session.status;
      changed |= status != session.status;
      session.status = status;
    }
    if (changed) {
      changeListener.run();
    }
  }

  private long getTimeoutNanos(BrokerSession session, long timeoutNanos) {
    if (session.isHeardByPeers) {
      // Only the link to this controller may have failed, and the heartbeats soon take another
      // route.
      return timeoutNanos + minTimeoutNanos;
    }
    if (session.witnessedToleranceNanos < 0) {
      return timeoutNanos;
    }
    // The other peer has failed too, or has just started. This controller is the second witness.
    long explainedNanos =
        Math.max(session.witnessedToleranceNanos, 2 * Math.max(maxGapNanos, previousMaxGapNanos));
    return Longs.constrainToRange(explainedNanos, minTimeoutNanos / 2, timeoutNanos);
  }

  private boolean areMostBrokersSilent(long nowNanos, long silenceNanos) {
    int expectedCount = 0;
    int silentCount = 0;
    for (BrokerMetadata broker : metadata.getBrokers()) {
      BrokerSession session = sessions.get(broker.nodeId());
      if (broker.alive() && (session == null || !session.exited)) {
        expectedCount++;
        long lastHeardNanos = session == null ? startNanos : session.lastHeartbeatNanos;
        silentCount += nowNanos - lastHeardNanos > silenceNanos ? 1 : 0;
      }
    }
    return silentCount > 1 && 2 * silentCount > expectedCount;
  }

  private boolean isPossiblyIsolated(long nowNanos) {
    return nowNanos - isolationEndNanos < reconnectGraceNanos
        && nowNanos - isolationStartNanos < reconnectGraceNanos;
  }

  /** Tells a closed connection from an ended process, by connecting to the broker's address. */
  private final class Probe implements ConnectionHandler {
    private final BrokerSession session;
    private int attemptCount;

    Probe(BrokerSession session) {
      this.session = session;
    }

    void openConnection() {
      if (session.connection == null && attemptCount++ < MAX_PROBE_COUNT) {
        loop.connect(session.heartbeat.address(), GroupIds.METADATA, this);
      }
    }

    @Override
    public void onOpen(Connection connection) {
      if (!session.identity.equals(connection.getPeer().node())) {
        recordExit();
      }
      connection.close();
    }

    @Override
    public void onMessage(Connection connection, Message message) {}

    @Override
    public void onClose(Connection connection, CloseReason reason, String detail) {
      if (reason == CloseReason.REFUSED) {
        recordExit();
      } else if (reason == CloseReason.LOST) {
        // An exiting process may close its listener after its connections.
        loop.schedule(PROBE_RETRY_NANOS, this::openConnection);
      }
    }

    private void recordExit() {
      if (session.connection == null) {
        session.exited = true;
        updateStatuses();
      }
    }
  }
}
