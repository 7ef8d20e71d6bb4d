package io.verdict.server.runtime;

import java.util.HashMap;
import java.util.Map;

/**
 * The sizes of a node's memory budgets.
 *
 * @param heapBytes the maximum heap, from which every limit derives
 * @param limitOverrides replaces derived limits, so that a simulation reaches them
 */
public record MemoryConfig(long heapBytes, Map<MemoryUse, Long> limitOverrides) {
  /** The launcher's largest default heap. A simulation must not depend on that of its JVM. */
  public static final MemoryConfig DEFAULT = new MemoryConfig(2L << 30, Map.of());

  public MemoryConfig withLimit(MemoryUse use, long limitBytes) {
    Map<MemoryUse, Long> overrides = new HashMap<>(limitOverrides);
    overrides.put(use, limitBytes);
    return new MemoryConfig(heapBytes, Map.copyOf(overrides));
  }

  long getLimitBytes(MemoryUse use) {
    return limitOverrides.getOrDefault(use, heapBytes / use.heapDivisor);
  }
}
