package io.verdict.testkit.history;

import io.verdict.testkit.history.CheckResult.Finding;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Collects violations from several threads, in bounded memory. */
final class Findings {
  private static final int MAX_EXAMPLES = 5;

  private final Map<Violation, Long> counts = new EnumMap<>(Violation.class);
  private final Map<Violation, List<String>> examples = new EnumMap<>(Violation.class);

  /** Counts a violation. {@code evidence} is converted to text only for the first few. */
  synchronized void addViolation(Violation violation, String description, Object... evidence) {
    if (counts.merge(violation, 1L, Long::sum) <= MAX_EXAMPLES) {
      StringBuilder example = new StringBuilder(description);
      for (Object item : evidence) {
        example.append("; ").append(item);
      }
      examples.computeIfAbsent(violation, key -> new ArrayList<>()).add(example.toString());
    }
  }

  synchronized List<Finding> getFindings() {
    return examples.entrySet().stream()
        .map(
            entry ->
                new Finding(
                    entry.getKey(),
                    counts.getOrDefault(entry.getKey(), 0L),
                    List.copyOf(entry.getValue())))
        .toList();
  }
}
