package io.verdict.server.coordinator.store;

import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.NodeMemory;

/**
 * One shard's part of its controller's heap. Every controller replicates every shard, so the limits
 * on replicated state protect the followers too, if their heaps are equal.
 *
 * @param openProducers counts the open epochs and their outcomes against the node's total
 * @param configuredMaxOpenProducers the limit on open epochs whatever the heap
 * @param maxRegistrationBytes the undecided transactions of Kafka producers
 * @param maxWriteBytes the writes that wait for the store's worker or for a flush
 * @param maxFilterBytes the filter in front of the stored keys
 */
public record ShardMemory(
    RequestBudgets requests,
    MemoryBudget openProducers,
    int shardCount,
    int configuredMaxOpenProducers,
    long maxRegistrationBytes,
    long maxWriteBytes,
    long maxFilterBytes) {
  /** An open epoch without its outcomes, and its part of a snapshot. */
  public static final int EPOCH_BYTES = 700;

  public static ShardMemory divideHeap(
      NodeMemory memory, CoordinatorConfig config, int shardCount) {
    long heapBytes = memory.getHeapBytes() / shardCount;
    long maxRequestCount = config.maxPendingRequests();
    long decisionBytes = maxRequestCount * RequestBudgets.DECISION_BYTES;
    long queryBytes = maxRequestCount * RequestBudgets.QUERY_BYTES;
    long registrationBytes = heapBytes / 32;
    long writeBytes = heapBytes / 16;
    long filterBytes = heapBytes / 8;
    memory.reserveFixedBytes(filterBytes, registrationBytes + writeBytes);
    return new ShardMemory(
        new RequestBudgets(
            MemoryBudget.createFairShare(decisionBytes, memory.getBudget(MemoryUse.COMMITS)),
            MemoryBudget.createFairShare(decisionBytes, memory.getBudget(MemoryUse.ABORTS)),
            MemoryBudget.createFairShare(queryBytes, memory.getBudget(MemoryUse.QUERIES)),
            MemoryBudget.createFairShare(queryBytes, memory.getBudget(MemoryUse.INQUIRERS))),
        memory.getBudget(MemoryUse.OPEN_PRODUCERS),
        shardCount,
        config.maxOpenProducers(),
        registrationBytes,
        writeBytes,
        filterBytes);
  }

  /** Returns the limit on open epochs, each of which every shard holds. */
  public int getMaxOpenProducers() {
    return (int) Math.min(configuredMaxOpenProducers, getMaxOutcomeBytes() / EPOCH_BYTES);
  }

  /** Returns the limit on the outcomes that are not yet in the store. The epochs get as much. */
  public long getMaxOutcomeBytes() {
    return openProducers.getLimitBytes() / 2 / shardCount;
  }
}
