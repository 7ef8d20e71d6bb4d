package io.verdict.client.internal.producer;

import io.verdict.client.Committed;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Orders a producer's consumer offsets by the calls that add them, before any queue can reorder
 * them. Offsets that follow those of an undecided transaction may commit only after that one has,
 * since the group would otherwise skip its input. Thread-safe; its lock is the innermost one.
 */
final class OffsetOrder {
  private static final class Entry {
    final Map<String, Set<TopicPartition>> partitionsByGroupId = new HashMap<>();
    final Set<TransactionState> predecessors = new LinkedHashSet<>();
  }

  private final Map<TransactionState, Entry> entries = new LinkedHashMap<>();

  synchronized void addOffsets(
      TransactionState transaction, String groupId, Set<TopicPartition> partitions) {
    // A decided transaction may already have been removed.
    if (transaction.getOutcome() != null) {
      return;
    }
    Entry added = entries.computeIfAbsent(transaction, unused -> new Entry());
    entries.forEach(
        (other, entry) -> {
          if (other != transaction
              && other.getOutcome() == null
              && !Collections.disjoint(
                  entry.partitionsByGroupId.getOrDefault(groupId, Set.of()), partitions)) {
            added.predecessors.add(other);
          }
        });
    added
        .partitionsByGroupId
        .computeIfAbsent(groupId, unused -> new HashSet<>())
        .addAll(partitions);
  }

  /** Returns the transactions that {@code transaction} follows, and that have not committed. */
  synchronized List<TransactionState> listUncommittedPredecessors(TransactionState transaction) {
    Entry entry = entries.get(transaction);
    return entry == null
        ? List.of()
        : entry.predecessors.stream()
            .filter(predecessor -> !(predecessor.getOutcome() instanceof Committed))
            .toList();
  }

  /** Also forgets a transaction whose outcome was lost, and which therefore never gets one. */
  synchronized void removeTransaction(TransactionState transaction) {
    entries.remove(transaction);
  }
}
