package io.verdict.protocol.net;

/** The only source of time for state machines. */
public interface Clock {
  /** The part of a loop iteration beyond this duration counts as a pause. */
  long MAX_ACTIVE_GAP_NANOS = 100_000_000;

  /** Returns monotonic time. It is never negative, and unrelated to any other process's value. */
  long getMonotonicNanos();

  /**
   * Returns monotonic time that excludes this loop's own pauses. Failure detectors use it, so that
   * a paused process does not suspect its peers when it resumes.
   */
  long getActiveNanos();

  /** Returns wall-clock time, which may be skewed or step. Correctness never depends on it. */
  long getWallClockMillis();

  /** Returns false for simulated time, which other threads cannot wait for. */
  default boolean isRealTime() {
    return true;
  }
}
