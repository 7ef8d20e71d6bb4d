package io.verdict.server.coordinator;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.message.CoordinatorMessage.RelayAdvice;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.net.Connection;
import io.verdict.server.runtime.LoopContext;

/**
 * Tells producers to commit through brokers while a shard's leader is busy. That costs a round trip
 * and saves the leader three packets per commit; see journal/commit-relay.md.
 */
final class RelayAdvisor {
  private static final int ADVICE_MILLIS = 5_000;
  private static final long WINDOW_NANOS = 1_000_000_000;

  /** With fewer brokers per controller, the packets would cost the brokers as much. */
  private static final int MIN_BROKERS_PER_CONTROLLER = 4;

  private final ClusterView cluster;
  private final Clock clock;
  private final int thresholdRate;
  private final RelayAdvice advice;
  private long windowStartNanos;
  private long commitCount;
  private boolean isBusy;

  RelayAdvisor(LoopContext context, int shard, CoordinatorConfig config) {
    cluster = context.cluster();
    clock = context.loop();
    thresholdRate = config.relayCommitRate();
    advice = new RelayAdvice(shard, ADVICE_MILLIS);
    windowStartNanos = clock.getMonotonicNanos();
  }

  /** Counts a commit, and advises its producer if that sent it directly. */
  void onCommit(Connection requester) {
    commitCount++;
    if (isBusy && !(requester instanceof RelayedConnection) && requester.getPeer().node() == null) {
      requester.send(advice);
    }
  }

  void onTick() {
    long elapsedNanos = clock.getMonotonicNanos() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      isBusy =
          thresholdRate == 0
              || (commitCount * 1e9 / elapsedNanos >= thresholdRate && hasEnoughBrokers());
      windowStartNanos += elapsedNanos;
      commitCount = 0;
    }
  }

  private boolean hasEnoughBrokers() {
    ClusterDescription description = cluster.getDescription();
    return description != null
        && cluster.getMetadata().getBrokers().size()
            >= MIN_BROKERS_PER_CONTROLLER * description.controllers().size();
  }
}
