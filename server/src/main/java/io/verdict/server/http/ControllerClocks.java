package io.verdict.server.http;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.NodeMessage.GetWallClock;
import io.verdict.protocol.message.NodeMessage.WallClockReport;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Connection;
import io.verdict.server.runtime.LoopContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Polls the controllers' wall clocks on one event loop, to expose a slow clock on this node. */
final class ControllerClocks {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After a recovery, a minority of the configured controllers may serve. */
  private static final long MAJORITY_TIMEOUT_MILLIS = 3_000;

  private final LoopContext context;
  private final long startMillis;

  /** By node id, its wall clock minus this node's monotonic clock. */
  private final Map<Integer, Long> offsetsMillis = new HashMap<>();

  private volatile long medianOffsetMillis;
  private volatile boolean isReady;

  /** Must be called on the loop of {@code context}. */
  ControllerClocks(LoopContext context) {
    this.context = context;
    startMillis = getMonotonicMillis();
    context
        .dispatcher()
        .register(
            WallClockReport.class,
            (connection, report) ->
                recordClock(
                    Objects.requireNonNull(connection.getPeer().node()).nodeId(),
                    report.wallClockMillis()));
    context
        .cluster()
        .addListener(
            new ClusterView.Listener() {
              @Override
              public void onConnectionOpen(int nodeId) {
                if (!isReady) {
                  pollClocks();
                }
              }
            });
    context.loop().scheduleRepeating(POLL_INTERVAL_NANOS, this::pollClocks);
    pollClocks();
  }

  /** Returns whether enough controllers have answered. It is thread-safe. */
  boolean isReady() {
    return isReady;
  }

  /** Returns this node's wall clock. It is thread-safe. */
  long getLocalMillis() {
    return context.loop().getWallClockMillis();
  }

  /** Returns the median of the controllers' wall clocks, once ready. It is thread-safe. */
  long getMedianMillis() {
    return getMonotonicMillis() + medianOffsetMillis;
  }

  private void pollClocks() {
    for (ClusterDescription.Controller controller : listControllers()) {
      Connection connection =
          context.cluster().getConnection(controller.nodeId(), GroupIds.METADATA);
      if (connection != null && connection.isOpen()) {
        connection.send(new GetWallClock());
      }
    }
  }

  private void recordClock(int nodeId, long wallClockMillis) {
    offsetsMillis.put(nodeId, wallClockMillis - getMonotonicMillis());
    List<Long> sorted = offsetsMillis.values().stream().sorted().toList();
    medianOffsetMillis = sorted.get(sorted.size() / 2);
    isReady =
        sorted.size() > listControllers().size() / 2
            || getMonotonicMillis() - startMillis > MAJORITY_TIMEOUT_MILLIS;
  }

  private List<ClusterDescription.Controller> listControllers() {
    ClusterDescription description = context.cluster().getDescription();
    return description == null ? List.of() : description.controllers();
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(context.loop().getMonotonicNanos());
  }
}
