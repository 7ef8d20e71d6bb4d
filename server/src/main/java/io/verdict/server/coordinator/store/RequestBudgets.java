package io.verdict.server.coordinator.store;

import io.verdict.server.runtime.MemoryBudget;

/** The memory of a shard's unanswered requests. Commits displace no other kind. */
public record RequestBudgets(
    MemoryBudget commits, MemoryBudget aborts, MemoryBudget queries, MemoryBudget inquirers) {
  /** A usual commit or abort, with its votes, its log record and its callbacks. */
  public static final int DECISION_BYTES = 1_024;

  /** Any other request, with its callbacks. */
  public static final int QUERY_BYTES = 512;

  /** The part of {@link #DECISION_BYTES} that is for the participants and the key. */
  private static final int USUAL_ARGUMENT_BYTES = 128;

  public static int computeDecisionBytes(int argumentBytes) {
    return DECISION_BYTES + Math.max(0, argumentBytes - USUAL_ARGUMENT_BYTES);
  }

  /** Returns children for one term, whose requests are dropped without a callback when it ends. */
  public RequestBudgets createChildren() {
    return new RequestBudgets(
        new MemoryBudget(Long.MAX_VALUE, commits),
        new MemoryBudget(Long.MAX_VALUE, aborts),
        new MemoryBudget(Long.MAX_VALUE, queries),
        new MemoryBudget(Long.MAX_VALUE, inquirers));
  }

  public void close() {
    commits.close();
    aborts.close();
    queries.close();
    inquirers.close();
  }
}
