package io.verdict.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.coordinator.store.ShardMemory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeMemoryTest {
  private static final long HEAP_BYTES = MemoryConfig.DEFAULT.heapBytes();

  /** The key filters, registrations and store writes of a controller. */
  private static final long FIXED_BYTES = HEAP_BYTES / 32 * 7;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsTheSumOfAllUsesInAnyOrder(boolean isController) {
    Random random = new Random(1);
    List<MemoryUse> uses = new ArrayList<>(List.of(MemoryUse.values()));
    for (int attempt = 0; attempt < 2_000; attempt++) {
      NodeMemory memory = createMemory(isController);
      Collections.shuffle(uses, random);
      long totalBytes = isController ? FIXED_BYTES : 0;
      for (MemoryUse use : uses) {
        long admittedBytes = fillBudget(memory.getBudget(use));
        assertThat(admittedBytes).as("%s", use).isPositive();
        totalBytes += admittedBytes;
      }
      assertThat(totalBytes).as("%s", uses).isLessThan(HEAP_BYTES / 5 * 4);
    }
  }

  @ParameterizedTest
  @EnumSource(MemoryUse.class)
  void givesASingleUseItsWholeLimitOnANodeWithBothRoles(MemoryUse use) {
    MemoryBudget budget = createMemory(true).getBudget(use);
    assertThat(budget.getAvailableBytes()).isEqualTo(HEAP_BYTES / use.heapDivisor);
  }

  @Test
  void admitsRequestsBesideStoredStateThatExceedsTheTotal() {
    NodeMemory memory = createMemory(true);
    memory.getBudget(MemoryUse.SEQUENCES).reserveBytes(HEAP_BYTES / 4 * 3);

    assertThat(memory.getBudget(MemoryUse.WRITES).getAvailableBytes()).isEqualTo(HEAP_BYTES / 16);
    assertThat(memory.getBudget(MemoryUse.OPEN_PRODUCERS).isParentExhausted()).isFalse();
  }

  @Test
  void leavesMemoryForStateBesideRequestsAndConnections() {
    NodeMemory memory = createMemory(false);
    fillBudget(memory.getBudget(MemoryUse.CONNECTIONS));
    fillBudget(memory.getBudget(MemoryUse.HTTP_BODIES));

    assertThat(memory.getBudget(MemoryUse.SEQUENCES).getAvailableBytes())
        .isEqualTo(HEAP_BYTES / 16);
  }

  private static NodeMemory createMemory(boolean isController) {
    NodeMemory memory = new NodeMemory(MemoryConfig.DEFAULT);
    if (isController) {
      ShardMemory.divideHeap(memory, CoordinatorConfig.DEFAULT, 1);
    }
    return memory;
  }

  private static long fillBudget(MemoryBudget budget) {
    long availableBytes = budget.getAvailableBytes();
    budget.reserveBytes(availableBytes);
    return availableBytes;
  }
}
