package io.verdict.server.controller;

import io.verdict.protocol.metadata.MetadataImage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** The replicated state of the metadata log. */
final class MetadataState {
  /** An admin request is recognized as a retry until this many later ones have been performed. */
  private static final int RECENT_REQUEST_COUNT = 4_096;

  private final MetadataImage image = new MetadataImage();
  private final Set<UUID> recentRequestIds = new LinkedHashSet<>();

  private long lastRequestVersion;

  /** Returns a version after which no admin request has been performed. */
  long getLastRequestVersion() {
    return lastRequestVersion;
  }

  MetadataImage getImage() {
    return image;
  }

  boolean wasPerformed(UUID requestId) {
    return recentRequestIds.contains(requestId);
  }

  void applyEntry(long index, MetadataRecord.Entry entry) {
    image.applyDelta(index, entry.delta());
    if (entry.requestId() != null) {
      recentRequestIds.add(entry.requestId());
      lastRequestVersion = index;
    }
    if (recentRequestIds.size() > RECENT_REQUEST_COUNT) {
      recentRequestIds.remove(recentRequestIds.iterator().next());
    }
  }

  byte[] createSnapshot() {
    return MetadataRecord.CODEC.encode(
        new MetadataRecord.State(
            image.getVersion(), List.copyOf(recentRequestIds), image.createSnapshot()));
  }

  void restoreSnapshot(byte[] bytes) {
    MetadataRecord.State state =
        bytes.length == 0
            ? new MetadataRecord.State(0, List.of(), new MetadataImage().createSnapshot())
            : (MetadataRecord.State) MetadataRecord.CODEC.decode(bytes);
    image.applySnapshot(state.version(), state.snapshot());
    lastRequestVersion = state.version();
    recentRequestIds.clear();
    recentRequestIds.addAll(state.recentRequestIds());
  }
}
