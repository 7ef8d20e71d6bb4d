package io.verdict.server.coordinator;

import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.format.LoggedCommit;
import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.format.WithheldOutcomes;
import io.verdict.server.coordinator.state.DataLossHistory;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.raft.ProvenPrefix.StoppedReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a recovery needs to know about the replica of a shard on a stopped node.
 *
 * @param logTimeMillis the log time at the end of the log
 * @param tailCommits the commits that follow the stored commit index
 * @param provenWallClockMillis the last time that the log states up to that index, or 0
 */
public record StoredShard(
    long logTimeMillis, List<TailCommit> tailCommits, @TaggedField(0) long provenWallClockMillis) {
  /** A commit that other replicas may have overwritten. */
  public record TailCommit(
      long logIndex, TransactionId transactionId, @Nullable String idempotencyKey) {}

  public static StoredShard readShard(int shard, StoppedReplica replica) {
    byte[] snapshot = replica.readSnapshotState();
    long[] logTimeMillis = {ShardState.readLogTimeMillis(shard, snapshot)};
    long[] wallClockMillis = {ShardState.readWallClockMillis(snapshot)};
    List<TailCommit> tailCommits = new ArrayList<>();
    replica.visitCommands(
        (payload, index) -> {
          StateLogEntry entry = StateLogEntry.decodePayload(payload);
          logTimeMillis[0] = entry.logTimeMillis();
          if (index > replica.commitIndex()) {
            for (LoggedCommit commit : entry.listCommits()) {
              tailCommits.add(
                  new TailCommit(index, commit.transactionId(), commit.idempotencyKey()));
            }
            return;
          }
          for (StateRecord record : entry.records()) {
            if (record instanceof StateRecord.SetWallClock clock) {
              wallClockMillis[0] = clock.wallClockMillis();
            }
          }
        });
    return new StoredShard(logTimeMillis[0], tailCommits, wallClockMillis[0]);
  }

  public List<TailCommit> listCommitsAfter(long logIndex) {
    return tailCommits.stream().filter(commit -> commit.logIndex() > logIndex).toList();
  }

  /**
   * Returns the command that follows {@code lastIndex}, and withholds the outcomes after {@code
   * provenIndex}.
   */
  public byte[] createLossCommand(
      StateRecord.DeclareLoss declaration,
      long provenIndex,
      long lastIndex,
      StateRecord.SettleTransactions settlement,
      RandomGenerator random) {
    List<TransactionId> withheldIds =
        listCommitsAfter(provenIndex).stream().map(TailCommit::transactionId).toList();
    var withholding =
        new StateRecord.WithholdOutcomes(
            provenIndex + 1, lastIndex, WithheldOutcomes.createRuns(withheldIds));
    return DataLossHistory.createLossEntry(
            logTimeMillis,
            provenWallClockMillis,
            List.of(declaration, withholding, settlement),
            random)
        .encodePayload();
  }
}
