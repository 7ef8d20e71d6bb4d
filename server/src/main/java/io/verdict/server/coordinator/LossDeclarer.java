package io.verdict.server.coordinator;

import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.state.DataLossHistory;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.raft.Replica;
import io.verdict.server.runtime.LoopContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates the entries with which a shard's leader declares that entries may be lost. */
record LossDeclarer(LoopContext context, Replica replica, LossPolicy policy) {
  /** Returns whether this node was restored from a backup, and its log does not say so yet. */
  boolean isRestoreUndeclared(ShardState state) {
    RestorePoint point = policy.restorePoint();
    if (point == null) {
      return false;
    }
    int groupId = replica.getGroupId();
    DataLossHistory.Loss last = state.getLossHistory().getLastLoss();
    return (last == null || !point.isDeclaredBy(groupId, last.term(), last.interval().endMillis()))
        && UnappliedTail.readTail(replica, state)
            .findRecords(StateRecord.DeclareLoss.class)
            .noneMatch(loss -> point.isDeclaredBy(groupId, loss.term(), loss.wallClockMillis()));
  }

  /**
   * Returns the first entry after a restore, which commits entries that may have been overwritten.
   */
  byte[] createRestoreCommand(ShardState state) {
    return createCommand(
        state,
        state.getLossHistory().getWallClockMillis(),
        UnappliedTail.readTail(replica, state).createWithholding(),
        Objects.requireNonNull(policy.restorePoint()).settlements().get(replica.getGroupId()));
  }

  /** Returns whether a recovery may have removed records of this shard's undecided transactions. */
  boolean isGenerationUndeclared(ShardState state) {
    return policy.generationId() != 0 && policy.generationId() != state.getGenerationId();
  }

  byte[] createGenerationCommand(ShardState state) {
    return new StateLogEntry(
            UnappliedTail.readTail(replica, state).logTimeMillis(),
            /* keyHorizonMillis= */ 0,
            /* handleHorizonMillis= */ 0,
            List.of(
                policy.keepsKafkaEpochs() && state.isSealed()
                    ? new StateRecord.StartLosslessGeneration(policy.generationId())
                    : new StateRecord.StartGeneration(policy.generationId())))
        .encodePayload();
  }

  byte[] createCommand(
      ShardState state,
      long provenWallClockMillis,
      StateRecord.WithholdOutcomes withholding,
      StateRecord.@Nullable SettleTransactions settlement) {
    long logTimeMillis = UnappliedTail.readTail(replica, state).logTimeMillis();

    RestorePoint point = policy.restorePoint();
    long wallClockMillis =
        Math.max(
            context.loop().getWallClockMillis(), point == null ? 0 : point.backupWallClockMillis());
    List<StateRecord> records = new ArrayList<>();
    records.add(new StateRecord.DeclareLoss(replica.getTerm(), wallClockMillis));
    records.add(withholding);
    if (settlement != null) {
      records.add(settlement);
    }
    return DataLossHistory.createLossEntry(
            logTimeMillis, provenWallClockMillis, records, context.loop().getRandom())
        .encodePayload();
  }
}
