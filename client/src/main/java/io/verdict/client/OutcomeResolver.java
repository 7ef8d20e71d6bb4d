package io.verdict.client;

import io.verdict.protocol.transaction.Handle;
import java.util.concurrent.CompletableFuture;

/** Resolves handles, as {@link VerdictAdmin} and {@link MockVerdictProducer} do. */
public interface OutcomeResolver extends AutoCloseable {
  FinalOutcome resolveOutcome(Handle handle);

  CompletableFuture<FinalOutcome> resolveOutcomeAsync(Handle handle);

  @Override
  void close();
}
