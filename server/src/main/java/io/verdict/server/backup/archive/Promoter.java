package io.verdict.server.backup.archive;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Ends an archive, and chooses the restore point at which its standby starts. Every method blocks,
 * and may be repeated after a failure.
 *
 * <p>A standby has applied whole restore points, but never a chain's last one. So it can start at
 * any point whose lower indexes reach the second last point of every chain. The point with the
 * latest cut is such a point.
 */
public record Promoter(Archive archive) {
  /** Only an archiver of release 0.4 takes more than one number after the archive is closed. */
  private static final int MAX_CLOSE_ATTEMPT_COUNT = 10;

  /**
   * Returns the stored promotion, which is another standby's if that was first.
   *
   * @param checkedId the result of {@link #checkSelectedPoint}, from before the standby's probe
   */
  public Promotion promoteStandby(String standbyName, PointId checkedId) throws IOException {
    Manifest newest = new Catalog(archive).findNewestPoint();
    archive.markClosed();
    closeChains(newest);
    Manifest point = selectPoint();
    if (point.id().chain() < checkedId.chain()) {
      checkObjects(point, findPreviousNumber(point));
    } else {
      checkObjects(point, point.id().chain() == checkedId.chain() ? checkedId.number() : 0);
    }
    return archive.writePromotion(new Promotion(standbyName, point.id(), point.isFinal()));
  }

  /**
   * Returns the id of {@link #selectPoint}, if the objects after its previous point are intact. A
   * standby's answer to a probe proves only the earlier ones.
   */
  public PointId checkSelectedPoint() throws IOException {
    Manifest point = selectPoint();
    checkObjects(point, findPreviousNumber(point));
    return point.id();
  }

  /** Returns 0 for the first restore point of a chain. */
  private long findPreviousNumber(Manifest point) throws IOException {
    return new Catalog(archive)
        .findPreviousPoint(point)
        .map(previous -> previous.id().number())
        .orElse(0L);
  }

  /**
   * An asynchronous copy of a store can have a manifest before its objects. A standby that cannot
   * read one never starts, so this also verifies their checksums.
   */
  private void checkObjects(Manifest point, long checkedNumber) throws IOException {
    for (long number = checkedNumber + 1; number <= point.id().number(); number++) {
      PointId id = point.id().withNumber(number);
      for (Manifest.DataObject object : archive.readManifest(id).objects()) {
        try {
          for (ObjectRange range : ObjectRange.selectRanges(object, groupId -> true)) {
            archive.readPieces(id, range);
          }
        } catch (ArchiveException damage) {
          throw new ArchiveException(
              "The restore point %s is incomplete. %s. Repeat this command once the store has that object intact, or use `verdict backup restore` with an earlier point"
                  .formatted(point.id(), damage.getMessage()));
        }
      }
    }
  }

  /** Returns the point at which a standby would start if the archive were closed now. */
  public Manifest selectPoint() throws IOException {
    Catalog catalog = new Catalog(archive);
    List<Manifest> lastPoints = new ArrayList<>();
    List<Manifest> appliedPoints = new ArrayList<>();
    for (int chain : Lists.reverse(archive.listChains())) {
      boolean isSuperseded = !lastPoints.isEmpty();
      try {
        Manifest point = catalog.findLastPoint(chain);
        if (point != null) {
          catalog.findPreviousPoint(point).ifPresent(appliedPoints::add);
          lastPoints.add(point);
        }
      } catch (ArchiveException damage) {
        if (!isSuperseded) {
          throw damage;
        }
      }
    }
    return lastPoints.stream()
        .filter(
            candidate ->
                appliedPoints.stream().allMatch(applied -> reachesPoint(candidate, applied)))
        .max(Comparator.comparing(Manifest::isFinal))
        .orElseThrow(
            () ->
                new ArchiveException(
                    "No restore point follows those that a standby has applied. Use `verdict backup restore`"));
  }

  /** Returns whether a promotion has begun. One of release 0.4 has only closed some chains. */
  public boolean isClosed() throws IOException {
    Manifest last = archive.findLastManifest(new Catalog(archive).findNewestPoint().id().chain());
    return archive.isMarkedClosed() || (last != null && last.isClosed());
  }

  /** An archiver starts a chain only after its predecessor has a restore point, or is damaged. */
  private void closeChains(Manifest newest) throws IOException {
    List<Integer> damagedChains = archive.listDamagedChains();
    for (int chain : archive.listChains()) {
      try {
        if (chain < newest.id().chain()) {
          closeChain(chain, newest.origin());
        }
      } catch (ArchiveException damage) {
        // No archiver can extend a chain whose last manifest is damaged.
      }
    }
    for (int chain = newest.id().chain();
        closeChain(chain, newest.origin()).totals().pointCount() > 0
            || damagedChains.contains(chain);
        chain++) {}
  }

  /** Takes the number of the chain's next manifest, so that no archiver can add one. */
  private Manifest closeChain(int chain, Origin origin) throws IOException {
    Manifest last = archive.findLastManifest(chain);
    for (int attemptCount = 0; last == null || !last.isClosed(); attemptCount++) {
      if (attemptCount == MAX_CLOSE_ATTEMPT_COUNT) {
        throw new IOException(
            "An archiver of release 0.4 keeps extending chain %d. Stop it".formatted(chain));
      }
      archive.writeManifest(
          new Manifest(
              new PointId(chain, last == null ? 1 : last.id().number() + 1),
              origin,
              Manifest.Kind.CLOSED,
              last == null ? Manifest.Totals.NONE : last.totals(),
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              List.of()),
          /* isCompressed= */ false);
      last = archive.findLastManifest(chain);
    }
    return last;
  }

  private static boolean reachesPoint(Manifest candidate, Manifest applied) {
    Map<Integer, GroupCopy> copies = Maps.uniqueIndex(candidate.groups(), GroupCopy::groupId);
    return applied.groups().stream()
        .allMatch(
            copy -> {
              GroupCopy later = copies.get(copy.groupId());
              return later == null || later.lowerIndex() >= copy.endIndex();
            });
  }
}
