package io.verdict.server.backup.restore;

import io.verdict.protocol.log.GroupIds;
import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.ChainReader;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.controller.BackupMetadata;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Follows the metadata of an archive's restore points, on the heap. It is confined to its event
 * loop.
 */
public final class MetadataReader {
  private final AsyncArchive archive;
  private final BackupMetadata state = new BackupMetadata();
  private final GroupImporter importer =
      new GroupImporter(GroupIds.METADATA, state, /* store= */ null);

  public MetadataReader(AsyncArchive archive) {
    this.archive = archive;
  }

  /** Returns whether an earlier call has read later metadata than that of {@code point}. */
  boolean isBeyond(Manifest point) {
    return importer.getAppliedIndex() > point.groups().get(0).endIndex();
  }

  /** {@code point} must not precede that of an earlier call, whose result this call changes. */
  public CompletableFuture<RestoredCluster> readCluster(Manifest point, boolean isLossless) {
    importer.setTarget(point.groups().get(0), /* isLast= */ false);
    return new ChainReader(archive, point, Map.of(GroupIds.METADATA, importer.getAppliedIndex()))
        .readPieces(importer::importPiece)
        .thenApply(unused -> new RestoredCluster(point, state.getMetadata(), isLossless));
  }
}
