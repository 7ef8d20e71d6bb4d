package io.verdict.server.coordinator;

import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.decision.TransactionRequest;
import io.verdict.server.coordinator.format.LoggedCommit;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.state.ShardState;
import java.util.HashSet;
import java.util.Set;

/**
 * A shard's leader before the first entry of its term has committed. Its state lacks the entries
 * that it has inherited, so it decides only the transactions on which those have no bearing.
 *
 * @param inheritedIds the transactions that the inherited entries decide
 * @param inheritedKeys the keys that they commit or close
 * @param inheritedKeyHorizonMillis their latest key horizon, by which the store may already have
 *     dropped keys
 */
record ElectedLeader(
    ShardLeader leader,
    Set<TransactionId> inheritedIds,
    Set<String> inheritedKeys,
    long inheritedKeyHorizonMillis) {

  /** Returns whether no record of {@code tail} bears on more than one transaction and its key. */
  static boolean canFollow(UnappliedTail tail) {
    return tail.findRecords(StateRecord.class)
        .allMatch(
            record ->
                record instanceof StateRecord.CommitBatch
                    || record instanceof StateRecord.Commit
                    || record instanceof StateRecord.Abort
                    || record instanceof StateRecord.KeyClosure
                    || record instanceof StateRecord.RenewProducer
                    || record instanceof StateRecord.NameLeader
                    || record instanceof StateRecord.SetWallClock);
  }

  /** Requires {@link #canFollow}. */
  static ElectedLeader createForTail(ShardLeader leader, UnappliedTail tail) {
    Set<TransactionId> ids = new HashSet<>();
    Set<String> keys = new HashSet<>();
    long keyHorizonMillis = 0;
    for (StateLogEntry entry : tail.entries()) {
      keyHorizonMillis = Math.max(keyHorizonMillis, entry.keyHorizonMillis());
      for (LoggedCommit commit : entry.listCommits()) {
        ids.add(commit.transactionId());
        if (commit.idempotencyKey() != null) {
          keys.add(commit.idempotencyKey());
        }
      }
    }
    tail.findRecords(StateRecord.Abort.class).forEach(abort -> ids.add(abort.transactionId()));
    tail.findRecords(StateRecord.KeyClosure.class).forEach(closure -> keys.add(closure.key()));
    return new ElectedLeader(leader, ids, keys, keyHorizonMillis);
  }

  /** Returns whether {@code request} is a commit or an abort that may be handled now. */
  boolean canDecide(TransactionRequest request, ShardState state) {
    TransactionId id = request.id();
    ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
    boolean isUndecided =
        epoch != null
            && !epoch.isStored(id.sequence())
            && epoch.getHeapDecision(id.sequence()) == null
            && !inheritedIds.contains(id);
    if (!isUndecided || !leader.log().isTermCurrent()) {
      return false;
    }
    return request instanceof TransactionRequest.Commit commit
        ? !commit.awaitsInquiry() && canJudgeKey(commit, state)
        : request instanceof TransactionRequest.Abort;
  }

  /** A key's age is compared with the applied horizon, so that must be the latest one. */
  private boolean canJudgeKey(TransactionRequest.Commit commit, ShardState state) {
    return !inheritedKeys.contains(commit.idempotencyKey())
        && (commit.keyAge() == null || inheritedKeyHorizonMillis <= state.getKeyHorizonMillis());
  }
}
