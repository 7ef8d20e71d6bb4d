package io.verdict.server.runtime;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;

/** The budget of each {@link MemoryUse}, which all event loops of a node share. */
public final class NodeMemory {
  private final long heapBytes;
  private final long creditPoolBytes;
  private final Map<MemoryUse, MemoryBudget> budgets = new EnumMap<>(MemoryUse.class);

  public NodeMemory(MemoryConfig config) {
    heapBytes = config.heapBytes();
    creditPoolBytes = config.creditPoolBytes();
    MemoryBudget sharedPool = new MemoryBudget(heapBytes / 8 * 3, null);
    for (MemoryUse use : MemoryUse.values()) {
      MemoryBudget parent = use.pool == MemoryUse.Pool.SHARED ? sharedPool : null;
      budgets.put(use, new MemoryBudget(config.getLimitBytes(use), parent));
    }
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
