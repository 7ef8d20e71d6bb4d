package io.verdict.protocol.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.Subscribe;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a subscription to every controller, and chooses the one that supplies the metadata. */
final class ControllerSubscriptions {
  /** How long the source may be silent, or behind another controller. */
  private static final long SOURCE_TIMEOUT_NANOS = MILLISECONDS.toNanos(900);

  private static final class Subscription {
    final int nodeId;
    @Nullable Connection connection;
    boolean hasAnnounced;
    long announcedVersion;
    long lastResponseNanos;

    Subscription(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  private final EventLoop loop;
  private final ConnectionPool pool;
  private final ClusterMetadata metadata;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private @Nullable Subscription source;

  /** The highest version announced at {@code expectedSinceNanos}; the source must deliver it. */
  private long expectedVersion;

  private long expectedSinceNanos;

  ControllerSubscriptions(EventLoop loop, ConnectionPool pool, ClusterMetadata metadata) {
    this.loop = loop;
    this.pool = pool;
    this.metadata = metadata;
  }

  void setControllers(List<ClusterDescription.Controller> controllers) {
    subscriptions.clear();
    controllers.forEach(controller -> subscriptions.add(new Subscription(controller.nodeId())));
    // A random source spreads the subscribers over the controllers.
    source = subscriptions.get(loop.getRandom().nextInt(subscriptions.size()));
    source.lastResponseNanos = loop.getActiveNanos();
    subscribeToAll();
  }

  void subscribeToAll() {
    for (Subscription subscription : subscriptions) {
      if (subscription.connection == null) {
        Connection connection = pool.getConnection(subscription.nodeId, GroupIds.METADATA);
        if (connection != null && connection.isOpen()) {
          subscription.connection = connection;
          sendSubscribe(subscription);
        }
      }
    }
  }

  void onAnnouncement(int nodeId, long metadataVersion) {
    for (Subscription subscription : subscriptions) {
      if (subscription.nodeId == nodeId) {
        subscription.hasAnnounced = true;
        subscription.announcedVersion = metadataVersion;
        subscription.lastResponseNanos = loop.getActiveNanos();
      }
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
        && loop.getActiveNanos() - subscription.lastResponseNanos <= SOURCE_TIMEOUT_NANOS;
  }

  private void sendSubscribe(Subscription subscription) {
    if (subscription.connection != null) {
      subscription.connection.send(
          new Subscribe(subscription.equals(source), metadata.getVersion()));
    }
  }
}
