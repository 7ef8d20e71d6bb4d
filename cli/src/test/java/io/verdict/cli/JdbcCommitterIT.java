package io.verdict.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.verdict.cli.JdbcCheckout.Step;
import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.MockVerdictProducer;
import io.verdict.client.Outcome;
import io.verdict.client.TransactionStatus.State;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictException;
import io.verdict.jdbc.BranchAlert;
import io.verdict.jdbc.DatabaseFailoverException;
import io.verdict.jdbc.DatabaseWork;
import io.verdict.jdbc.JdbcCommitter;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.TransactionHandle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;
import org.postgresql.xa.PGXADataSource;

/** After each test, the rows of PostgreSQL must equal the records, with one for each key. */
@EnabledIfEnvironmentVariable(named = PostgresqlServer.DIRECTORY_VARIABLE, matches = ".+")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class JdbcCommitterIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final List<String> FOREIGN_IDS = new ArrayList<>();

  private static TestCluster cluster;
  private static PostgresqlServer database;
  private static JdbcCheckout checkout;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @BeforeAll
  static void startServers() throws IOException, SQLException {
    database = PostgresqlServer.createServer();
    cluster = TestCluster.startCluster(3, 3);
    // Without a unique index, only the XID keeps a duplicate's row out.
    database.runSql("CREATE TABLE orders (value text); CREATE TABLE carts (id text PRIMARY KEY)");
    database.runSql(
        "CREATE ROLE sibling; CREATE ROLE tenant ROLE %s; GRANT ALL ON orders TO tenant"
            .formatted(PostgresqlServer.APPLICATION_ROLE));
    String otherHandle = new MockVerdictProducer<>().beginTransaction().getHandle().toString();
    FOREIGN_IDS.addAll(
        List.of(
            "another-manager",
            formatXid(1, "global", "branch"),
            formatXid(0x56524454, "global", "branch"),
            formatXid(0x56524454, otherHandle.substring(5), otherHandle.substring(0, 5))));
    for (String id : FOREIGN_IDS) {
      database.runSql(
          "BEGIN; SET ROLE %s; PREPARE TRANSACTION '%s'"
              .formatted(PostgresqlServer.APPLICATION_ROLE, id));
    }
    checkout = new JdbcCheckout(cluster.processes().getBootstrapServers(), database.getUrl());
    checkout.admin.createTopic(JdbcCheckout.TOPIC, 1, Map.of());
  }

  @AfterAll
  static void stopServers() throws IOException {
    try {
      checkout.close();
      cluster.close();
    } finally {
      database.close();
    }
  }

  @AfterEach
  void checkRowsAndRecords() throws SQLException {
    waitUntilSettled();
    List<String> rows = database.runSql("SELECT value FROM orders");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(readRecords()).containsExactlyInAnyOrderElementsOf(rows));
    assertThat(rows.stream().map(row -> row.split(" ", -1)[0])).doesNotHaveDuplicates();
    assertThat(checkout.alerts).isEmpty();
  }

  @Test
  void answersForTheKey() throws SQLException {
    Committed first = commitOrder("repeated");
    assertThat(checkout.placeOrder("repeated"))
        .isEqualTo(new Committed(first.handle(), true, 1, List.of()));

    for (boolean isDuplicate : List.of(false, true)) {
      Outcome outcome =
          checkout.committer.commitWork(
              "unique",
              connection -> {
                try (Statement statement = connection.createStatement()) {
                  statement.execute("INSERT INTO carts VALUES ('unique')");
                }
                return JdbcCheckout.insertOrder(connection, "unique");
              });
      assertThat(outcome)
          .isInstanceOfSatisfying(
              Committed.class,
              committed -> assertThat(committed.duplicate()).isEqualTo(isDuplicate));
    }

    checkout.admin.resolveKey("closed");
    assertThat(checkout.placeOrder("closed")).isInstanceOf(Aborted.class);
    assertThat(listRows("closed")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void commitsNothingAfterAFailedStatementThatTheApplicationIgnores(
      boolean closesConnection, boolean isGeneric) {
    assertThatThrownBy(
            () ->
                (isGeneric ? checkout.genericCommitter : checkout.committer)
                    .commitWork(
                        "ignored",
                        connection -> {
                          var records = JdbcCheckout.insertOrder(connection, "ignored");
                          try (Statement statement = connection.createStatement()) {
                            assertThat(catchThrowable(() -> statement.execute("SELECT 1 / 0")))
                                .isNotNull();
                          }
                          if (closesConnection) {
                            connection.close();
                          }
                          return records;
                        }))
        .isInstanceOf(SQLException.class);
  }

  @ParameterizedTest
  @CsvSource({"SET LOCAL ROLE tenant, false", "SET ROLE tenant, false", "SET ROLE tenant, true"})
  void commitsTheRowOfAnotherRole(String sql, boolean closesConnection) throws SQLException {
    String orderId = "role-" + UUID.randomUUID();
    Outcome outcome =
        checkout.committer.commitWork(
            orderId,
            connection -> {
              runSql(connection, sql);
              var records = JdbcCheckout.insertOrder(connection, orderId);
              if (closesConnection) {
                connection.close();
              }
              return records;
            });

    assertThat(outcome).isInstanceOf(Committed.class);
    List<String> rows = listRows(orderId);
    settleAsSuperuser();
    assertThat(rows).hasSize(1);
  }

  @Test
  void runsDeferredTriggersInTheRoleOfTheStatements() throws SQLException {
    database.runSql(
        """
        CREATE TABLE checked (id text); GRANT ALL ON checked TO tenant;
        CREATE FUNCTION report_role() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN RAISE EXCEPTION ''role %'', current_user; END';
        CREATE CONSTRAINT TRIGGER late AFTER INSERT ON checked INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION report_role()
        """);

    assertThatThrownBy(
            () -> commitSql("deferred", "SET LOCAL ROLE tenant; INSERT INTO checked VALUES ('')"))
        .hasStackTraceContaining("role tenant");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void passesNoConnectionStateToTheNextCall(boolean isGeneric) throws SQLException {
    if (isGeneric) {
      checkConnectionStates(checkout.genericCommitter, 3);
    } else {
      try (var committer = checkout.openDirectCommitter(checkout.dataSource)) {
        checkConnectionStates(committer, 1);
      }
    }
  }

  /** The driver names a statement at its fifth execution, and parsing converts its literals. */
  @Test
  void passesNoTimeZoneToTheNextCallThroughAPreparedStatement() throws SQLException {
    database.runSql("CREATE TABLE deadlines (zone text, due timestamptz)");

    try (var committer = checkout.openDirectCommitter(checkout.dataSource)) {
      for (int index = 0; index < 7; index++) {
        String zone = index < 6 ? "Asia/Tokyo" : "UTC";
        Outcome outcome =
            committer.commitWork(
                "zone-" + index,
                connection -> {
                  runSql(connection, "SET LOCAL TIME ZONE '%s'".formatted(zone));
                  try (PreparedStatement insertion =
                      connection.prepareStatement(
                          "INSERT INTO deadlines VALUES (?, '2027-02-01 00:00')")) {
                    insertion.setString(1, zone);
                    insertion.execute();
                  }
                  return List.of();
                });
        assertThat(outcome).isInstanceOf(Committed.class);
      }
    }

    assertThat(database.runSql("SELECT due AT TIME ZONE zone FROM deadlines"))
        .hasSize(7)
        .containsOnly("2027-02-01 00:00:00");
  }

  @Test
  void keepsACustomParameterThatTheDataSourceSets() throws SQLException {
    PGXADataSource source =
        new PGXADataSource() {
          @Override
          public XAConnection getXAConnection() throws SQLException {
            XAConnection xaConnection = super.getXAConnection();
            try (Connection connection = xaConnection.getConnection()) {
              runSql(connection, "SET shop.tenant = 'acme'");
            }
            return xaConnection;
          }
        };
    source.setUrl(database.getUrl());
    List<String> tenants = new ArrayList<>();

    try (var committer = checkout.openDirectCommitter(source)) {
      for (int index = 0; index < 2; index++) {
        Outcome outcome =
            committer.commitWork(
                "custom-" + index,
                connection -> {
                  tenants.add(runSql(connection, "SELECT current_setting('shop.tenant')"));
                  return List.of();
                });
        assertThat(outcome).isInstanceOf(Committed.class);
      }
    }

    assertThat(tenants).containsExactly("acme", "acme");
  }

  @Test
  @ExpectedToFail(
      value = "PostgreSQL neither lists nor removes a session's custom parameters",
      withExceptions = MultipleFailuresError.class)
  void leavesNoEmptyCustomParameterForTheNextCall() throws SQLException {
    List<String> states = new ArrayList<>();
    try (var committer = checkout.openDirectCommitter(checkout.dataSource)) {
      for (int index = 0; index < 2; index++) {
        committer.commitWork(
            "parameter-" + index,
            connection -> {
              states.add(runSql(connection, "SELECT current_setting('shop.unit', true) IS NULL"));
              runSql(connection, "SET LOCAL shop.unit = 'USD'");
              return List.of();
            });
      }
    }

    assertThat(states).hasSize(2).startsWith("t");
    assertAll(() -> assertThat(states).endsWith("t"));
  }

  private static void checkConnectionStates(
      JdbcCommitter<String, String> committer, int expectedConnectionCount) throws SQLException {
    List<String> states = new ArrayList<>();
    List<String> processIds = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      Outcome outcome =
          committer.commitWork(
              "state-" + UUID.randomUUID(),
              connection -> {
                states.add(connection.getNetworkTimeout() + " " + describeSession(connection));
                processIds.add(runSql(connection, "SELECT pg_backend_pid()"));
                connection.setSchema("tenant");
                connection.setNetworkTimeout(Runnable::run, 123_000);
                runSql(connection, "SET shop.tenant = 'a'; SET application_name = 'leaked'");
                runSql(connection, "PREPARE named AS SELECT 1");
                runSql(connection, "SELECT pg_advisory_lock(pg_backend_pid())");
                return List.of();
              });
      assertThat(outcome).isInstanceOf(Committed.class);
    }

    assertThat(states).containsOnly(states.get(0));
    assertThat(Set.copyOf(processIds)).hasSize(expectedConnectionCount);
  }

  @Test
  void leavesADatabaseThatIsReadOnly() throws Exception {
    try (PostgresqlServer standby = database.createStandby()) {
      standby.startServer();
      try (var instance = openCheckout(standby.getUrl());
          var committer = instance.openDirectCommitter(instance.dataSource)) {
        DatabaseWork<String, String> work =
            connection -> JdbcCheckout.insertOrder(connection, "demoted");
        assertThatThrownBy(() -> committer.commitWork("demoted", work))
            .hasMessageContaining("read-only");

        instance.dataSource.setUrl(database.getUrl());

        assertThat(committer.commitWork("demoted", work)).isInstanceOf(Committed.class);
      }
    }
  }

  @Test
  void reportsTheSqlStateOfAFailedPrepare() {
    // PostgreSQL cannot prepare a transaction that has used a temporary table.
    assertThatThrownBy(() -> commitSql("temporary", "CREATE TEMPORARY TABLE scratch (id text)"))
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("0A000"));
  }

  /** The application can assume the role tenant, but not the role sibling. */
  @ParameterizedTest
  @ValueSource(strings = {"tenant", "sibling"})
  void settlesOtherBranchesAndAlertsIfTheDatabaseRefusesSome(String owner) throws SQLException {
    List<TransactionHandle> refusedHandles = new ArrayList<>();
    try {
      for (int index = 0; index < 24; index++) {
        boolean isRefused = index < 20;
        var handle =
            (TransactionHandle) commitSql(owner + "-abandoned-" + index, "SELECT 1").handle();
        String text = handle.toString();
        database.runSql(
            "BEGIN; SET ROLE %s; PREPARE TRANSACTION '%s'"
                .formatted(
                    isRefused ? owner : PostgresqlServer.APPLICATION_ROLE,
                    formatXid(0x56524454, text.substring(5), text.substring(0, 5))));
        if (isRefused) {
          refusedHandles.add(handle);
        }
      }

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                assertThat(listPreparedIds()).hasSize(FOREIGN_IDS.size() + refusedHandles.size());
                assertThat(checkout.alerts)
                    .extracting(BranchAlert::handle)
                    .containsExactlyInAnyOrderElementsOf(refusedHandles);
              });
    } finally {
      settleAsSuperuser();
      checkout.alerts.clear();
    }
  }

  @Test
  void alertsAfterAReturnToAFormerPrimaryWithoutAnotherCall() throws Exception {
    try (PostgresqlServer primary = PostgresqlServer.createServer();
        var instance = openCheckout(primary.getUrl())) {
      primary.runSql("CREATE TABLE carts (id text)");
      commitSql(instance, "before-return", "INSERT INTO carts VALUES ('kept')");
      Handle lostHandle;
      try (PostgresqlServer standby = primary.createStandby()) {
        primary.crashServer();
        standby.startServer();
        standby.promoteServer();
        instance.dataSource.setUrl(standby.getUrl());
        lostHandle = commitCartAfterAFailover(instance, "lost-at-return").handle();
        await().atMost(TIMEOUT).until(() -> !instance.alerts.isEmpty());
      } finally {
        primary.startServer();
      }

      instance.dataSource.setUrl(primary.getUrl());

      await().atMost(TIMEOUT).until(() -> !listBranchAlerts(instance).isEmpty());
      await()
          .during(Duration.ofSeconds(1))
          .untilAsserted(
              () ->
                  assertThat(listBranchAlerts(instance))
                      .<Handle>extracting(BranchAlert::handle)
                      .containsExactly(lostHandle));
    }
  }

  @Test
  void alertsForExactlyTheRowsThatAFailoverLoses() throws Exception {
    try (PostgresqlServer primary = PostgresqlServer.createServer();
        var instance = openCheckout(primary.getUrl())) {
      primary.runSql("CREATE TABLE carts (id text)");
      commitSql(instance, "replicated", "INSERT INTO carts VALUES ('replicated')");
      // The standby gets the statement of this call, but not its prepare.
      List<PostgresqlServer> standbys = new ArrayList<>();
      instance.addHook(
          Step.STATEMENTS_RUN,
          original -> {
            standbys.add(primary.createStandby());
            return original.call();
          });
      List<Handle> lostHandles = new ArrayList<>();
      for (String id : List.of("partial", "lost-1", "lost-2")) {
        lostHandles.add(commitSql(instance, id, "INSERT INTO carts VALUES ('lost')").handle());
      }

      Handle lastHandle;
      try (PostgresqlServer standby = standbys.get(0)) {
        primary.crashServer();
        standby.startServer();
        standby.promoteServer();
        // These transactions reuse the ids of the lost ones.
        for (int index = 0; index < 5; index++) {
          standby.runSql("INSERT INTO carts VALUES ('later')");
        }
        instance.dataSource.setUrl(standby.getUrl());

        await()
            .atMost(TIMEOUT)
            .until(() -> listBranchAlerts(instance).size() >= lostHandles.size());
        assertThat(standby.runSql("SELECT DISTINCT id FROM carts"))
            .containsExactlyInAnyOrder("replicated", "later");
        assertThat(listBranchAlerts(instance))
            .<Handle>extracting(BranchAlert::handle)
            .containsExactlyInAnyOrderElementsOf(lostHandles);
        lastHandle = commitCartAfterAFailover(instance, "promoted").handle();
      } finally {
        primary.startServer();
      }

      // A return to the former primary loses the rows of the later timeline.
      instance.dataSource.setUrl(primary.getUrl());
      commitCartAfterAFailover(instance, "returned");
      await()
          .atMost(TIMEOUT)
          .until(
              () -> instance.alerts.stream().anyMatch(alert -> alert.handle().equals(lastHandle)));
    }
  }

  @Test
  void alertsIfAFailoverLosesTheRowOfAnInstanceThatHasEnded() throws Exception {
    try (PostgresqlServer primary = PostgresqlServer.createServer();
        PostgresqlServer standby = primary.createStandby()) {
      try (var ended = openCheckout(primary.getUrl())) {
        primary.runSql("CREATE TABLE carts (id text)");
        commitSql(ended, "unreported", "INSERT INTO carts VALUES ('lost')");
        assertThat(ended.alerts).isEmpty();
      }
      primary.crashServer();
      standby.startServer();
      standby.promoteServer();
      primary.startServer();

      checkFailoverIsReportedOnce(standby);
      // The return to the former primary loses the standby's later rows.
      checkFailoverIsReportedOnce(primary);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alertsForASecondSwitchToTheSameTimeline(boolean isReturn) throws Exception {
    try (PostgresqlServer primary = PostgresqlServer.createServer();
        PostgresqlServer firstStandby = primary.createStandby();
        PostgresqlServer secondStandby = primary.createStandby()) {
      for (PostgresqlServer standby : List.of(firstStandby, secondStandby)) {
        standby.startServer();
        standby.promoteServer();
      }
      checkFailoverIsReportedOnce(firstStandby);

      if (isReturn) {
        checkFailoverIsReportedOnce(primary);
        checkFailoverIsReportedOnce(firstStandby);
      } else {
        checkFailoverIsReportedOnce(secondStandby);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "a copy that starts on timeline 1 is indistinguishable from a restarted primary",
      withExceptions = ConditionTimeoutException.class)
  void alertsIfACopyWithoutAPromotionLosesARow() throws Exception {
    try (PostgresqlServer primary = PostgresqlServer.createServer();
        PostgresqlServer copy = primary.createStandby()) {
      Files.delete(copy.directory().resolve("data/standby.signal"));
      copy.startServer();
      try (var ended = openCheckout(primary.getUrl())) {
        primary.runSql("CREATE TABLE carts (id text)");
        commitSql(ended, "uncopied", "INSERT INTO carts VALUES ('lost')");
      }

      try (var successor = openCheckout(copy.getUrl())) {
        await().atMost(Duration.ofSeconds(5)).until(() -> !successor.alerts.isEmpty());
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "only the WAL functions reveal a server's timeline",
      withExceptions = ConditionTimeoutException.class)
  void alertsIfAFailoverLosesARowWithoutTheWalFunctions() throws Exception {
    try (PostgresqlServer primary = PostgresqlServer.createServer()) {
      primary.runSql("REVOKE ALL ON FUNCTION pg_walfile_name FROM PUBLIC");
      try (PostgresqlServer standby = primary.createStandby()) {
        try (var ended = openCheckout(primary.getUrl())) {
          primary.runSql("CREATE TABLE carts (id text)");
          commitSql(ended, "unwatched", "INSERT INTO carts VALUES ('lost')");
        }
        primary.crashServer();
        standby.startServer();
        standby.promoteServer();

        try (var successor = openCheckout(standby.getUrl())) {
          await().atMost(Duration.ofSeconds(3)).until(() -> !successor.alerts.isEmpty());
        }
      }
    }
  }

  private static void checkFailoverIsReportedOnce(PostgresqlServer server) {
    try (var successor = openCheckout(server.getUrl())) {
      await().atMost(TIMEOUT).until(() -> !successor.alerts.isEmpty());
      BranchAlert alert = successor.alerts.get(0);
      assertThat(alert.cause()).isInstanceOf(DatabaseFailoverException.class);
      await()
          .atMost(TIMEOUT)
          .until(() -> successor.admin.getStatus(alert.handle()).state() == State.COMMITTED);
    }
    try (var later = openCheckout(server.getUrl())) {
      await().during(Duration.ofMillis(1_500)).atMost(TIMEOUT).until(later.alerts::isEmpty);
    }
  }

  /** A managed service may withhold them. */
  @Test
  void commitsAndSettlesWithoutTheWalFunctions() throws SQLException {
    database.runSql("CREATE DATABASE managed OWNER " + PostgresqlServer.APPLICATION_ROLE);
    database.runSql("managed", "REVOKE ALL ON FUNCTION pg_walfile_name FROM PUBLIC");

    try (var instance = openCheckout(database.getUrl().replace("/postgres?", "/managed?"))) {
      instance.addHook(
          Step.DECIDED,
          original -> {
            throw new XAException(XAException.XAER_RMFAIL);
          });
      commitSql(instance, "managed", "CREATE TABLE carts AS SELECT 'cart' AS id");
      waitUntilSettled();
    }

    assertThat(database.runSql("managed", "SELECT id FROM carts")).containsExactly("cart");
  }

  @Test
  void looksUpAKeyOnlyUntilTheCommitTimeout() throws IOException {
    Map<String, String> properties =
        Map.of("bootstrap.servers", cluster.processes().getBootstrapServers());
    try (var instance =
        new JdbcCheckout(properties, Map.of("commit.timeout.ms", "500"), database.getUrl())) {
      Outcome outcome =
          await()
              .pollInSameThread()
              .atMost(TIMEOUT)
              .until(
                  () ->
                      instance.committer.commitWork(
                          "no-quorum",
                          connection -> {
                            cluster.processes().killCluster();
                            throw new SQLException("Injected");
                          }),
                  result -> ((Unknown) result).attemptCount() > 0);

      assertThat(((Unknown) outcome).detail()).contains("Injected", "commit.timeout.ms");
    } finally {
      cluster.processes().startCluster();
    }
  }

  @Test
  void rollsBackTheRowOfARejectedRecord() throws SQLException {
    checkout.admin.createTopic("small", 1, Map.of("max.message.bytes", "200"));

    Outcome outcome =
        checkout.committer.commitWork(
            "rejected",
            connection -> {
              JdbcCheckout.insertOrder(connection, "rejected");
              return List.of(new ProducerRecord<>("small", "x".repeat(1_000)));
            });

    assertThat(outcome)
        .isInstanceOfSatisfying(
            Unknown.class,
            unknown -> assertThat(unknown.reason()).isEqualTo(Unknown.Reason.REJECTED));
  }

  @Test
  void endsAReadOnlyBranchAtItsPrepare() throws SQLException {
    String servers = cluster.processes().getBootstrapServers();
    try (JdbcCheckout reader = new JdbcCheckout(servers, database.getUrl() + "&readOnly=true")) {
      List<Object> votes = new ArrayList<>();
      reader.addHook(
          Step.STATEMENTS_RUN,
          original -> {
            votes.add(original.call());
            return votes.get(0);
          });
      reader.addHook(Step.DECIDED, original -> fail("The branch has ended"));

      for (String key : List.of("read-only-1", "read-only-2")) {
        assertThat(reader.committer.commitWork(key, connection -> List.of()))
            .isInstanceOf(Committed.class);
      }
      assertThat(votes).containsExactly(XAResource.XA_RDONLY);
    }
  }

  @Test
  void acceptsThatAResolverHasSettledItsBranch() throws SQLException {
    checkout.addHook(
        Step.DECIDED,
        original -> {
          waitUntilSettled();
          throw new XAException(XAException.XAER_NOTA);
        });

    assertThat(checkout.placeOrder("overtaken")).isInstanceOf(Committed.class);
    assertThat(listRows("overtaken")).hasSize(1);
  }

  @Test
  void commitsNothingIfAResolverHasAbortedItsPausedAttempt() throws SQLException {
    checkout.addHook(
        Step.PREPARED,
        original -> {
          Object prepared = original.call();
          waitUntilSettled();
          return prepared;
        });

    assertThat(checkout.placeOrder("paused")).isInstanceOf(Unknown.class);
    assertThat(commitOrder("paused").duplicate()).isFalse();
  }

  @Test
  void settlesTheBranchesOfKilledApplications() throws Exception {
    List<JavaProcess> processes = new ArrayList<>();
    for (Step step : Step.values()) {
      processes.add(
          JavaProcess.startTestClass(
              directory,
              JdbcCheckout.class,
              cluster.processes().getBootstrapServers(),
              database.getUrl(),
              step.name(),
              "application-" + step));
    }
    for (JavaProcess process : processes) {
      process.waitForSuccess();
    }

    for (Step step : Step.values()) {
      assertThat(commitOrder("application-" + step).duplicate()).isEqualTo(step == Step.DECIDED);
    }
  }

  @ParameterizedTest
  @EnumSource
  void commitsOnceThroughADatabaseCrash(Step step) throws SQLException {
    commitOrder("before-database-" + step);
    checkout.addHook(
        step,
        original -> {
          database.crashServer();
          database.startServer();
          return original.call();
        });

    boolean isCommitted = step == Step.PREPARED || step == Step.DECIDED;
    if (isCommitted) {
      assertThat(checkout.placeOrder("database-" + step)).isInstanceOf(Committed.class);
    } else {
      assertThatThrownBy(() -> checkout.placeOrder("database-" + step))
          .isInstanceOf(SQLException.class);
    }

    assertThat(commitOrder("database-" + step).duplicate()).isEqualTo(isCommitted);
  }

  /** A committer with hooks opens a connection for each call, so this one has none. */
  @Test
  void commitsOnceThroughADatabaseCrashOnAReusedConnection() throws SQLException {
    try (var committer = checkout.openDirectCommitter(checkout.dataSource)) {
      Outcome first =
          committer.commitWork(
              "before-reuse", connection -> JdbcCheckout.insertOrder(connection, "before-reuse"));
      assertThat(first).isInstanceOf(Committed.class);

      assertThatThrownBy(
              () ->
                  committer.commitWork(
                      "reuse",
                      connection -> {
                        var records = JdbcCheckout.insertOrder(connection, "reuse");
                        assertDoesNotThrow(database::crashServer);
                        assertDoesNotThrow(database::startServer);
                        return records;
                      }))
          .isInstanceOf(SQLException.class);

      Outcome retried =
          committer.commitWork(
              "reuse", connection -> JdbcCheckout.insertOrder(connection, "reuse"));
      assertThat(retried)
          .isInstanceOfSatisfying(
              Committed.class, committed -> assertThat(committed.duplicate()).isFalse());
    }
  }

  /**
   * The client sends nothing until the branch is prepared, so the earlier steps are one case for
   * the cluster.
   */
  @ParameterizedTest
  @EnumSource(names = {"PREPARED", "DECIDED"})
  void commitsOnceThroughKilledLeaders(Step step) throws IOException {
    String orderId = "leaders-" + step;
    int shard = checkout.admin.lookupKey(orderId).shard();
    List<Integer> leaderIds =
        List.of(
            checkout.admin.describeCluster().shardLeaders().get(shard).nodeId(),
            checkout.admin.describeTopic(JdbcCheckout.TOPIC).partitions().get(0).leaderId());
    checkout.addHook(
        step,
        original -> {
          leaderIds.forEach(nodeId -> cluster.processes().getNode(nodeId).killProcess());
          return original.call();
        });

    commitOrder(orderId);

    cluster.processes().startCluster();
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void leavesABranchPreparedAndAlertsIfItsOutcomeIsLost() throws Exception {
    checkout.close();
    cluster.processes().stopCluster();
    runOnEachNode("create");
    cluster.processes().startCluster();
    String servers = cluster.processes().getBootstrapServers();
    JavaProcess.startTestClass(
            directory, JdbcCheckout.class, servers, database.getUrl(), Step.DECIDED.name(), "lost")
        .waitForSuccess();
    cluster.processes().killCluster();
    runOnEachNode("restore");
    cluster.processes().startCluster();

    checkout = new JdbcCheckout(servers, database.getUrl());
    await().atMost(TIMEOUT).until(() -> !checkout.alerts.isEmpty());

    var alert = checkout.alerts.remove(0);
    assertThat(alert.cause())
        .isInstanceOfSatisfying(
            VerdictException.class,
            cause -> assertThat(cause.getErrorCode()).isEqualTo(ErrorCode.OUTCOME_LOST));
    assertThat(listPreparedIds()).hasSize(FOREIGN_IDS.size() + 1);
    checkout.committer.forceOutcome(alert.handle(), /* isCommitted= */ false);
  }

  private void runOnEachNode(String backupCommand) throws IOException {
    for (int nodeId = 1; nodeId <= 6; nodeId++) {
      Path data = cluster.processes().getNode(nodeId).getDataDirectory();
      List<String> arguments =
          new ArrayList<>(
              List.of(
                  "backup",
                  backupCommand,
                  "--backup-dir=" + directory.resolve("backup"),
                  "--data-dir=" + data));
      if (backupCommand.equals("restore")) {
        Files.move(data, data.resolveSibling("lost-data"));
        arguments.add("--node-id=" + nodeId);
      }
      var result = TestCluster.runCommand(arguments.toArray(String[]::new));
      assertThat(result.exitCode()).as(result.error()).isZero();
    }
  }

  /** Omits the alert for the failover as a whole. */
  private static List<BranchAlert> listBranchAlerts(JdbcCheckout instance) {
    return instance.alerts.stream()
        .filter(alert -> !(alert.cause() instanceof DatabaseFailoverException))
        .toList();
  }

  private static JdbcCheckout openCheckout(String url) {
    return new JdbcCheckout(cluster.processes().getBootstrapServers(), url);
  }

  private static Committed commitSql(String key, String sql) throws SQLException {
    return commitSql(checkout, key, sql);
  }

  /** The first call fails on a connection to the former server. */
  private static Committed commitCartAfterAFailover(JdbcCheckout instance, String key) {
    return await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(SQLException.class)
        .until(() -> commitSql(instance, key, "INSERT INTO carts VALUES ('')"), Objects::nonNull);
  }

  /** Commits no record. */
  private static Committed commitSql(JdbcCheckout instance, String key, String sql)
      throws SQLException {
    return (Committed)
        instance.committer.commitWork(
            key,
            connection -> {
              runSql(connection, sql);
              return List.of();
            });
  }

  /** Returns the first value of the result, if there is one. */
  private static String runSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql) && statement.getResultSet().next()
          ? statement.getResultSet().getString(1)
          : "";
    }
  }

  private static String describeSession(Connection connection) throws SQLException {
    return runSql(
        connection,
        """
        SELECT concat(current_schema, current_setting('application_name'),
          current_setting('shop.tenant', true),
          (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()))
        """);
  }

  private static void settleAsSuperuser() throws SQLException {
    for (String id :
        database.runSql("SELECT gid FROM pg_prepared_xacts WHERE owner IN ('tenant', 'sibling')")) {
      database.runSql("COMMIT PREPARED '%s'".formatted(id));
    }
  }

  /** Retries as a checkout's caller does. */
  private static Committed commitOrder(String orderId) {
    return (Committed)
        await()
            .pollInSameThread()
            .atMost(TIMEOUT)
            .ignoreExceptionsInstanceOf(SQLException.class)
            .until(() -> checkout.placeOrder(orderId), Committed.class::isInstance);
  }

  private static void waitUntilSettled() {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(listPreparedIds()).containsExactlyInAnyOrderElementsOf(FOREIGN_IDS));
  }

  private static List<String> listPreparedIds() throws SQLException {
    return database.runSql("SELECT gid FROM pg_prepared_xacts");
  }

  private static List<String> listRows(String orderId) throws SQLException {
    return database.runSql("SELECT value FROM orders WHERE value LIKE '%s %%'".formatted(orderId));
  }

  private static List<String> readRecords() {
    return cluster
        .runClientCommand("consume", JdbcCheckout.TOPIC, "--from-beginning", "--exit-at-end")
        .output()
        .lines()
        .toList();
  }

  /** Returns the id that PostgreSQL's driver gives an XID. */
  private static String formatXid(int formatId, String globalId, String qualifier) {
    Base64.Encoder encoder = Base64.getEncoder();
    return "%d_%s_%s"
        .formatted(
            formatId,
            encoder.encodeToString(globalId.getBytes(US_ASCII)),
            encoder.encodeToString(qualifier.getBytes(US_ASCII)));
  }
}
