package io.verdict.server.backup.copy;

import com.google.common.collect.Streams;
import io.verdict.protocol.log.GroupIds;
import io.verdict.server.backup.archive.Archive;
import io.verdict.server.backup.archive.Catalog;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.coordinator.state.LeaderLog;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The chains that an archiver extends. Once a chain's restore points span the retention, a new
 * chain starts beside it, and replaces it with its first restore point. A new chain replaces a
 * damaged one at once.
 *
 * @param nextChain 0, or a chain whose full copy is in progress
 */
record ChainSurvey(long backupId, int currentChain, int nextChain) {
  /**
   * Also expires each chain whose successor spans {@code retention}. Only the log times of restore
   * points count, so nothing expires while the backup is stalled, or through a wrong clock. It
   * blocks.
   */
  static ChainSurvey surveyChains(Archive archive, @Nullable Duration retention, long randomBits)
      throws IOException {
    List<Integer> chains = archive.listChains();
    Set<Integer> unreadableChains = new HashSet<>();
    List<Catalog.ChainPoints> restorable =
        new Catalog(archive).listChains((chain, damage) -> unreadableChains.add(chain));
    int lastDamagedChain = archive.listDamagedChains().stream().reduce(0, Math::max);
    // The current chain is one of the last two.
    for (int chain : chains.subList(Math.max(0, chains.size() - 2), chains.size())) {
      if (chain > lastDamagedChain
          && (unreadableChains.contains(chain) || hasGap(archive, chain))) {
        archive.markDamaged(chain);
        lastDamagedChain = chain;
      }
    }

    Manifest lastPoint = restorable.isEmpty() ? null : restorable.get(restorable.size() - 1).last();
    long backupId = archive.readOrCreateId(randomBits);
    if (lastPoint == null || lastPoint.id().chain() <= lastDamagedChain) {
      return new ChainSurvey(backupId, chains.stream().reduce(lastDamagedChain + 1, Math::max), 0);
    }

    int currentChain = lastPoint.id().chain();
    int oldestNeededChain =
        retention == null
            ? 0
            : restorable.stream()
                .filter(
                    points -> getMinSpanMillis(points.first(), lastPoint) >= retention.toMillis())
                .mapToInt(points -> points.first().id().chain())
                .max()
                .orElse(0);
    for (int chain : chains) {
      if (chain < oldestNeededChain) {
        archive.expireChain(chain);
      }
    }
    return new ChainSurvey(
        backupId, currentChain, oldestNeededChain == currentChain ? currentChain + 1 : 0);
  }

  private static boolean hasGap(Archive archive, int chain) throws IOException {
    Manifest last = archive.findLastManifest(chain);
    return last != null && !archive.hasSampledManifests(last.id());
  }

  /** No log time runs faster than real time, but that of a cut is the time of the last entry. */
  private static long getMinSpanMillis(Manifest first, Manifest last) {
    return Streams.zip(
                first.groups().stream().filter(copy -> GroupIds.isShard(copy.groupId())),
                last.groups().stream().filter(copy -> GroupIds.isShard(copy.groupId())),
                (earlier, later) -> later.logTimeMillis() - earlier.logTimeMillis())
            .mapToLong(Long::longValue)
            .min()
            .orElseThrow()
        - LeaderLog.LOG_TIME_INTERVAL_MILLIS;
  }
}
