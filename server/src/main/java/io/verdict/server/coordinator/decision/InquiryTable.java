package io.verdict.server.coordinator.decision;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.verdict.protocol.transaction.TransactionId;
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

  private final int capacity;
  private final SetMultimap<TransactionId, Requester.Partition> inquirers =
      MultimapBuilder.hashKeys().linkedHashSetValues().build();

  /** Oldest first. */
  private final Map<TransactionId, HeldCommit> heldCommits = new LinkedHashMap<>();

  private long tickCount;

  private record HeldCommit(TransactionRequest.Commit request, long expirationTick) {}

  InquiryTable(int capacity) {
    this.capacity = capacity;
  }

  boolean containsTransaction(TransactionId id) {
    return inquirers.containsKey(id) || heldCommits.containsKey(id);
  }

  Set<Requester.Partition> getInquirers(TransactionId id) {
    return inquirers.get(id);
  }

  /** Returns the commit that was held for this inquiry, or null. */
  TransactionRequest.@Nullable Commit addInquirer(TransactionId id, Requester.Partition partition) {
    if (inquirers.size() >= capacity) {
      inquirers.clear(); // They ask again.
    }
    inquirers.put(id, partition);
    HeldCommit held = heldCommits.remove(id);
    return held == null ? null : held.request();
  }

  Set<Requester.Partition> removeInquirers(TransactionId id) {
    return inquirers.isEmpty() ? Set.of() : inquirers.removeAll(id);
  }

  /** Returns false if the table is full. A resend keeps the first copy's expiration. */
  boolean holdCommit(TransactionRequest.Commit request) {
    HeldCommit previous = heldCommits.get(request.id());
    if (previous == null && heldCommits.size() >= capacity) {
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
      heldCommits.remove(oldest.request().id());
      onExpired.accept(oldest.request());
    }
  }
}
