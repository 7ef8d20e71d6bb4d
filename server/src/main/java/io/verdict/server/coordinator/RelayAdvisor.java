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
  private static final int MIN_ADVICE_MILLIS = 5_000;

  /** Each expiry of an advice causes a direct commit; this keeps those below 200 per second. */
  private static final int ADVICE_MILLIS_PER_PRODUCER = 5;

  private static final int MAX_ADVICE_MILLIS = 60_000;
  private static final long WINDOW_NANOS = 1_000_000_000;

  /** A producer may commit on a shard less often than once per window. */
  private static final int PRODUCER_WINDOW_COUNT = 10;

  /**
   * A producer's polls take the packets of up to two commits per second. The rest is a margin for
   * the resends and connections of all producers after an election.
   */
  private static final int COMMIT_RATE_PER_PRODUCER = 4;

  /** With fewer brokers per controller, the packets would cost the brokers as much. */
  private static final int MIN_BROKERS_PER_CONTROLLER = 4;

  private final ClusterView cluster;
  private final Clock clock;
  private final int nodeId;
  private final int thresholdRate;
  private final int shard;
  private final int maxProducerCount;
  private final LongHashSet producerIds = new LongHashSet();
  private long windowStartNanos;
  private long commitCount;
  private int windowCount;
  private int previousProducerCount;
  private boolean isBusy;

  RelayAdvisor(LoopContext context, int shard, CoordinatorConfig config) {
    cluster = context.cluster();
    clock = context.loop();
    nodeId = context.identity().nodeId();
    thresholdRate = config.relayCommitRate();
    this.shard = shard;
    maxProducerCount = config.maxOpenProducers();
    windowStartNanos = clock.getMonotonicNanos();
  }

  /**
   * Counts a commit request, and advises its producer if that sent it directly. Decisions would be
   * the wrong measure, since their rate falls when the node is overloaded.
   */
  void onCommitRequest(long producerId, Connection requester) {
    if (producerIds.size() < maxProducerCount) {
      producerIds.add(producerId);
    }
    commitCount++;
    if (isBusy && !(requester instanceof RelayedConnection) && requester.getPeer().node() == null) {
      int durationMillis =
          Math.max(MIN_ADVICE_MILLIS, ADVICE_MILLIS_PER_PRODUCER * getProducerCount());
      requester.send(new RelayAdvice(shard, Math.min(durationMillis, MAX_ADVICE_MILLIS)));
    }
  }

  void onTick() {
    long elapsedNanos = clock.getMonotonicNanos() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      double rate =
          countLedShards() * commitCount * 1e9 / elapsedNanos
              + COMMIT_RATE_PER_PRODUCER * getProducerCount();
      isBusy = thresholdRate == 0 || (rate >= thresholdRate && hasEnoughBrokers());
      windowStartNanos += elapsedNanos;
      commitCount = 0;
      if (++windowCount % PRODUCER_WINDOW_COUNT == 0) {
        previousProducerCount = producerIds.size();
        producerIds.clear();
      }
    }
  }

  private int getProducerCount() {
    return Math.max(previousProducerCount, producerIds.size());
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
