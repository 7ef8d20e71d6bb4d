package io.verdict.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** A PostgreSQL server on loopback, from the programs that .ci/install-postgresql names. */
record PostgresqlServer(Path directory, int port) implements AutoCloseable {
  static final String DIRECTORY_VARIABLE = "VERDICT_POSTGRESQL";

  /** PostgreSQL refuses to run as root, so it then runs as the user that its package creates. */
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private static final String USER_NAME = "postgres";

  /** Applications are no superusers, who may finish any prepared transaction. */
  static final String APPLICATION_ROLE = "checkout";

  static PostgresqlServer createServer() throws IOException, SQLException {
    PostgresqlServer server = reserveServer();
    server.runProgram("initdb", "--auth=trust", "--username=" + USER_NAME, "--no-sync");
    server.startServer();
    server.runSql(
        "CREATE ROLE %1$s LOGIN; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO %1$s"
            .formatted(APPLICATION_ROLE));
    return server;
  }

  /** Returns a stopped, asynchronous standby of this server. */
  PostgresqlServer createStandby() throws IOException {
    PostgresqlServer standby = reserveServer();
    standby.runProgram(
        "pg_basebackup",
        "--host=127.0.0.1",
        "--port=" + port,
        "--username=" + USER_NAME,
        "--checkpoint=fast",
        "--no-sync",
        "--write-recovery-conf");
    return standby;
  }

  void promoteServer() throws IOException {
    runProgram("pg_ctl", "promote");
  }

  private static PostgresqlServer reserveServer() throws IOException {
    Path directory = Files.createTempDirectory("verdict-postgresql-");
    if (IS_ROOT) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName(USER_NAME));
    }
    return new PostgresqlServer(directory, FreePorts.reserveRange(1));
  }

  String getUrl() {
    return getUrl("postgres", APPLICATION_ROLE);
  }

  private String getUrl(String databaseName, String role) {
    return "jdbc:postgresql://127.0.0.1:%d/%s?user=%s".formatted(port, databaseName, role);
  }

  void startServer() throws IOException {
    String options = "-h 127.0.0.1 -p %d -k '' -c max_prepared_transactions=100".formatted(port);
    runProgram("pg_ctl", "start", "--log=log", "--options=" + options);
  }

  /** Ends every process without a checkpoint, so that the next start runs crash recovery. */
  void crashServer() throws IOException {
    runProgram("pg_ctl", "stop", "--mode=immediate");
  }

  /** Runs as a superuser, and returns the first column of the result, if there is one. */
  List<String> runSql(String sql) throws SQLException {
    return runSql("postgres", sql);
  }

  List<String> runSql(String databaseName, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection(getUrl(databaseName, USER_NAME));
        Statement statement = connection.createStatement()) {
      if (statement.execute(sql)) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          values.add(rows.getString(1));
        }
      }
    }
    return values;
  }

  @Override
  public void close() throws IOException {
    crashServer();
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private void runProgram(String name, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", USER_NAME, "--") : List.of());
    command.addAll(List.of(System.getenv(DIRECTORY_VARIABLE) + "/" + name, "--pgdata=data"));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as(output).isZero();
  }
}
