package io.verdict.server.wal;

import java.util.ArrayList;
import java.util.List;

/** The terms of a log's entries, as runs of equal terms. */
final class TermIndex {
  /** The entries from {@code firstIndex} up to the next run. */
  record Run(long firstIndex, long term) {}

  private final List<Run> runs = new ArrayList<>();

  // A copy of the last run, which saves three cache misses on nearly every call.
  private long lastRunFirstIndex;
  private long lastTerm;

  TermIndex(List<Run> initialRuns) {
    runs.addAll(initialRuns);
    copyLastRun();
  }

  long getTerm(long index) {
    return index >= lastRunFirstIndex ? lastTerm : runs.get(findRun(index)).term();
  }

  /** Sets the term of the last entry, and forgets any entries after it. */
  void setLastTerm(long index, long term) {
    if (index > lastRunFirstIndex && term == lastTerm) {
      return;
    }
    while (runs.get(runs.size() - 1).firstIndex() >= index) {
      runs.remove(runs.size() - 1);
    }
    if (runs.get(runs.size() - 1).term() != term) {
      runs.add(new Run(index, term));
    }
    copyLastRun();
  }

  private void copyLastRun() {
    Run run = runs.get(runs.size() - 1);
    lastRunFirstIndex = run.firstIndex();
    lastTerm = run.term();
  }

  void discardBefore(long index) {
    runs.subList(0, findRun(index)).clear();
  }

  List<Run> copyRunsThrough(long index) {
    return List.copyOf(runs.subList(0, findRun(index) + 1));
  }

  private int findRun(long index) {
    int low = 0;
    int high = runs.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (runs.get(middle).firstIndex() <= index) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
