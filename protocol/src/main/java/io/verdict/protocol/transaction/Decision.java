package io.verdict.protocol.transaction;

import io.verdict.protocol.codec.Proxied;
import org.jspecify.annotations.Nullable;

/** The final outcome of a transaction, as committed in its shard's log. */
public sealed interface Decision extends Proxied {
  long UNKNOWN_INDEX = 0;

  /**
   * The index of the decision in the shard's log, or {@link #UNKNOWN_INDEX}. A status has it for
   * every abort, and for a commit at least while the shard's log retains that entry.
   */
  long logIndex();

  Decision withLogIndex(long logIndex);

  default boolean isCommitted() {
    return this instanceof Commit;
  }

  default boolean isAbortedFor(AbortReason reason) {
    return this instanceof Abort abort && abort.reason() == reason;
  }

  @Override
  Encoding createProxy();

  /** The transaction committed. */
  record Commit(long logIndex) implements Decision {
    @Override
    public Decision withLogIndex(long logIndex) {
      return new Commit(logIndex);
    }

    @Override
    public Encoding createProxy() {
      return new Encoding(null, null, logIndex);
    }
  }

  /**
   * The transaction aborted.
   *
   * @param keyWinner the transaction that holds the key, for {@link AbortReason#DUPLICATE_KEY}
   */
  record Abort(AbortReason reason, @Nullable TransactionId keyWinner, long logIndex)
      implements Decision {
    public Abort(AbortReason reason, long logIndex) {
      this(reason, null, logIndex);
    }

    @Override
    public Decision withLogIndex(long logIndex) {
      return new Abort(reason, keyWinner, logIndex);
    }

    @Override
    public Encoding createProxy() {
      return new Encoding(reason, keyWinner, logIndex);
    }
  }

  /** The format on disk and on the wire, in which a commit has no {@code abortReason}. */
  record Encoding(
      @Nullable AbortReason abortReason, @Nullable TransactionId keyWinner, long logIndex)
      implements Proxy {
    @Override
    public Decision resolveValue() {
      return abortReason == null
          ? new Commit(logIndex)
          : new Abort(abortReason, keyWinner, logIndex);
    }
  }
}
