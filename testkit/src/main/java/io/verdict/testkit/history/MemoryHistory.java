package io.verdict.testkit.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** A history that one thread records with one clock, as the simulator does. */
public final class MemoryHistory implements History, Consumer<Event> {
  private final List<Event> events = new ArrayList<>();
  private long lastTimeNanos = Long.MIN_VALUE;

  /**
   * Returns {@code nowNanos}, raised above every earlier result. The checker treats equal times as
   * concurrent, so this keeps the order of calls that happen at one simulated instant.
   */
  public long createTimestamp(long nowNanos) {
    lastTimeNanos = Math.max(nowNanos, lastTimeNanos + 1);
    return lastTimeNanos;
  }

  @Override
  public void accept(Event event) {
    events.add(event);
  }

  public List<Event> getEvents() {
    return Collections.unmodifiableList(events);
  }

  @Override
  public int getStreamCount() {
    return 1;
  }

  @Override
  public long getEventCount() {
    return events.size();
  }

  @Override
  public long getClockUncertaintyNanos() {
    return 0;
  }

  @Override
  public void readStream(int streamIndex, Consumer<Event> consumer) {
    events.forEach(consumer);
  }
}
