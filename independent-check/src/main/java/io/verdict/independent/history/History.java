package io.verdict.independent.history;

import io.verdict.independent.history.Event.Run;
import java.util.List;
import java.util.stream.Stream;

/** The events of one run. Each reader's deliveries are in the order in which it received them. */
public record History(List<Event> events) {
  public <T extends Event> Stream<T> streamEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast);
  }

  public Run getRun() {
    return streamEvents(Run.class)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("The history is truncated: no Run event"));
  }
}
