package io.verdict.protocol.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.Poll;
import io.verdict.protocol.message.ControllerMessage.PollResponse;
import io.verdict.protocol.message.ControllerMessage.Subscribe;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a subscription to every controller, and chooses the one that supplies the metadata.
 *
 * <p>Most subscribers receive periodic announcements. A producer polls for them, so that it knows
 * the maximum age of each, and polls less while its commits show the same.
 */
final class ControllerSubscriptions {
  /** How long the source may be silent, or behind another controller. */
  private static final long SOURCE_TIMEOUT_NANOS = MILLISECONDS.toNanos(900);

  private static final long POLL_TIMEOUT_NANOS = MILLISECONDS.toNanos(600);
  private static final long MIN_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

  /** Leaves enough of the validity of quorum evidence for an election. */
  private static final long MAX_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(900);

  /** The interval while commits succeed or a poll is unanswered. */
  private static final long BACKGROUND_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1_750);

  private static final class Subscription {
    final int nodeId;
    @Nullable Connection connection;
    boolean hasAnnounced;
    long announcedVersion;

    /** The active time until which the controller counts as responsive. */
    long responseDeadlineNanos;

    boolean isPollPending;
    long pollIntervalNanos = MIN_POLL_INTERVAL_NANOS;
    long lastPollNanos;

    /** The monotonic time of the latest request that every further announcement follows. */
    long answeredRequestNanos;

    Subscription(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  private final EventLoop loop;
  private final ConnectionPool pool;
  private final ClusterMetadata metadata;
  private final boolean isPolling;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private @Nullable Subscription source;

  /** The highest version announced at {@code expectedSinceNanos}; the source must deliver it. */
  private long expectedVersion;

  private long expectedSinceNanos;

  ControllerSubscriptions(
      EventLoop loop, ConnectionPool pool, ClusterMetadata metadata, boolean isPolling) {
    this.loop = loop;
    this.pool = pool;
    this.metadata = metadata;
    this.isPolling = isPolling;
  }

  void setControllers(List<ClusterDescription.Controller> controllers) {
    subscriptions.clear();
    controllers.forEach(controller -> subscriptions.add(new Subscription(controller.nodeId())));
    // A random source spreads the subscribers over the controllers.
    source = subscriptions.get(loop.getRandom().nextInt(subscriptions.size()));
    source.responseDeadlineNanos = loop.getActiveNanos() + SOURCE_TIMEOUT_NANOS;
    subscribeToAll();
  }

  void subscribeToAll() {
    for (Subscription subscription : subscriptions) {
      if (subscription.connection == null) {
        Connection connection = pool.getConnection(subscription.nodeId, GroupIds.METADATA);
        if (connection != null && connection.isOpen()) {
          subscription.connection = connection;
          if (isPolling) {
            sendPoll(subscription);
          }
          sendSubscribe(subscription);
        }
      }
    }
  }

  /**
   * Polls the controllers that are due.
   *
   * @param getCommitNanos maps a node id to a monotonic time after which every shard that the node
   *     leads has committed for this client, or to 0
   */
  void pollControllers(IntToLongFunction getCommitNanos) {
    long nowNanos = loop.getMonotonicNanos();
    for (Subscription subscription : subscriptions) {
      boolean needsEvidence =
          !subscription.isPollPending
              && nowNanos - getCommitNanos.applyAsLong(subscription.nodeId)
                  >= subscription.pollIntervalNanos;
      long intervalNanos =
          needsEvidence ? subscription.pollIntervalNanos : BACKGROUND_POLL_INTERVAL_NANOS;
      if (subscription.connection != null
          && nowNanos - subscription.lastPollNanos >= intervalNanos) {
        sendPoll(subscription);
      }
    }
  }

  void onPollResponse(int nodeId, PollResponse response) {
    Subscription subscription = findSubscription(nodeId);
    if (subscription != null) {
      long intervalNanos = MILLISECONDS.toNanos(response.intervalMillis());
      subscription.pollIntervalNanos =
          Math.max(MIN_POLL_INTERVAL_NANOS, Math.min(intervalNanos, MAX_POLL_INTERVAL_NANOS));
      subscription.isPollPending = false;
      subscription.answeredRequestNanos = response.requestNanos();
      subscription.responseDeadlineNanos = Long.MAX_VALUE;
    }
  }

  /** Returns a monotonic time before which {@code nodeId} did not create its next announcement. */
  long getAnsweredRequestNanos(int nodeId) {
    Subscription subscription = findSubscription(nodeId);
    return subscription == null ? 0 : subscription.answeredRequestNanos;
  }

  void onAnnouncement(int nodeId, long metadataVersion) {
    Subscription subscription = findSubscription(nodeId);
    if (subscription != null) {
      subscription.hasAnnounced = true;
      subscription.announcedVersion = metadataVersion;
      subscription.responseDeadlineNanos =
          Math.max(
              subscription.responseDeadlineNanos, loop.getActiveNanos() + SOURCE_TIMEOUT_NANOS);
    }
    if (source == null || isSourceEmpty(source)) {
      switchSource();
    }
  }

  /** Returns whether the source has answered without metadata, as after the loss of its disk. */
  private boolean isSourceEmpty(Subscription current) {
    return current.hasAnnounced && current.announcedVersion == 0 && getHighestVersion() > 0;
  }

  void onClose(int nodeId, Connection connection) {
    for (Subscription subscription : subscriptions) {
      if (subscription.nodeId == nodeId
          && (subscription.connection == null || subscription.connection.equals(connection))) {
        subscription.connection = null;
        if (subscription.equals(source)) {
          source = null;
          switchSource();
        }
      }
    }
  }

  void checkSource() {
    long nowNanos = loop.getActiveNanos();
    if (metadata.getVersion() >= expectedVersion) {
      expectedVersion = getHighestVersion();
      expectedSinceNanos = nowNanos;
    }
    if (source == null
        || !isResponsive(source)
        || nowNanos - expectedSinceNanos > SOURCE_TIMEOUT_NANOS) {
      switchSource();
    }
  }

  boolean areAllResponsive() {
    return subscriptions.stream().allMatch(this::isResponsive);
  }

  boolean isResponsive(int nodeId) {
    Subscription subscription = findSubscription(nodeId);
    return subscription != null && isResponsive(subscription);
  }

  /** Returns a random controller that was heard from recently, or else {@code defaultId}. */
  int drawResponsiveId(int defaultId) {
    List<Subscription> candidates = subscriptions.stream().filter(this::isResponsive).toList();
    return candidates.isEmpty()
        ? defaultId
        : candidates.get(loop.getRandom().nextInt(candidates.size())).nodeId;
  }

  private void switchSource() {
    long highestVersion = getHighestVersion();
    List<Subscription> candidates =
        subscriptions.stream()
            .filter(
                candidate ->
                    isResponsive(candidate) && candidate.announcedVersion == highestVersion)
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    expectedVersion = highestVersion;
    expectedSinceNanos = loop.getActiveNanos();
    Subscription previous = source;
    if (previous == null || !candidates.contains(previous)) {
      source = candidates.get(loop.getRandom().nextInt(candidates.size()));
      sendSubscribe(source);
      if (previous != null) {
        sendSubscribe(previous);
      }
    }
  }

  private long getHighestVersion() {
    long highestVersion = 0;
    for (Subscription subscription : subscriptions) {
      if (isResponsive(subscription)) {
        highestVersion = Math.max(highestVersion, subscription.announcedVersion);
      }
    }
    return highestVersion;
  }

  private boolean isResponsive(Subscription subscription) {
    return subscription.connection != null
        && loop.getActiveNanos() <= subscription.responseDeadlineNanos;
  }

  private @Nullable Subscription findSubscription(int nodeId) {
    for (Subscription subscription : subscriptions) {
      if (subscription.nodeId == nodeId) {
        return subscription;
      }
    }
    return null;
  }

  /** Goes through the pool, which replaces a connection that is used and stays silent. */
  private void sendPoll(Subscription subscription) {
    Connection connection = pool.getConnection(subscription.nodeId, GroupIds.METADATA);
    if (connection != null) {
      subscription.isPollPending = true;
      subscription.lastPollNanos = loop.getMonotonicNanos();
      subscription.responseDeadlineNanos =
          Math.min(subscription.responseDeadlineNanos, loop.getActiveNanos() + POLL_TIMEOUT_NANOS);
      connection.send(new Poll(subscription.lastPollNanos));
    }
  }

  private void sendSubscribe(Subscription subscription) {
    if (subscription.connection != null) {
      subscription.connection.send(
          new Subscribe(subscription.equals(source), metadata.getVersion()));
    }
  }
}
