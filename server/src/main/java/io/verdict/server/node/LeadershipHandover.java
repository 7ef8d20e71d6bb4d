package io.verdict.server.node;

import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.NodeTiming;
import io.verdict.server.controller.BrokerRegistration;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Moves a node's leaderships to other nodes before it exits. */
final class LeadershipHandover {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private LeadershipHandover() {}

  /** Returns whether the handover completed within the timeout. */
  static boolean handOverLeaderships(List<NodeLoop> loops) {
    if (loops.isEmpty()) {
      return true;
    }
    return CompletableFuture.allOf(
            loops.stream().map(LeadershipHandover::startHandover).toArray(CompletableFuture[]::new))
        .thenApply(unused -> true)
        .completeOnTimeout(false, getTimeout(loops.get(0)).toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private static Duration getTimeout(NodeLoop loop) {
    return Duration.ofNanos(
        new NodeTiming(loop.context().cluster().getTiming()).getHandoverTimeoutNanos());
  }

  private static CompletableFuture<Void> startHandover(NodeLoop nodeLoop) {
    CompletableFuture<Void> partitionsMoved = new CompletableFuture<>();
    CompletableFuture<Void> electedGroupsMoved = new CompletableFuture<>();
    EventLoop loop = nodeLoop.context().loop();
    BrokerRegistration registration = nodeLoop.registration();
    loop.execute(
        () -> {
          if (registration == null) {
            partitionsMoved.complete(null);
          } else {
            // Clients need time to leave. An exiting process keeps its sockets open without
            // answering.
            long lingerNanos = 2 * nodeLoop.context().cluster().getTiming().getResponseNanos();
            registration.prepareShutdown(
                getTimeout(nodeLoop),
                () -> loop.schedule(lingerNanos, () -> partitionsMoved.complete(null)));
          }
          loop.scheduleRepeating(
              POLL_INTERVAL.toNanos(),
              () -> {
                if (!nodeLoop.raft().prepareShutdown()) {
                  electedGroupsMoved.complete(null);
                }
              });
        });
    return CompletableFuture.allOf(partitionsMoved, electedGroupsMoved);
  }
}
