package io.verdict.protocol.message;

import io.verdict.protocol.message.GatewayMessage.CommitPart;
import io.verdict.protocol.message.GatewayMessage.ReturnAddress;
import io.verdict.protocol.message.GatewayMessage.VoteBatch;
import io.verdict.protocol.message.GatewayMessage.VotedRequest;
import io.verdict.protocol.message.GatewayMessage.WriteVote;
import io.verdict.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Writes and reads the rows of a {@link VoteBatch}. */
public final class VoteRows implements MessageBatcher {
  /** About 1 MiB with the largest requests. */
  private static final int MAX_VOTE_COUNT = 1_024;

  // The indexes within a row, which starts with a transaction id.
  private static final int CLIENT_ID = TransactionRow.LENGTH;
  private static final int PART_INDEX = CLIENT_ID + 1;
  private static final int PART_COUNT = CLIENT_ID + 2;
  private static final int GROUP_ID = CLIENT_ID + 3;
  private static final int BASE_OFFSET = CLIENT_ID + 4;
  private static final int GATEWAY_ID = CLIENT_ID + 5;
  private static final int LOOP_INDEX = CLIENT_ID + 6;
  private static final int FIRST_GROUP_ID = CLIENT_ID + 7;
  private static final int ROW_LENGTH = CLIENT_ID + 8;

  private final LongArrayList rows = new LongArrayList();
  private List<VotedRequest> requests = new ArrayList<>();

  /** Receives the votes of a batch. */
  @FunctionalInterface
  public interface VoteHandler {
    /** {@code request} is null unless {@code partIndex} is 0. */
    void handleVote(
        TransactionId id,
        ReturnAddress returnAddress,
        int partIndex,
        int partCount,
        int firstGroupId,
        int groupId,
        long baseOffset,
        @Nullable VotedRequest request);
  }

  public void addVote(WriteVote vote) {
    TransactionRow.addId(rows, vote.transactionId());
    rows.addLong(vote.returnAddress().clientId());
    rows.addLong(vote.part().index());
    rows.addLong(vote.part().count());
    rows.addLong(vote.groupId());
    rows.addLong(vote.baseOffset());
    rows.addLong(vote.returnAddress().gatewayId());
    rows.addLong(vote.returnAddress().loopIndex());
    rows.addLong(vote.firstGroupId());
    if (vote.part().index() == 0) {
      requests.add(
          new VotedRequest(vote.part().commitRequest(), vote.principal(), vote.wireVersion()));
    }
  }

  @Override
  public boolean isFull() {
    return rows.size() >= MAX_VOTE_COUNT * ROW_LENGTH;
  }

  @Override
  public @Nullable VoteBatch takeMessage() {
    if (rows.isEmpty()) {
      return null;
    }
    VoteBatch batch = new VoteBatch(rows.toLongArray(), requests);
    rows.clear();
    requests = new ArrayList<>();
    return batch;
  }

  public static void readVotes(VoteBatch batch, VoteHandler handler) {
    long[] values = batch.rows();
    int requestIndex = 0;
    for (int start = 0; start < values.length; start += ROW_LENGTH) {
      int partIndex = (int) values[start + PART_INDEX];
      handler.handleVote(
          TransactionRow.readId(values, start),
          new ReturnAddress(
              (int) values[start + GATEWAY_ID],
              (int) values[start + LOOP_INDEX],
              values[start + CLIENT_ID]),
          partIndex,
          (int) values[start + PART_COUNT],
          (int) values[start + FIRST_GROUP_ID],
          (int) values[start + GROUP_ID],
          values[start + BASE_OFFSET],
          partIndex == 0 ? batch.requests().get(requestIndex++) : null);
    }
  }

  /** Only the vote of part 0 names its sender, since a shard of wire version 4 reads no other. */
  static List<Message> listVotes(VoteBatch batch) {
    List<Message> votes = new ArrayList<>();
    readVotes(
        batch,
        (id, returnAddress, partIndex, partCount, firstGroupId, groupId, baseOffset, request) -> {
          VotedRequest sender =
              Objects.requireNonNullElse(request, new VotedRequest(new byte[0], "", 0));
          votes.add(
              new WriteVote(
                  id,
                  new CommitPart(partIndex, partCount, sender.request()),
                  baseOffset,
                  returnAddress,
                  sender.principal(),
                  sender.wireVersion(),
                  groupId,
                  firstGroupId));
        });
    return votes;
  }

  static void checkRows(long[] values, int requestCount) {
    boolean isValid = values.length % ROW_LENGTH == 0;
    int firstPartCount = 0;
    for (int start = 0; isValid && start < values.length; start += ROW_LENGTH) {
      long partIndex = values[start + PART_INDEX];
      long partCount = values[start + PART_COUNT];
      isValid = partIndex >= 0 && partIndex < partCount && partCount <= CommitPart.MAX_COUNT;
      firstPartCount += partIndex == 0 ? 1 : 0;
    }
    if (!isValid || firstPartCount != requestCount) {
      throw new IllegalArgumentException(
          "Invalid vote batch: %d values, %d requests".formatted(values.length, requestCount));
    }
  }
}
