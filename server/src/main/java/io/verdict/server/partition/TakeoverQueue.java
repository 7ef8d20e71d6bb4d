package io.verdict.server.partition;

import io.verdict.protocol.net.Clock;
import io.verdict.server.partition.write.RequestBudget;
import io.verdict.server.runtime.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Holds the requests for partitions that this event loop is taking over. Clients learn of an
 * appointment as early as its appointee. If they were refused, their resends would load the loop
 * during the takeover, and their backoff would outlast it.
 */
final class TakeoverQueue {

  private final Clock clock;
  private final MemoryBudget budget;
  private final Int2ObjectHashMap<Takeover> takeoversByGroup = new Int2ObjectHashMap<>();

  private static final class Takeover {
    final int groupId;
    final long deadlineNanos;
    final List<Runnable> requests = new ArrayList<>();
    long heldBytes;

    Takeover(int groupId, long deadlineNanos) {
      this.groupId = groupId;
      this.deadlineNanos = deadlineNanos;
    }
  }

  TakeoverQueue(Clock clock, MemoryBudget budget) {
    this.clock = clock;
    this.budget = budget;
  }

  boolean isEmpty() {
    return takeoversByGroup.isEmpty();
  }

  void startTakeover(int groupId, long timeoutNanos) {
    if (!takeoversByGroup.containsKey(groupId)) {
      takeoversByGroup.put(
          groupId, new Takeover(groupId, clock.getMonotonicNanos() + timeoutNanos));
    }
  }

  /** Runs {@code request} when the group's takeover has ended, after its earlier requests. */
  void runAfterTakeover(int groupId, int sizeBytes, Runnable request) {
    Takeover takeover = takeoversByGroup.get(groupId);
    if (takeover == null) {
      request.run();
      return;
    }
    takeover.requests.add(request);
    takeover.heldBytes += sizeBytes + RequestBudget.OVERHEAD_BYTES;
    budget.reserveBytes(sizeBytes + RequestBudget.OVERHEAD_BYTES);
    // The other half is for the partitions that are serving.
    if (budget.isHalfUsed()) {
      endTakeover(groupId);
    }
  }

  /** Runs the held requests, which are refused as usual unless the partition is now led here. */
  void endTakeover(int groupId) {
    Takeover takeover = takeoversByGroup.remove(groupId);
    if (takeover != null) {
      budget.releaseBytes(takeover.heldBytes);
      takeover.requests.forEach(Runnable::run);
    }
  }

  void runTimers(long nowNanos) {
    if (!takeoversByGroup.isEmpty()) {
      for (Takeover takeover : new ArrayList<>(takeoversByGroup.values())) {
        if (nowNanos >= takeover.deadlineNanos) {
          endTakeover(takeover.groupId);
        }
      }
    }
  }
}
