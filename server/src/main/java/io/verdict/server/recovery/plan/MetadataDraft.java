package io.verdict.server.recovery.plan;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.server.controller.MetadataRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** The changes of a recovery's metadata entry, and the metadata that results from them so far. */
final class MetadataDraft {
  private final MetadataImage image;
  private final List<Change> changes = new ArrayList<>();

  MetadataDraft(SurvivingMetadata base) {
    image = requireNonNull(base.survivor().metadata()).createImage(base.keptIndex());
  }

  ClusterMetadata getImage() {
    return image;
  }

  void addChanges(List<? extends Change> added) {
    image.applyDelta(0, new MetadataDelta(List.copyOf(added)));
    changes.addAll(added);
  }

  /** A request id ends a recovery that release 0.3 has started. */
  byte[] encodeEntry(UUID requestId) {
    return MetadataRecord.CODEC.encode(
        new MetadataRecord.Entry(requestId, new MetadataDelta(changes)), image.getClusterVersion());
  }
}
