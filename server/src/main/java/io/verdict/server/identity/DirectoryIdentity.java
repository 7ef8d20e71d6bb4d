package io.verdict.server.identity;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.message.NodeMessage.Evidence;
import io.verdict.protocol.message.NodeMessage.Founding;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a data directory's identity file.
 *
 * <p>Runs are named by random incarnation ids rather than counted, so a restored copy cannot catch
 * up with a witnessed position by restarting or by writing.
 *
 * @param endPositions the WAL position at which each run ended, by incarnation id; {@link #RUNNING}
 *     for a run whose end has not been recovered yet
 * @param suspect whether the logs are known to be old or corrupt, and must be set aside
 */
public record DirectoryIdentity(
    int nodeId,
    long directoryId,
    @Nullable Founding founding,
    Map<Long, Long> endPositions,
    boolean suspect) {
  public static final RecordFile<DirectoryIdentity> FILE =
      new RecordFile<>("identity", Codec.of(DirectoryIdentity.class));

  private static final long RUNNING = Long.MAX_VALUE;

  /** Returns whether this directory holds everything that {@code evidence} saw of it. */
  public boolean containsPosition(Evidence evidence) {
    return evidence.position() <= endPositions.getOrDefault(evidence.incarnationId(), -1L);
  }

  boolean isLastRun(long incarnationId) {
    return endPositions.getOrDefault(incarnationId, -1L) == RUNNING;
  }

  /** Returns whether an ended run that matches {@code filter} wrote beyond all that do not. */
  boolean hasLatestWritesFrom(LongPredicate filter) {
    return getMaxEndPosition(filter) > getMaxEndPosition(filter.negate());
  }

  private long getMaxEndPosition(LongPredicate filter) {
    return endPositions.entrySet().stream()
        .filter(run -> run.getValue() != RUNNING && filter.test(run.getKey()))
        .mapToLong(Map.Entry::getValue)
        .max()
        .orElse(-1);
  }

  public DirectoryIdentity endRun(long recoveredPosition) {
    Map<Long, Long> positions = new LinkedHashMap<>(endPositions);
    positions.replaceAll((id, position) -> position == RUNNING ? recoveredPosition : position);
    return new DirectoryIdentity(nodeId, directoryId, founding, positions, suspect);
  }

  /** Ends the previous run at {@code recoveredPosition} and starts {@code incarnationId}. */
  DirectoryIdentity startRun(long incarnationId, long recoveredPosition) {
    Map<Long, Long> positions = new LinkedHashMap<>(endRun(recoveredPosition).endPositions);
    positions.put(incarnationId, RUNNING);
    return new DirectoryIdentity(nodeId, directoryId, founding, positions, suspect);
  }

  /** Adds runs whose loss is accounted for. None of their writes counts as contained. */
  DirectoryIdentity addLostRuns(Set<Long> incarnationIds) {
    Map<Long, Long> positions = new LinkedHashMap<>(endPositions);
    incarnationIds.forEach(id -> positions.putIfAbsent(id, 0L));
    return new DirectoryIdentity(nodeId, directoryId, founding, positions, suspect);
  }

  DirectoryIdentity joinCluster(Founding joinedFounding) {
    return new DirectoryIdentity(nodeId, directoryId, joinedFounding, endPositions, suspect);
  }

  DirectoryIdentity withDirectoryId(long newDirectoryId) {
    return new DirectoryIdentity(nodeId, newDirectoryId, founding, endPositions, suspect);
  }

  DirectoryIdentity markSuspect() {
    return new DirectoryIdentity(nodeId, directoryId, founding, endPositions, true);
  }
}
