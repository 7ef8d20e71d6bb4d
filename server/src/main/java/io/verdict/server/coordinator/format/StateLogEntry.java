package io.verdict.server.coordinator.format;

import io.verdict.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.List;

/**
 * The payload of a state-log entry: the records that the leader appended in one iteration.
 *
 * @param logTimeMillis advances with the monotonic clocks of successive leaders
 * @param keyHorizonMillis keys committed before this log time may be deleted
 * @param handleHorizonMillis a key handle from before this log time can no longer rule out a commit
 */
public record StateLogEntry(
    long logTimeMillis,
    long keyHorizonMillis,
    long handleHorizonMillis,
    List<StateRecord> records) {
  private static final VersionedCodec<StateLogEntry> CODEC =
      new VersionedCodec<>(StateLogEntry.class, 1);

  public static StateLogEntry decodePayload(byte[] payload) {
    return CODEC.decode(payload);
  }

  public byte[] encodePayload() {
    return CODEC.encode(this);
  }

  /** Returns the commits in their order, whichever records hold them. */
  public List<LoggedCommit> listCommits() {
    List<LoggedCommit> commits = new ArrayList<>();
    for (StateRecord record : records) {
      if (record instanceof StateRecord.CommitBatch batch) {
        CommitBatchReader reader = new CommitBatchReader(batch);
        while (reader.advanceToNextCommit()) {
          commits.add(reader.createCommit());
        }
      } else if (record instanceof StateRecord.Commit commit) {
        commits.add(
            new LoggedCommit(
                commit.transactionId(), commit.idempotencyKey(), new int[0], new long[0], 0));
      }
    }
    return commits;
  }

  /** Returns the records that {@link #listCommits} does not cover. */
  public List<StateRecord> listOtherRecords() {
    return records.stream()
        .filter(
            record ->
                !(record instanceof StateRecord.CommitBatch
                    || record instanceof StateRecord.Commit))
        .toList();
  }

  /** Returns the transactions that this entry commits or aborts by name. */
  public List<TransactionId> listDecidedIds() {
    List<TransactionId> ids = new ArrayList<>();
    listCommits().forEach(commit -> ids.add(commit.transactionId()));
    for (StateRecord record : records) {
      if (record instanceof StateRecord.Abort abort) {
        ids.add(abort.transactionId());
      }
    }
    return ids;
  }
}
