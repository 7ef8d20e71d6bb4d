package io.verdict.server.backup.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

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
  private final Set<Integer> unscannedGroupIds = new HashSet<>();
  private long readBytes;

  /**
   * Reads, for each group in {@code knownIndexes}, what follows its index. With -1, or another
   * index below the group's snapshot, that is all.
   */
  public ChainReader(AsyncArchive archive, Manifest point, Map<Integer, Long> knownIndexes) {
    this.archive = archive;
    this.point = point;
    for (GroupCopy copy : point.groups()) {
      Long knownIndex = knownIndexes.get(copy.groupId());
      if (knownIndex != null && knownIndex < copy.endIndex()) {
        copiesByGroupId.put(copy.groupId(), copy);
        endIndexesByGroupId.put(copy.groupId(), knownIndex);
        if (GroupIds.isShard(copy.groupId()) && knownIndex < copy.headIndex()) {
          unscannedGroupIds.add(copy.groupId());
        }
      }
    }
  }

  public static ChainReader readAllGroups(AsyncArchive archive, Manifest point) {
    return new ChainReader(
        archive,
        point,
        point.groups().stream().collect(Collectors.toMap(GroupCopy::groupId, copy -> -1L)));
  }

  public long getReadBytes() {
    return readBytes;
  }

  /**
   * Gives {@code consumer} one piece at a time: first the keys of all shards, and then each group's
   * head and entries in order.
   */
  public CompletableFuture<Void> readPieces(Function<Piece, CompletableFuture<?>> consumer) {
    if (copiesByGroupId.isEmpty()) {
      return Steps.completeNow();
    }

    return archive
        .submitCall(
            blocking ->
                new Catalog(blocking)
                    .findFirstManifest(
                        point,
                        manifest -> manifest.groups().stream().anyMatch(this::hasNeededPieces)))
        .thenCompose(
            first ->
                readObjects(
                        new ObjectQueue(first, /* hasKeys= */ true),
                        () -> !unscannedGroupIds.isEmpty(),
                        consumer)
                    .thenCompose(
                        unused ->
                            readObjects(
                                new ObjectQueue(first, /* hasKeys= */ false),
                                () -> true,
                                consumer)))
        .thenRun(
            () ->
                copiesByGroupId
                    .values()
                    .forEach(
                        copy ->
                            checkContinuity(
                                getEndIndex(copy.groupId()) == copy.endIndex(), copy.groupId())));
  }

  /**
   * Returns whether the manifest of {@code copy}, or an earlier one, has pieces that are not read
   * yet.
   */
  private boolean hasNeededPieces(GroupCopy copy) {
    GroupCopy target = copiesByGroupId.get(copy.groupId());
    return target != null
        && copy.headIndex() == target.headIndex()
        && copy.endIndex() > getEndIndex(copy.groupId());
  }

  private long getEndIndex(int groupId) {
    return requireNonNull(endIndexesByGroupId.get(groupId));
  }

  private CompletableFuture<Void> readObjects(
      ObjectQueue queue,
      BooleanSupplier needsObjects,
      Function<Piece, CompletableFuture<?>> consumer) {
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
                            piece -> {
                              Piece neededPart = admitPiece(piece);
                              return neededPart == null
                                  ? Steps.completeNow()
                                  : consumer.apply(neededPart);
                            })));
  }

  /**
   * Returns the unknown part of {@code piece}, or null if it is known, is of another group, or is
   * of an obsolete copy.
   */
  private @Nullable Piece admitPiece(Piece piece) {
    int groupId = piece.groupId();
    GroupCopy copy = copiesByGroupId.get(groupId);
    if (copy == null || copy.headIndex() != piece.headIndex()) {
      return null;
    }

    long endIndex = getEndIndex(groupId);
    if (piece instanceof Piece.Keys keys) {
      return (keys.nextCursor() == null
              ? unscannedGroupIds.remove(groupId)
              : unscannedGroupIds.contains(groupId))
          ? piece
          : null;
    } else if (piece instanceof Piece.Entries range) {
      List<LogEntry> entries = range.entries();
      long knownCount = endIndex + 1 - range.firstIndex();
      checkContinuity(knownCount >= 0, groupId);
      endIndexesByGroupId.put(groupId, Math.max(endIndex, range.firstIndex() + entries.size() - 1));
      return knownCount >= entries.size()
          ? null
          : new Piece.Entries(
              groupId,
              range.headIndex(),
              endIndex + 1,
              entries.subList((int) knownCount, entries.size()));
    }

    checkContinuity(!unscannedGroupIds.contains(groupId), groupId);
    endIndexesByGroupId.put(groupId, Math.max(endIndex, piece.headIndex()));
    return endIndex < piece.headIndex() ? piece : null;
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
    private long nextNumber;

    ObjectQueue(Manifest first, boolean hasKeys) {
      nextNumber = first.id().number();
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
        manifestReads.add(
            id.equals(point.id())
                ? completedFuture(point)
                : archive.submitCall(blocking -> blocking.readManifest(id)));
      }
      return manifestReads.remove().thenAccept(this::addObjects);
    }

    private void addObjects(Manifest manifest) {
      checkContinuity(manifest.origin().equals(point.origin()), GroupIds.METADATA);
      PointId id = manifest.id();
      Set<Integer> neededGroupIds =
          manifest.groups().stream()
              .filter(ChainReader.this::hasNeededPieces)
              .map(GroupCopy::groupId)
              .collect(Collectors.toSet());
      for (DataObject object : manifest.objects()) {
        if (object.hasKeys() == hasKeys
            && object.groupIds().stream().anyMatch(neededGroupIds::contains)) {
          readBytes += object.sizeBytes();
          unreadObjects.add(blocking -> blocking.readPieces(id, object));
        }
      }
    }
  }
}
