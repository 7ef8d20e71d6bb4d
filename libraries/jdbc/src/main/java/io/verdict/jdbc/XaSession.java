package io.verdict.jdbc;

import io.verdict.protocol.transaction.TransactionHandle;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import javax.sql.XAConnection;
import javax.sql.XADataSource;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One database connection, and the XA calls on it. Closing it rolls back a branch that is not
 * prepared.
 */
final class XaSession implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(XaSession.class);

  private final XAConnection xaConnection;
  private final Consumer<BranchAlert> alertHandler;
  private final @Nullable PostgresqlSession postgresql;
  private final @Nullable InitialState initialState;
  private boolean isIdle = true;
  private @Nullable WalPosition position;

  XaSession(XADataSource dataSource, Consumer<BranchAlert> alertHandler) throws SQLException {
    this.alertHandler = alertHandler;
    boolean hasDriverDataSource =
        dataSource.getClass().getName().equals("org.postgresql.xa.PGXADataSource");
    xaConnection = dataSource.getXAConnection();
    try {
      postgresql = PostgresqlSession.openSession(xaConnection);
      initialState = hasDriverDataSource ? new InitialState(xaConnection) : null;
    } catch (SQLException | RuntimeException failure) {
      close();
      throw failure;
    }
  }

  /** Returns null for another database. */
  @Nullable PostgresqlSession getPostgresql() {
    return postgresql;
  }

  /** Returns that of the latest branch, or null unless it has written to PostgreSQL. */
  @Nullable WalPosition getPosition() {
    return position;
  }

  /**
   * Returns whether the session can run another branch, in the state of a new connection. JDBC has
   * no portable way to reset a connection, so that is true only for PostgreSQL's own data source.
   * Any other may have set custom parameters, which PostgreSQL does not list.
   */
  boolean resetSession() {
    try {
      return isIdle && initialState != null && initialState.restoreState();
    } catch (SQLException | RuntimeException failure) {
      LOGGER.debug("Cannot reset a database connection", failure);
      return false;
    }
  }

  /** Runs {@code work} in a new branch. If that throws, the branch is rolled back. */
  <K, V> List<ProducerRecord<K, V>> runBranch(TransactionHandle handle, DatabaseWork<K, V> work)
      throws SQLException, XAException {
    isIdle = false;
    HandleXid xid = new HandleXid(handle);
    // This closes the previous logical connection. Some drivers refuse that inside a branch.
    Connection connection = xaConnection.getConnection();
    getResource().start(xid, XAResource.TMNOFLAGS);
    List<ProducerRecord<K, V>> records;
    try {
      records = work.runStatements(connection);
      position = postgresql == null ? null : postgresql.finishStatements(connection);
    } catch (SQLException | RuntimeException failure) {
      try {
        getResource().end(xid, XAResource.TMFAIL);
        getResource().rollback(xid);
        isIdle = true;
      } catch (SQLException | XAException rollbackFailure) {
        failure.addSuppressed(rollbackFailure);
      }
      throw failure;
    }
    getResource().end(xid, XAResource.TMSUCCESS);
    return records;
  }

  /** Returns false if the branch was read-only, and has ended. */
  boolean prepareBranch(TransactionHandle handle) throws SQLException, XAException {
    if (getResource().prepare(new HandleXid(handle)) == XAResource.XA_RDONLY) {
      isIdle = true;
      return false;
    }
    if (postgresql == null && !listPreparedBranches().contains(handle)) {
      throw new SQLTransactionRollbackException(
          "The database rolled back transaction %s instead of preparing it, as after a failed statement"
              .formatted(handle));
    }
    return true;
  }

  /** Requires the final outcome of {@code handle}. */
  void settleBranch(TransactionHandle handle, boolean isCommitted)
      throws SQLException, XAException {
    HandleXid xid = new HandleXid(handle);
    try {
      if (isCommitted) {
        getResource().commit(xid, /* onePhase= */ false);
      } else {
        getResource().rollback(xid);
      }
      isIdle = true;
    } catch (XAException failure) {
      int code = failure.errorCode;
      if (code == XAException.XAER_NOTA) {
        return; // Another instance has settled it, by the same outcome.
      }
      boolean isRollback = code >= XAException.XA_RBBASE && code <= XAException.XA_RBEND;
      boolean isHeuristic = code >= XAException.XA_HEURMIX && code <= XAException.XA_HEURHAZ;
      if (!isRollback && !isHeuristic) {
        throw failure;
      }
      if (isCommitted
          ? code != XAException.XA_HEURCOM
          : isHeuristic && code != XAException.XA_HEURRB) {
        alertHandler.accept(new BranchAlert(handle, failure));
      }
      if (isHeuristic) {
        getResource().forget(xid);
      }
    }
  }

  /** Returns the prepared branches of this library, from all clusters. */
  List<TransactionHandle> listPreparedBranches() throws SQLException, XAException {
    if (postgresql != null) {
      return postgresql.listPreparedBranches();
    }
    return Arrays.stream(getResource().recover(XAResource.TMSTARTRSCAN | XAResource.TMENDRSCAN))
        .flatMap(xid -> HandleXid.parseHandle(xid).stream())
        .toList();
  }

  /** Keeps the SQLState, by which an application tells a serialization failure, for example. */
  static SQLException convertFailure(TransactionHandle handle, XAException failure) {
    String message =
        "XA error %d in transaction %s: %s".formatted(failure.errorCode, handle, failure);
    return failure.getCause() instanceof SQLException cause
        ? new SQLException(
            message + ": " + cause.getMessage(), cause.getSQLState(), cause.getErrorCode(), failure)
        : new SQLException(message, failure);
  }

  @Override
  public void close() {
    try {
      xaConnection.close();
    } catch (SQLException failure) {
      LOGGER.debug("Cannot close a database connection", failure);
    }
  }

  private XAResource getResource() throws SQLException {
    return xaConnection.getXAResource();
  }
}
