package io.verdict.server.coordinator.state;

import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.format.StateRecord.SettleTransactions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes that losses have fixed for partitions, whatever the log decided. It is replicated
 * state.
 */
public final class SettledOutcomes {
  private static final Decision COMMIT = new Decision.Commit(Decision.UNKNOWN_INDEX);
  static final Decision ABORT = new Decision.Abort(AbortReason.FENCED, Decision.UNKNOWN_INDEX);

  private final List<SettleTransactions> records = new ArrayList<>();
  private final Map<TransactionId, Decision> decisions = new HashMap<>();

  SettledOutcomes(List<SettleTransactions> records) {
    records.forEach(this::addRecord);
  }

  void addRecord(SettleTransactions record) {
    records.add(record);
    // A partition may have followed an earlier record, so that one prevails.
    record.committedIds().forEach(id -> decisions.putIfAbsent(id, COMMIT));
    record.abortedIds().forEach(id -> decisions.putIfAbsent(id, ABORT));
  }

  List<SettleTransactions> listRecords() {
    return List.copyOf(records);
  }

  /** Returns null if partitions follow the logged decision. */
  public @Nullable Decision findDecision(TransactionId id) {
    return decisions.isEmpty() ? null : decisions.get(id);
  }
}
