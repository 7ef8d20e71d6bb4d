package io.verdict.server.coordinator.decision;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.store.RequestBudgets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that have asked about undecided transactions, and the commits that wait for one.
 *
 * <p>A Kafka producer commits only a transaction with records, but a race in the Java client can
 * send EndTxn before them. So a commit without a registered write is held until a partition
 * inquires.
 */
final class InquiryTable {
  /** Several inquiry intervals, at four ticks per second. */
  private static final int MAX_HOLD_TICKS = 12;

  private final RequestBudgets budgets;
  private final SetMultimap<TransactionId, Requester.Partition> inquirers =
      MultimapBuilder.hashKeys().linkedHashSetValues().build();

  /** Oldest first. */
  private final Map<TransactionId, HeldCommit> heldCommits = new LinkedHashMap<>();

  private long tickCount;

  private record HeldCommit(TransactionRequest.Commit request, long expirationTick) {}

  InquiryTable(RequestBudgets budgets) {
    this.budgets = budgets;
  }

  boolean containsTransaction(TransactionId id) {
    return inquirers.containsKey(id) || heldCommits.containsKey(id);
  }

  Set<Requester.Partition> getInquirers(TransactionId id) {
    return inquirers.get(id);
  }

  /** Returns the commit that was held for this inquiry, or null. */
  TransactionRequest.@Nullable Commit addInquirer(TransactionId id, Requester.Partition partition) {
    if (budgets.inquirers().isExhausted()) {
      releaseInquirers(inquirers.size());
      inquirers.clear(); // They ask again.
    }
    if (inquirers.put(id, partition)) {
      budgets.inquirers().reserveBytes(RequestBudgets.QUERY_BYTES);
    }
    return removeCommit(id);
  }

  private TransactionRequest.@Nullable Commit removeCommit(TransactionId id) {
    HeldCommit held = heldCommits.remove(id);
    if (held == null) {
      return null;
    }
    budgets.commits().releaseBytes(RequestBudgets.DECISION_BYTES);
    return held.request();
  }

  private void releaseInquirers(int inquirerCount) {
    budgets.inquirers().releaseBytes((long) RequestBudgets.QUERY_BYTES * inquirerCount);
  }

  Set<Requester.Partition> removeInquirers(TransactionId id) {
    if (inquirers.isEmpty()) {
      return Set.of();
    }
    Set<Requester.Partition> removed = inquirers.removeAll(id);
    releaseInquirers(removed.size());
    return removed;
  }

  /** Returns false if the table is full. A resend keeps the first copy's expiration. */
  boolean holdCommit(TransactionRequest.Commit request) {
    HeldCommit previous = heldCommits.get(request.id());
    if (previous == null && !budgets.commits().tryReserveBytes(RequestBudgets.DECISION_BYTES)) {
      return false;
    }
    long expirationTick = previous == null ? tickCount + MAX_HOLD_TICKS : previous.expirationTick();
    heldCommits.put(request.id(), new HeldCommit(request, expirationTick));
    return true;
  }

  /** Removes the commits that have waited too long, and passes them to {@code onExpired}. */
  void onTick(Consumer<TransactionRequest.Commit> onExpired) {
    tickCount++;
    while (!heldCommits.isEmpty()) {
      HeldCommit oldest = heldCommits.values().iterator().next();
      if (oldest.expirationTick() > tickCount) {
        return;
      }
      removeCommit(oldest.request().id());
      onExpired.accept(oldest.request());
    }
  }
}
