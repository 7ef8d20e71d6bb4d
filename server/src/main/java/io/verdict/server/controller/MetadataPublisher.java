package io.verdict.server.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.message.ControllerMessage.Announcement;
import io.verdict.protocol.message.ControllerMessage.Leadership;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.ControllerMessage.Poll;
import io.verdict.protocol.message.ControllerMessage.PollResponse;
import io.verdict.protocol.message.ControllerMessage.Subscribe;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Peer;
import io.verdict.server.security.AccessPolicy;
import io.verdict.server.security.Authorizer;
import io.verdict.server.security.MetadataFilter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sends a controller's subscribers its leaderships and its committed metadata. */
final class MetadataPublisher {
  private static final long ANNOUNCEMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

  /** Above this rate, subscribers are told to poll less often. */
  private static final int MAX_POLLS_PER_SECOND = 6_500;

  private static final int MAX_DELTA_COUNT = 256;
  private static final int MAX_DELTA_BYTES = 4 << 20;

  private static final class Subscriber {
    boolean followsMetadata;
    boolean isPolling;
    long metadataVersion;
    long nextAnnouncementNanos;

    /** Set when its metadata may have been filtered by another controller's super users. */
    boolean needsSnapshot;
  }

  /** Clients with equal views get equal updates. {@code principal} is empty if unrestricted. */
  private record ClientView(String principal, int wireVersion, long baseVersion) {}

  private final EventLoop loop;
  private final MetadataImage image;
  private final LeadershipRegistry registry;
  private final Map<Connection, Subscriber> subscribers = new LinkedHashMap<>();
  private final TreeMap<Long, MetadataUpdate> deltasByBaseVersion = new TreeMap<>();
  private final Authorizer authorizer;
  private final Map<ClientView, MetadataUpdate> clientUpdates = new HashMap<>();
  private long clientUpdatesVersion;

  /** The latest version that can have changed which partitions a restricted client sees. */
  private long visibilityVersion;

  private long deltaBytes;
  private @Nullable MetadataUpdate snapshot;
  private List<Leadership> leaderships = List.of();
  private boolean publishScheduled;

  MetadataPublisher(
      EventLoop loop, MetadataImage image, LeadershipRegistry registry, AccessPolicy policy) {
    this.loop = loop;
    this.authorizer = new Authorizer(policy, image);
    this.image = image;
    this.registry = registry;
    registry.setGainListener(() -> loop.execute(this::publishDue));
  }

  void onSubscribe(Connection connection, Subscribe request) {
    Subscriber subscriber = subscribers.computeIfAbsent(connection, unused -> new Subscriber());
    subscriber.followsMetadata = request.followMetadata();
    subscriber.metadataVersion = request.metadataVersion();
    subscriber.needsSnapshot =
        authorizer.getPolicy().enforced() && connection.getPeer().node() == null;
    subscriber.nextAnnouncementNanos = 0;
    publishTo(connection, subscriber, loop.getMonotonicNanos());
  }

  void onPoll(Connection connection, Poll request) {
    Subscriber subscriber = subscribers.get(connection);
    if (subscriber != null) {
      subscriber.isPolling = true;
      subscriber.nextAnnouncementNanos = Long.MAX_VALUE;
    }
    int intervalMillis = subscribers.size() * 1_000 / MAX_POLLS_PER_SECOND;
    connection.send(new PollResponse(request.requestNanos(), intervalMillis));
    connection.send(createAnnouncement(loop.getMonotonicNanos()));
  }

  void onClose(Connection connection) {
    subscribers.remove(connection);
  }

  /** Publishes the delta that took the image from {@code baseVersion} to its current version. */
  void publishDelta(long baseVersion, MetadataDelta delta) {
    byte[] bytes = MetadataDelta.CODEC.encode(delta);
    deltasByBaseVersion.put(
        baseVersion, new MetadataUpdate(baseVersion, image.getVersion(), bytes));
    deltaBytes += bytes.length;
    if (MetadataFilter.changesVisibility(delta)) {
      visibilityVersion = image.getVersion();
    }
    while (deltasByBaseVersion.size() > MAX_DELTA_COUNT || deltaBytes > MAX_DELTA_BYTES) {
      deltaBytes -= deltasByBaseVersion.pollFirstEntry().getValue().delta().length;
    }
    if (!publishScheduled) {
      publishScheduled = true;
      loop.runBeforeFlush(this::publishDue);
    }
  }

