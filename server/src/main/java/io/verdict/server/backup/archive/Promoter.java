package io.verdict.server.backup.archive;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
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
  /** Returns the stored promotion, which is another standby's if that was first. */
  public Promotion promoteStandby(String standbyName) throws IOException {
    Catalog catalog = new Catalog(archive);
    closeChains(catalog.findPoint(Instant.MAX).origin());

    List<Manifest> lastPoints =
        Lists.reverse(catalog.listChains()).stream().map(Catalog.ChainPoints::last).toList();
    List<Manifest> appliedPoints = new ArrayList<>();
    for (Manifest point : lastPoints) {
      catalog.findPreviousPoint(point).ifPresent(appliedPoints::add);
    }
    Manifest point =
        lastPoints.stream()
            .filter(
                candidate ->
                    appliedPoints.stream().allMatch(applied -> reachesPoint(candidate, applied)))
            .max(Comparator.comparing(Manifest::isFinal))
            .orElseThrow(
                () ->
                    new ArchiveException(
                        "No restore point follows those that a standby has applied. Use `verdict backup restore`"));
    return archive.writePromotion(new Promotion(standbyName, point.id(), point.isFinal()));
  }

  /** Returns whether a promotion has begun. */
  public boolean isClosed() throws IOException {
    List<Integer> chains = archive.listChains();
    Manifest last = chains.isEmpty() ? null : archive.findLastManifest(Collections.max(chains));
    return last != null && last.isClosed();
  }

  /** An archiver starts a chain only after its predecessor has a restore point. */
  private void closeChains(Origin origin) throws IOException {
    for (int chain = Collections.min(archive.listChains());
        closeChain(chain, origin).totals().pointCount() > 0;
        chain++) {}
  }

  /** Takes the number of the chain's next manifest, which stops every archiver. */
  private Manifest closeChain(int chain, Origin origin) throws IOException {
    Manifest last = archive.findLastManifest(chain);
    while (last == null || !last.isClosed()) {
      archive.writeManifest(
          new Manifest(
              new PointId(chain, last == null ? 1 : last.id().number() + 1),
              origin,
              Manifest.Kind.CLOSED,
              last == null ? Manifest.Totals.NONE : last.totals(),
              List.of(),
              List.of(),
              List.of()));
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
