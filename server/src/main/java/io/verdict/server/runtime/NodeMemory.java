package io.verdict.server.runtime;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.metadata.ClusterMetadata;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * The budget of each {@link MemoryUse}, which all event loops of a node share. They have a common
 * total of 5/8 of the heap. Only replicated state may take the last tenth of that, so requests and
 * connections cannot displace it. See journal/decisions/memory-budgets.md.
 */
public final class NodeMemory {
  /** What a leader admits for its followers, which cannot refuse it. */
  private static final List<MemoryUse> REPLICATED_USES =
      List.of(
          MemoryUse.OPEN_TRANSACTIONS,
          MemoryUse.SEQUENCES,
          MemoryUse.CONSUMER_OFFSETS,
          MemoryUse.OPEN_PRODUCERS);

  /** With this part of their limits, those uses and a controller's fixed bytes fit the total. */
  private static final double MIXED_ROLE_FRACTION = 3.0 / 8;

  /** With this part of their limits, a broker's three uses fit the total. */
  private static final double UNEQUAL_BROKER_FRACTION = 7.0 / 8;

  /** Up to this many nodes, each has a replica of every partition by default. */
  private static final int MAX_EQUAL_NODE_COUNT = 3;

  private final MemoryConfig config;
  private final MemoryBudget total;
  private final MemoryBudget statePool;
  private final Map<MemoryUse, MemoryBudget> budgets = new EnumMap<>(MemoryUse.class);

  public NodeMemory(MemoryConfig config) {
    this.config = config;
    long heapBytes = config.heapBytes();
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

  /** Counts log entries, which cannot be refused, against the total. The count may be negative. */
  public void reserveLogBytes(long byteCount) {
    total.reserveBytes(byteCount);
  }

  /**
   * Reduces the limits on replicated state while a node can follow a leader that holds other state,
   * and whose own total therefore does not protect that node.
   */
  public void updateReplicatedLimits(List<Controller> controllers, ClusterMetadata metadata) {
    long sharedNodeCount =
        controllers.stream().filter(node -> metadata.getBroker(node.nodeId()) != null).count();
    long nodeCount = controllers.size() + metadata.getBrokers().size() - sharedNodeCount;
    boolean areNodesEqual = sharedNodeCount == nodeCount && nodeCount <= MAX_EQUAL_NODE_COUNT;
    boolean hasUnequalBrokers = metadata.getBrokers().size() > MAX_EQUAL_NODE_COUNT;
    for (MemoryUse use : REPLICATED_USES) {
      double fraction = 1;
      if (sharedNodeCount > 0 && !areNodesEqual) {
        fraction = MIXED_ROLE_FRACTION;
      } else if (hasUnequalBrokers && use != MemoryUse.OPEN_PRODUCERS) {
        fraction = UNEQUAL_BROKER_FRACTION;
      }
      getBudget(use).setLimitBytes((long) (fraction * config.getLimitBytes(use)));
    }
  }

  public long getHeapBytes() {
    return config.heapBytes();
  }

  public long getCreditPoolBytes() {
    return config.creditPoolBytes();
  }

  public MemoryBudget getBudget(MemoryUse use) {
    return requireNonNull(budgets.get(use));
  }
}
