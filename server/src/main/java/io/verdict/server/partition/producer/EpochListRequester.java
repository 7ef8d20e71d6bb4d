package io.verdict.server.partition.producer;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.ListOpenEpochs;
import io.verdict.protocol.message.CoordinatorMessage.OpenEpochs;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.TransactionTiming;
import java.util.function.LongSupplier;

/**
 * Decides when one event loop asks a shard for all its open epochs. A list only saves checks, so a
 * lost request is not resent. See journal/decisions/epoch-lists.md.
 */
final class EpochListRequester {
  private static final int MIN_CHECKS_PER_LIST = 16;

  /** A check costs the shard more than this many listed epochs, so useless lists stay cheap. */
  private static final int EPOCHS_PER_CHECK = 16;

  private static final long NO_REQUEST = -1;

  private final int shard;
  private final Clock clock;
  private final ClusterView cluster;
  private final LongSupplier createCheckId;
  private long requestId = NO_REQUEST;
  private long requestNanos;
  private int checkCount;
  private int listedEpochCount;

  /** {@code createCheckId} numbers a request among the checks, whose answers a list replaces. */
  EpochListRequester(int shard, Clock clock, ClusterView cluster, LongSupplier createCheckId) {
    this.shard = shard;
    this.clock = clock;
    this.cluster = cluster;
    this.createCheckId = createCheckId;
  }

  /** Counts a check of one of the shard's producers. Many of them predict further ones. */
  void countCheck() {
    if (++checkCount >= Math.max(MIN_CHECKS_PER_LIST, listedEpochCount / EPOCHS_PER_CHECK)) {
      requestList();
    }
  }

  /** Renews a long list before its answers reach {@code maxAgeNanos}, and need a check each. */
  void renewList(long maxAgeNanos) {
    if (listedEpochCount >= MIN_CHECKS_PER_LIST
        && clock.getMonotonicNanos() - requestNanos >= maxAgeNanos / 4 * 3) {
      requestList();
    }
  }

  /** Returns whether {@code list} answers the latest request, for the first time. */
  boolean acceptList(OpenEpochs list) {
    if (list.requestId() != requestId) {
      return false;
    }
    requestId = NO_REQUEST;
    checkCount = 0;
    listedEpochCount =
        list.principals().stream().mapToInt(epochs -> epochs.producerIds().length).sum();
    return true;
  }

  private void requestList() {
    long timeoutNanos = new TransactionTiming(cluster.getTiming()).getProducerCheckTimeoutNanos();
    if (requestId != NO_REQUEST && clock.getMonotonicNanos() - requestNanos < timeoutNanos) {
      return;
    }
    int groupId = GroupIds.getShardGroupId(shard);
    Connection connection = cluster.getConnection(cluster.getLeaderId(groupId), groupId);
    if (connection != null && connection.supportsVersion(Versions.V4)) {
      requestId = createCheckId.getAsLong();
      requestNanos = clock.getMonotonicNanos();
      connection.send(new ListOpenEpochs(requestId, shard));
    }
  }
}
