package io.verdict.bench.driver;

import io.verdict.bench.driver.Driver.Reply;
import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.FinalOutcome;
import io.verdict.client.KeyStatus;
import io.verdict.client.Outcome;
import io.verdict.client.RecordPosition;
import io.verdict.client.TransactionStatus;
import io.verdict.client.Unknown;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Result;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the results of the native client to the terms of a history. */
public final class Replies {
  private Replies() {}

  /** Converts an answer about one transaction. */
  public static Reply convertOutcome(Outcome outcome) {
    if (outcome instanceof Committed committed) {
      return new Reply(
          committed.duplicate() ? Result.DUPLICATE_KEY : Result.COMMITTED,
          committed.handle(),
          "",
          committed.attemptCount() != 1,
          digestHandle(committed.handle()),
          digestPositions(committed.positions()));
    }
    if (outcome instanceof Aborted aborted) {
      return convertAbort(aborted.handle(), aborted.reason(), aborted.keyWinner());
    }
    return new Reply(Result.UNKNOWN, outcome.handle(), ((Unknown) outcome).reason().name());
  }

  /** Converts an answer of {@code commitRecords}. */
  public static Reply convertKeyOutcome(Outcome outcome) {
    if (outcome instanceof Unknown unknown && unknown.attemptCount() == 0) {
      return new Reply(Result.REFUSED, null, unknown.reason().name());
    }
    // Whatever its reason, the application takes this answer to mean that the key is closed.
    return outcome instanceof Aborted
        ? new Reply(Result.KEY_CLOSED, outcome.handle(), "")
        : convertOutcome(outcome);
  }

  public static Reply convertKeyResolution(FinalOutcome outcome) {
    return outcome instanceof Committed committed
        ? createReply(Result.KEY_COMMITTED, committed.handle(), committed.handle())
        : createReply(Result.KEY_CLOSED, outcome.handle(), null);
  }

  public static Reply convertStatus(TransactionStatus status) {
    return switch (status.state()) {
      case OPEN -> createReply(Result.OPEN, status.handle(), null);
      case COMMITTED -> createReply(Result.COMMITTED, status.handle(), status.handle());
      case ABORTED -> convertAbort(status.handle(), status.abortReason(), status.keyWinner());
    };
  }

  public static Reply convertKeyStatus(KeyStatus status) {
    Result result =
        switch (status.state()) {
          case NOT_FOUND -> Result.OPEN;
          case COMMITTED -> Result.KEY_COMMITTED;
          case CLOSED -> Result.KEY_CLOSED;
        };
    return createReply(result, null, status.winner());
  }

  private static Reply convertAbort(
      Handle handle, @Nullable AbortReason reason, @Nullable TransactionHandle keyWinner) {
    if (reason == AbortReason.DUPLICATE_KEY) {
      return createReply(Result.DUPLICATE_KEY, handle, keyWinner);
    }
    return reason == AbortReason.KEY_CLOSED
        ? createReply(Result.KEY_CLOSED, handle, null)
        : new Reply(Result.ABORTED, handle, reason == null ? "" : reason.name());
  }

  private static Reply createReply(
      Result result, @Nullable Handle handle, @Nullable TransactionHandle winner) {
    return new Reply(result, handle, "", true, digestHandle(winner), Answer.NO_DIGEST);
  }

  private static int digestHandle(@Nullable TransactionHandle handle) {
    if (handle == null) {
      return Answer.NO_DIGEST;
    }
    // A record's hashCode collides for neighboring ids, and need not agree between processes.
    TransactionId id = handle.transactionId();
    return Answer.hashPosition(id.epoch(), id.shard(), (id.producerId() << 32) ^ id.sequence());
  }

  private static int digestPositions(List<RecordPosition> positions) {
    int digest = Answer.NO_DIGEST;
    for (int index = 0; index < positions.size(); index++) {
      RecordPosition position = positions.get(index);
      if (position.offset() == RecordPosition.UNKNOWN_OFFSET) {
        return Answer.NO_DIGEST;
      }
      digest += Answer.hashPosition(index, position.partition(), position.offset());
    }
    return digest;
  }
}
