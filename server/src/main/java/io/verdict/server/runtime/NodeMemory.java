package io.verdict.server.runtime;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;

/**
 * The budget of each {@link MemoryUse}, which all event loops of a node share. They have a common
 * total of 5/8 of the heap. Only replicated state may take the last tenth of that, so requests and
 * connections cannot displace it. See journal/decisions/memory-budgets.md.
 */
public final class NodeMemory {
  private final long heapBytes;
  private final long creditPoolBytes;
  private final MemoryBudget total;
  private final MemoryBudget statePool;
  private final Map<MemoryUse, MemoryBudget> budgets = new EnumMap<>(MemoryUse.class);

  public NodeMemory(MemoryConfig config) {
    heapBytes = config.heapBytes();
    creditPoolBytes = config.creditPoolBytes();
    long headroomBytes = heapBytes / 16;
    total = new MemoryBudget(heapBytes / 8 * 5, null);
    statePool = new MemoryBudget(heapBytes / 2, total);
    MemoryBudget sharedPool =
        new MemoryBudget(
            heapBytes / 8 * 3, total, /* guaranteedBytes= */ heapBytes / 16, headroomBytes);
    for (MemoryUse use : MemoryUse.values()) {
      long limitBytes = config.getLimitBytes(use);
      long guaranteedBytes = limitBytes / use.pool.guaranteeDivisor;
      budgets.put(
          use,
          switch (use.pool) {
            case STATE -> new MemoryBudget(limitBytes, statePool, guaranteedBytes, 0);
            case SHARED -> new MemoryBudget(limitBytes, sharedPool, guaranteedBytes, 0);
            case SEPARATE, RESERVED ->
                new MemoryBudget(limitBytes, total, guaranteedBytes, headroomBytes);
          });
    }
  }

  /** Permanently counts the limits of structures that have no budget against the total. */
  public void reserveFixedBytes(long stateBytes, long bufferBytes) {
    statePool.reserveBytes(stateBytes);
    total.reserveBytes(bufferBytes);
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  public long getCreditPoolBytes() {
    return creditPoolBytes;
  }

  public MemoryBudget getBudget(MemoryUse use) {
    return requireNonNull(budgets.get(use));
  }
}
