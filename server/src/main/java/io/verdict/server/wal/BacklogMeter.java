package io.verdict.server.wal;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tells the backlog of a busy disk from that of a slow or stalled one, by the bytes that the disk
 * completes. Every replica writes the same bytes, so moving a leadership relieves no busy disk.
 */
final class BacklogMeter {
  /** A shared disk divides its rate unevenly, so only a far lower one than usual is a fault. */
  private static final double MIN_FRACTION_OF_USUAL_RATE = 0.25;

  private static final double MIN_BYTES_PER_NANO = 0.001;
  private static final double SMOOTHING_NANOS = (double) SECONDS.toNanos(10);

  private long sampleNanos;
  private long sampleBytes;
  private double usualBytesPerNano;
  private long stallNanos;

  BacklogMeter(long nowNanos) {
    sampleNanos = nowNanos;
  }

  /**
   * Returns the part of the backlog's duration that the completed bytes do not account for.
   *
   * @param syncedBytes the bytes that the disk has made durable since this meter's creation
   */
  long measureStallNanos(long nowNanos, long syncedBytes, boolean isBacklogged) {
    long elapsedNanos = nowNanos - sampleNanos;
    double byteCount = (double) (syncedBytes - sampleBytes);
    sampleNanos = nowNanos;
    sampleBytes = syncedBytes;
    if (isBacklogged) {
      double minRate = Math.max(MIN_BYTES_PER_NANO, MIN_FRACTION_OF_USUAL_RATE * usualBytesPerNano);
      stallNanos = Math.max(0, stallNanos + elapsedNanos - (long) (byteCount / minRate));
    } else {
      stallNanos = 0;
      usualBytesPerNano =
          (usualBytesPerNano * SMOOTHING_NANOS + byteCount)
              / (SMOOTHING_NANOS + (double) elapsedNanos);
    }
    return stallNanos;
  }
}
