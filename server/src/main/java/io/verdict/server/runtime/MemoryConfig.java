package io.verdict.server.runtime;

import java.util.HashMap;
import java.util.Map;

/**
 * The sizes of a node's memory budgets.
 *
 * @param heapBytes the maximum heap, from which every limit derives
 * @param limitOverrides replaces derived limits, so that a simulation reaches them
 * @param creditPoolBytes the credit that each event loop divides among the producers whose gateway
 *     it is
 */
public record MemoryConfig(
    long heapBytes, Map<MemoryUse, Long> limitOverrides, long creditPoolBytes) {
  /** The launcher's largest default heap. A simulation must not depend on that of its JVM. */
  public static final MemoryConfig DEFAULT = new MemoryConfig(2L << 30, Map.of());

  /** Below it, the part of the heap that the budgets leave does not cover a node's fixed needs. */
  private static final long SMALL_HEAP_BYTES = 256L << 20;

  /** Returns the budgets of a process whose maximum heap is {@code maxHeapBytes}. */
  public static MemoryConfig createForHeap(long maxHeapBytes) {
    long reservedBytes = Math.max(0, SMALL_HEAP_BYTES - maxHeapBytes) / 4;
    return new MemoryConfig(Math.max(maxHeapBytes / 2, maxHeapBytes - reservedBytes), Map.of());
  }

  /** Takes a credit pool that a loop without compiled code serves within a second. */
  public MemoryConfig(long heapBytes, Map<MemoryUse, Long> limitOverrides) {
    this(heapBytes, limitOverrides, 512 << 10);
  }

  public MemoryConfig withLimit(MemoryUse use, long limitBytes) {
    Map<MemoryUse, Long> overrides = new HashMap<>(limitOverrides);
    overrides.put(use, limitBytes);
    return new MemoryConfig(heapBytes, Map.copyOf(overrides), creditPoolBytes);
  }

  long getLimitBytes(MemoryUse use) {
    return limitOverrides.getOrDefault(use, heapBytes / use.heapDivisor);
  }
}
