package io.verdict.server.backup.archive;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the restore points of a backup, by binary searches of its manifests. Every method blocks.
 */
public record Catalog(Archive archive) {
  /** A clock's correction can make two points fit one time. Within this, the later one is used. */
  private static final Duration TIME_TOLERANCE = Duration.ofMinutes(1);

  /** The first and the last restore point of a chain. */
  public record ChainPoints(Manifest first, Manifest last) {}

  /** Returns the chains that have a restore point, oldest first, and reports each damaged one. */
  public List<ChainPoints> listChains(BiConsumer<Integer, ArchiveException> onDamage)
      throws IOException {
    List<ChainPoints> chains = new ArrayList<>();
    for (int chain : archive.listChains()) {
      try {
        Manifest last = findLastPoint(chain);
        if (last != null) {
          chains.add(new ChainPoints(findNthPoint(last, 1), last));
        }
      } catch (ArchiveException damage) {
        onDamage.accept(chain, damage);
      }
    }
    return chains;
  }

  /** Returns the last restore point of the last chain that has one. It reads no earlier chain. */
  public Manifest findNewestPoint() throws IOException {
    for (int chain : Lists.reverse(archive.listChains())) {
      Manifest last = findLastPoint(chain);
      if (last != null) {
        return last;
      }
    }
    throw new ArchiveException("The backup has no restore point");
  }

  /**
   * Returns the last restore point at or before {@code time}. After a wrong clock, the times are in
   * order only within each sequence of points between two corrections. So it searches the sequences
   * from the newest back, and prefers an earlier one only if its point is clearly closer.
   */
  public Manifest findPoint(Instant time) throws IOException {
    boolean isAfterNewest = !getTime(findNewestPoint()).isAfter(time);
    Manifest best = null;
    Instant earliestTime = Instant.MAX;
    try {
      for (int chain : Lists.reverse(archive.listChains())) {
        for (Manifest last = findLastPoint(chain);
            last != null;
            last = findPreviousSequence(last)) {
          Manifest point = findPointInSequence(last, time);
          if (point == null) {
            earliestTime = Comparators.min(earliestTime, getTime(findSequenceStart(last)));
          } else if (best == null
              || (getTime(point).isAfter(getTime(best).plus(TIME_TOLERANCE))
                  // The points of a fast clock do not hide the newest one from any later time.
                  && !(isAfterNewest && point.id().equals(last.id())))) {
            best = point;
          }
          if (best != null && !getTime(best).plus(TIME_TOLERANCE).isBefore(time)) {
            return best;
          }
        }
      }
    } catch (ArchiveException damage) {
      if (best == null) {
        throw damage;
      }
    }
    if (best == null) {
      throw new ArchiveException(
          "The first restore point is from %s, after %s".formatted(earliestTime, time));
    }
    return best;
  }

  private @Nullable Manifest findPointInSequence(Manifest last, Instant time) throws IOException {
    if (!getTime(last).isAfter(time)) {
      return last;
    }

    long unorderedCount = last.totals().unorderedCount();
    Manifest later =
        findFirstManifest(
            last,
            manifest ->
                manifest.totals().pointCount() > unorderedCount && getTime(manifest).isAfter(time));
    long pointCount = later.totals().pointCount() - 1;
    return pointCount == unorderedCount ? null : findNthPoint(later, pointCount);
  }

  private Manifest findSequenceStart(Manifest last) throws IOException {
    return findNthPoint(last, last.totals().unorderedCount() + 1);
  }

  /** Returns the last point of the sequence before that of {@code point}. */
  private @Nullable Manifest findPreviousSequence(Manifest point) throws IOException {
    long unorderedCount = point.totals().unorderedCount();
    return unorderedCount == 0 ? null : findNthPoint(point, unorderedCount);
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
    return Instant.ofEpochMilli(manifest.totals().getTimeMillis());
  }

  /** Returns null if {@code chain} has no restore point. It reads only the chain's end. */
  @Nullable Manifest findLastPoint(int chain) throws IOException {
    Manifest last = archive.findLastManifest(chain);
    return last == null || last.totals().pointCount() == 0
        ? null
        : findNthPoint(last, last.totals().pointCount());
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
