package io.verdict.testkit.history;

import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Estimates the rank of a delivery in (partition, offset) order, from each partition's delivery
 * count and offset range. The estimate never decreases in that order, so buckets of consecutive
 * ranks can be sorted separately, and a hot partition spans several of them.
 */
final class PartitionLayout {
  private static final class Extent {
    long minOffset = Long.MAX_VALUE;
    long maxOffset = Long.MIN_VALUE;
    long deliveryCount;
    long firstRank;

    void addRange(long firstOffset, long lastOffset, long count) {
      minOffset = Math.min(minOffset, firstOffset);
      maxOffset = Math.max(maxOffset, lastOffset);
      deliveryCount += count;
    }
  }

  private final Long2ObjectHashMap<Extent> extents = new Long2ObjectHashMap<>();

  static long createKey(int topic, int partition) {
    return ((long) topic << 32) | Integer.toUnsignedLong(partition);
  }

  void addOffset(long partitionKey, long offset) {
    extents.computeIfAbsent(partitionKey, key -> new Extent()).addRange(offset, offset, 1);
  }

  synchronized void addLayout(PartitionLayout other) {
    other.extents.forEachLong(
        (partitionKey, extent) ->
            extents
                .computeIfAbsent(partitionKey, key -> new Extent())
                .addRange(extent.minOffset, extent.maxOffset, extent.deliveryCount));
  }

  /** Ends the counting and returns the number of deliveries. */
  long assignRanks() {
    long rank = 0;
    for (long partitionKey : extents.keySet().stream().sorted().toList()) {
      Extent extent = Objects.requireNonNull(extents.get(partitionKey));
      extent.firstRank = rank;
      rank += extent.deliveryCount;
    }
    return rank;
  }

  long estimateRank(long partitionKey, long offset) {
    Extent extent = Objects.requireNonNull(extents.get(partitionKey));
    double fraction =
        ((double) offset - extent.minOffset) / ((double) extent.maxOffset - extent.minOffset + 1);
    return extent.firstRank + (long) (fraction * (extent.deliveryCount - 1));
  }
}
