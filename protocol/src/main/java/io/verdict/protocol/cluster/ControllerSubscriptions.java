package io.verdict.protocol.cluster;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.Poll;
import io.verdict.protocol.message.ControllerMessage.PollResponse;
import io.verdict.protocol.message.ControllerMessage.Subscribe;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.ClientTiming;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a subscription to every controller. Each one sends the metadata, so a slow or paused
 * controller delays no change.
 */
final class ControllerSubscriptions {
  /** Precedes every monotonic time by more than any timeout. */
  static final long NEVER = Long.MIN_VALUE / 2;

  private static final class Subscription {
    final int nodeId;
    @Nullable Connection connection;

    /** The active time until which the controller counts as responsive. */
    long responseDeadlineNanos;

    /** The monotonic time of the latest poll that every further announcement follows. */
    long answeredPollNanos = NEVER;

    Subscription(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  private final EventLoop loop;
  private final ClusterClient cluster;
  private final List<Subscription> subscriptions = new ArrayList<>();

  /** What polls report as this loop's credit time. */
  int creditMillis;

  ControllerSubscriptions(EventLoop loop, ClusterClient cluster) {
    this.loop = loop;
    this.cluster = cluster;
  }

  void setControllers(List<ClusterDescription.Controller> controllers) {
    subscriptions.clear();
    controllers.forEach(controller -> subscriptions.add(new Subscription(controller.nodeId())));
    subscribeToAll();
  }

  /** Also keeps each subscription's connection in use, so that the pool tests a silent one. */
  void subscribeToAll() {
    for (Subscription subscription : subscriptions) {
      Connection connection = cluster.getConnection(subscription.nodeId, GroupIds.METADATA);
      if (subscription.connection == null && connection != null && connection.isOpen()) {
        boolean hasOtherSource = subscriptions.stream().anyMatch(other -> other.connection != null);
        subscription.connection = connection;
        connection.send(new Subscribe(true, cluster.startSubscription(hasOtherSource)));
      }
    }
  }

  void pollControllers() {
    subscriptions.forEach(this::sendPoll);
  }

  void pollController(int nodeId) {
    Subscription subscription = findSubscription(nodeId);
    if (subscription != null) {
      sendPoll(subscription);
    }
  }

  private void sendPoll(Subscription subscription) {
    if (subscription.connection != null) {

      subscription.connection.send(new Poll(loop.getMonotonicNanos(), creditMillis));
    }
  }

  void onPollResponse(int nodeId, PollResponse response) {
    Subscription subscription = findSubscription(nodeId);
    if (subscription != null) {
      subscription.answeredPollNanos = response.requestNanos();
    }
  }

  /** Records an announcement, and returns a monotonic time before which it was not created. */
  long recordAnnouncement(int nodeId) {
    Subscription subscription = findSubscription(nodeId);
    if (subscription == null) {
      return NEVER;
    }
    subscription.responseDeadlineNanos =
        loop.getActiveNanos() + new ClientTiming(cluster.getTiming()).getControllerSilenceNanos();
    return subscription.answeredPollNanos;
  }

  void onClose(Connection connection) {
    for (Subscription subscription : subscriptions) {
      if (connection.equals(subscription.connection)) {
        subscription.connection = null;
      }
    }
  }

  boolean areAllResponsive() {
    return subscriptions.stream().allMatch(this::isResponsive);
  }

  /** Returns a random controller that was heard from recently, or else {@code defaultId}. */
  int selectRandomResponsiveId(int defaultId) {
    List<Subscription> candidates = subscriptions.stream().filter(this::isResponsive).toList();
    return candidates.isEmpty()
        ? defaultId
        : candidates.get(loop.getRandom().nextInt(candidates.size())).nodeId;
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
}
