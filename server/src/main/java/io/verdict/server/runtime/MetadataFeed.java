package io.verdict.server.runtime;

import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Peer;
import io.verdict.server.security.Authorizer;
import io.verdict.server.security.MetadataFilter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps subscribers' copies of a metadata image current, with what each of them may see. */
public final class MetadataFeed {
  private static final int MAX_DELTA_COUNT = 256;
  private static final int MAX_DELTA_BYTES = 4 << 20;

  private static final class Subscriber {
    long version;

    /** Set when its metadata may have been filtered by another node's super users. */
    boolean needsSnapshot;
  }

  /** Clients with equal views get equal updates. {@code principal} is empty if unrestricted. */
  private record ClientView(String principal, int wireVersion, long baseVersion) {}

  private final MetadataImage image;
  private final Authorizer authorizer;
  private final Map<Connection, Subscriber> subscribers = new LinkedHashMap<>();
  private final TreeMap<Long, MetadataUpdate> deltasByBaseVersion = new TreeMap<>();
  private final Map<ClientView, MetadataUpdate> clientUpdates = new HashMap<>();
  private long clientUpdatesVersion;

  /** The latest version that can have changed which partitions a restricted client sees. */
  private long visibilityVersion;

  private long deltaBytes;
  private @Nullable MetadataUpdate snapshot;

  public MetadataFeed(MetadataImage image, Authorizer nodeAuthorizer) {
    this.image = image;
    authorizer = new Authorizer(nodeAuthorizer.getPolicy(), image, nodeAuthorizer::isReady);
  }

  /** Sends {@code connection} everything after {@code version}, from now on. */
  public void addSubscriber(Connection connection, long version) {
    Subscriber subscriber = new Subscriber();
    subscriber.version = version;
    subscriber.needsSnapshot =
        authorizer.getPolicy().enforced() && connection.getPeer().node() == null;
    subscribers.put(connection, subscriber);
    publishTo(connection, subscriber);
  }

  public void removeSubscriber(Connection connection) {
    subscribers.remove(connection);
  }

  /** Records the delta that took the image from {@code baseVersion} to its current version. */
  public void addDelta(long baseVersion, MetadataDelta delta) {
    byte[] bytes = MetadataDelta.CODEC.encode(delta, image.getClusterVersion());
    deltasByBaseVersion.put(
        baseVersion, new MetadataUpdate(baseVersion, image.getVersion(), bytes));
    deltaBytes += bytes.length;
    if (MetadataFilter.changesVisibility(delta)) {
      visibilityVersion = image.getVersion();
    }
    while (deltasByBaseVersion.size() > MAX_DELTA_COUNT || deltaBytes > MAX_DELTA_BYTES) {
      deltaBytes -= deltasByBaseVersion.pollFirstEntry().getValue().delta().length;
    }
  }

  /** Records that a snapshot has replaced the image. */
  public void discardDeltas() {
    deltasByBaseVersion.clear();
    deltaBytes = 0;
  }

  /** Must be called after a change, and periodically for the subscribers that read slowly. */
  public void publishUpdates() {
    subscribers.forEach(this::publishTo);
    clientUpdates.clear();
  }

  /** A subscriber that reads slowly is skipped, and later gets a snapshot if it fell far behind. */
  private void publishTo(Connection connection, Subscriber subscriber) {
    while (subscriber.version < image.getVersion() && connection.isWritable()) {
      Peer peer = connection.getPeer();
      boolean restricted = peer.node() == null && !authorizer.isUnrestricted(peer.principal());
      if (restricted && !authorizer.isReady()) {
        return; // The ACLs that would select its topics may have been revoked.
      }
      boolean needsSnapshot =
          subscriber.needsSnapshot
              || subscriber.version == 0
              || (restricted && subscriber.version < visibilityVersion);
      MetadataUpdate delta = needsSnapshot ? null : deltasByBaseVersion.get(subscriber.version);
      MetadataUpdate update = delta != null ? delta : getSnapshot();
      connection.send(peer.node() == null ? filterUpdate(update, peer, restricted) : update);
      subscriber.needsSnapshot = false;
      subscriber.version = update.version();
    }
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
              update.baseVersion(),
              update.version(),
              MetadataDelta.CODEC.encode(visible, peer.wireVersion()));
        });
  }

  private MetadataUpdate getSnapshot() {
    if (snapshot == null || snapshot.version() != image.getVersion()) {
      snapshot =
          new MetadataUpdate(
              0,
              image.getVersion(),
              MetadataDelta.CODEC.encode(image.createSnapshot(), image.getClusterVersion()));
    }
    return snapshot;
  }
}
