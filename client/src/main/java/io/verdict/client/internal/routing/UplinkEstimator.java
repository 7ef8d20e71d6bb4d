package io.verdict.client.internal.routing;

/**
 * Estimates how long a producer's unacknowledged writes may need to reach the cluster. Timeouts
 * wait that much longer, because on a slow uplink each resend would add to the delay that caused
 * it. Confined to the event loop.
 */
public final class UplinkEstimator {
  /** 10 MB/s, which is assumed for a small backlog, and at best for a large one. */
  private static final double MIN_NANOS_PER_BYTE = 100;

  /** 1 Mbit/s, which is assumed until acknowledgements have shown more. */
  private static final double MAX_NANOS_PER_BYTE = 8_000;

  private static final int SMALL_BACKLOG_BYTES = 256 << 10;

  /** Fewer bytes show the latency, and not the bandwidth. */
  private static final int MIN_SAMPLE_BYTES = 64 << 10;

  /** A slow sample may be a failover or a lack of data, so each one raises the estimate little. */
  private static final double MAX_INCREASE_PER_SAMPLE = 1.25;

  private static final int SAFETY_FACTOR = 2;

  /** A write, and the state of the uplink when it was added. */
  public record Transfer(int sizeBytes, long startNanos, long earlierDeliveredBytes) {}

  private long unacknowledgedBytes;
  private long deliveredBytes;
  private double nanosPerByte = MAX_NANOS_PER_BYTE;

  public Transfer startTransfer(int sizeBytes, long nowNanos) {
    unacknowledgedBytes += sizeBytes;
    return new Transfer(sizeBytes, nowNanos, deliveredBytes);
  }

  /** Must be called for every write, whether it was delivered or abandoned. */
  public void endTransfer(int sizeBytes) {
    unacknowledgedBytes -= sizeBytes;
  }

  public void recordDelivery(Transfer transfer, long nowNanos) {
    deliveredBytes += transfer.sizeBytes;
    long sampleBytes = deliveredBytes - transfer.earlierDeliveredBytes;
    if (sampleBytes >= MIN_SAMPLE_BYTES) {
      double sample = (double) SAFETY_FACTOR * (nowNanos - transfer.startNanos) / sampleBytes;
      double maxNanosPerByte = Math.min(nanosPerByte * MAX_INCREASE_PER_SAMPLE, MAX_NANOS_PER_BYTE);
      nanosPerByte = Math.max(MIN_NANOS_PER_BYTE, Math.min(sample, maxNanosPerByte));
    }
  }

  long getTransferNanos() {
    long smallBytes = Math.min(unacknowledgedBytes, SMALL_BACKLOG_BYTES);
    return (long)
        (smallBytes * MIN_NANOS_PER_BYTE + (unacknowledgedBytes - smallBytes) * nanosPerByte);
  }
}
