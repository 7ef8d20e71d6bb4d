package io.verdict.independent.check;

import io.verdict.independent.history.Interval;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** A period in which the operator of the test made a quorum unreachable for the recorder. */
record Outage(Kind kind, Interval interval) {
  enum Kind {
    /** For the whole period, no majority of the controllers was reachable. */
    CONTROLLERS,
    /** Some partition may have had no majority. */
    PARTITIONS,
    /** Any quorum may have been unreachable, as while a fault is being applied or removed. */
    ANY
  }

  /** Parses {@code KIND:START:END}, with times in seconds since the Unix epoch. */
  static Outage parseOutage(String text) {
    String[] fields = text.split(":", -1);
    if (fields.length != 3) {
      throw new IllegalArgumentException("Expected KIND:START:END, but found " + text);
    }
    return new Outage(
        Kind.valueOf(fields[0].toUpperCase(Locale.ROOT)),
        new Interval(
            (long) (Double.parseDouble(fields[1]) * 1e6),
            (long) (Double.parseDouble(fields[2]) * 1e6)));
  }

  static List<Outage> sortByStart(List<Outage> outages) {
    return outages.stream()
        .sorted(Comparator.comparingLong(outage -> outage.interval().startMicros()))
        .toList();
  }

  /** Returns the longest part of {@code wait} that none of {@code sortedOutages} interrupts. */
  static long getLongestAvailableMicros(Interval wait, List<Outage> sortedOutages) {
    long longestMicros = 0;
    long startMicros = wait.startMicros();
    for (Outage outage : sortedOutages) {
      long endMicros = Math.min(wait.endMicros(), outage.interval().startMicros());
      longestMicros = Math.max(longestMicros, endMicros - startMicros);
      startMicros = Math.max(startMicros, outage.interval().endMicros());
    }
    return Math.max(longestMicros, wait.endMicros() - startMicros);
  }
}
