package io.verdict.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.sql.XAConnection;

/** The state in which PostgreSQL's data source returned a connection. */
final class InitialState {
  private static final String RESTORE_SQL =
      "SELECT current_setting('transaction_read_only') = 'off',"
          + " count(set_config(name, value, false))"
          + " FROM unnest(?::text[], ?::text[]) AS setting(name, value)";

  private final XAConnection xaConnection;
  private final List<String> settingNames = new ArrayList<>();
  private final List<String> settingValues = new ArrayList<>();
  private final boolean isReadOnly;
  private final int holdability;
  private final int networkTimeoutMillis;
  private final Map<String, Class<?>> typeMap;

  /** Requires a connection that has run no branch. */
  InitialState(XAConnection xaConnection) throws SQLException {
    this.xaConnection = xaConnection;
    try (Connection connection = xaConnection.getConnection();
        Statement statement = connection.createStatement()) {
      isReadOnly = connection.isReadOnly();
      holdability = connection.getHoldability();
      networkTimeoutMillis = connection.getNetworkTimeout();
      typeMap = Map.copyOf(connection.getTypeMap());
      ResultSet rows =
          statement.executeQuery(
              "SELECT name, current_setting(name) FROM pg_settings WHERE source = 'session'"
                  + " UNION ALL SELECT 'role', current_setting('role')");
      while (rows.next()) {
        settingNames.add(rows.getString(1));
        settingValues.add(rows.getString(2));
      }
    }
  }

  /**
   * Runs between branches. Returns false if the server is read-only, like a demoted primary, to
   * which a new connection may no longer lead.
   */
  boolean restoreState() throws SQLException {
    try (Connection connection = xaConnection.getConnection();
        Statement discard = connection.createStatement();
        PreparedStatement restore = connection.prepareStatement(RESTORE_SQL)) {
      connection.setNetworkTimeout(Runnable::run, networkTimeoutMillis);
      connection.setReadOnly(isReadOnly);
      connection.setHoldability(holdability);
      connection.setTypeMap(new HashMap<>(typeMap));
      // No prepared statement may remain: parsing has applied the call's settings to its literals.
      discard.execute("DISCARD ALL");
      restore.setArray(1, connection.createArrayOf("text", settingNames.toArray()));
      restore.setArray(2, connection.createArrayOf("text", settingValues.toArray()));
      return PostgresqlSession.readRow(restore.executeQuery()).getBoolean(1);
    }
  }
}
