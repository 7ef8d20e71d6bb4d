package io.verdict.server.coordinator.key;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.net.Connection;
import io.verdict.server.coordinator.store.RequestBudgets;
import io.verdict.server.runtime.MemoryBudget;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Limits the work that lookups have in the event loop and the store, so that commits, resolutions
 * and heartbeats wait for only that much. The other lookups wait here, and their connections take
 * turns. A queued lookup has had no effect, as if it were still in the network.
 */
final class LookupQueue {
  private static final int QUEUED_PER_STARTED = 8;

  private final MemoryBudget budget;
  private final BiConsumer<Connection, KeyRequest> startLookup;
  private final long maxStartedCount;

  /** In round-robin order, each connection's requests by id and oldest first. */
  private final Map<Connection, Map<Long, KeyRequest>> queues = new LinkedHashMap<>();

  private int queuedCount;
  private int startedCount;
  private boolean isDraining;

  /** {@code startLookup} must lead to one call of {@link #onLookupEnded}, unless the term ends. */
  LookupQueue(
      MemoryBudget budget, long maxStartedCount, BiConsumer<Connection, KeyRequest> startLookup) {
    this.budget = budget;
    this.startLookup = startLookup;
    this.maxStartedCount = maxStartedCount;
  }

  void submitLookup(Connection connection, KeyRequest request) {
    if (startedCount < maxStartedCount && queues.isEmpty()) {
      startedCount++;
      startLookup.accept(connection, request);
      return;
    }
    Map<Long, KeyRequest> queue = queues.get(connection);
    if (queue != null && queue.containsKey(request.requestId())) {
      return;
    }
    // The other half is for resolutions. A refusal shrinks the window of a client with a backlog.
    if (budget.isHalfUsed()
        || (queue != null && queuedCount >= QUEUED_PER_STARTED * maxStartedCount)) {
      connection.send(KeyManager.createRefusal(request.requestId(), ErrorCode.OVERLOADED));
      return;
    }
    if (queue == null) {
      queue = new LinkedHashMap<>();
      queues.put(connection, queue);
    }
    budget.reserveBytes(RequestBudgets.QUERY_BYTES);
    queuedCount++;
    queue.put(request.requestId(), request);
  }

  void onLookupEnded() {
    startedCount--;
    if (isDraining) {
      return;
    }
    isDraining = true;
    while (startedCount < maxStartedCount && !queues.isEmpty()) {
      startNextLookup();
    }
    isDraining = false;
  }

  private void startNextLookup() {
    Map.Entry<Connection, Map<Long, KeyRequest>> next = queues.entrySet().iterator().next();
    Connection connection = next.getKey();
    Map<Long, KeyRequest> queue = next.getValue();
    queues.remove(connection);
    Iterator<KeyRequest> requests = queue.values().iterator();
    KeyRequest request = requests.next();
    requests.remove();
    queuedCount--;
    budget.releaseBytes(RequestBudgets.QUERY_BYTES);
    if (!queue.isEmpty()) {
      queues.put(connection, queue);
    }
    if (connection.isOpen()) {
      startedCount++;
      startLookup.accept(connection, request);
    }
  }
}