  void discardDeltas() {
    deltasByBaseVersion.clear();
    deltaBytes = 0;
  }

  void publishDue() {
    publishScheduled = false;
    long nowNanos = loop.getMonotonicNanos();
    List<Leadership> previous = leaderships;
    leaderships = registry.getLeaderships(nowNanos);
    boolean gainedLeadership =
        leaderships.stream().anyMatch(current -> !containsTerm(previous, current));
    subscribers.forEach(
        (connection, subscriber) -> {
          if (gainedLeadership) {
            subscriber.nextAnnouncementNanos = 0;
          }
          publishTo(connection, subscriber, nowNanos);
        });
    clientUpdates.clear();
  }

  private static boolean containsTerm(List<Leadership> leaderships, Leadership expected) {
    return leaderships.stream()
        .anyMatch(
            leadership ->
                leadership.groupId() == expected.groupId() && leadership.term() == expected.term());
  }

  /** A subscriber that reads slowly is skipped, and later gets a snapshot if it fell far behind. */
  private void publishTo(Connection connection, Subscriber subscriber, long nowNanos) {
    if (nowNanos >= subscriber.nextAnnouncementNanos && connection.isWritable()) {
      subscriber.nextAnnouncementNanos =
          subscriber.isPolling ? Long.MAX_VALUE : nowNanos + ANNOUNCEMENT_INTERVAL_NANOS;
      connection.send(createAnnouncement(nowNanos));
    }
    while (subscriber.followsMetadata
        && subscriber.metadataVersion < image.getVersion()
        && connection.isWritable()) {
      Peer peer = connection.getPeer();
      boolean restricted = peer.node() == null && !authorizer.isUnrestricted(peer.principal());
      boolean needsSnapshot =
          subscriber.needsSnapshot
              || subscriber.metadataVersion == 0
              || (restricted && subscriber.metadataVersion < visibilityVersion);
      MetadataUpdate delta =
          needsSnapshot ? null : deltasByBaseVersion.get(subscriber.metadataVersion);
      MetadataUpdate update = delta != null ? delta : getSnapshot();
      connection.send(peer.node() == null ? filterUpdate(update, peer, restricted) : update);
      subscriber.needsSnapshot = false;
      subscriber.metadataVersion = update.version();
    }
  }

  /** The ages are computed now, because this process may have been paused since the last tick. */
  private Announcement createAnnouncement(long nowNanos) {
    return new Announcement(image.getVersion(), registry.getLeaderships(nowNanos));
  }

  private MetadataUpdate filterUpdate(MetadataUpdate update, Peer peer, boolean restricted) {
    if (clientUpdatesVersion != image.getVersion()) {
      clientUpdatesVersion = image.getVersion();
      clientUpdates.clear();
    }
    return clientUpdates.computeIfAbsent(
        new ClientView(
            restricted ? peer.principal() : "", peer.wireVersion(), update.baseVersion()),
        unused -> {
          MetadataDelta visible =
              new MetadataFilter(authorizer, image, peer.principal())
                  .filterDelta(
                      MetadataDelta.CODEC
                          .decode(update.delta())
                          .limitToVersion(peer.wireVersion()));
          return new MetadataUpdate(
              update.baseVersion(), update.version(), MetadataDelta.CODEC.encode(visible));
        });
  }

  private MetadataUpdate getSnapshot() {
    if (snapshot == null || snapshot.version() != image.getVersion()) {
      snapshot =
          new MetadataUpdate(
              0, image.getVersion(), MetadataDelta.CODEC.encode(image.createSnapshot()));
    }
    return snapshot;
  }
}
