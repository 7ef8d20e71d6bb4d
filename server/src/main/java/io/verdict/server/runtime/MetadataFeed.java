package io.verdict.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.security.Acl;
import io.verdict.server.security.Authorizer;
import io.verdict.server.security.MetadataFilter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps subscribers' copies of a metadata image current, with what each of them may see. An update
 * is filtered once per principal, so the principals take turns for large updates.
 */
public final class MetadataFeed {
  private static final int MAX_DELTA_COUNT = 256;
  private static final int MAX_DELTA_BYTES = 4 << 20;

  /** A restricted client that lacks more bytes of deltas waits for its principal's turn. */
  private static final int MAX_SMALL_UPDATE_BYTES = 1 << 10;

  /** After filtering this many bytes, the turns pause for the loop's other work. */
  private static final int MAX_FILTERED_BYTES = 128 << 10;

  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(2);

  private static final class Subscriber {
    long version;

    /** Set when its metadata may have been filtered by another node's super users. */
    boolean needsSnapshot;
  }

  /** {@code aclPrincipals} are those whose ACLs on topics the delta changes. */
  private record RetainedDelta(
      MetadataUpdate update, Set<String> aclPrincipals, List<TopicMetadata> removedTopics) {}

  private record Snapshot(MetadataUpdate update, MetadataDelta content) {}

  /** Clients with equal views get equal updates. {@code principal} is empty if unrestricted. */
  private record ClientView(String principal, int wireVersion, long baseVersion) {}

  private final EventLoop loop;
  private final MetadataImage image;
  private final Authorizer authorizer;
  private final Map<Connection, Subscriber> subscribers = new LinkedHashMap<>();
  private final TreeMap<Long, RetainedDelta> deltasByBaseVersion = new TreeMap<>();
  private final Map<ClientView, MetadataUpdate> clientUpdates = new HashMap<>();
  private final Set<String> waitingPrincipals = new LinkedHashSet<>();
  private long clientUpdatesVersion;
  private long deltaBytes;
  private long filteredBytes;
  private boolean isPaused;
  private @Nullable Snapshot snapshot;

  public MetadataFeed(EventLoop loop, MetadataImage image, Authorizer nodeAuthorizer) {
    this.loop = loop;
    this.image = image;
    authorizer = new Authorizer(nodeAuthorizer.getPolicy(), image, nodeAuthorizer::isReady);
  }

  /** Sends {@code connection} everything after {@code version}, from now on. */
  public void addSubscriber(Connection connection, long version) {
    startSubscription(connection, version, /* mayKeepHiddenTopics= */ false);
  }

  /**
   * A producer lists no topics, so it may keep those that it saw as a super user. Otherwise the
   * next change would cost one filtered snapshot for each principal that has attached since.
   */
  public void addProducer(Connection connection, long version) {
    startSubscription(connection, version, /* mayKeepHiddenTopics= */ true);
  }

  private void startSubscription(Connection connection, long version, boolean mayKeepHiddenTopics) {
    Peer peer = connection.getPeer();
    Subscriber subscriber = new Subscriber();
    subscriber.version = version;
    subscriber.needsSnapshot =
        authorizer.getPolicy().enforced()
            && peer.node() == null
            && !(mayKeepHiddenTopics && isRestricted(peer));
    subscribers.put(connection, subscriber);
    publishOrQueue(connection, subscriber);
    serveWaitingPrincipals();
  }

  public void removeSubscriber(Connection connection) {
    subscribers.remove(connection);
  }

  /** Records the delta that took the image from {@code baseVersion} to its current version. */
  public void addDelta(long baseVersion, MetadataDelta delta) {
    byte[] bytes = MetadataDelta.CODEC.encode(delta, image.getClusterVersion());
    deltasByBaseVersion.put(
        baseVersion,
        new RetainedDelta(
            new MetadataUpdate(baseVersion, image.getVersion(), bytes),
            MetadataFilter.findAffectedPrincipals(delta),
            image.getLastRemovedTopics()));
    deltaBytes += bytes.length;
    while (deltasByBaseVersion.size() > MAX_DELTA_COUNT || deltaBytes > MAX_DELTA_BYTES) {
      deltaBytes -= deltasByBaseVersion.pollFirstEntry().getValue().update.delta().length;
    }
  }

  /** Records that a snapshot has replaced the image. */
  public void discardDeltas() {
    deltasByBaseVersion.clear();
    deltaBytes = 0;
  }

  /** Must be called after a change, and periodically for the subscribers that read slowly. */
  public void publishUpdates() {
    subscribers.forEach(this::publishOrQueue);
    clientUpdates.clear();
    serveWaitingPrincipals();
  }

