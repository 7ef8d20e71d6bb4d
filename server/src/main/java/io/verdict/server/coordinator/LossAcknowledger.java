package io.verdict.server.coordinator;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.LossMessage.LossStatus;
import io.verdict.protocol.message.LossMessage.ShardLoss;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.LostInterval;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.format.WithheldOutcomes;
import io.verdict.server.coordinator.state.DataLossHistory;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Reports a shard's last loss, and logs the operator's acknowledgement, on its leader. */
record LossAcknowledger(ShardState state, LeaderLog log) {
  /** Answers with the last loss, after acknowledging it if its id is {@code acknowledgedLossId}. */
  void handleRequest(Connection connection, long requestId, OptionalLong acknowledgedLossId) {
    ErrorCode error = log.getQueryError();
    if (error != ErrorCode.NONE) {
      connection.send(new LossStatus(requestId, error, null));
      return;
    }
    log.confirmLeadership(
        () -> {
          // A declaration ends the use of this log, so no later loss can precede the record.
          ShardLoss loss = getLastLoss();
          if (loss != null
              && loss.needsAcknowledgement()
              && acknowledgedLossId.equals(OptionalLong.of(loss.lossId()))) {
            log.appendRecord(new StateRecord.AcknowledgeLoss());
          }
          log.runAfterCommit(
              () -> connection.send(new LossStatus(requestId, ErrorCode.NONE, getLastLoss())));
        });
  }

  /** An acknowledgement covers earlier losses too, so the interval spans those that need one. */
  private @Nullable ShardLoss getLastLoss() {
    DataLossHistory.Loss last = state.getLossHistory().getLastLoss();
    if (last == null) {
      return null;
    }
    WithheldOutcomes withheld = state.getWithheldOutcomes();
    LostInterval interval =
        state.getLossHistory().getLosses().stream()
            .filter(loss -> withheld.followsUnacknowledgedLoss(loss.logIndex()))
            .map(DataLossHistory.Loss::interval)
            .reduce(last.interval(), LostInterval::spanInterval);
    return new ShardLoss(last.gapEndMillis(), interval, withheld.needsAcknowledgement());
  }
}
