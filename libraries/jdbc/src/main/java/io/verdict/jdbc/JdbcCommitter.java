package io.verdict.jdbc;

import static java.util.Objects.requireNonNull;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.KeyStatus;
import io.verdict.client.Outcome;
import io.verdict.client.RefusedException;
import io.verdict.client.Transaction;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.protocol.transaction.TransactionHandle;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import javax.sql.XADataSource;
import javax.transaction.xa.XAException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits a database transaction exactly if its records commit, at most once per idempotency key.
 * The database transaction is prepared before the commit request leaves, and is then settled by
 * that attempt's final outcome: by the caller, or else by the background resolver of any instance.
 * This class is thread-safe.
 */
public final class JdbcCommitter<K, V> implements AutoCloseable {
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(1);
  private static final Logger LOGGER = LoggerFactory.getLogger(JdbcCommitter.class);

  /**
   * @param remainingTimeout what the commit has left of {@code commit.timeout.ms}
   */
  private record Attempt(Outcome outcome, Duration remainingTimeout) {}

  private final VerdictProducer<K, V> producer;
  private final VerdictAdmin admin;
  private final XADataSource dataSource;
  private final Consumer<BranchAlert> alertHandler;
  private final FailoverDetector failoverDetector = new FailoverDetector();
  private final BranchResolver resolver;
  private final Semaphore connectionPermits;
  private final Deque<XaSession> idleSessions = new ConcurrentLinkedDeque<>();
  private volatile boolean isClosed;

  private JdbcCommitter(
      VerdictProducer<K, V> producer,
      VerdictAdmin admin,
      XADataSource dataSource,
      int maxConnectionCount,
      Consumer<BranchAlert> applicationHandler) {
    this.producer = producer;
    this.admin = admin;
    this.dataSource = dataSource;
    alertHandler =
        alert -> {
          LOGGER.error(
              "The database needs an operator; transaction {}", alert.handle(), alert.cause());
          try {
            applicationHandler.accept(alert);
          } catch (RuntimeException failure) {
            LOGGER.error("The alert handler failed for transaction {}", alert.handle(), failure);
          }
        };
    resolver =
        new BranchResolver(
            admin,
            producer.getClusterId(),
            dataSource,
            failoverDetector,
            new FailoverReporter(producer, admin, alertHandler),
            alertHandler);
    connectionPermits = new Semaphore(maxConnectionCount, /* fair= */ true);
  }

  /**
   * Starts the resolver. Both clients must be of one cluster, and remain the caller's to close.
   *
   * @param dataSource one without a pool of its own
   * @param maxConnectionCount the limit on concurrent calls. The resolver has one more connection
   * @param alertHandler is called for each {@link BranchAlert}, and again each minute while that
   *     transaction stays prepared
   */
  public static <K, V> JdbcCommitter<K, V> open(
      VerdictProducer<K, V> producer,
      VerdictAdmin admin,
      XADataSource dataSource,
      int maxConnectionCount,
      Consumer<BranchAlert> alertHandler) {
    if (maxConnectionCount < 1) {
      throw new IllegalArgumentException(
          "maxConnectionCount must be positive, but is " + maxConnectionCount);
    }
    JdbcCommitter<K, V> committer =
        new JdbcCommitter<>(producer, admin, dataSource, maxConnectionCount, alertHandler);
    committer.resolver.startScans();
    return committer;
  }

  /** As {@link #commitWork(String, Instant, DatabaseWork)}, without a creation time. */
  public Outcome commitWork(String idempotencyKey, DatabaseWork<K, V> work) throws SQLException {
    return commitWork(idempotencyKey, null, work);
  }

