package io.verdict.independent.record;

import java.util.concurrent.atomic.AtomicInteger;

/** Allocates numbers that no other process of the run allocates. */
final class IdAllocator {
  final int processIndex;
  private final int processCount;
  private final AtomicInteger allocatedCount = new AtomicInteger();

  IdAllocator(int processIndex, int processCount) {
    this.processIndex = processIndex;
    this.processCount = processCount;
  }

  int allocateId() {
    return allocatedCount.getAndIncrement() * processCount + processIndex;
  }
}
