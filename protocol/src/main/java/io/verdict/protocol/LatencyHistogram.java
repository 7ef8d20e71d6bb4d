package io.verdict.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Counts durations in fixed buckets. One thread records, without a lock; any thread may read. */
public final class LatencyHistogram {
  /** The limit on one count that another process reports, which rules out an overflow. */
  public static final long MAX_ADDED_COUNT = 1 << 24;

  /** The inclusive upper bounds, from 100 µs to 10 s. One more bucket holds longer durations. */
  private static final long[] BOUND_NANOS =
      LongStream.iterate(10_000, scale -> scale * 10)
          .limit(6)
          .flatMap(scale -> LongStream.of(10, 15, 20, 30, 50, 70).map(step -> step * scale))
          .limit(31)
          .toArray();

  private final AtomicLongArray counts = new AtomicLongArray(BOUND_NANOS.length + 1);
  private final AtomicLong totalNanos = new AtomicLong();

  /** Returns the upper bounds of all buckets but the last. */
  public static double[] getBoundSeconds() {
    return Arrays.stream(BOUND_NANOS).mapToDouble(nanos -> nanos / 1e9).toArray();
  }

  /** Returns the count of each bucket, summed over {@code histograms}. */
  public static long[] sumBucketCounts(List<LatencyHistogram> histograms) {
    long[] sums = new long[BOUND_NANOS.length + 1];
    Arrays.setAll(
        sums,
        index -> histograms.stream().mapToLong(histogram -> histogram.counts.get(index)).sum());
    return sums;
  }

  public void recordDuration(long nanos) {
    int position = Arrays.binarySearch(BOUND_NANOS, nanos);
    int index = position < 0 ? ~position : position;
    counts.setOpaque(index, counts.getPlain(index) + 1);
    totalNanos.setOpaque(totalNanos.getPlain() + nanos);
  }

  /** Adds another process's counts. Returns false, and adds nothing, if they are malformed. */
  public boolean addCounts(long[] bucketCounts, long nanos) {
    if (bucketCounts.length != counts.length()
        || nanos < 0
        || Arrays.stream(bucketCounts).anyMatch(count -> count < 0 || count > MAX_ADDED_COUNT)) {
      return false;
    }
    for (int index = 0; index < bucketCounts.length; index++) {
      counts.setOpaque(index, counts.getPlain(index) + bucketCounts[index]);
    }
    totalNanos.setOpaque(totalNanos.getPlain() + nanos);
    return true;
  }

  public long getCount() {
    return IntStream.range(0, counts.length()).mapToLong(counts::get).sum();
  }

  public long getTotalNanos() {
    return totalNanos.get();
  }
}
