package io.verdict.client.consumer;

import io.verdict.client.KeyStatus;
import io.verdict.client.Outcome;
import io.verdict.client.OutcomeProducer;
import io.verdict.client.OutcomeResolver;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionHandle;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The cluster's keys, as claims. A committed key is permanent, so a claim is released by committing
 * a second key, and the next attempt claims a third. Both contain the handle that committed the
 * claim. So the attempts of a key form one chain, and only its last claim is not released.
 */
record Claims(
    OutcomeProducer<?, ?> producer,
    OutcomeResolver resolver,
    Function<String, CompletableFuture<KeyStatus>> lookupKey) {

  CompletableFuture<Outcome> commitKey(String key, Instant creationTime) {
    return producer.commitTransactionAsync(producer.beginTransaction(key, creationTime));
  }

  static String getReleaseKey(String key, TransactionHandle claim) {
    return appendSuffix(key, "#released:" + claim);
  }

  static String getRetryKey(String key, TransactionHandle releasedClaim) {
    return appendSuffix(key, "#after:" + releasedClaim);
  }

  /** The suffix alone is unique. The key's prefix is kept for the ACLs. */
  private static String appendSuffix(String key, String suffix) {
    int length = key.length();
    while (!Limits.isValidKey(key.substring(0, length) + suffix)) {
      length--;
    }
    return key.substring(0, length) + suffix;
  }
}
