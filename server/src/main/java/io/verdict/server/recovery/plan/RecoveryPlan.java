package io.verdict.server.recovery.plan;

import com.google.common.collect.Iterables;
import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.identity.RecordFile;
import io.verdict.server.identity.StagedRecovery;
import io.verdict.server.partition.log.ControlEntry;
import io.verdict.server.wal.LogEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * What a recovery changes, and what it loses.
 *
 * @param partsByNodeId empty if every group has a majority
 */
public record RecoveryPlan(
    UUID clusterId, Map<Integer, StagedRecovery> partsByNodeId, Findings findings) {
  public static final RecordFile<RecoveryPlan> FILE =
      new RecordFile<>("recovery-plan", Codec.of(RecoveryPlan.class));

  /**
   * A transaction that was deferred in a recovered partition. No consumer gets its records there
   * from now on, even if it committed.
   */
  public record DroppedTransaction(String handle, int groupId) {}

  /** The released form of {@link Findings} cannot gain a field, so this reads the edits. */
  public List<DroppedTransaction> listDroppedTransactions() {
    List<DroppedTransaction> dropped = new ArrayList<>();
    for (StagedRecovery part : partsByNodeId.values()) {
      for (LogEdit.Continue edit : Iterables.filter(part.edits(), LogEdit.Continue.class)) {
        for (LogEntry entry : edit.entries()) {
          if (GroupIds.isPartition(edit.groupId())
              && entry.type() == LogEntry.Type.COMMAND
              && ControlEntry.isControlEntry(entry.payload())
              && ControlEntry.decodeEntry(entry.payload())
                  instanceof ControlEntry.Markers markers) {
            for (TransactionId id : markers.aborted()) {
              String handle = new TransactionHandle(clusterId, id).toString();
              dropped.add(new DroppedTransaction(handle, edit.groupId()));
            }
          }
        }
      }
    }
    return dropped;
  }

  public boolean needsRecovery() {
    return !partsByNodeId.isEmpty();
  }
}
