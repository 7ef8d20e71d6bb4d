package io.verdict.server.coordinator.format;

import io.verdict.protocol.transaction.TransactionId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A commit in a state log, in any of its formats. One from before cluster version 4 has no
 * participants and no time.
 *
 * @param participantGroupIds the partitions that the commit request or the transaction's
 *     registration names
 * @param offsets by participant, the offset at which one of the transaction's batches was written,
 *     or {@link #UNKNOWN_OFFSET}. A deferral moves that batch to a later offset
 * @param wallClockMillis the leader's clock when it appended the entry, or 0
 */
public record LoggedCommit(
    TransactionId transactionId,
    @Nullable String idempotencyKey,
    int[] participantGroupIds,
    long[] offsets,
    long wallClockMillis) {
  /** Only the votes of a commit carry offsets. */
  public static final long UNKNOWN_OFFSET = -1;

  @Override
  public String toString() {
    return "Commit[transactionId=%s, idempotencyKey=%s, participantGroupIds=%s, offsets=%s, wallClockMillis=%d]"
        .formatted(
            transactionId,
            idempotencyKey,
            Arrays.toString(participantGroupIds),
            Arrays.toString(offsets),
            wallClockMillis);
  }
}
