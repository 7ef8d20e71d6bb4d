package io.verdict.jdbc;

import io.verdict.client.Committed;
import io.verdict.client.TransactionStatus.State;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.jdbc.PostgresqlSession.Timeline;
import io.verdict.protocol.transaction.TransactionHandle;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.sql.XADataSource;
import javax.transaction.xa.XAException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles the prepared branches that their instances have left. It acts only on final outcomes, so
 * any number of resolvers may race with each other and with a live instance; its delays only keep
 * it from aborting that instance's attempts. It has its own connection, because all others may be
 * waiting for such a branch's locks.
 */
final class BranchResolver implements AutoCloseable {
  private static final Duration SCAN_INTERVAL = Duration.ofMillis(500);

  /** An undecided attempt is aborted when its branch has been prepared for this long. */
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration ALERT_INTERVAL = Duration.ofMinutes(1);

  /** A single refusal may come from another instance that is settling the same branch. */
  private static final int ALERT_REFUSAL_COUNT = 3;

  private static final Logger LOGGER = LoggerFactory.getLogger(BranchResolver.class);

  private static final class Branch {
    final long discoveryNanos = System.nanoTime();
    long nextQueryNanos = discoveryNanos + SCAN_INTERVAL.toNanos();
    long nextAlertNanos = discoveryNanos;
    int refusalCount;
    @Nullable CompletableFuture<State> query;

    /** Set if a failover has lost the branch. It is the alert's cause if the records committed. */
    @Nullable XAException loss;
  }

  private final VerdictAdmin admin;
  private final UUID clusterId;
  private final XADataSource dataSource;
  private final Consumer<BranchAlert> alertHandler;
  private final FailoverDetector failoverDetector;
  private final FailoverReporter failoverReporter;
  private final Map<TransactionHandle, Branch> branches = new HashMap<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          task -> {
            Thread daemon = new Thread(task, "verdict-jdbc-resolver");
            daemon.setDaemon(true);
            return daemon;
          });
  private @Nullable XaSession session;
  private long connectNanos;
  private boolean hasScanFailed;

  BranchResolver(
      VerdictAdmin admin,
      UUID clusterId,
      XADataSource dataSource,
      FailoverDetector failoverDetector,
      FailoverReporter failoverReporter,
      Consumer<BranchAlert> alertHandler) {
    this.admin = admin;
    this.clusterId = clusterId;
    this.dataSource = dataSource;
    this.failoverDetector = failoverDetector;
    this.failoverReporter = failoverReporter;
    this.alertHandler = alertHandler;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // runScan throws no exception.
  void startScans() {
    thread.scheduleWithFixedDelay(this::runScan, 0, SCAN_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public synchronized void close() {
    if (!thread.isShutdown()) {
      thread.execute(this::closeSession);
      thread.shutdown();
    }
  }

  private void runScan() {
    try {
      if (session == null) {
        connectNanos = System.nanoTime();
        session = new XaSession(dataSource, alertHandler);
        PostgresqlSession postgresql = session.getPostgresql();
        if (postgresql == null || postgresql.getDatabaseId() == null) {
          LOGGER.warn(
              "No failover of this database can be detected, because it lacks PostgreSQL's WAL"
                  + " functions. Its standbys must be synchronous");
        }
      }
      scanBranches(session);
      hasScanFailed = false;
    } catch (SQLException | XAException | RuntimeException failure) {
      if (!hasScanFailed) {
        LOGGER.warn("Cannot settle the prepared database transactions; retrying", failure);
      }
      hasScanFailed = true;
      closeSession();
    }
  }

  private void scanBranches(XaSession database) throws SQLException, XAException {
    Set<TransactionHandle> prepared = new HashSet<>(database.listPreparedBranches());
    prepared.removeIf(handle -> !handle.clusterId().equals(clusterId));
    branches
        .entrySet()
        .removeIf(entry -> entry.getValue().loss == null && !prepared.contains(entry.getKey()));
    prepared.forEach(this::getOrAddBranch);
    PostgresqlSession postgresql = database.getPostgresql();
    String databaseId = postgresql == null ? null : postgresql.getDatabaseId();
    if (postgresql != null && databaseId != null) {
      Timeline timeline = postgresql.getTimeline();
      failoverDetector
          .takeLostBranches(postgresql, connectNanos, timeline)
          .forEach((handle, loss) -> getOrAddBranch(handle).loss = loss);
      failoverReporter.checkTimeline(databaseId, timeline);
    }
    branches.forEach((handle, branch) -> advanceBranch(database, handle, branch));
  }

  private Branch getOrAddBranch(TransactionHandle handle) {
    return branches.computeIfAbsent(handle, unused -> new Branch());
  }

  private void advanceBranch(XaSession database, TransactionHandle handle, Branch branch) {
    CompletableFuture<State> query = branch.query;
    if (query != null && query.isDone()) {
      branch.query = null;
      applyQuery(database, handle, branch, query);
    } else if (query == null && System.nanoTime() - branch.nextQueryNanos >= 0) {
      branch.query = startQuery(handle, branch);
    }
  }

  private CompletableFuture<State> startQuery(TransactionHandle handle, Branch branch) {
    return System.nanoTime() - branch.discoveryNanos < OPEN_TIMEOUT.toNanos()
        ? admin.getStatusAsync(handle).thenApply(status -> status.state())
        : admin
            .resolveOutcomeAsync(handle)
            .thenApply(outcome -> outcome instanceof Committed ? State.COMMITTED : State.ABORTED);
  }

  private void applyQuery(
      XaSession database, TransactionHandle handle, Branch branch, CompletableFuture<State> query) {
    State state;
    try {
      state = query.join();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof Exception cause
          && !(cause instanceof VerdictException refusal && refusal.isRetriable())) {
        branch.nextQueryNanos = System.nanoTime() + ALERT_INTERVAL.toNanos();
        // Nothing can settle a lost branch, so its alert does not repeat.
        branch.loss = null;
        alertHandler.accept(new BranchAlert(handle, cause));
      }
      return;
    }
    if (state == State.OPEN) {
      return;
    }
    XAException loss = branch.loss;
    if (loss == null) {
      settleBranch(database, handle, branch, state);
      return;
    }
    branch.loss = null;
    if (state == State.COMMITTED) {
      alertHandler.accept(new BranchAlert(handle, loss));
    }
  }

  /** A failure delays no other branch. If it is the connection's, the next scan replaces that. */
  private void settleBranch(
      XaSession database, TransactionHandle handle, Branch branch, State state) {
    try {
      database.settleBranch(handle, state == State.COMMITTED);
      LOGGER.info("Settled the prepared database transaction {} as {}", handle, state);
    } catch (SQLException | XAException | RuntimeException failure) {
      if (++branch.refusalCount >= ALERT_REFUSAL_COUNT
          && System.nanoTime() - branch.nextAlertNanos >= 0) {
        branch.nextAlertNanos = System.nanoTime() + ALERT_INTERVAL.toNanos();
        String message = "The database refuses to settle %s as %s".formatted(handle, state);
        alertHandler.accept(new BranchAlert(handle, new SQLException(message, failure)));
      }
    }
  }

  private void closeSession() {
    if (session != null) {
      session.close();
      session = null;
    }
  }
}
