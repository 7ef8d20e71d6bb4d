package io.verdict.testkit.history;

import java.io.IOException;
import java.util.function.Consumer;

/** The events of one run, in streams that can be read concurrently, on one time axis. */
public interface History {
  int getStreamCount();

  long getEventCount();

  /** Returns a bound on the error of the difference between two times of different streams. */
  long getClockUncertaintyNanos();

  /**
   * Passes the events of a stream to {@code consumer}, in recording order.
   *
   * @throws DamagedHistoryException if the stream is missing, truncated or corrupt
   */
  void readStream(int streamIndex, Consumer<Event> consumer) throws IOException;
}
