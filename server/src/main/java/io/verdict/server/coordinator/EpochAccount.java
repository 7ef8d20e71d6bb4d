package io.verdict.server.coordinator;

import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.ShardMemory;
import io.verdict.server.runtime.MemoryBudget;

/** Counts the open epochs of one shard replica against the node's budget. */
final class EpochAccount {
  /** Summing the outcomes visits every epoch. */
  private static final int UPDATES_PER_OUTCOME_SCAN = 4;

  private final MemoryBudget budget;
  private long updateCount;
  private long outcomeBytes;
  private long reservedBytes;

  EpochAccount(MemoryBudget budget) {
    this.budget = budget;
  }

  void updateSize(ShardState state) {
    if (updateCount++ % UPDATES_PER_OUTCOME_SCAN == 0) {
      outcomeBytes = 0;
      for (ProducerEpoch epoch : state.getOpenEpochs()) {
        outcomeBytes += epoch.estimateOutcomeHeapBytes();
      }
    }
    long sizeBytes = (long) ShardMemory.EPOCH_BYTES * state.getOpenEpochs().size() + outcomeBytes;
    budget.reserveBytes(sizeBytes - reservedBytes);
    reservedBytes = sizeBytes;
  }
}
