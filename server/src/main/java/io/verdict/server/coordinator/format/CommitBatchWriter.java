package io.verdict.server.coordinator.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.verdict.protocol.transaction.TransactionId;
import java.io.ByteArrayOutputStream;
import java.util.function.IntToLongFunction;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Collects the commits of one {@link StateRecord.CommitBatch}, which describes their layout. */
public final class CommitBatchWriter {
  /** With the longest keys, an entry then stays far below the largest message. */
  private static final int MAX_VALUE_COUNT = 32_768;

  private final LongArrayList rows = new LongArrayList(128, LongArrayList.DEFAULT_NULL_VALUE);
  private final ByteArrayOutputStream keys = new ByteArrayOutputStream(256);
  private int commitCount;

  /** {@code getOffset} maps a participant to its offset in {@link LoggedCommit#offsets}. */
  public void addCommit(
      TransactionId id,
      @Nullable String key,
      int[] participantGroupIds,
      IntToLongFunction getOffset) {
    int previousKeyBytes = keys.size();
    if (key != null) {
      keys.writeBytes(key.getBytes(UTF_8));
    }
    rows.addLong(id.producerId());
    rows.addLong(id.epoch());
    rows.addLong(id.sequence());
    rows.addLong(keys.size() - previousKeyBytes);
    rows.addLong(participantGroupIds.length);
    for (int groupId : participantGroupIds) {
      rows.addLong(groupId);
      rows.addLong(getOffset.applyAsLong(groupId));
    }
    commitCount++;
  }

  public int getCommitCount() {
    return commitCount;
  }

  public boolean isFull() {
    return rows.size() >= MAX_VALUE_COUNT;
  }

  public StateRecord.CommitBatch createRecord(int shard, long wallClockMillis) {
    return new StateRecord.CommitBatch(
        shard, wallClockMillis, rows.toLongArray(), keys.toByteArray());
  }
}
