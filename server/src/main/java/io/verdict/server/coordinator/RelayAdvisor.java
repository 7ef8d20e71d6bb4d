package io.verdict.server.coordinator;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.RelayAdvice;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.net.Connection;
import io.verdict.server.runtime.LoopContext;
import org.agrona.collections.LongHashSet;

/**
 * Tells producers to commit through brokers while a shard's leader is busy. That costs a round trip
 * and saves the leader three packets per commit; see journal/commit-relay.md.
 */
final class RelayAdvisor {
  private static final int ADVICE_MILLIS = 5_000;
  private static final long WINDOW_NANOS = 1_000_000_000;

  /** The announcements to one producer take as many packets as two commits per second. */
  private static final int COMMIT_RATE_PER_PRODUCER = 2;

  /** With fewer brokers per controller, the packets would cost the brokers as much. */
  private static final int MIN_BROKERS_PER_CONTROLLER = 4;

  private final ClusterView cluster;
  private final Clock clock;
  private final int nodeId;
  private final int thresholdRate;
  private final RelayAdvice advice;
  private final LongHashSet producerIds = new LongHashSet();
  private long windowStartNanos;
  private long commitCount;
  private boolean isBusy;

  RelayAdvisor(LoopContext context, int shard, CoordinatorConfig config) {
    cluster = context.cluster();
    clock = context.loop();
    nodeId = context.identity().nodeId();
    thresholdRate = config.relayCommitRate();
    advice = new RelayAdvice(shard, ADVICE_MILLIS);
    windowStartNanos = clock.getMonotonicNanos();
  }

  /** Counts a commit, and advises its producer if that sent it directly. */
  void onCommit(long producerId, Connection requester) {
    producerIds.add(producerId);
    commitCount++;
    if (isBusy && !(requester instanceof RelayedConnection) && requester.getPeer().node() == null) {
      requester.send(advice);
    }
  }

  void onTick() {
    long elapsedNanos = clock.getMonotonicNanos() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      double rate =
          countLedShards() * commitCount * 1e9 / elapsedNanos
              + COMMIT_RATE_PER_PRODUCER * producerIds.size();
      isBusy = thresholdRate == 0 || (rate >= thresholdRate && hasEnoughBrokers());
      windowStartNanos += elapsedNanos;
      commitCount = 0;
      producerIds.clear();
    }
  }

  /** The packet limit is the node's, and keys give each shard about the same rate. */
  private int countLedShards() {
    ClusterDescription description = cluster.getDescription();
    int ledCount = 0;
    for (int shard = 0; description != null && shard < description.shardCount(); shard++) {
      ledCount += cluster.getLeaderId(GroupIds.getShardGroupId(shard)) == nodeId ? 1 : 0;
    }
    return Math.max(1, ledCount);
  }

  private boolean hasEnoughBrokers() {
    ClusterDescription description = cluster.getDescription();
    return description != null
        && cluster.getMetadata().getBrokers().size()
            >= MIN_BROKERS_PER_CONTROLLER * description.controllers().size();
  }
}
