package io.verdict.testkit.simulator;

/**
 * The CPU and disk time of each operation on a {@link SimulatedMachine}. The values are fitted to
 * profiles of real nodes; see journal/experiments/simulator-calibration.md.
 */
final class Costs {
  // Work is proportional to the load, so a process's scale multiplies it.

  /** One unit of {@link InstructionCounter}, including cache misses and garbage collection. */
  static final double INSTRUCTION_NANOS = 0.7;

  /** Framing one message, at each end. */
  private static final long MESSAGE_NANOS = 200;

  /** Scheduling a timer, and cancelling or running it. */
  static final long TIMER_NANOS = 200;

  /** Copying one byte to or from a socket, at each end. */
  private static final double NETWORK_BYTE_NANOS = 1.5;

  /** Checksumming one byte and copying it to or from the page cache. */
  static final double FILE_BYTE_NANOS = 2;

  static final long STORE_READ_NANOS = 3_000;

  /** Writing one key, including its later compactions. */
  static final long STORE_WRITE_NANOS = 3_000;

  /** The time for which one written byte occupies the disk: 2 GB/s. */
  static final double DISK_BYTE_NANOS = 0.5;

  // Overhead is per batch, so the scale does not multiply it.

  static final long WAKE_UP_NANOS = 10_000;
  static final long SOCKET_WRITE_NANOS = 11_000;
  static final long SOCKET_READ_NANOS = 7_000;
  static final long FILE_OPERATION_NANOS = 5_000;
  static final long SYNC_CPU_NANOS = 90_000;

  /** The time for which one fsync occupies the disk: 28,000 per second. */
  static final long SYNC_DISK_NANOS = 36_000;

  static final long SYNC_LATENCY_NANOS = 400_000;

  private Costs() {}

  static double getMessageNanos(int byteCount) {
    return MESSAGE_NANOS + byteCount * NETWORK_BYTE_NANOS;
  }
}
