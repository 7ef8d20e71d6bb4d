package io.verdict.independent.check;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The violations found, and the counts and extremes that show what the history exercised. */
final class Report {
  private static final int EXAMPLE_COUNT = 3;

  private final Map<Violation, List<Object[]>> violations = new EnumMap<>(Violation.class);
  private final Map<String, Long> figures = new TreeMap<>();

  /** Adds {@code violation} with the events in {@code evidence}, unless {@code condition} holds. */
  void require(boolean condition, Violation violation, Object... evidence) {
    if (!condition) {
      violations.computeIfAbsent(violation, unused -> new ArrayList<>()).add(evidence);
    }
  }

  void incrementCount(String name) {
    figures.merge(name, 1L, Long::sum);
  }

  void updateMaximum(String name, long durationMicros) {
    figures.merge("maximum ms, " + name, durationMicros / 1000, Math::max);
  }

  Set<Violation> getViolations() {
    return violations.keySet();
  }

  void printReport(PrintStream output) {
    figures.forEach((name, value) -> output.printf("%,12d  %s%n", value, name));
    violations.forEach(
        (violation, instances) -> {
          output.printf("%s: %,d%n", violation, instances.size());
          instances.stream()
              .limit(EXAMPLE_COUNT)
              .forEach(evidence -> output.println("  " + Arrays.toString(evidence)));
        });
    output.println(violations.isEmpty() ? "PASSED" : "FAILED");
  }
}
