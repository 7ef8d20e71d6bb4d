package io.verdict.server.backup.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.verdict.protocol.log.GroupIds;
import io.verdict.server.backup.archive.Manifest.DataObject;
import io.verdict.server.backup.call.Steps;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Reads the pieces of a restore point, and checks that they are complete. It is confined to its
 * event loop.
 */
public final class ChainReader {
  private static final int PREFETCHED_OBJECT_COUNT = 6;

  private final AsyncArchive archive;
  private final Manifest point;
  private final Map<Integer, GroupCopy> copiesByGroupId = new TreeMap<>();
  private final Map<Integer, Long> endIndexesByGroupId = new HashMap<>();
  private final Set<Integer> scannedGroupIds = new HashSet<>();
  private long readBytes;

  /** Reads the groups of {@code point} that match {@code groupFilter}. */
  public ChainReader(AsyncArchive archive, Manifest point, Predicate<Integer> groupFilter) {
    this.archive = archive;
    this.point = point;
    point.groups().stream()
        .filter(copy -> groupFilter.test(copy.groupId()))
        .forEach(copy -> copiesByGroupId.put(copy.groupId(), copy));
  }

  public long getReadBytes() {
    return readBytes;
  }

  /**
   * Gives {@code consumer} one piece at a time: first the keys of all shards, and then each group's
   * head and entries in order.
   */
  public CompletableFuture<Void> readPieces(Function<Piece, CompletableFuture<?>> consumer) {
    boolean hasShard = copiesByGroupId.keySet().stream().anyMatch(GroupIds::isShard);
    return (hasShard ? readObjects(/* hasKeys= */ true, consumer) : Steps.completeNow())
        .thenCompose(unused -> readObjects(/* hasKeys= */ false, consumer))
        .thenRun(() -> copiesByGroupId.values().forEach(this::checkEnd));
  }

  private CompletableFuture<Void> readObjects(
      boolean hasKeys, Function<Piece, CompletableFuture<?>> consumer) {
    ObjectQueue queue = new ObjectQueue(hasKeys);
    // The last chunk of a key store usually comes long before the last manifest.
    BooleanSupplier needsObjects =
        () ->
            !hasKeys
                || !copiesByGroupId.keySet().stream()
                    .filter(GroupIds::isShard)
                    .allMatch(scannedGroupIds::contains);
    return Steps.repeatWhile(
        () -> queue.hasNext() && needsObjects.getAsBoolean(),
        () ->
            queue
                .readNext()
                .thenCompose(
                    pieces ->
                        Steps.runForEach(
                            pieces,
                            1,
                            piece ->
                                admitPiece(piece) ? consumer.apply(piece) : Steps.completeNow())));
  }

  /** Returns false for a piece of another group, or of an obsolete copy. */
  private boolean admitPiece(Piece piece) {
    GroupCopy copy = copiesByGroupId.get(piece.groupId());
    if (copy == null || copy.headIndex() != piece.headIndex()) {
      return false;
    }

    Long endIndex = endIndexesByGroupId.get(piece.groupId());
    if (piece instanceof Piece.Keys keys && keys.nextCursor() == null) {
      scannedGroupIds.add(piece.groupId());
    } else if (piece instanceof Piece.Head) {
      checkContinuity(
          endIndex == null
              && (!GroupIds.isShard(piece.groupId()) || scannedGroupIds.contains(piece.groupId())),
          piece.groupId());
      endIndexesByGroupId.put(piece.groupId(), piece.headIndex());
    } else if (piece instanceof Piece.Entries range) {
      checkContinuity(endIndex != null && endIndex + 1 == range.firstIndex(), piece.groupId());
      endIndexesByGroupId.put(piece.groupId(), range.firstIndex() + range.entries().size() - 1);
    }
    return true;
  }

  private void checkEnd(GroupCopy copy) {
    checkContinuity(
        endIndexesByGroupId.getOrDefault(copy.groupId(), -1L) == copy.endIndex(), copy.groupId());
  }

  private void checkContinuity(boolean isContinuous, int groupId) {
    if (!isContinuous) {
      throw new CompletionException(
          new ArchiveException(
              "The backup is incomplete: the restore point %s lacks a part of groupId=%d"
                  .formatted(point.id(), groupId)));
    }
  }

  /**
   * The needed objects of the manifests up to the restore point, in order. Reads run ahead of the
   * consumer.
   */
  private final class ObjectQueue {
    private final boolean hasKeys;
    private final Queue<CompletableFuture<Manifest>> manifestReads = new ArrayDeque<>();
    private final Queue<AsyncArchive.Call<List<Piece>>> unreadObjects = new ArrayDeque<>();
    private final Queue<CompletableFuture<List<Piece>>> objectReads = new ArrayDeque<>();
    private long nextNumber = 1;

    ObjectQueue(boolean hasKeys) {
      this.hasKeys = hasKeys;
    }

    boolean hasNext() {
      return hasManifest() || !unreadObjects.isEmpty() || !objectReads.isEmpty();
    }

    /** Reports no pieces if the remaining manifests have no needed object. */
    CompletableFuture<List<Piece>> readNext() {
      return Steps.repeatWhile(
              () ->
                  hasManifest()
                      && unreadObjects.size() + objectReads.size() < PREFETCHED_OBJECT_COUNT,
              this::readNextManifest)
          .thenCompose(
              unused -> {
                while (!unreadObjects.isEmpty() && objectReads.size() < PREFETCHED_OBJECT_COUNT) {
                  objectReads.add(archive.submitCall(unreadObjects.remove()));
                }
                return objectReads.isEmpty() ? completedFuture(List.of()) : objectReads.remove();
              });
    }

    private boolean hasManifest() {
      return nextNumber <= point.id().number() || !manifestReads.isEmpty();
    }

    private CompletableFuture<Void> readNextManifest() {
      while (nextNumber <= point.id().number() && manifestReads.size() < PREFETCHED_OBJECT_COUNT) {
        PointId id = point.id().withNumber(nextNumber++);
        manifestReads.add(archive.submitCall(blocking -> blocking.readManifest(id)));
      }
      return manifestReads.remove().thenAccept(this::addObjects);
    }

    private void addObjects(Manifest manifest) {
      checkContinuity(manifest.origin().equals(point.origin()), GroupIds.METADATA);
      PointId id = manifest.id();
      for (DataObject object : manifest.objects()) {
        if (object.hasKeys() == hasKeys
            && object.groupIds().stream().anyMatch(copiesByGroupId::containsKey)) {
          readBytes += object.sizeBytes();
          unreadObjects.add(blocking -> blocking.readPieces(id, object));
        }
      }
    }
  }
}
