package io.verdict.server.broker;

import io.verdict.protocol.net.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds past writes by searching a partition's log backwards, so that the sequence state needs no
 * history. One pass serves all the searches that were waiting when it began: after a failover,
 * every producer resends at once.
 */
final class WriteFinder {
  /** Small, so that a search for a recent write stays in the cache. */
  private static final long FIRST_WINDOW_OFFSETS = 16;

  private final EventLoop loop;
  private final Partition partition;
  private final int maxSearchCount;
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

  private static final class Search {
    final long producerId;
    final long endOffset;
    final Predicate<WriteEntry> condition;
    final Callback callback;
    @Nullable WriteEntry match;

    Search(long producerId, long endOffset, Predicate<WriteEntry> condition, Callback callback) {
      this.producerId = producerId;
      this.endOffset = endOffset;
      this.condition = condition;
      this.callback = callback;
    }
  }

  WriteFinder(EventLoop loop, Partition partition, int maxSearchCount) {
    this.loop = loop;
    this.partition = partition;
    this.maxSearchCount = maxSearchCount;
  }

  /**
   * Finds a producer's latest applied write that meets {@code condition}.
   *
   * @param endOffset no matching write begins at or above this offset
   */
  void findWrite(
      long producerId, long endOffset, Predicate<WriteEntry> condition, Callback callback) {
    if (waitingSearches.size() >= maxSearchCount) {
      callback.onResult(null, /* isComplete= */ false);
      return;
    }
    waitingSearches.add(new Search(producerId, endOffset, condition, callback));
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
    long endOffset =
        Math.min(
            maxEndOffset, searches.stream().mapToLong(search -> search.endOffset).max().orElse(0));
    long startOffset = Math.max(partition.getFirstWriteOffset(), endOffset - offsetCount);
    if (startOffset >= endOffset) {
      endPass(searches, /* isComplete= */ true);
      return;
    }
    Map<Long, List<Search>> searchesByProducer =
        searches.stream().collect(Collectors.groupingBy(search -> search.producerId));
    partition
        .getReader()
        .scanWrites(
            startOffset,
            endOffset,
            write -> {
              for (Search search :
                  searchesByProducer.getOrDefault(write.getProducerId(), List.of())) {
                if (search.condition.test(write)) {
                  search.match = write;
                }
              }
            },
            isComplete -> {
              if (isComplete) {
                searchWindow(reportMatches(searches), startOffset, offsetCount * 2);
              } else {
                endPass(searches, /* isComplete= */ false);
              }
            });
  }

  /** Returns the searches that have no match yet. */
  private static List<Search> reportMatches(List<Search> searches) {
    List<Search> remainingSearches = new ArrayList<>();
    for (Search search : searches) {
      if (search.match == null) {
        remainingSearches.add(search);
      } else {
        search.callback.onResult(search.match, /* isComplete= */ true);
      }
    }
    return remainingSearches;
  }

  private void endPass(List<Search> unmatchedSearches, boolean isComplete) {
    unmatchedSearches.forEach(search -> search.callback.onResult(null, isComplete));
    startPass();
  }
}
