package io.verdict.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;

import io.verdict.cli.JdbcCheckout.Step;
import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.MockVerdictProducer;
import io.verdict.client.Outcome;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictException;
import io.verdict.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.apache.kafka.clients.producer.ProducerRecord;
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
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    String otherHandle = new MockVerdictProducer<>().beginTransaction().getHandle().toString();
    FOREIGN_IDS.addAll(
        List.of(
            "another-manager",
            formatXid(1, "global", "branch"),
            formatXid(0x56524454, "global", "branch"),
            formatXid(0x56524454, otherHandle.substring(5), otherHandle.substring(0, 5))));
    for (String id : FOREIGN_IDS) {
      database.runSql("BEGIN; PREPARE TRANSACTION '%s'".formatted(id));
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
  @ValueSource(booleans = {false, true})
  void commitsNothingAfterAFailedStatementThatTheApplicationIgnores(boolean closesConnection) {
    assertThatThrownBy(
            () ->
                checkout.committer.commitWork(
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
