package io.verdict.server.backup.copy;

import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.Manifest.DataObject;
import io.verdict.server.backup.archive.Piece;
import io.verdict.server.backup.archive.PointId;
import io.verdict.server.backup.call.Steps;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Collects pieces into the objects of one manifest. It uploads one at a time, so the objects keep
 * the order of their pieces.
 */
final class ObjectWriter {
  private static final int OBJECT_BYTES = 8 << 20;

  private final AsyncArchive archive;
  private final RandomGenerator random;
  private final PointId id;
  private final Consumer<DataObject> onWritten;
  private List<Piece> pieces = new ArrayList<>();
  private long sizeBytes;
  private CompletableFuture<Void> lastUpload = Steps.completeNow();

  ObjectWriter(
      AsyncArchive archive, RandomGenerator random, PointId id, Consumer<DataObject> onWritten) {
    this.archive = archive;
    this.random = random;
    this.id = id;
    this.onWritten = onWritten;
  }

  void addPiece(Piece piece, long pieceBytes) {
    pieces.add(piece);
    sizeBytes += pieceBytes;
  }

  /** Completes once further pieces may be added. It fails if an upload has failed. */
  CompletableFuture<Void> awaitCapacity() {
    return Steps.repeatWhile(
        () -> sizeBytes >= OBJECT_BYTES,
        () ->
            lastUpload.thenRun(
                () -> {
                  if (sizeBytes >= OBJECT_BYTES) {
                    startUpload();
                  }
                }));
  }

  CompletableFuture<Void> flushPieces() {
    if (!pieces.isEmpty()) {
      startUpload();
    }
    return lastUpload;
  }

  private void startUpload() {
    List<Piece> uploaded = pieces;
    long uniqueId = random.nextLong();
    pieces = new ArrayList<>();
    sizeBytes = 0;
    lastUpload =
        lastUpload
            .thenCompose(
                unused ->
                    archive.submitCall(blocking -> blocking.writePieces(id, uniqueId, uploaded)))
            .thenAccept(onWritten);
  }
}
