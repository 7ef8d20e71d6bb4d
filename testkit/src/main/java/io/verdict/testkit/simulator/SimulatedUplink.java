package io.verdict.testkit.simulator;

import io.verdict.protocol.net.TransportRules;
import java.util.concurrent.TimeUnit;

/** A host's slow link, which large messages share. Those that fit a packet pass them. */
final class SimulatedUplink {
  private static final int PACKET_BYTES = 1_500;

  private final Simulator simulator;
  private final long bytesPerSecond;
  private long transferEndNanos;

  SimulatedUplink(Simulator simulator, long bytesPerSecond) {
    this.simulator = simulator;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns the delay of a message, and runs {@code onProgress} periodically until then. */
  long transferMessage(int byteCount, Runnable onProgress) {
    if (byteCount <= PACKET_BYTES) {
      return 0;
    }
    long nowNanos = simulator.getNowNanos();
    long startNanos = Math.max(transferEndNanos, nowNanos);
    transferEndNanos = startNanos + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    for (long timeNanos = nowNanos + TransportRules.PROGRESS_INTERVAL_NANOS;
        timeNanos < transferEndNanos;
        timeNanos += TransportRules.PROGRESS_INTERVAL_NANOS) {
      simulator.schedule(timeNanos - nowNanos, onProgress);
    }
    return transferEndNanos - nowNanos;
  }
}
