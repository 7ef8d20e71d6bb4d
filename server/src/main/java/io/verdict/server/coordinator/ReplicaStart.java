package io.verdict.server.coordinator;

import io.verdict.protocol.message.LossMessage.ObservedRun;
import io.verdict.protocol.net.Clock;
import io.verdict.server.coordinator.format.StateRecord.WithholdOutcomes;
import io.verdict.server.coordinator.state.DataLossHistory;
import java.util.concurrent.TimeUnit;

/**
 * When this process opened a replica, and the entries that it did not know to be committed. A
 * client may later prove that this start followed a rollback of all nodes.
 *
 * @param provenWallClockMillis the last time that the committed entries stated, or 0
 */
record ReplicaStart(
    Clock clock, long monotonicNanos, long provenWallClockMillis, WithholdOutcomes tail) {
  /** Returns whether the rollback that lost {@code run} may have affected this shard unnoticed. */
  boolean isRollbackUndeclared(ObservedRun run, DataLossHistory lossHistory) {
    if (TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - monotonicNanos)
        > run.ageMillis()) {
      return false;
    }
    // The date recognizes a declaration from before a restart of this process.
    DataLossHistory.Loss loss = lossHistory.getLastLoss();
    return loss == null
        || (loss.logIndex() <= tail.lastIndex()
            && loss.interval().endMillis() < clock.getWallClockMillis() - run.ageMillis());
  }

  /** Covers the outcomes that were decided or committed without knowledge of the lost entries. */
  WithholdOutcomes createWithholding(long lastIndex) {
    // A replica that started empty cannot tell where the rollback was.
    long firstIndex = tail.lastIndex() == 0 ? lastIndex + 1 : tail.firstIndex();
    return new WithholdOutcomes(firstIndex, lastIndex, tail.commits());
  }
}
