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
  private static final int PREFETCHED_MANIFEST_COUNT = 8;
  private static final int PREFETCHED_RANGE_COUNT = 32;
  private static final int PREFETCHED_BYTES = 40 << 20;

  private final AsyncArchive archive;
  private final Manifest point;
  private final Map<Integer, GroupCopy> copiesByGroupId = new TreeMap<>();
  private final Map<Integer, Long> endIndexesByGroupId = new HashMap<>();
  private final Set<Integer> unscannedGroupIds = new HashSet<>();
  private long readBytes;
  private @Nullable ChainReader baseReader;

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
    return readBytes + (baseReader == null ? 0 : baseReader.getReadBytes());
  }

  /**
   * Gives {@code consumer} one piece at a time: first the earlier copies on which shards build,
   * then the keys of all shards, and then each group's head and entries in order.
   */
  public CompletableFuture<Void> readPieces(Function<Piece, CompletableFuture<?>> consumer) {
    if (copiesByGroupId.isEmpty()) {
      return Steps.completeNow();
    }

    return readBases(consumer)
        .thenCompose(
            unused ->
                archive.submitCall(
                    blocking ->
                        new Catalog(blocking)
                            .findFirstManifest(
                                point,
                                manifest ->
                                    manifest.groups().stream().anyMatch(this::hasNeededPieces))))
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

  private CompletableFuture<Void> readBases(Function<Piece, CompletableFuture<?>> consumer) {
    Map<Long, Map<Integer, Long>> knownIndexesByNumber = new TreeMap<>();
    for (GroupCopy copy : copiesByGroupId.values()) {
      GroupCopy.KeyBase base = copy.keyBase();
      if (base != null && getEndIndex(copy.groupId()) < base.index()) {
        knownIndexesByNumber
            .computeIfAbsent(base.manifestNumber(), unused -> new TreeMap<>())
            .put(copy.groupId(), getEndIndex(copy.groupId()));
      }
    }
    return Steps.runForEach(
        knownIndexesByNumber.entrySet(),
        1,
        base ->
            archive
                .submitCall(blocking -> blocking.readManifest(point.id().withNumber(base.getKey())))
                .thenCompose(
                    manifest -> {
                      readBytes = getReadBytes();
                      baseReader = new ChainReader(archive, manifest, base.getValue());
                      return baseReader.readPieces(consumer);
                    }));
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
    private final Queue<RangeRead> unreadRanges = new ArrayDeque<>();
    private final Queue<CompletableFuture<List<Piece>>> rangeReads = new ArrayDeque<>();
    private final Queue<Integer> rangeLengths = new ArrayDeque<>();
    private long prefetchedBytes;
    private long nextNumber;

    private record RangeRead(PointId id, ObjectRange range) {}

    ObjectQueue(Manifest first, boolean hasKeys) {
      nextNumber = first.id().number();
      this.hasKeys = hasKeys;
    }

    boolean hasNext() {
      return hasManifest() || !unreadRanges.isEmpty() || !rangeReads.isEmpty();
    }

    /** Reports no pieces if the remaining manifests have no needed object. */
    CompletableFuture<List<Piece>> readNext() {
      return Steps.repeatWhile(
              () ->
                  hasManifest() && unreadRanges.size() + rangeReads.size() < PREFETCHED_RANGE_COUNT,
              this::readNextManifest)
          .thenCompose(
              unused -> {
                while (!unreadRanges.isEmpty()
                    && rangeReads.size() < PREFETCHED_RANGE_COUNT
                    && prefetchedBytes < PREFETCHED_BYTES) {
                  startRead(unreadRanges.remove());
                }
                if (rangeReads.isEmpty()) {
                  return completedFuture(List.of());
                }
                prefetchedBytes -= rangeLengths.remove();
                return rangeReads.remove();
              });
    }

    private void startRead(RangeRead read) {
      int length = read.range().getLength();
      readBytes += length;
      prefetchedBytes += length;
      rangeLengths.add(length);
      rangeReads.add(archive.submitCall(blocking -> blocking.readPieces(read.id(), read.range())));
    }

    private boolean hasManifest() {
      return nextNumber <= point.id().number() || !manifestReads.isEmpty();
    }

    private CompletableFuture<Void> readNextManifest() {
      while (nextNumber <= point.id().number()
          && manifestReads.size() < PREFETCHED_MANIFEST_COUNT) {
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
        if (object.hasKeys() == hasKeys) {
          ObjectRange.selectRanges(object, neededGroupIds::contains)
              .forEach(range -> unreadRanges.add(new RangeRead(id, range)));
        }
      }
    }
  }
}
