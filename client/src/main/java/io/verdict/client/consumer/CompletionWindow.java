package io.verdict.client.consumer;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The incomplete records of one partition that may start. It admits a record only if the offset's
 * metadata can store whichever of them complete, so no completion is ever dropped.
 */
final class CompletionWindow {
  /** After a restore or a recreated topic, two records can have one offset. */
  private final NavigableMap<Long, Integer> recordCounts = new TreeMap<>();

  /** Requires the records in the order of their fetch. An empty window admits any record. */
  boolean tryAddRecord(long offset) {
    if (!recordCounts.isEmpty()) {
      long span =
          Math.max(offset, recordCounts.lastKey()) - Math.min(offset, recordCounts.firstKey()) + 1;
      if (!PackedIntervals.fitsGaps(recordCounts.size() + 1, span)) {
        return false;
      }
    }
    recordCounts.merge(offset, 1, Integer::sum);
    return true;
  }

  void removeRecord(long offset) {
    recordCounts.computeIfPresent(offset, (unused, count) -> count == 1 ? null : count - 1);
  }
}
