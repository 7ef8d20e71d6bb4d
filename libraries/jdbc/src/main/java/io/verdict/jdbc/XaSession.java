package io.verdict.jdbc;

import io.verdict.protocol.transaction.TransactionHandle;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.apache.kafka.clients.producer.ProducerRecord;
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
  private boolean isIdle = true;

  /** Whether {@link #probeTransaction} has shown that the branch has no failed statement. */
  private boolean isProbed;

  XaSession(XAConnection xaConnection, Consumer<BranchAlert> alertHandler) {
    this.xaConnection = xaConnection;
    this.alertHandler = alertHandler;
  }

  /** Returns whether its latest branch has certainly ended, so that it can run another. */
  boolean isIdle() {
    return isIdle;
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
      isProbed = probeTransaction(connection, handle);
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
    if (!isProbed && !listPreparedBranches().contains(handle)) {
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
    return Arrays.stream(getResource().recover(XAResource.TMSTARTRSCAN | XAResource.TMENDRSCAN))
        .flatMap(xid -> HandleXid.parseHandle(xid).stream())
        .toList();
  }

  @Override
  public void close() {
    try {
      xaConnection.close();
    } catch (SQLException failure) {
      LOGGER.debug("Cannot close a database connection", failure);
    }
  }

  /**
   * After a failed statement, PostgreSQL executes PREPARE TRANSACTION as a successful ROLLBACK, but
   * refuses any query. That query is far cheaper than a list of all prepared branches.
   *
   * @return false for another database, or if the application has closed {@code connection}
   */
  private static boolean probeTransaction(Connection connection, TransactionHandle handle)
      throws SQLException {
    if (connection.isClosed()
        || !connection.getMetaData().getDatabaseProductName().equals("PostgreSQL")) {
      return false;
    }
    try (PreparedStatement probe = connection.prepareStatement("SELECT 1")) {
      probe.execute();
      return true;
    } catch (SQLException failure) {
      throw new SQLTransactionRollbackException(
          "The database cannot prepare transaction %s: %s".formatted(handle, failure.getMessage()),
          failure.getSQLState(),
          failure);
    }
  }

  private XAResource getResource() throws SQLException {
    return xaConnection.getXAResource();
  }
}
