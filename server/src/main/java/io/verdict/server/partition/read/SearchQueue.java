package io.verdict.server.partition.read;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Bounds an event loop's concurrent searches by timestamp, each of which holds a read on the heap.
 * The limits of Kafka requests bound the waiting ones.
 */
public final class SearchQueue {
  private static final int MAX_RUNNING_COUNT = 4;

  private final Executor loop;
  private final Queue<Consumer<Runnable>> waitingSearches = new ArrayDeque<>();
  private int runningCount;

  public SearchQueue(Executor loop) {
    this.loop = loop;
  }

  /** {@code search} must run its argument exactly once, when it has ended. */
  public void addSearch(Consumer<Runnable> search) {
    waitingSearches.add(search);
    startSearch();
  }

  public int getWaitingCount() {
    return waitingSearches.size();
  }

  private void startSearch() {
    if (runningCount < MAX_RUNNING_COUNT && !waitingSearches.isEmpty()) {
      runningCount++;
      // A new task, because searches that end at once would otherwise recurse.
      waitingSearches.remove().accept(() -> loop.execute(this::finishSearch));
    }
  }

  private void finishSearch() {
    runningCount--;
    startSearch();
  }
}
