package io.verdict.protocol.message;

import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.message.CoordinatorMessage.StableCommit;
import io.verdict.protocol.message.GatewayMessage.ClientResponse;
import io.verdict.protocol.message.GatewayMessage.OutcomeBatch;
import io.verdict.protocol.message.GatewayMessage.WritesAcknowledged;
import io.verdict.protocol.transaction.TransactionId;
import java.util.Arrays;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Writes and reads the rows of an {@link OutcomeBatch}. Each starts with a transaction id. */
public final class OutcomeRows implements MessageBatcher {
  private static final int MAX_VALUE_COUNT = 16_384;

  // The indexes within a push's row.
  private static final int GROUP_ID = TransactionRow.LENGTH;
  private static final int IS_COMMITTED = GROUP_ID + 1;
  private static final int PUSH_LENGTH = GROUP_ID + 2;

  // The indexes within a commit's row, which ends with its base offsets.
  private static final int CLIENT_ID = TransactionRow.LENGTH;
  private static final int LOG_INDEX = CLIENT_ID + 1;
  private static final int LOG_TIME_MILLIS = CLIENT_ID + 2;
  private static final int HORIZON_MILLIS = CLIENT_ID + 3;
  private static final int OFFSET_COUNT = CLIENT_ID + 4;
  private static final int BASE_OFFSETS = CLIENT_ID + 5;

  private final LongArrayList pushRows = new LongArrayList();
  private final LongArrayList commitRows = new LongArrayList();

  /** Receives the answers of a batch. */
  @FunctionalInterface
  public interface CommitHandler {
    void handleCommit(long clientId, WritesAcknowledged writes, StableCommit commit);
  }

  public void addPush(int groupId, TransactionId id, boolean isCommitted) {
    TransactionRow.addId(pushRows, id);
    pushRows.addLong(groupId);
    pushRows.addLong(isCommitted ? 1 : 0);
  }

  /** {@code baseOffsets} are those of {@link WritesAcknowledged}. */
  public void addCommit(long clientId, long[] baseOffsets, StableCommit commit) {
    TransactionRow.addId(commitRows, commit.transactionId());
    commitRows.addLong(clientId);
    commitRows.addLong(commit.logIndex());
    commitRows.addLong(commit.logTimeMillis());
    commitRows.addLong(commit.horizonMillis());
    commitRows.addLong(baseOffsets.length);
    for (long offset : baseOffsets) {
      commitRows.addLong(offset);
    }
  }

  @Override
  public boolean isFull() {
    return pushRows.size() + commitRows.size() >= MAX_VALUE_COUNT;
  }

  @Override
  public @Nullable OutcomeBatch takeMessage() {
    if (pushRows.isEmpty() && commitRows.isEmpty()) {
      return null;
    }
    OutcomeBatch batch = new OutcomeBatch(pushRows.toLongArray(), commitRows.toLongArray());
    pushRows.clear();
    commitRows.clear();
    return batch;
  }

  public static void readPushes(OutcomeBatch batch, Consumer<? super PushOutcome> handler) {
    long[] rows = batch.pushRows();
    for (int start = 0; start < rows.length; start += PUSH_LENGTH) {
      handler.accept(
          new PushOutcome(
              (int) rows[start + GROUP_ID],
              TransactionRow.readId(rows, start),
              rows[start + IS_COMMITTED] == 1));
    }
  }

  public static void readCommits(OutcomeBatch batch, CommitHandler handler) {
    long[] rows = batch.commitRows();
    for (int start = 0, end; start < rows.length; start = end) {
      end = start + BASE_OFFSETS + (int) rows[start + OFFSET_COUNT];
      TransactionId id = TransactionRow.readId(rows, start);
      handler.handleCommit(
          rows[start + CLIENT_ID],
          new WritesAcknowledged(id, Arrays.copyOfRange(rows, start + BASE_OFFSETS, end)),
          new StableCommit(
              id,
              rows[start + LOG_INDEX],
              rows[start + LOG_TIME_MILLIS],
              rows[start + HORIZON_MILLIS]));
    }
  }

  /** Passes on the messages for which {@code batch} stands: pushes, then client responses. */
  public static void expandBatch(OutcomeBatch batch, Consumer<Message> handler) {
    readPushes(batch, handler);
    readCommits(
        batch,
        (clientId, writes, commit) -> {
          // Every wire version has both in the same form.
          handler.accept(new ClientResponse(clientId, MessageCodec.INSTANCE.encode(writes)));
          handler.accept(new ClientResponse(clientId, MessageCodec.INSTANCE.encode(commit)));
        });
  }
}
