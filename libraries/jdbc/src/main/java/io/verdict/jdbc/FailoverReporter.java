package io.verdict.jdbc;

import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.transaction.KeyState;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Alerts at least once for each failover of a database, even if no instance ran through it. An
 * idempotency key records the alert, because a failover can lose anything that the database stores.
 * It is confined to the resolver's thread.
 */
final class FailoverReporter {
  private static final long FIRST_TIMELINE = 1;
  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverReporter.class);

  private final VerdictProducer<?, ?> producer;
  private final VerdictAdmin admin;
  private final Consumer<BranchAlert> alertHandler;
  private @Nullable Check check;

  /** The lookups for one timeline. */
  private static final class Check {
    final String key;
    final CompletableFuture<@Nullable String> missingKey;
    boolean isFinished;

    Check(String key, CompletableFuture<@Nullable String> missingKey) {
      this.key = key;
      this.missingKey = missingKey;
    }
  }

  FailoverReporter(
      VerdictProducer<?, ?> producer, VerdictAdmin admin, Consumer<BranchAlert> alertHandler) {
    this.producer = producer;
    this.admin = admin;
    this.alertHandler = alertHandler;
  }

  /** Waits for no lookup, so the caller must repeat it. */
  void checkTimeline(String databaseId, long timeline) {
    String key = formatKey(databaseId, timeline);
    if (check == null || !check.key.equals(key)) {
      check = new Check(key, findMissingKey(databaseId, timeline));
    } else if (!check.isFinished && check.missingKey.isDone()) {
      try {
        String missingKey = check.missingKey.join();
        if (missingKey != null) {
          reportFailover(missingKey, timeline);
        }
        check.isFinished = true;
      } catch (RuntimeException failure) {
        // Neither an outage nor a fenced producer may keep the resolver from settling branches.
        LOGGER.debug("Cannot report the database's timeline {}; retrying", timeline, failure);
        check = null;
      }
    }
  }

  /** The key of the next timeline shows that the application has returned to a former primary. */
  private CompletableFuture<@Nullable String> findMissingKey(String databaseId, long timeline) {
    return isKeyCommitted(formatKey(databaseId, timeline + 1))
        .thenCompose(
            hasReturned -> {
              if (timeline == FIRST_TIMELINE && !hasReturned) {
                return CompletableFuture.completedFuture(null);
              }
              String key = formatKey(databaseId, timeline) + (hasReturned ? "/returned" : "");
              return isKeyCommitted(key).thenApply(isReported -> isReported ? null : key);
            });
  }

  /** A lookup that no retry can answer counts as a missing key, so that the alert repeats. */
  private CompletableFuture<Boolean> isKeyCommitted(String key) {
    return admin
        .lookupKeyAsync(key)
        .thenApply(status -> status.state() == KeyState.COMMITTED)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof VerdictException refusal && !refusal.isRetriable()
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Without the key, the next instance alerts again.
  private void reportFailover(String key, long timeline) {
    Transaction transaction = producer.beginTransaction(key);
    alertHandler.accept(
        new BranchAlert(
            transaction.getHandle(),
            new DatabaseFailoverException(
                ("The database has failed over to timeline %d. Unless that server was a synchronous"
                        + " standby, it may lack the rows of committed records. Compare its rows"
                        + " with the records from before the failover. Each instance reports this"
                        + " until the idempotency key '%s' has committed")
                    .formatted(timeline, key))));
    producer
        .commitTransactionAsync(transaction)
        .thenAccept(
            outcome -> {
              if (outcome instanceof Committed) {
                // The answer to a key handle exempts its key from the key retention.
                admin.resolveOutcomeAsync(producer.createKeyHandle(key, null));
              }
            });
  }

  private static String formatKey(String databaseId, long timeline) {
    return "verdict-jdbc/%s/timeline-%d".formatted(databaseId, timeline);
  }
}
