package io.verdict.server.partition.write;

import io.verdict.protocol.net.EventLoop;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.log.WriteEntry;
import io.verdict.server.partition.log.WriteKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds past writes by searching a partition's log backwards, so that the sequence state needs no
 * history. One pass serves all the searches that were waiting when it began: after a failover,
 * every producer resends at once.
 */
public final class WriteFinder {
  /** Small, so that a search for a recent write stays in the cache. */
  private static final long FIRST_WINDOW_OFFSETS = 16;

  private final EventLoop loop;
  private final Partition partition;
  private List<Search> waitingSearches = new ArrayList<>();
  private boolean isRunning;

  /** Receives the result of a search, on the event loop. */
  @FunctionalInterface
  interface Callback {
    /**
     * Reports the latest matching write, or null.
     *
     * @param isComplete false if the log could not be searched, so that a retry may find the write
     */
    void onResult(@Nullable WriteEntry write, boolean isComplete);
  }

  /** The writes that share one series of sequences, which ascends in the log. */
  record Source(long producerId, int epoch, WriteKind kind) {}

  private record Search(
      Source source, long sequence, boolean includesCopies, long endOffset, Callback callback) {}

  /** The writes of one window that searches ask for. A write costs one lookup, however many do. */
  private static final class WindowIndex {
    private final Map<Source, NavigableMap<Long, Match>> matchesBySource = new HashMap<>();

    private static final class Match {
      @Nullable WriteEntry original;
      @Nullable WriteEntry copy;
    }

    WindowIndex(List<Search> searches) {
      searches.forEach(this::getOrCreateMatch);
    }

    void addWrite(WriteEntry write) {
      boolean isCopy = write.getKind() == WriteKind.MOVED;
      NavigableMap<Long, Match> matches =
          matchesBySource.get(
              new Source(
                  write.getProducerId(),
                  write.getEpoch(),
                  isCopy ? WriteKind.NATIVE : write.getKind()));
      Map.Entry<Long, Match> nearest =
          matches == null ? null : matches.ceilingEntry(write.getSequence());
      if (nearest == null) {
        return;
      }
      if (!isCopy) {
        nearest.getValue().original = write;
      } else if (nearest.getKey() == write.getSequence()) {
        nearest.getValue().copy = write;
      }
    }

    /** Lets an original also answer the higher sequences that have no later one. */
    void propagateOriginals() {
      for (NavigableMap<Long, Match> matches : matchesBySource.values()) {
        WriteEntry previous = null;
        for (Match match : matches.values()) {
          if (match.original == null) {
            match.original = previous;
          }
          previous = match.original;
        }
      }
    }

    @Nullable WriteEntry findWrite(Search search) {
      Match match = getOrCreateMatch(search);
      return search.includesCopies && match.copy != null ? match.copy : match.original;
    }

    private Match getOrCreateMatch(Search search) {
      return matchesBySource
          .computeIfAbsent(search.source, unused -> new TreeMap<>())
          .computeIfAbsent(search.sequence, unused -> new Match());
    }
  }

  public WriteFinder(EventLoop loop, Partition partition) {
    this.loop = loop;
    this.partition = partition;
  }

  /**
   * Finds the latest applied write of {@code source} that begins at or below {@code sequence}.
   *
   * @param endOffset no matching write begins at or above this offset
   */
  void findWrite(Source source, long sequence, long endOffset, Callback callback) {
    addSearch(new Search(source, sequence, /* includesCopies= */ false, endOffset, callback));
  }

  /** As {@link #findWrite}, but prefers the latest copy of the write with {@code sequence}. */
  void findWriteOrCopy(Source source, long sequence, long endOffset, Callback callback) {
    addSearch(new Search(source, sequence, /* includesCopies= */ true, endOffset, callback));
  }

  private void addSearch(Search search) {
    waitingSearches.add(search);
    if (!isRunning) {
      isRunning = true;
      loop.runBeforeFlush(this::startPass);
    }
  }

  private void startPass() {
    isRunning = !waitingSearches.isEmpty();
    if (isRunning) {
      List<Search> searches = waitingSearches;
      waitingSearches = new ArrayList<>();
      searchWindow(searches, Long.MAX_VALUE, FIRST_WINDOW_OFFSETS);
    }
  }

  /** The log is read forwards, so the pass moves backwards in windows of doubling length. */
  private void searchWindow(List<Search> searches, long maxEndOffset, long offsetCount) {
    long searchEndOffset = searches.stream().mapToLong(search -> search.endOffset).max().orElse(0);
    long endOffset =
        partition.getState().gaps.skipGapBackward(Math.min(maxEndOffset, searchEndOffset));
    long startOffset = Math.max(partition.getFirstWriteOffset(), endOffset - offsetCount);
    if (startOffset >= endOffset) {
      endPass(searches, /* isComplete= */ true);
      return;
    }
    WindowIndex index = new WindowIndex(searches);
    partition
        .getReader()
        .scanWrites(
            startOffset,
            endOffset,
            index::addWrite,
            isComplete -> {
              if (isComplete) {
                searchWindow(reportMatches(searches, index), startOffset, offsetCount * 2);
              } else {
                endPass(searches, /* isComplete= */ false);
              }
            });
  }

  /** Returns the searches that have no match yet. */
  private static List<Search> reportMatches(List<Search> searches, WindowIndex index) {
    index.propagateOriginals();
    List<Search> remainingSearches = new ArrayList<>();
    for (Search search : searches) {
      WriteEntry write = index.findWrite(search);
      if (write == null) {
        remainingSearches.add(search);
      } else {
        search.callback.onResult(write, /* isComplete= */ true);
      }
    }
    return remainingSearches;
  }

  private void endPass(List<Search> unmatchedSearches, boolean isComplete) {
    unmatchedSearches.forEach(search -> search.callback.onResult(null, isComplete));
    startPass();
  }
}
