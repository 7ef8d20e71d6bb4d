package io.verdict.server.coordinator.decision;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.runtime.MemoryBudget;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits the work that commits have in the store's and the log's FIFO queues, and holds the other
 * commit requests in arrival order. Resolutions, status requests and lookups bypass this queue, so
 * their wait does not grow with a backlog of commits.
 *
 * <p>A queued request has had no effect, as if it were still in the network.
 */
final class CommitQueue {
  /** By default 2,000 reads: 20 ms of the store's worker, more than an iteration of the loop. */
  private static final int READ_LIMIT_DIVISOR = 100;

  /** By default 40,000 commits: 100,000 per second through a log that takes 400 ms. */
  private static final int STARTED_LIMIT_DIVISOR = 5;

  private final EventLoop loop;
  private final LeaderLog log;
  private final DecisionResponder responder;
  private final MemoryBudget budget;
  private final Consumer<TransactionRequest> requestHandler;
  private final Map<TransactionId, TransactionRequest> requests = new LinkedHashMap<>();
  private final int maxReadCount;
  private final int maxStartedCount;
  private int readCount;
  private int startedCount;
  private boolean drainScheduled;
  private boolean draining;

  /** {@code requestHandler} receives each request that leaves the queue. */
  CommitQueue(
      EventLoop loop,
      LeaderLog log,
      DecisionResponder responder,
      int maxPendingRequests,
      Consumer<TransactionRequest> requestHandler) {
    this.loop = loop;
    this.log = log;
    this.responder = responder;
    budget = log.budgets.commits();
    this.requestHandler = requestHandler;
    maxReadCount = Math.max(1, maxPendingRequests / READ_LIMIT_DIVISOR);
    maxStartedCount = Math.max(maxReadCount + 1, maxPendingRequests / STARTED_LIMIT_DIVISOR);
  }

  /** Returns whether {@code request} may start now. Otherwise it is queued or refused. */
  boolean admitRequest(TransactionRequest.Commit request) {
    // A request that leaves the queue was admitted when it entered.
    if (!draining && budget.isExhausted() && !containsRequest(request.id())) {
      responder.sendUndecided(request, ErrorCode.OVERLOADED);
      return false;
    }
    if (hasCapacity() && (requests.isEmpty() || draining)) {
      return true;
    }
    // A resend replaces the earlier copy and keeps its position.
    budget.reserveBytes(request.getSizeBytes());
    releaseMemory(requests.put(request.id(), request));
    return false;
  }

  @Nullable TransactionRequest removeRequest(TransactionId id) {
    TransactionRequest removed = requests.isEmpty() ? null : requests.remove(id);
    releaseMemory(removed);
    return removed;
  }

  private void releaseMemory(@Nullable TransactionRequest request) {
    if (request != null) {
      budget.releaseBytes(request.getSizeBytes());
    }
  }

  boolean containsRequest(TransactionId id) {
    return requests.containsKey(id);
  }

  void onCommitStarted() {
    startedCount++;
  }

  void onCommitDecided() {
    startedCount--;
    scheduleDrain();
  }

  void onReadStarted() {
    readCount++;
  }

  void onReadCompleted() {
    readCount--;
    scheduleDrain();
  }

  private boolean hasCapacity() {
    return readCount < maxReadCount && startedCount < maxStartedCount;
  }

  private void scheduleDrain() {
    if (!drainScheduled && !requests.isEmpty()) {
      drainScheduled = true;
      loop.runBeforeFlush(this::drainRequests);
    }
  }

  private void drainRequests() {
    draining = true;
    while (log.isActive() && hasCapacity() && !requests.isEmpty()) {
      TransactionRequest oldest = requests.values().iterator().next();
      removeRequest(oldest.id());
      requestHandler.accept(oldest);
    }
    draining = false;
    drainScheduled = false;
  }
}
