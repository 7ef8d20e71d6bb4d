package io.verdict.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import javax.sql.XAConnection;
import org.jspecify.annotations.Nullable;

/** What XA cannot express on a connection to PostgreSQL. It needs no privilege. */
final class PostgresqlSession {
  /** A WAL file's name begins with its timeline. This fails on a standby. */
  private static final String WAL_FILE_NAME = "pg_walfile_name(pg_current_wal_insert_lsn())";

  /**
   * @param startLsn where the replay before the promotion ended; empty after a clean restart
   */
  record Timeline(long number, OptionalLong startLsn) {}

  private final XAConnection xaConnection;

  // The state in which the data source returned the connection.
  private final String role;
  private final List<String> settingNames = new ArrayList<>();
  private final List<String> settingValues = new ArrayList<>();
  private final boolean isReadOnly;
  private final int holdability;
  private final int networkTimeoutMillis;
  private final Map<String, Class<?>> typeMap;

  private PostgresqlSession(XAConnection xaConnection, Connection connection) throws SQLException {
    this.xaConnection = xaConnection;
    isReadOnly = connection.isReadOnly();
    holdability = connection.getHoldability();
    networkTimeoutMillis = connection.getNetworkTimeout();
    typeMap = Map.copyOf(connection.getTypeMap());
    try (Statement statement = connection.createStatement()) {
      role = readRow(statement.executeQuery("SELECT current_setting('role')")).getString(1);
      ResultSet rows =
          statement.executeQuery(
              "SELECT name, current_setting(name) FROM pg_settings WHERE source = 'session'");
      while (rows.next()) {
        settingNames.add(rows.getString(1));
        settingValues.add(rows.getString(2));
      }
    }
    settingNames.add("role");
    settingValues.add(role);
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
   * @return null if the branch has written nothing
   */
  @Nullable WalPosition finishStatements(Connection branchConnection) throws SQLException {
    // Closing a logical connection does not end its branch.
    Connection connection =
        branchConnection.isClosed() ? xaConnection.getConnection() : branchConnection;
    try (PreparedStatement statement =
        connection.prepareStatement(
            "SET CONSTRAINTS ALL IMMEDIATE; SELECT set_config('role', ?, false), "
                + WAL_FILE_NAME
                + ", pg_current_wal_insert_lsn() - '0/0', txid_current_if_assigned()")) {
      statement.setString(1, role);
      statement.execute();
      statement.getMoreResults();
      ResultSet row = readRow(statement.getResultSet());
      return row.getObject(4) == null
          ? null
          : new WalPosition(parseTimeline(row.getString(2)), row.getLong(3), row.getLong(4));
    } catch (SQLException failure) {
      throw new SQLTransactionRollbackException(
          "The database cannot prepare the transaction: " + failure.getMessage(),
          failure.getSQLState(),
          failure);
    }
  }

  /**
   * Restores the connection's initial state between branches. Returns false if the server is
   * read-only, like a demoted primary, to which a new connection may no longer lead.
   */
  boolean resetState() throws SQLException {
    try (Connection connection = xaConnection.getConnection();
        Statement discard = connection.createStatement();
        PreparedStatement restore =
            connection.prepareStatement(
                "SELECT current_setting('transaction_read_only') = 'off',"
                    + " count(set_config(name, value, false))"
                    + " FROM unnest(?::text[], ?::text[]) AS setting(name, value)")) {
      connection.setNetworkTimeout(Runnable::run, networkTimeoutMillis);
      connection.setReadOnly(isReadOnly);
      connection.setHoldability(holdability);
      connection.setTypeMap(new HashMap<>(typeMap));
      discard.execute("DISCARD ALL");
      restore.setArray(1, connection.createArrayOf("text", settingNames.toArray()));
      restore.setArray(2, connection.createArrayOf("text", settingValues.toArray()));
      return readRow(restore.executeQuery()).getBoolean(1);
    }
  }

  Timeline getTimeline() throws SQLException {
    try (Connection connection = xaConnection.getConnection();
        Statement statement = connection.createStatement()) {
      ResultSet row =
          readRow(
              statement.executeQuery(
                  "SELECT " + WAL_FILE_NAME + ", pg_last_wal_replay_lsn() - '0/0'"));
      return new Timeline(
          parseTimeline(row.getString(1)),
          row.getObject(2) == null ? OptionalLong.empty() : OptionalLong.of(row.getLong(2)));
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

  private static ResultSet readRow(ResultSet result) throws SQLException {
    if (!result.next()) {
      throw new SQLException("The database returned no row");
    }
    return result;
  }
}