  private void publishOrQueue(Connection connection, Subscriber subscriber) {
    if (!canPublish(connection, subscriber)) {
      return;
    }
    Peer peer = connection.getPeer();
    if (isRestricted(peer)
        && (needsSnapshot(peer, subscriber) || lacksLargeUpdate(subscriber.version))) {
      waitingPrincipals.add(peer.principal());
    } else {
      publishTo(connection, subscriber);
    }
  }

  private void serveWaitingPrincipals() {
    while (!isPaused && !waitingPrincipals.isEmpty()) {
      String principal = waitingPrincipals.iterator().next();
      waitingPrincipals.remove(principal);
      subscribers.forEach(
          (connection, subscriber) -> {
            if (connection.getPeer().principal().equals(principal)) {
              publishTo(connection, subscriber);
            }
          });
      clientUpdates.keySet().removeIf(view -> view.principal.equals(principal));
      if (filteredBytes >= MAX_FILTERED_BYTES) {
        isPaused = true;
        loop.schedule(PAUSE_NANOS, this::endPause);
      }
    }
  }

  private void endPause() {
    isPaused = false;
    filteredBytes = 0;
    serveWaitingPrincipals();
  }

  /**
   * A subscriber that reads slowly is skipped, and later gets a snapshot if it fell far behind. A
   * restricted one also waits while the ACLs that would select its topics may have been revoked.
   */
  private boolean canPublish(Connection connection, Subscriber subscriber) {
    return subscriber.version < image.getVersion()
        && connection.isWritable()
        && (!isRestricted(connection.getPeer()) || authorizer.isReady());
  }

  private boolean isRestricted(Peer peer) {
    return peer.node() == null && !authorizer.isUnrestricted(peer.principal());
  }

  /** Deltas are filtered by the current ACLs, so none may cross a change of the client's ACLs. */
  private boolean needsSnapshot(Peer peer, Subscriber subscriber) {
    return subscriber.needsSnapshot
        || subscriber.version == 0
        || !deltasByBaseVersion.containsKey(subscriber.version)
        || (isRestricted(peer)
            && deltasByBaseVersion.tailMap(subscriber.version).values().stream()
                .map(RetainedDelta::aclPrincipals)
                .anyMatch(
                    names ->
                        names.contains(peer.principal()) || names.contains(Acl.ANY_PRINCIPAL)));
  }

  private boolean lacksLargeUpdate(long version) {
    return deltasByBaseVersion.tailMap(version).values().stream()
            .mapToInt(delta -> delta.update.delta().length)
            .sum()
        > MAX_SMALL_UPDATE_BYTES;
  }

  private void publishTo(Connection connection, Subscriber subscriber) {
    Peer peer = connection.getPeer();
    while (canPublish(connection, subscriber)) {
      RetainedDelta delta =
          needsSnapshot(peer, subscriber) ? null : deltasByBaseVersion.get(subscriber.version);
      MetadataUpdate update = delta != null ? delta.update : getSnapshot().update;
      connection.send(peer.node() == null ? getClientUpdate(update, peer) : update);
      subscriber.needsSnapshot = false;
      subscriber.version = update.version();
    }
  }

  private MetadataUpdate getClientUpdate(MetadataUpdate update, Peer peer) {
    if (clientUpdatesVersion != image.getVersion()) {
      clientUpdatesVersion = image.getVersion();
      clientUpdates.clear();
    }
    return clientUpdates.computeIfAbsent(
        new ClientView(
            isRestricted(peer) ? peer.principal() : "", peer.wireVersion(), update.baseVersion()),
        unused -> filterUpdate(update, peer));
  }

  private MetadataUpdate filterUpdate(MetadataUpdate update, Peer peer) {
    filteredBytes += update.delta().length;
    MetadataDelta content =
        update.baseVersion() == 0
            ? getSnapshot().content
            : MetadataDelta.CODEC.decode(update.delta());
    List<TopicMetadata> removedTopics =
        deltasByBaseVersion.tailMap(update.baseVersion()).values().stream()
            .flatMap(delta -> delta.removedTopics.stream())
            .toList();
    MetadataDelta visible =
        new MetadataFilter(authorizer, image, peer.principal())
            .filterDelta(content.limitToVersion(peer.wireVersion()), removedTopics);
    return new MetadataUpdate(
        update.baseVersion(),
        update.version(),
        MetadataDelta.CODEC.encode(visible, peer.wireVersion()));
  }

  private Snapshot getSnapshot() {
    if (snapshot == null || snapshot.update.version() != image.getVersion()) {
      MetadataDelta content = image.createSnapshot();
      byte[] bytes = MetadataDelta.CODEC.encode(content, image.getClusterVersion());
      snapshot = new Snapshot(new MetadataUpdate(0, image.getVersion(), bytes), content);
    }
    return snapshot;
  }
}