  /**
   * Runs {@code work} at most once, and commits its statements and records together. The outcome is
   * the key's, as from {@link VerdictProducer#commitRecords(String, Instant, List)}: after {@link
   * Unknown}, call again with the same key.
   *
   * @throws SQLException if the database or {@code work} failed, and the key is neither committed
   *     nor closed. This call then has no effect, but another one may still commit the key. The
   *     same holds for an unchecked exception of {@code work} or of a serializer
   */
  public Outcome commitWork(
      String idempotencyKey, @Nullable Instant keyCreationTime, DatabaseWork<K, V> work)
      throws SQLException {
    KeyHandle keyHandle = producer.createKeyHandle(idempotencyKey, keyCreationTime);
    if (isClosed) {
      return new Unknown(keyHandle, Unknown.Reason.CLOSED, 0, "The committer is closed");
    }
    try {
      if (!connectionPermits.tryAcquire(CONNECTION_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
        return new Unknown(
            keyHandle, Unknown.Reason.OVERLOADED, 0, "All database connections are in use");
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      return new Unknown(keyHandle, Unknown.Reason.INTERRUPTED, 0, "The thread was interrupted");
    }
    Transaction transaction;
    Attempt attempt;
    try {
      try {
        transaction =
            keyCreationTime == null
                ? producer.beginTransaction(idempotencyKey)
                : producer.beginTransaction(idempotencyKey, keyCreationTime);
        attempt = runAttempt(transaction, work);
      } finally {
        connectionPermits.release();
      }
    } catch (RefusedException refusal) {
      return new Unknown(keyHandle, refusal.getReason(), 0, String.valueOf(refusal.getMessage()));
    } catch (SQLException | RuntimeException failure) {
      // A duplicate's statements typically fail, because its rows exist.
      Optional<Outcome> keyOutcome =
          findKeyOutcome(
              keyHandle, keyCreationTime, failure.toString(), producer.getCommitTimeout());
      if (keyOutcome.isEmpty()) {
        throw failure;
      }
      return keyOutcome.get();
    }
    return attempt
        .outcome()
        .match(
            committed -> committed,
            aborted ->
                convertAbort(
                    keyHandle, keyCreationTime, transaction, aborted, attempt.remainingTimeout()),
            unknown -> new Unknown(keyHandle, unknown.reason(), 1, unknown.detail()));
  }

  /**
   * Settles the transaction of a {@link BranchAlert} as an operator has decided. Nothing checks
   * that decision.
   */
  public void forceOutcome(TransactionHandle handle, boolean isCommitted) throws SQLException {
    try (XaSession session = openSession()) {
      session.settleBranch(handle, isCommitted);
    } catch (XAException failure) {
      throw XaSession.convertFailure(handle, failure);
    }
  }

  /** Stops the resolver, and closes each connection once its call has ended. */
  @Override
  public void close() {
    isClosed = true;
    resolver.close();
    closeIdleSessions();
  }

  /** After an exception, no commit request was sent. */
  private Attempt runAttempt(Transaction transaction, DatabaseWork<K, V> work) throws SQLException {
    TransactionHandle handle = transaction.getHandle();
    XaSession session = null;
    Outcome outcome = null;
    try {
      session = idleSessions.pollFirst();
      if (session == null) {
        session = openSession();
      }
      session.runBranch(handle, work).forEach(record -> producer.sendRecord(transaction, record));
      boolean isPrepared = session.prepareBranch(handle);
      long commitStartNanos = System.nanoTime();
      outcome = producer.commitTransaction(transaction);
      Duration remainingTimeout =
          producer.getCommitTimeout().minusNanos(System.nanoTime() - commitStartNanos);
      WalPosition position = session.getPosition();
      if (isPrepared && position != null && !(outcome instanceof Aborted)) {
        failoverDetector.addBranch(handle, position);
      }
      if (isPrepared && !(outcome instanceof Unknown)) {
        settleOwnBranch(session, handle, outcome instanceof Committed);
      }
      return new Attempt(outcome, remainingTimeout);
    } catch (XAException failure) {
      throw XaSession.convertFailure(handle, failure);
    } finally {
      if (outcome == null) {
        producer.abortTransaction(transaction);
      }
      if (session != null) {
        releaseSession(session);
      }
    }
  }

  private static void settleOwnBranch(
      XaSession session, TransactionHandle handle, boolean isCommitted) {
    try {
      session.settleBranch(handle, isCommitted);
    } catch (SQLException | XAException | RuntimeException failure) {
      LOGGER.warn("Database transaction {} is left to the resolver", handle, failure);
    }
  }

  /** After the database's restart or demotion, each idle connection would fail one more call. */
  private void releaseSession(XaSession session) {
    boolean isReusable = session.resetSession();
    if (isReusable) {
      idleSessions.addFirst(session);
    } else {
      session.close();
    }
    if (isClosed || !isReusable) {
      closeIdleSessions();
    }
  }

  /** One attempt's abort does not mean that its key has failed. */
  private Outcome convertAbort(
      KeyHandle keyHandle,
      @Nullable Instant keyCreationTime,
      Transaction transaction,
      Aborted aborted,
      Duration timeout) {
    if (aborted.keyWinner() != null) {
      return createDuplicate(aborted.keyWinner());
    }
    Unknown.Reason reason =
        transaction.hasRejectedRecord()
            ? Unknown.Reason.REJECTED
            : aborted.reason() == AbortReason.FENCED && awaitFencing(transaction, timeout)
                ? Unknown.Reason.FENCED
                : Unknown.Reason.TIMED_OUT;
    Unknown unknown = new Unknown(keyHandle, reason, 1, aborted.detail());
    return aborted.reason() == AbortReason.KEY_CLOSED
        ? findKeyOutcome(keyHandle, keyCreationTime, aborted.detail(), timeout).orElse(unknown)
        : unknown;
  }

  /** The cluster also closes the epoch of an idle producer, which then reopens it. */
  private static boolean awaitFencing(Transaction transaction, Duration timeout) {
    try {
      return transaction.awaitFencing(timeout);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Returns nothing if the key is certainly undecided. */
  private Optional<Outcome> findKeyOutcome(
      KeyHandle keyHandle, @Nullable Instant keyCreationTime, String detail, Duration timeout) {
    BiFunction<Unknown.Reason, String, Optional<Outcome>> createUnknown =
        (reason, cause) -> Optional.of(new Unknown(keyHandle, reason, 1, detail + "; " + cause));
    KeyStatus status;
    try {
      status =
          admin
              .lookupKeyAsync(keyHandle.key(), keyCreationTime)
              .get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException failure) {
      return createUnknown.apply(
          Unknown.Reason.TIMED_OUT, "commit.timeout.ms elapsed while looking up the key");
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      return createUnknown.apply(Unknown.Reason.INTERRUPTED, "the thread was interrupted");
    } catch (ExecutionException failure) {
      // Only a closed admin client fails with another exception.
      Unknown.Reason reason =
          failure.getCause() instanceof VerdictException cause
              ? convertLookupFailure(cause)
              : Unknown.Reason.CLOSED;
      return createUnknown.apply(reason, String.valueOf(failure.getMessage()));
    }
    return switch (status.state()) {
      case COMMITTED -> Optional.of(createDuplicate(requireNonNull(status.winner())));
      case CLOSED -> Optional.of(status.coverage().createClosedOutcome(keyHandle));
      case NOT_FOUND -> Optional.empty();
    };
  }

  private static Unknown.Reason convertLookupFailure(VerdictException failure) {
    return switch (failure.getErrorCode()) {
      case EXPIRED -> Unknown.Reason.EXPIRED;
      case OUTCOME_LOST -> Unknown.Reason.OUTCOME_LOST;
      default -> failure.isRetriable() ? Unknown.Reason.TIMED_OUT : Unknown.Reason.REJECTED;
    };
  }

  private XaSession openSession() throws SQLException {
    return new XaSession(dataSource, alertHandler);
  }

  private void closeIdleSessions() {
    for (XaSession idle = idleSessions.poll(); idle != null; idle = idleSessions.poll()) {
      idle.close();
    }
  }

  private static Committed createDuplicate(TransactionHandle winner) {
    return new Committed(winner, /* duplicate= */ true, 1, List.of());
  }
}
