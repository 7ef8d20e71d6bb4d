package io.verdict.server.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.testkit.simulator.Simulator;
import org.junit.jupiter.api.Test;

class CacheBudgetTest {
  private static final int BUDGET_BYTES = 1 << 20;

  private final CacheBudget budget =
      new CacheBudget(BUDGET_BYTES, new Simulator(1).startProcess("node", 1).getLoops().get(0));

  @Test
  void keepsFreePagesOnlyUntilEntriesExceedTheBudget() {
    byte[] page = budget.pagePool.takePage();
    budget.pagePool.releasePage(page);
    budget.addBytes(BUDGET_BYTES);
    assertThat(budget.pagePool.takePage()).isSameAs(page);

    budget.pagePool.releasePage(page);
    budget.addBytes(BUDGET_BYTES / 4);

    assertThat(budget.pagePool.takePage()).isNotSameAs(page);
  }
}
