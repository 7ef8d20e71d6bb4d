package io.verdict.server.controller;

import io.verdict.protocol.cluster.CreditTable;
import io.verdict.protocol.message.ControllerMessage.Announcement;
import io.verdict.protocol.message.ControllerMessage.Candidacy;
import io.verdict.protocol.message.ControllerMessage.Leadership;
import io.verdict.protocol.message.ControllerMessage.Poll;
import io.verdict.protocol.message.ControllerMessage.PollResponse;
import io.verdict.protocol.message.ControllerMessage.ProposedAppointments;
import io.verdict.protocol.message.ControllerMessage.Subscribe;
import io.verdict.protocol.message.GatewayMessage.CreditGrant;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.ClientTiming;
import io.verdict.protocol.timing.CreditTiming;
import io.verdict.server.runtime.MetadataFeed;
import io.verdict.server.security.Authorizer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends a controller's subscribers its leaderships and its committed metadata. */
final class MetadataPublisher {

  private static final class Subscriber {
    boolean isPolling;
    long nextAnnouncementNanos;
  }

  private final EventLoop loop;
  private final MetadataImage image;
  private final LeadershipRegistry registry;
  private final MetadataFeed feed;
  private final CreditTable credits = new CreditTable();
  private final Map<Connection, Subscriber> subscribers = new LinkedHashMap<>();
  private List<Leadership> leaderships = List.of();
  private boolean publishScheduled;

  MetadataPublisher(
      EventLoop loop, MetadataImage image, LeadershipRegistry registry, Authorizer authorizer) {
    this.loop = loop;
    this.image = image;
    this.registry = registry;
    feed = new MetadataFeed(loop, image, authorizer);
    registry.setGainListener(() -> loop.execute(this::publishDue));
    registry.setCandidacyListener(candidacy -> loop.execute(() -> sendCandidacy(candidacy)));
  }

  void onSubscribe(Connection connection, Subscribe request) {
    Subscriber subscriber = subscribers.computeIfAbsent(connection, unused -> new Subscriber());
    subscriber.nextAnnouncementNanos = 0;
    announceIfDue(connection, subscriber, loop.getMonotonicNanos());
    if (request.followMetadata()) {
      feed.addSubscriber(connection, request.metadataVersion());
    } else {
      feed.removeSubscriber(connection);
    }
  }

  void onPoll(Connection connection, Poll request) {
    Subscriber subscriber = subscribers.get(connection);
    if (subscriber != null && connection.getPeer().node() == null) {
      subscriber.isPolling = true;
      subscriber.nextAnnouncementNanos = Long.MAX_VALUE;
    }

    Peer peer = connection.getPeer();
    NodeIdentity node = peer.node();
    if (node != null && request.creditMillis() > 0) {
      updateGrants(
          List.of(
              new CreditGrant(
                  node.nodeId(), peer.loopIndex(), peer.loopCount(), request.creditMillis())));
    }
    connection.send(new PollResponse(request.requestNanos(), 0));
    connection.send(createAnnouncement(loop.getMonotonicNanos()));
  }

  void onClose(Connection connection) {
    subscribers.remove(connection);
    feed.removeSubscriber(connection);
  }

  /** Publishes the delta that took the image from {@code baseVersion} to its current version. */
  void publishDelta(long baseVersion, MetadataDelta delta) {
    feed.addDelta(baseVersion, delta);
    if (!publishScheduled) {
      publishScheduled = true;
      loop.runBeforeFlush(this::publishDue);
    }
  }

  /** Lets the appointee of an uncommitted entry fence its partitions while the entry commits. */
  void sendProposal(MetadataDelta.SetLeader proposal) {
    for (Connection connection : subscribers.keySet()) {
      NodeIdentity node = connection.getPeer().node();
      if (node != null
          && node.nodeId() == proposal.leaderId()
          && node.incarnationId() == proposal.incarnationId()
          && connection.supportsVersion(Versions.V4)) {
        connection.send(new ProposedAppointments(proposal.groupIds(), proposal.leaderEpochs()));
      }
    }
  }

  private void sendCandidacy(Candidacy candidacy) {
    for (Connection connection : subscribers.keySet()) {
      if (connection.getPeer().node() != null
          && connection.supportsVersion(Versions.V4)
          && connection.isWritable()) {
        connection.send(candidacy);
      }
    }
  }

  void discardDeltas() {
    feed.discardDeltas();
  }

  void publishDue() {
    publishScheduled = false;
    updateGrants(List.of());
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
          announceIfDue(connection, subscriber, nowNanos);
        });
    feed.publishUpdates();
  }

  private static boolean containsTerm(List<Leadership> leaderships, Leadership expected) {
    return leaderships.stream()
        .anyMatch(
            leadership ->
                leadership.groupId() == expected.groupId() && leadership.term() == expected.term());
  }

  private void announceIfDue(Connection connection, Subscriber subscriber, long nowNanos) {
    if (nowNanos >= subscriber.nextAnnouncementNanos && connection.isWritable()) {
      long intervalNanos = new ClientTiming(image.getTiming()).getAnnouncementIntervalNanos();
      subscriber.nextAnnouncementNanos =
          subscriber.isPolling ? Long.MAX_VALUE : nowNanos + intervalNanos;
      connection.send(createAnnouncement(nowNanos));
    }
  }

  /** The ages are computed now, because this process may have been paused since the last tick. */
  private Announcement createAnnouncement(long nowNanos) {
    return new Announcement(
        image.getVersion(), registry.getLeaderships(nowNanos), credits.getGrants());
  }

  private void updateGrants(List<CreditGrant> grants) {
    credits.updateGrants(grants, loop.getActiveNanos(), new CreditTiming(image.getTiming()));
  }
}
