package io.verdict.client;

import java.util.function.Function;

/** An outcome that never changes: {@link Committed} or {@link Aborted}. */
public sealed interface FinalOutcome extends Outcome permits Committed, Aborted {
  /** Applies the function for this outcome's type and returns its result. */
  default <T> T match(
      Function<? super Committed, ? extends T> onCommitted,
      Function<? super Aborted, ? extends T> onAborted) {
    return this instanceof Committed committed
        ? onCommitted.apply(committed)
        : onAborted.apply((Aborted) this);
  }
}
