package io.verdict.server.kafka.fetch;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.server.kafka.common.FailoverQueue;
import io.verdict.server.runtime.LoopContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Makes consumers refresh their metadata when a broker fails or is demoted. If it is paused or cut
 * off, their fetch from it gets no error, and they would find the new leaders only after its
 * request timeout. It also makes each session compare its partitions with every new appointment.
 */
final class BrokerFailureNotifier implements ClusterView.Listener {
  /** Lets the appointments of the new leaders reach every broker first. */
  private static final long NOTIFICATION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final LoopContext context;
  private final FailoverQueue failovers;
  private final Set<FetchSession> sessions = new LinkedHashSet<>();

  private boolean isNotificationPending;
  private boolean isLeaderCheckPending;
  private Set<Integer> liveBrokerIds = Set.of();
  private Set<Integer> servingBrokerIds = Set.of();

  BrokerFailureNotifier(LoopContext context, FailoverQueue failovers) {
    this.failovers = failovers;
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
    // A notification makes librdkafka pause a partition for 500 ms. So there is none when a demoted
    // broker that leads nothing is later declared down.
    boolean hasFailure =
        changedGroupIds.length > 0
            ? !liveBrokerIds.containsAll(previousLiveIds)
                || !servingBrokerIds.containsAll(previousServingIds)
            : !liveBrokerIds.containsAll(previousServingIds);
    if (hasFailure && !isNotificationPending) {
      isNotificationPending = true;
      context.loop().schedule(NOTIFICATION_DELAY_NANOS, this::notifySessions);
    }
    if (changedGroupIds.length > 0 && !isLeaderCheckPending && !sessions.isEmpty()) {
      isLeaderCheckPending = true;
      context.loop().schedule(NOTIFICATION_DELAY_NANOS, this::checkLeaders);
    }
  }

  private void checkLeaders() {
    isLeaderCheckPending = false;
    List.copyOf(sessions).forEach(FetchSession::endMovedWatches);
  }

  private void notifySessions() {
    List.copyOf(sessions).forEach(FetchSession::requestMetadataRefresh);
    // The refresh waits in the same queue, so it covers the failures up to and including the
    // metadata change that releases it.
    failovers.runAfterFailover(() -> context.loop().execute(() -> isNotificationPending = false));
  }
}
