package io.verdict.server.coordinator.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.verdict.protocol.transaction.TransactionId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A cursor over the commits of a {@link StateRecord.CommitBatch}. It starts before the first. */
public final class CommitBatchReader {
  // The indexes within a row.
  private static final int PRODUCER_ID = 0;
  private static final int EPOCH = 1;
  private static final int SEQUENCE = 2;
  private static final int KEY_LENGTH = 3;
  private static final int PARTICIPANT_COUNT = 4;
  private static final int PARTICIPANTS = 5;

  private final StateRecord.CommitBatch batch;
  private final long[] rows;
  private int rowStart;
  private int rowEnd;
  private int keyStart;
  private int keyEnd;

  public CommitBatchReader(StateRecord.CommitBatch batch) {
    this.batch = batch;
    rows = batch.rows();
  }

  /** Returns false if no commit is left. */
  public boolean advanceToNextCommit() {
    if (rowEnd == rows.length) {
      return false;
    }
    rowStart = rowEnd;
    rowEnd += PARTICIPANTS + 2 * (int) rows[rowStart + PARTICIPANT_COUNT];
    keyStart = keyEnd;
    keyEnd += (int) rows[rowStart + KEY_LENGTH];
    return true;
  }

  public TransactionId getTransactionId() {
    return new TransactionId(
        rows[rowStart + PRODUCER_ID],
        (int) rows[rowStart + EPOCH],
        batch.shard(),
        rows[rowStart + SEQUENCE]);
  }

  /** Returns {@link StoreSchema#encodeKey} of the commit's key, if it has one. */
  public byte @Nullable [] createStoreKey() {
    return keyEnd == keyStart
        ? null
        : StoreSchema.encodeKey(batch.keys(), keyStart, keyEnd - keyStart);
  }

  LoggedCommit createCommit() {
    int[] groupIds = new int[(int) rows[rowStart + PARTICIPANT_COUNT]];
    long[] offsets = new long[groupIds.length];
    Arrays.setAll(groupIds, index -> (int) rows[rowStart + PARTICIPANTS + 2 * index]);
    Arrays.setAll(offsets, index -> rows[rowStart + PARTICIPANTS + 2 * index + 1]);
    String key =
        keyEnd == keyStart ? null : new String(batch.keys(), keyStart, keyEnd - keyStart, UTF_8);
    return new LoggedCommit(getTransactionId(), key, groupIds, offsets, batch.wallClockMillis());
  }
}
