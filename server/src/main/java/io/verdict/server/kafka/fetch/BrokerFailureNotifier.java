package io.verdict.server.kafka.fetch;

import com.google.common.collect.Sets;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.timing.NodeTiming;
import io.verdict.server.runtime.LoopContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Makes consumers refresh their metadata when a broker fails or is demoted. If it is paused or cut
 * off, their fetch from it gets no error, and they would find the new leaders only after its
 * request timeout.
 */
final class BrokerFailureNotifier implements ClusterView.Listener {
  /** Lets the appointments of the new leaders reach every broker first. */
  private static final long NOTIFICATION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final LoopContext context;
  private final Set<FetchSession> sessions = new LinkedHashSet<>();

  /** Those about which the sessions have not been notified yet. */
  private final Set<Integer> failedBrokerIds = new LinkedHashSet<>();

  private Set<Integer> liveBrokerIds = Set.of();
  private Set<Integer> servingBrokerIds = Set.of();

  BrokerFailureNotifier(LoopContext context) {
    this.context = context;
    context.cluster().addListener(this);
  }

  void addSession(FetchSession session) {
    sessions.add(session);
  }

  void removeSession(FetchSession session) {
    sessions.remove(session);
  }

  @Override
  public void onMetadataChange(int[] changedGroupIds) {
    ClusterMetadata metadata = context.cluster().getMetadata();
    Set<Integer> previousLiveIds = liveBrokerIds;
    Set<Integer> previousServingIds = servingBrokerIds;
    liveBrokerIds =
        metadata.getBrokers().stream()
            .filter(BrokerMetadata::alive)
            .map(BrokerMetadata::nodeId)
            .collect(Collectors.toSet());
    servingBrokerIds =
        liveBrokerIds.stream().filter(metadata::isInService).collect(Collectors.toSet());
    boolean wasScheduled = !failedBrokerIds.isEmpty();
    failedBrokerIds.addAll(Sets.difference(previousLiveIds, liveBrokerIds));
    if (changedGroupIds.length > 0) {
      failedBrokerIds.addAll(Sets.difference(previousServingIds, servingBrokerIds));
    }
    if (!wasScheduled && !failedBrokerIds.isEmpty()) {
      context.loop().schedule(NOTIFICATION_DELAY_NANOS, this::awaitFurtherFailures);
    }
  }

  /**
   * A rack's brokers are demoted one by one. A client that refreshed in between would refresh again
   * after its backoff, from a random listed broker, and wait for a silent one until its timeout.
   */
  private void awaitFurtherFailures() {
    if (failedBrokerIds.size() == 1) {
      notifySessions();
    } else {
      NodeTiming timing = new NodeTiming(context.cluster().getTiming());
      context.loop().schedule(timing.getDetectionSpreadNanos(), this::notifySessions);
    }
  }

  private void notifySessions() {
    failedBrokerIds.clear();
    List.copyOf(sessions).forEach(FetchSession::requestMetadataRefresh);
  }
}
