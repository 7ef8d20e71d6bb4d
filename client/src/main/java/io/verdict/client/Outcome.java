package io.verdict.client;

import io.verdict.protocol.transaction.Handle;
import java.util.function.Function;

/**
 * The result of a commit call: {@link Committed}, {@link Aborted} or {@link Unknown}.
 *
 * <p>There is deliberately no boolean test, because "not committed" does not mean "failed". Use
 * {@link #match} or an exhaustive {@code switch}, so that the compiler requires all three cases.
 */
public sealed interface Outcome permits FinalOutcome, Unknown {
  /** Returns the handle for {@link VerdictAdmin#resolveOutcome}. */
  Handle handle();

  /** Applies the function for this outcome's type and returns its result. */
  default <T> T match(
      Function<? super Committed, ? extends T> onCommitted,
      Function<? super Aborted, ? extends T> onAborted,
      Function<? super Unknown, ? extends T> onUnknown) {
    return this instanceof FinalOutcome outcome
        ? outcome.match(onCommitted, onAborted)
        : onUnknown.apply((Unknown) this);
  }
}
