package io.verdict.server.kafka.common;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.Ping;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.NodeTiming;
import io.verdict.server.runtime.LoopContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/**
 * Holds what Kafka clients are told about leaders while the metadata probably lacks a failure.
 *
 * <p>The Java client's first refresh goes to the broker that prompted it. After an incomplete
 * answer it backs off for 100 ms to 1 s, asks a random listed broker, and waits for a silent one
 * until its request timeout. So the first answer must omit every failed broker.
 */
public final class FailoverQueue implements ClusterView.Listener {
  /** Any one answer shows that a rack is up, and a single broker may have failed too. */
  private static final int PINGS_PER_RACK = 3;

  /**
   * The Java client's default {@code retry.backoff.max.ms}, by which a refresh follows its cause.
   */
  private static final long MAX_CLIENT_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A failure that the metadata may not show yet. */
  private record Suspicion(long deadlineNanos, BooleanSupplier isUnresolved) {}

  private final int nodeId;
  private final EventLoop loop;
  private final ClusterView cluster;
  private final List<Suspicion> suspicions = new ArrayList<>();

  /** Further failed attempts to connect to these nodes hold nothing. */
  private final Set<Integer> disconnectedNodeIds = new HashSet<>();

  /** At most one per connection, and one of the notifier. */
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  /** The tasks that wait for the next change of a partition, or for their timeout. */
  private final Set<Runnable> heldRefreshes = new LinkedHashSet<>();

  private long explainedUntilNanos = Long.MIN_VALUE;
  private List<BrokerMetadata> servingBrokers = List.of();
  private boolean isPollScheduled;

  public FailoverQueue(LoopContext context) {
    nodeId = context.identity().nodeId();
    loop = context.loop();
    cluster = context.cluster();
    cluster.addListener(this);
  }

  public void runAfterFailover(Runnable task) {
    tasks.add(task);
    runTasksIfResolved();
  }

  /**
   * As {@link #runAfterFailover}, for a Java consumer's refresh. If no recent change explains it,
   * the consumer has probably lost its connection to a broker that this node has none to.
   */
  public void runRefresh(LongPredicate tryAcquireHold, Runnable task) {
    long nowNanos = loop.getActiveNanos();
    if (nowNanos < explainedUntilNanos || !tryAcquireHold.test(nowNanos)) {
      runAfterFailover(task);
      return;
    }
    heldRefreshes.add(task);
    loop.schedule(
        getTiming().getRefreshHoldNanos(),
        () -> {
          if (heldRefreshes.remove(task)) {
            runAfterFailover(task);
          }
        });
  }

  /** The broker's clients lose their connections at the same time, and ask at once. */
  @Override
  public void onConnectionClose(int peerId, CloseReason reason) {
    if (reason != CloseReason.LOCAL && disconnectedNodeIds.add(peerId)) {
      addSuspicion(
          () -> disconnectedNodeIds.contains(peerId) && cluster.getMetadata().isInService(peerId));
    }
  }

  @Override
  public void onConnectionOpen(int peerId) {
    disconnectedNodeIds.remove(peerId);
  }

  @Override
  public void onMetadataChange(int[] changedGroupIds) {
    ClusterMetadata metadata = cluster.getMetadata();
    List<BrokerMetadata> previousBrokers = servingBrokers;
    servingBrokers =
        metadata.getBrokers().stream()
            .filter(broker -> metadata.isInService(broker.nodeId()))
            .toList();
    previousBrokers.stream()
        .filter(broker -> !metadata.isInService(broker.nodeId()))
        .map(BrokerMetadata::rack)
        .filter(Objects::nonNull)
        .distinct()
        .forEach(this::probeRack);
    if (changedGroupIds.length > 0) {
      explainedUntilNanos = loop.getActiveNanos() + MAX_CLIENT_BACKOFF_NANOS;
      tasks.addAll(heldRefreshes);
      heldRefreshes.clear();
    }
    runTasksIfResolved();
  }

  /** The brokers of a failed rack are demoted in several entries of the metadata log. */
  private void probeRack(String rack) {
    List<Integer> brokerIds = listServingBrokers(rack);
    if (brokerIds.isEmpty() || brokerIds.contains(nodeId)) {
      return;
    }
    long startNanos = loop.getActiveNanos();
    List<Connection> connections = new ArrayList<>();
    for (int index = 0; index < Math.min(PINGS_PER_RACK, brokerIds.size()); index++) {
      int brokerId = brokerIds.get((nodeId + index) % brokerIds.size());
      Connection connection = cluster.getConnection(brokerId, GroupIds.METADATA);
      if (connection != null) {
        connection.send(new Ping());
        connections.add(connection);
      }
    }
    addSuspicion(
        () ->
            !listServingBrokers(rack).isEmpty()
                && connections.stream()
                    .noneMatch(
                        connection ->
                            connection.isOpen() && connection.getLastReceiveNanos() > startNanos));
  }

  private List<Integer> listServingBrokers(String rack) {
    return servingBrokers.stream()
        .filter(broker -> rack.equals(broker.rack()))
        .map(BrokerMetadata::nodeId)
        .toList();
  }

  private void addSuspicion(BooleanSupplier isUnresolved) {
    removeResolvedSuspicions();
    long deadlineNanos = loop.getActiveNanos() + getTiming().getFailoverTimeoutNanos();
    suspicions.add(new Suspicion(deadlineNanos, isUnresolved));
  }

  private void removeResolvedSuspicions() {
    suspicions.removeIf(
        suspicion ->
            loop.getActiveNanos() >= suspicion.deadlineNanos
                || !suspicion.isUnresolved.getAsBoolean());
  }

  private void runTasksIfResolved() {
    removeResolvedSuspicions();
    while (suspicions.isEmpty() && !tasks.isEmpty()) {
      tasks.removeFirst().run();
    }
    if (!tasks.isEmpty() && !isPollScheduled) {
      isPollScheduled = true;
      loop.schedule(
          getTiming().getFailoverPollNanos(),
          () -> {
            isPollScheduled = false;
            runTasksIfResolved();
          });
    }
  }

  private NodeTiming getTiming() {
    return new NodeTiming(cluster.getTiming());
  }
}
