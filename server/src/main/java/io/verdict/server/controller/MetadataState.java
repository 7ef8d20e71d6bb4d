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

  /**
   * The high half of the request id with which release 0.3 started a recovery: "RECOVERY" in ASCII.
   */
  private static final long RECOVERY_ID_PREFIX = 0x5245434F56455259L;

  private final MetadataImage image = new MetadataImage();
  private final Set<UUID> recentRequestIds = new LinkedHashSet<>();

  private long lastRequestVersion;
  private boolean recovering;

  static boolean isRecoveryRequestId(UUID requestId) {
    return requestId.getMostSignificantBits() == RECOVERY_ID_PREFIX;
  }

  /**
   * Returns whether release 0.3 has started a recovery, and no later request has ended it. The
   * placements may then be older than the replicas.
   */
  boolean isRecovering() {
    return recovering;
  }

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
      recovering = isRecoveryRequestId(entry.requestId());
    }
    if (recentRequestIds.size() > RECENT_REQUEST_COUNT) {
      recentRequestIds.remove(recentRequestIds.iterator().next());
    }
  }

  byte[] createSnapshot() {
    return MetadataRecord.CODEC.encode(
        new MetadataRecord.State(
            image.getVersion(), List.copyOf(recentRequestIds), image.createSnapshot()),
        image.getClusterVersion());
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
    recovering =
        !recentRequestIds.isEmpty()
            && isRecoveryRequestId(
                state.recentRequestIds().get(state.recentRequestIds().size() - 1));
  }
}
