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
  /**
   * Does what DISCARD ALL does and sets the initial parameters, in one round trip. It keeps the
   * driver's prepared statements and the cached plans, which every call would otherwise rebuild.
   */
  private static final String RESET_SQL =
      "CLOSE ALL; SET SESSION AUTHORIZATION DEFAULT; RESET ALL; UNLISTEN *; DISCARD TEMP;"
          + " DISCARD SEQUENCES; SELECT current_setting('transaction_read_only') = 'off',"
          + " EXISTS (SELECT FROM pg_prepared_statement() WHERE from_sql),"
          + " pg_advisory_unlock_all(), count(set_config(name, value, false))"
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
        PreparedStatement reset = connection.prepareStatement(RESET_SQL)) {
      connection.setNetworkTimeout(Runnable::run, networkTimeoutMillis);
      connection.setReadOnly(isReadOnly);
      connection.setHoldability(holdability);
      connection.setTypeMap(new HashMap<>(typeMap));
      reset.setArray(1, connection.createArrayOf("text", settingNames.toArray()));
      reset.setArray(2, connection.createArrayOf("text", settingValues.toArray()));
      boolean hasRows = reset.execute();
      while (!hasRows) {
        hasRows = reset.getMoreResults();
      }
      ResultSet row = PostgresqlSession.readRow(reset.getResultSet());
      boolean isWritable = row.getBoolean(1);
      boolean hasNamedStatements = row.getBoolean(2);
      if (hasNamedStatements) {
        try (Statement deallocation = connection.createStatement()) {
          deallocation.execute("DEALLOCATE ALL");
        }
      }
      return isWritable;
    }
  }
}
