package io.verdict.jdbc;

import io.verdict.protocol.transaction.TransactionHandle;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import javax.sql.XAConnection;
import org.jspecify.annotations.Nullable;

/** What XA cannot express on a connection to PostgreSQL. It needs no privilege. */
final class PostgresqlSession {
  /** A WAL file's name begins with its timeline. This fails on a standby. */
  private static final String WAL_FILE_NAME = "pg_walfile_name(pg_current_wal_insert_lsn())";

  /** Undefined function, insufficient privilege, unsupported feature, and missing prerequisite. */
  private static final Set<String> UNAVAILABLE_FUNCTION_STATES =
      Set.of("42883", "42501", "0A000", "55000");

  /**
   * @param startLsn where the replay before the promotion ended; empty after a clean restart
   * @param serverStartTime distinguishes servers that were promoted to the same {@code number}
   */
  record Timeline(long number, OptionalLong startLsn, Instant serverStartTime) {}

  private final XAConnection xaConnection;
  private final String role;
  private final @Nullable String databaseId;

  private PostgresqlSession(XAConnection xaConnection, Connection connection) throws SQLException {
    this.xaConnection = xaConnection;
    try (Statement statement = connection.createStatement()) {
      role = readRow(statement.executeQuery("SELECT current_setting('role')")).getString(1);
      databaseId = probeWalFunctions(statement);
    }
  }

  /** Returns the database's id, or null if a managed service withholds one of the functions. */
  private static @Nullable String probeWalFunctions(Statement statement) throws SQLException {
    try {
      return readRow(
              statement.executeQuery(
                  "SELECT system_identifier || '/' || pg_database.oid, pg_last_wal_replay_lsn(),"
                      + " pg_postmaster_start_time(), CASE WHEN NOT pg_is_in_recovery() THEN "
                      + WAL_FILE_NAME
                      + " END FROM pg_control_system(), pg_database"
                      + " WHERE datname = current_database()"))
          .getString(1);
    } catch (SQLException failure) {
      if (UNAVAILABLE_FUNCTION_STATES.contains(String.valueOf(failure.getSQLState()))) {
        return null;
      }
      throw failure;
    }
  }

  /**
   * Returns an id that the database shares only with its standbys, or null without WAL functions.
   */
  @Nullable String getDatabaseId() {
    return databaseId;
  }

  /** Returns null for another database. Requires an unused connection. */
  static @Nullable PostgresqlSession openSession(XAConnection xaConnection) throws SQLException {
    try (Connection connection = xaConnection.getConnection()) {
      return connection.getMetaData().getDatabaseProductName().equals("PostgreSQL")
          ? new PostgresqlSession(xaConnection, connection)
          : null;
    }
  }

  /**
   * Follows a branch's statements. It restores the role, which becomes the prepared branch's owner
   * and alone may settle it. The deferred triggers run first, in the statements' role.
   *
   * <p>It also fails after a failed statement, when PostgreSQL would execute PREPARE TRANSACTION as
   * a successful ROLLBACK. That is far cheaper than a list of all prepared branches.
   *
   * @return null if the branch has written nothing, or without WAL functions
   */
  @Nullable WalPosition finishStatements(Connection branchConnection) throws SQLException {
    // Closing a logical connection does not end its branch.
    Connection connection =
        branchConnection.isClosed() ? xaConnection.getConnection() : branchConnection;
    try (PreparedStatement statement =
        connection.prepareStatement(
            "SET CONSTRAINTS ALL IMMEDIATE; SELECT set_config('role', ?, false)"
                + (databaseId == null
                    ? ""
                    : ", "
                        + WAL_FILE_NAME
                        + ", pg_current_wal_insert_lsn() - '0/0', txid_current_if_assigned()"))) {
      statement.setString(1, role);
      statement.execute();
      statement.getMoreResults();
      ResultSet row = readRow(statement.getResultSet());
      return databaseId == null || row.getObject(4) == null
          ? null
          : new WalPosition(parseTimeline(row.getString(2)), row.getLong(3), row.getLong(4));
    } catch (SQLException failure) {
      throw new SQLTransactionRollbackException(
          "The database cannot prepare the transaction: " + failure.getMessage(),
          failure.getSQLState(),
          failure);
    }
  }

  /** The driver's {@code recover} omits the branches of other roles, which need an alert. */
  List<TransactionHandle> listPreparedBranches() throws SQLException {
    try (Connection connection = xaConnection.getConnection();
        Statement statement = connection.createStatement()) {
      List<TransactionHandle> handles = new ArrayList<>();
      ResultSet rows =
          statement.executeQuery(
              "SELECT gid FROM pg_prepared_xacts WHERE database = current_database()");
      while (rows.next()) {
        HandleXid.parsePostgresqlId(rows.getString(1)).ifPresent(handles::add);
      }
      return handles;
    }
  }

  Timeline getTimeline() throws SQLException {
    try (Connection connection = xaConnection.getConnection();
        Statement statement = connection.createStatement()) {
      ResultSet row =
          readRow(
              statement.executeQuery(
                  "SELECT "
                      + WAL_FILE_NAME
                      + ", pg_last_wal_replay_lsn() - '0/0', pg_postmaster_start_time()"));
      return new Timeline(
          parseTimeline(row.getString(1)),
          row.getObject(2) == null ? OptionalLong.empty() : OptionalLong.of(row.getLong(2)),
          row.getTimestamp(3).toInstant());
    }
  }

  /** Returns those of {@code transactionIds} that are aborted or not yet assigned. */
  Set<Long> selectAbortedIds(List<Long> transactionIds) throws SQLException {
    try (Connection connection = xaConnection.getConnection();
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT id FROM unnest(?::bigint[]) AS id WHERE CASE WHEN id < txid_current()"
                    + " THEN txid_status(id) = 'aborted' ELSE true END")) {
      statement.setArray(1, connection.createArrayOf("bigint", transactionIds.toArray()));
      Set<Long> abortedIds = new HashSet<>();
      for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
        abortedIds.add(rows.getLong(1));
      }
      return abortedIds;
    }
  }

  private static long parseTimeline(String walFileName) {
    return Long.parseLong(walFileName.substring(0, 8), 16);
  }

  static ResultSet readRow(ResultSet result) throws SQLException {
    if (!result.next()) {
      throw new SQLException("The database returned no row");
    }
    return result;
  }
}
