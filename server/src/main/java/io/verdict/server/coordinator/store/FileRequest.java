package io.verdict.server.coordinator.store;

import io.verdict.protocol.codec.Tag;
import io.verdict.server.coordinator.format.VersionedCodec;
import org.jspecify.annotations.Nullable;

/** The cursor of a copy of a store's files. A chunk names the request that it answers. */
sealed interface FileRequest {
  /** Versions 1 and 2 are the cursors of {@link StoreScanner}. */
  VersionedCodec<FileRequest> CODEC = new VersionedCodec<>(FileRequest.class, 3);

  /** Asks for the {@link FileListing} of a new checkpoint. */
  @Tag(1)
  record ListFiles() implements FileRequest {}

  /**
   * Asks for a file's bytes. If its checkpoint is gone, the answer is that to {@link ListFiles}.
   */
  @Tag(2)
  record ReadFile(long checkpointId, int fileIndex, long offset) implements FileRequest {}

  /** Returns null for any other cursor. */
  static @Nullable FileRequest decodeCursor(byte @Nullable [] cursor) {
    return cursor != null && cursor.length > 0 && CODEC.canDecode(cursor)
        ? CODEC.decode(cursor)
        : null;
  }
}
