package io.verdict.server.backup.copy;

import io.verdict.server.backup.archive.Archive;
import io.verdict.server.backup.archive.Catalog;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.Origin;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The chains that an archiver extends. Once a chain's restore points span the retention, a new
 * chain starts beside it, and replaces it with its first restore point.
 *
 * @param nextChain 0, or a chain whose full copy is in progress
 * @param origin null if the archive has no restore point
 */
record ChainSurvey(int currentChain, int nextChain, @Nullable Origin origin) {
  /**
   * Also expires each chain whose successor spans {@code retention}. Only the times of restore
   * points count, so nothing expires while the backup is stalled. It blocks.
   */
  static ChainSurvey surveyChains(Archive archive, @Nullable Duration retention)
      throws IOException {
    List<Integer> chains = archive.listChains();
    List<Catalog.ChainPoints> restorable = new Catalog(archive).listChains();
    if (restorable.isEmpty()) {
      return new ChainSurvey(chains.isEmpty() ? 1 : Collections.max(chains), 0, null);
    }

    Manifest lastPoint = restorable.get(restorable.size() - 1).last();
    int currentChain = lastPoint.id().chain();
    int oldestNeededChain =
        retention == null
            ? 0
            : restorable.stream()
                .filter(
                    points ->
                        Duration.between(
                                    Catalog.getTime(points.first()), Catalog.getTime(lastPoint))
                                .compareTo(retention)
                            >= 0)
                .mapToInt(points -> points.first().id().chain())
                .max()
                .orElse(0);
    for (int chain : chains) {
      if (chain < oldestNeededChain) {
        archive.expireChain(chain);
      }
    }
    return new ChainSurvey(
        currentChain, oldestNeededChain == currentChain ? currentChain + 1 : 0, lastPoint.origin());
  }
}
