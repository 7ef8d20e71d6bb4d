package io.verdict.server.backup.archive;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds the restore points of a backup, by binary searches of its manifests. Every method blocks.
 */
public record Catalog(Archive archive) {
  /** The first and the last restore point of a chain. */
  public record ChainPoints(Manifest first, Manifest last) {}

  /** Returns the chains that have a restore point, oldest first. */
  public List<ChainPoints> listChains() throws IOException {
    List<ChainPoints> chains = new ArrayList<>();
    for (int chain : archive.listChains()) {
      findPoints(chain).ifPresent(chains::add);
    }
    return chains;
  }

  /**
   * Returns the last restore point at or before {@code time}. It reads no chain before that
   * point's.
   */
  public Manifest findPoint(Instant time) throws IOException {
    Instant earliestTime = null;
    for (int chain : Lists.reverse(archive.listChains())) {
      ChainPoints points = findPoints(chain).orElse(null);
      if (points != null && !getTime(points.first()).isAfter(time)) {
        Manifest last = points.last();
        return getTime(last).isAfter(time)
            ? findNthPoint(
                last,
                findFirstManifest(last, manifest -> getTime(manifest).isAfter(time))
                        .totals()
                        .pointCount()
                    - 1)
            : last;
      }
      earliestTime = points == null ? earliestTime : getTime(points.first());
    }
    throw new ArchiveException(
        earliestTime == null
            ? "The backup has no restore point"
            : "The first restore point is from %s, after %s".formatted(earliestTime, time));
  }

  public Manifest readPoint(PointId id) throws IOException {
    Manifest manifest = archive.readManifest(id);
    if (!manifest.isRestorable()) {
      throw new ArchiveException(
          "The manifest %s is not a restore point, because its copy was incomplete".formatted(id));
    }
    return manifest;
  }

  /** Returns the restore point before {@code point} in its chain. */
  public Optional<Manifest> findPreviousPoint(Manifest point) throws IOException {
    long pointCount = point.totals().pointCount();
    return pointCount == 1 ? Optional.empty() : Optional.of(findNthPoint(point, pointCount - 1));
  }

  /** Returns the last restore point in the chain of {@code point}, without a listing. */
  public Manifest findLastPoint(Manifest point) throws IOException {
    Manifest lastPoint = point;
    for (Manifest next = point;
        next != null;
        next = archive.findManifest(next.id().withNumber(next.id().number() + 1))) {
      lastPoint = next.isRestorable() ? next : lastPoint;
    }
    return lastPoint;
  }

  public static Instant getTime(Manifest manifest) {
    return Instant.ofEpochMilli(manifest.totals().pointMillis());
  }

  private Optional<ChainPoints> findPoints(int chain) throws IOException {
    Manifest last = archive.findLastManifest(chain);
    return last == null || last.totals().pointCount() == 0
        ? Optional.empty()
        : Optional.of(
            new ChainPoints(findNthPoint(last, 1), findNthPoint(last, last.totals().pointCount())));
  }

  private Manifest findNthPoint(Manifest last, long pointCount) throws IOException {
    return last.isRestorable() && last.totals().pointCount() == pointCount
        ? last
        : findFirstManifest(last, manifest -> manifest.totals().pointCount() >= pointCount);
  }

  /**
   * {@code condition} holds for {@code last}, and for every manifest after one for which it holds.
   */
  Manifest findFirstManifest(Manifest last, Predicate<Manifest> condition) throws IOException {
    Manifest first = last;
    // A standby searches near the end, so the steps start small.
    for (long lowNumber = 1; lowNumber < first.id().number(); ) {
      long firstNumber = first.id().number();
      long number =
          Math.max(
              (lowNumber + firstNumber) / 2,
              firstNumber - 1 - 4 * (last.id().number() - firstNumber));
      Manifest middle = archive.readManifest(last.id().withNumber(number));
      if (condition.test(middle)) {
        first = middle;
      } else {
        lowNumber = middle.id().number() + 1;
      }
    }
    return first;
  }
}
