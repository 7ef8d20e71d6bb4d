package io.verdict.jdbc;

import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.client.VerdictProducer;
import io.verdict.jdbc.PostgresqlSession.Timeline;
import io.verdict.protocol.transaction.KeyState;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Alerts at least once for each switch of a database's primary, even if no instance ran through it.
 * Idempotency keys record the alerts, because a failover can lose anything that the database
 * stores. It is confined to the resolver's thread.
 *
 * <p>The keys form a log. {@code switch-N} reserves the index N, and {@code switch-N/SERVER} then
 * names the new primary. Any server but that of the last index needs an alert, so an incomplete
 * entry repeats the alert instead of losing it.
 */
final class FailoverReporter {
  private static final long FIRST_TIMELINE = 1;
  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverReporter.class);

  private final VerdictProducer<?, ?> producer;
  private final VerdictAdmin admin;
  private final Consumer<BranchAlert> alertHandler;
  private @Nullable Check check;

  /** The lookups for one server. */
  private static final class Check {
    final String serverId;
    final CompletableFuture<@Nullable String> missingIndexKey;
    boolean isFinished;

    Check(String serverId, CompletableFuture<@Nullable String> missingIndexKey) {
      this.serverId = serverId;
      this.missingIndexKey = missingIndexKey;
    }
  }

  FailoverReporter(
      VerdictProducer<?, ?> producer, VerdictAdmin admin, Consumer<BranchAlert> alertHandler) {
    this.producer = producer;
    this.admin = admin;
    this.alertHandler = alertHandler;
  }

  /** Waits for no lookup, so the caller must repeat it. */
  void checkTimeline(String databaseId, Timeline timeline) {
    String serverId = formatServerId(timeline);
    if (check == null || !check.serverId.equals(serverId)) {
      check = new Check(serverId, findMissingIndexKey(databaseId, timeline));
    } else if (!check.isFinished && check.missingIndexKey.isDone()) {
      try {
        String indexKey = check.missingIndexKey.join();
        if (indexKey != null) {
          reportFailover(indexKey, timeline);
        }
        check.isFinished = true;
      } catch (RuntimeException failure) {
        // Neither an outage nor a fenced producer may keep the resolver from settling branches.
        LOGGER.debug(
            "Cannot report the database's timeline {}; retrying", timeline.number(), failure);
        check = null;
      }
    }
  }

  /** Completes with the key of the next index, or with null if the server needs no alert. */
  private CompletableFuture<@Nullable String> findMissingIndexKey(
      String databaseId, Timeline timeline) {
    return countSwitches(databaseId, 0)
        .thenCompose(
            switchCount -> {
              CompletableFuture<Boolean> isLatestServer =
                  switchCount == 0
                      ? CompletableFuture.completedFuture(timeline.number() == FIRST_TIMELINE)
                      : isKeyCommitted(
                          formatServerKey(formatIndexKey(databaseId, switchCount), timeline));
              return isLatestServer.thenApply(
                  isLatest -> isLatest ? null : formatIndexKey(databaseId, switchCount + 1));
            });
  }

  private CompletableFuture<Integer> countSwitches(String databaseId, int knownCount) {
    return isKeyCommitted(formatIndexKey(databaseId, knownCount + 1))
        .thenCompose(
            isCommitted ->
                isCommitted
                    ? countSwitches(databaseId, knownCount + 1)
                    : CompletableFuture.completedFuture(knownCount));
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

  @SuppressWarnings("FutureReturnValueIgnored") // Without the keys, the next instance alerts again.
  private void reportFailover(String indexKey, Timeline timeline) {
    String serverKey = formatServerKey(indexKey, timeline);
    Transaction transaction = producer.beginTransaction(serverKey);
    alertHandler.accept(
        new BranchAlert(
            transaction.getHandle(),
            new DatabaseFailoverException(
                ("The database has failed over to a server on timeline %d that started at %s, or"
                        + " its promoted primary has restarted. Unless that was a restart or the"
                        + " server was a synchronous standby, it may lack the rows of committed"
                        + " records. Compare its rows with the records from before the failover."
                        + " Each instance reports this until the idempotency key '%s' has committed")
                    .formatted(timeline.number(), timeline.serverStartTime(), serverKey))));
    commitKey(producer.beginTransaction(indexKey), indexKey)
        .thenAccept(
            hasReservedIndex -> {
              if (hasReservedIndex) {
                commitKey(transaction, serverKey);
              } else {
                producer.abortTransactionAsync(transaction);
              }
            });
  }

  /** Completes with whether {@code transaction} is known to have committed {@code key}. */
  private CompletableFuture<Boolean> commitKey(Transaction transaction, String key) {
    return producer
        .commitTransactionAsync(transaction)
        .thenCompose(
            outcome ->
                outcome instanceof Committed
                    // The answer to a key handle exempts its key from the key retention.
                    ? admin
                        .resolveOutcomeAsync(producer.createKeyHandle(key, null))
                        .thenApply(unused -> true)
                    : CompletableFuture.completedFuture(false));
  }

  /**
   * Two standbys can be promoted to the same timeline at the same WAL position, and an ordinary
   * role can read nothing that distinguishes them and outlasts a restart. No promotion leads to the
   * first timeline, so its restarts need no alert.
   */
  private static String formatServerId(Timeline timeline) {
    return "timeline-"
        + timeline.number()
        + (timeline.number() == FIRST_TIMELINE ? "" : "/" + timeline.serverStartTime());
  }

  private static String formatIndexKey(String databaseId, int switchIndex) {
    return "verdict-jdbc/" + databaseId + "/switch-" + switchIndex;
  }

  private static String formatServerKey(String indexKey, Timeline timeline) {
    return indexKey + "/" + formatServerId(timeline);
  }
}
