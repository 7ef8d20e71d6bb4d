package io.verdict.server.controller;

import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.net.TransportRules;
import io.verdict.server.controller.AdminValidator.Rejection;
import java.util.List;

/**
 * Keeps the metadata's snapshot, which travels as one message, within the limit on messages. The
 * count limits do not, because names, settings and replica sets vary in size.
 */
final class MetadataSizeLimit {
  private final MetadataImage image;

  /** The snapshot's size at {@link #measuredVersion}, and the entries that were appended since. */
  private long estimatedBytes = Integer.MAX_VALUE;

  private long measuredVersion = -1;

  MetadataSizeLimit(MetadataImage image) {
    this.image = image;
  }

  /** Must receive the size of each entry, so that the snapshot is encoded only near the limit. */
  void recordEntry(int entryBytes) {
    estimatedBytes += entryBytes;
  }

  /** Requires that every recorded entry is applied. Deletions and moves are never refused. */
  void checkOperation(AdminOperation operation, List<Change> changes) throws Rejection {
    if (!addsMetadata(operation)) {
      return;
    }
    // The remaining quarter is for the changes that cannot be refused, such as reassignments.
    int maxBytes = TransportRules.getMaxMessageBytes(image.getClusterVersion()) / 4 * 3;
    int addedBytes = countBytes(new MetadataDelta(changes));
    if (estimatedBytes + addedBytes > maxBytes && measuredVersion != image.getVersion()) {
      estimatedBytes = countBytes(image.createSnapshot());
      measuredVersion = image.getVersion();
    }
    AdminValidator.checkLimit("bytes of metadata", estimatedBytes + addedBytes, maxBytes);
  }

  private boolean addsMetadata(AdminOperation operation) {
    return operation instanceof AdminOperation.CreateTopic
        || operation instanceof AdminOperation.GrowTopic
        || operation instanceof AdminOperation.CreateAcls
        || (operation instanceof AdminOperation.SetUser set
            && !image.getAccess().getVerifiers().containsKey(set.verifier().user()))
        || (operation instanceof AdminOperation.ConfigureTopic configure
            && !configure.configs().isEmpty())
        || (operation instanceof AdminOperation.AlterQuota quota && !quota.rates().isEmpty());
  }

  private int countBytes(MetadataDelta delta) {
    return MetadataDelta.CODEC.encode(delta, image.getClusterVersion()).length;
  }
}
