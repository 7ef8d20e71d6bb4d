package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.node.ServerProcess;
import io.verdict.server.node.Settings;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** The HTTP service of real processes without TLS. */
class HttpIT {
  private static final List<ProducerRecord<String, String>> ORDER =
      List.of(new ProducerRecord<>("orders", "key", "value"));

  private static TestCluster cluster;
  private static VerdictProducer<String, String> producer;
  private static HttpProbe controller;
  private static HttpProbe broker;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startCluster(1, 1, Map.of("http.allowed.hosts", "support.example"));
    controller = createProbe(cluster, 1);
    broker = createProbe(cluster, 2);
    assertThat(
            cluster
                .runClientCommand(
                    "topic create orders --partitions 1 --replication-factor 1".split(" "))
                .exitCode())
        .isZero();
    Map<String, Object> properties = cluster.createClientProperties();
    properties.put("transaction.timeout.ms", 300_000);
    properties.put("transactional.id", "stalled-service");
    producer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try {
      producer.close();
    } finally {
      cluster.close();
    }
  }

  @Test
  void readsWithoutDecidingAndResolvesForGood() throws Exception {
    Transaction transaction = openTransaction();
    assertThat(broker.getStatus(transaction.getHandle()).getField("outcome")).isEqualTo("OPEN");
    assertThat(broker.resolveOutcome("handle", transaction.getHandle()).getField("outcome"))
        .isEqualTo("ABORTED");
    assertThat(producer.commitTransaction(transaction)).isInstanceOf(Aborted.class);
    assertThat(controller.getStatus(transaction.getHandle()).getField("reason"))
        .isEqualTo("RESOLVED");
  }

  @Test
  void reportsKeysAsTheCommandLineDoes() throws Exception {
    String key = "order/1 +ü;&=%";
    assertThat(broker.lookupKey(key).getField("outcome")).isEqualTo("NOT_FOUND");
    Committed committed = (Committed) producer.commitRecords(key, ORDER);
    ObjectMapper json = new ObjectMapper();
    assertThat(json.readTree(broker.lookupKey(key).body()))
        .isEqualTo(
            json.readTree(
                cluster.runClientCommand("txn", "lookup", "--key", key, "--json").output()));
    assertThat(broker.resolveOutcome("key", key).getField("handle"))
        .isEqualTo(committed.handle().toString());
    assertThat(broker.resolveOutcome("handle", committed.handle()).getField("outcome"))
        .isEqualTo("COMMITTED");
    assertThat(broker.resolveOutcome("key", "cancelled").getField("outcome")).isEqualTo("CLOSED");
    assertThat(producer.commitRecords("cancelled", ORDER)).isInstanceOf(Aborted.class);
  }

  @Test
  void namesABlockerWithoutATransactionalIdByItsClientId() {
    Map<String, Object> properties = cluster.createClientProperties();
    properties.put("transaction.timeout.ms", 300_000);
    properties.put("client.id", "cart-service");
    try (var named =
        VerdictProducer.open(properties, new StringSerializer(), new StringSerializer())) {
      Transaction transaction = named.beginTransaction();
      named.sendRecord(transaction, ORDER.get(0));
      named.flushTransaction(transaction);

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(broker.getPath("/v1/cluster").body())
                      .containsPattern("client.id .?cart-service.? of User:ANONYMOUS"));
      named.abortTransaction(transaction);
    }
  }

  @Test
  void boundsTheRecordsOfALargeCommitAndShowsAllPositions() throws Exception {
    cluster.runClientCommand("topic create large --partitions 8 --replication-factor 1".split(" "));
    List<ProducerRecord<String, String>> records =
        IntStream.range(0, 8)
            .mapToObj(index -> new ProducerRecord<>("large", index, "key", "x".repeat(900_000)))
            .toList();
    await().until(() -> producer.commitRecords("large", records) instanceof Committed);

    JsonNode report =
        new ObjectMapper()
            .readTree(broker.getPath("/v1/transaction?key=large&records=true").body());

    assertThat(report.path("positions").size()).isEqualTo(8);
    assertThat(report.path("records").size()).isEqualTo(3);
    assertThat(report.path("notes").toString()).contains("The records beyond the first");
  }

  @Test
  void explainsACommitAsTheCommandLineDoes() throws Exception {
    Instant startTime = Instant.now().minusSeconds(1);
    Committed committed = (Committed) producer.commitRecords("explained", ORDER);
    ObjectMapper json = new ObjectMapper();

    JsonNode report =
        json.readTree(broker.getPath("/v1/transaction?key=explained&records=true").body());

    assertThat(Instant.parse(report.path("commit_time").asText()))
        .isBetween(startTime, Instant.now());
    assertThat(report.path("owner").asText()).isEqualTo("User:ANONYMOUS");
    assertThat(report.path("transactional_id").asText()).isEqualTo("stalled-service");
    assertThat(report.at("/positions/0/offset").asLong())
        .isEqualTo(committed.positions().get(0).offset());
    assertThat(report.at("/records/0/value").asText()).isEqualTo("value");
    assertThat(
            json.readTree(
                cluster.runClientCommand("txn", "show", "--key=explained", "--json").output()))
        .isEqualTo(json.readTree(broker.getPath("/v1/transaction?key=explained").body()));
    assertThat(broker.getPath("/v1/transaction?handle=" + committed.handle()).body())
        .contains(report.path("positions").toString());
    assertThat(broker.getPath("/v1/transaction?key=unused").getField("outcome"))
        .isEqualTo("NOT_FOUND");
    for (String query : List.of("", "key=a&handle=b", "key=a&records=yes")) {
      assertThat(broker.getPath("/v1/transaction?" + query).statusCode()).isEqualTo(400);
    }
  }

  @Test
  @EnabledIfEnvironmentVariable(named = MonitoringTools.DIRECTORY_VARIABLE, matches = ".+")
  void showsAnOutageInChromium() throws Exception {
    try (TestCluster failing = TestCluster.startCluster(1, 2)) {
      failing.runClientCommand(
          "topic create orders --partitions 2 --replication-factor 1".split(" "));
      try (var refusing =
          VerdictProducer.open(
              failing.createClientProperties(), new StringSerializer(), new StringSerializer())) {
        HttpProbe survivor = createProbe(failing, 2);
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> survivor.getPath("/v1/cluster").statusCode() == 200);
        failing.processes().getNode(1).killProcess();
        failing.processes().getNode(3).killProcess();
        Process browser = MonitoringTools.startBrowser("outage", survivor.url());
        try {
          for (int index = 0; !browser.waitFor(100, TimeUnit.MILLISECONDS); index++) {
            refusing.commitRecords("refused-" + index, ORDER);
          }
          MonitoringTools.checkSuccess(browser);
        } finally {
          browser.destroy();
        }
      }
    }
  }

  @Test
  void answersForPastedTextOrNamesItsAmbiguity() throws Exception {
    String key = "txn2027-550e8400-e29b-41d4-a716-446655440000";
    String handle = ((Committed) producer.commitRecords(key, ORDER)).handle().toString();
    for (String query : List.of(key, key + " ", "\"" + handle + "\",")) {
      assertThat(broker.findOutcome(query).getField("outcome")).as(query).isEqualTo("COMMITTED");
    }
    assertThat(broker.findOutcome("“" + key + "”").getField("message"))
        .contains("similar key [" + key + "]");
    for (String query : List.of(handle.substring(1), "T" + handle.substring(1), handle + "A")) {
      assertThat(broker.findOutcome(query).getField("message")).contains("damaged handle");
      assertThat(cluster.runClientCommand("txn", "lookup", "--key", query).error())
          .contains("resembles a handle");
    }
    assertThat(cluster.runClientCommand("txn", "status", "'" + handle + "'").exitCode()).isZero();
    for (String command : List.of("lookup", "resolve")) {
      assertThat(cluster.runClientCommand("txn", command, "--key", key + " ").error())
          .contains("is another key than [" + key + "]");
    }
    assertThat(
            cluster
                .runClientCommand("txn", "commit", "--key", key + " ", "--record=orders::v")
                .exitCode())
        .isEqualTo(2);

    assertThat(cluster.runClientCommand("txn", "resolve", "--exact", "--key", key + " ").output())
        .contains("CLOSED");
    assertThat(broker.findOutcome(key + " ").getField("message"))
        .isEqualTo("Two keys match: [%s] is COMMITTED, and [%s ] is CLOSED", key, key);
  }

  @Test
  void searchAnswersOnlyForTheEnteredKey() throws Exception {
    producer.commitRecords("Widget Co", ORDER);
    assertThat(broker.findOutcome("Widget Co. ").getField("message"))
        .contains("[Widget Co.] is not stored", "similar key [Widget Co]");

    broker.resolveOutcome("key", "Widget Co.");
    for (String query : List.of("Widget Co.", " Widget Co.")) {
      assertThat(broker.findOutcome(query).getField("outcome")).as(query).isEqualTo("CLOSED");
    }
    for (String key : List.of("ACME Inc.", "\"quoted\"", "a\u200Db")) {
      producer.commitRecords(key, ORDER);
      HttpProbe.Reply reply = broker.findOutcome(key + " ");
      assertThat(reply.getField("outcome")).as(key).isEqualTo("COMMITTED");
      assertThat(reply.getField("key")).isEqualTo(key);
      assertThat(reply.getField("note")).contains("without the surrounding whitespace");
    }
  }

  @Test
  void rejectsInvalidAndCrossSiteRequestsWithoutEffect() throws Exception {
    String body = "{\"key\": \"intact\"}";
    assertThat(controller.getPath("/v1/resolve?key=intact").statusCode()).isEqualTo(405);
    assertThat(controller.postResolve("text/plain", body).statusCode()).isEqualTo(415);
    assertThat(
            controller
                .withHeader("Origin", "http://other.example")
                .resolveOutcome("key", "intact")
                .statusCode())
        .isEqualTo(403);
    for (String invalid :
        List.of(
            "",
            "[1]",
            "{\"key\": 1}",
            "{\"key\": \"\"}",
            body + "x",
            "{\"key\": \"a\", \"key\": \"intact\"}",
            "{\"handle\": \"txn1-x\"}")) {
      assertThat(controller.postResolve("application/json", invalid).statusCode())
          .as(invalid)
          .isEqualTo(400);
    }
    TransactionHandle foreign =
        new TransactionHandle(new UUID(1, 2), new TransactionId(1, 0, 0, 0));
    assertThat(controller.resolveOutcome("handle", foreign).getField("message"))
        .contains("belongs to cluster");
    assertThat(readStatusLine("POST /v1/resolve", "localhost\r\nContent-Length: 9000"))
        .contains("413");
    assertThat(readStatusLine("GET /" + "x".repeat(5_000), "localhost")).contains("414");
    assertThat(readStatusLine("GET /v1/lookup?key=ü", "localhost")).contains("400");
    assertThat(readStatusLine("GET /v1/lookup?key=a", "other.example")).contains("403");
    assertThat(readStatusLine("GET /v1/lookup?key=a", "Support.example:80")).contains("200");
    assertThat(controller.lookupKey("intact").getField("outcome")).isEqualTo("NOT_FOUND");
  }

  @Test
  void servesHeadAndNamesTheAllowedMethods() throws Exception {
    await().until(() -> exchangeRequest("HEAD /ready", "localhost").startsWith("HTTP/1.1 200"));
    assertThat(exchangeRequest("HEAD /ready", "localhost")).endsWith("\r\n\r\n");
    assertThat(exchangeRequest("POST /ready", "localhost")).contains("405", "Allow: GET, HEAD");
    assertThat(exchangeRequest("GET /v1/commit", "localhost"))
        .contains("405", "Allow: POST")
        .doesNotContain("malformed");
    assertThat(readStatusLine("POST /v1/commit/", "localhost")).contains("404");
  }

  @Test
  void commitsOncePerIdempotencyKeyHeader() throws Exception {
    String records = "\"records\": [{\"topic\": \"orders\", \"value\": \"paid\"}]}";
    HttpProbe keyed = broker.withHeader("Idempotency-Key", "\"in-header\"");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> keyed.postCommit("{" + records).statusCode() == 200);

    assertThat(broker.postCommit("{\"key\": \"in-header\", " + records).getField("duplicate"))
        .isEqualTo("true");
    HttpProbe.Reply conflict = keyed.postCommit("{\"key\": \"in-body\", " + records);
    assertThat(conflict.statusCode()).isEqualTo(202);
    assertThat(conflict.getField("reason")).isEqualTo("INVALID_REQUEST");
    assertThat(broker.lookupKey("in-body").getField("outcome")).isEqualTo("NOT_FOUND");
  }

  /** Replacing the invalid byte would name another key, and report this one as closed. */
  @Test
  void rejectsAKeyThatIsNotUtf8() throws Exception {
    assertThat(producer.commitRecords("café", ORDER)).isInstanceOf(Committed.class);
    byte[] body = "{\"key\": \"café\"}".getBytes(StandardCharsets.ISO_8859_1);

    assertThat(controller.postResolve("application/json", body).statusCode()).isEqualTo(400);
    assertThat(controller.getPath("/v1/lookup?key=caf%E9").statusCode()).isEqualTo(400);
    assertThat(controller.lookupKey("café").getField("outcome")).isEqualTo("COMMITTED");
  }

  @Test
  void countsOutcomesAndOpenTransactions() throws Exception {
    Map<String, Double> before = readMetrics(controller);
    Transaction transaction = openTransaction();
    assertThat(producer.commitRecords("counted", ORDER)).isInstanceOf(Committed.class);
    await()
        .untilAsserted(
            () -> {
              Map<String, Double> metrics = readMetrics(broker);
              assertThat(metrics.get("verdict_oldest_open_transaction_seconds")).isPositive();
              assertThat(metrics).containsEntry("verdict_last_stable_offset_lag_records", 2.0);
              assertThat(metrics.get("verdict_writes_total")).isGreaterThanOrEqualTo(2);
              assertThat(metrics.get("verdict_fsync_seconds_count")).isPositive();
            });
    controller.resolveOutcome("handle", transaction.getHandle());
    producer.abortTransaction(transaction);
    Map<String, Double> after = readMetrics(controller);
    for (String name :
        List.of(
            "verdict_commits_total",
            "verdict_commit_latency_seconds_count",
            "verdict_aborts_total{reason=\"RESOLVED\"}")) {
      assertThat(after.get(name)).as(name).isEqualTo(Objects.requireNonNull(before.get(name)) + 1);
    }
    await()
        .untilAsserted(
            () ->
                assertThat(readMetrics(broker))
                    .containsEntry("verdict_last_stable_offset_lag_records", 0.0));
  }

  @Test
  void exportsEveryMetricThatTheAlertsAndTheManualName() throws Exception {
    String text =
        Files.readString(Path.of("../config/alerts.yml"))
            + Files.readString(Path.of("../docs/monitoring.md"));
    assertThat(controller.getPath("/metrics").body())
        .contains(
            Pattern.compile("verdict_\\w+")
                .matcher(text)
                .results()
                .map(match -> match.group())
                .toList());
  }

  @Test
  void staysHealthyButGivesNoOutcomeWithoutQuorum() throws Exception {
    try (TestCluster controllers = TestCluster.startCluster(2, 0)) {
      HttpProbe survivor = createProbe(controllers, 1);
      await().until(() -> survivor.getPath("/ready").statusCode() == 200);
      controllers.processes().getNode(2).killProcess();
      HttpProbe.Reply reply = survivor.resolveOutcome("key", "undecided");
      assertThat(reply.statusCode()).isEqualTo(503);
      assertThat(reply.body()).doesNotContain("outcome");
      assertThat(survivor.getPath("/ready").statusCode()).isEqualTo(503);
      assertThat(survivor.getPath("/health").statusCode()).isEqualTo(200);
      assertThat(readMetrics(survivor))
          .containsEntry("verdict_controller_groups_without_quorum", 6.0);
    }
  }

  @Test
  void refusesAnExposedListenerWithoutAuthentication(@TempDir Path directory) {
    Settings settings =
        new Settings(
            Map.of(
                "node.id",
                "1",
                "process.roles",
                "controller",
                "controllers",
                "1@127.0.0.1:9092",
                "data.dir",
                "data",
                "http.listener",
                "0.0.0.0:8080"),
            Map.of());
    assertThatThrownBy(() -> new ServerProcess(settings, directory))
        .hasMessageContaining("http.listener=0.0.0.0:8080 is not a loopback address");
  }

  @Test
  @EnabledIfEnvironmentVariable(named = MonitoringTools.DIRECTORY_VARIABLE, matches = ".+")
  void passesPromtool(@TempDir Path directory) throws Exception {
    Path metrics =
        Files.writeString(directory.resolve("metrics"), controller.getPath("/metrics").body());
    Process promtool =
        new ProcessBuilder("promtool", "check", "metrics")
            .redirectInput(metrics.toFile())
            .redirectErrorStream(true)
            .start();
    MonitoringTools.checkSuccess(promtool);
  }

  @Test
  @EnabledIfEnvironmentVariable(named = MonitoringTools.DIRECTORY_VARIABLE, matches = ".+")
  void showsTheStatusPageInChromium() throws Exception {
    String key = "<img src=x onerror=alert(1)>";
    assertThat(producer.commitRecords(key, ORDER)).isInstanceOf(Committed.class);
    Transaction transaction = openTransaction();
    Process browser =
        MonitoringTools.startBrowser(
            "incident",
            broker.url(),
            transaction.getHandle().toString(),
            key,
            Long.toString(cluster.processes().getNode(2).findProcess().orElseThrow().pid()));
    try {
      for (int index = 0; !browser.waitFor(100, TimeUnit.MILLISECONDS); index++) {
        // The scenario pauses the only broker, so a call may have to be repeated.
        String loadKey = "load-" + index;
        await()
            .atMost(Duration.ofMinutes(1))
            .pollDelay(Duration.ZERO)
            .until(() -> producer.commitRecords(loadKey, ORDER) instanceof Committed);
      }
      MonitoringTools.checkSuccess(browser);
    } finally {
      browser.destroy();
      controller.resolveOutcome("handle", transaction.getHandle());
      producer.abortTransaction(transaction);
    }
  }

  private static HttpProbe createProbe(TestCluster target, int nodeId) throws IOException {
    return new HttpProbe(
        HttpClient.newHttpClient(),
        Objects.requireNonNull(target.processes().getNode(nodeId).readHttpUrl()),
        List.of());
  }

  private static Transaction openTransaction() {
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, ORDER.get(0));
    producer.flushTransaction(transaction);
    return transaction;
  }

  private static Map<String, Double> readMetrics(HttpProbe node) throws Exception {
    return node.getPath("/metrics")
        .body()
        .lines()
        .filter(line -> !line.startsWith("#"))
        .map(line -> Splitter.on(' ').splitToList(line))
        .collect(
            Collectors.toMap(fields -> fields.get(0), fields -> Double.valueOf(fields.get(1))));
  }

  /** Sends the broker a request that the JDK's client would refuse to send. */
  private static String readStatusLine(String requestLine, String hostAndHeaders)
      throws IOException {
    return exchangeRequest(requestLine, hostAndHeaders).lines().findFirst().orElseThrow();
  }

  private static String exchangeRequest(String requestLine, String hostAndHeaders)
      throws IOException {
    Address address = Objects.requireNonNull(cluster.processes().getNode(2).readHttpListener());
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket
          .getOutputStream()
          .write(
              (requestLine
                      + " HTTP/1.1\r\nConnection: close\r\nHost: "
                      + hostAndHeaders
                      + "\r\n\r\n")
                  .getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  @Test
  void leavesFileDescriptorsForFilesAndNativeClients() throws Exception {
    int descriptorLimit = 1_024;
    int basePort = FreePorts.reserveRange(LocalCluster.Layout.getPortCount(1, 0));
    List<Socket> sockets = new ArrayList<>();
    try (TestCluster limited =
        TestCluster.createCluster(1, 0, basePort, Map.of("event.loop.count", "1"))) {
      LocalNode node = limited.processes().getNode(1);
      Process process = startWithDescriptorLimit(node, descriptorLimit);
      try {
        await().atMost(Duration.ofMinutes(2)).until(() -> isHealthy(limited));
        Address listener = Objects.requireNonNull(node.readHttpListener());
        await().ignoreExceptions().until(() -> openServedSocket(listener, sockets));
        int servedCount = 1;
        while (servedCount < descriptorLimit && openServedSocket(listener, sockets)) {
          servedCount++;
        }
        long openCount = sockets.stream().filter(HttpIT::isOpen).count();

        // The node's connections to itself count too.
        assertThat((int) openCount).isBetween(descriptorLimit / 2, descriptorLimit * 13 / 16);
        // An idle connection gives way to a probe, long before its timeout of 30 s.
        await().atMost(Duration.ofSeconds(10)).until(() -> openServedSocket(listener, sockets));
        await().atMost(Duration.ofMinutes(2)).until(() -> isHealthy(limited));
      } finally {
        process.destroyForcibly().waitFor();
        for (Socket socket : sockets) {
          socket.close();
        }
      }
    }
  }

  private static Process startWithDescriptorLimit(LocalNode node, int descriptorLimit)
      throws IOException {
    return new ProcessBuilder(
            "sh",
            "-c",
            "ulimit -n " + descriptorLimit + " && exec \"$@\"",
            "sh",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + node.directory().resolve(LocalNode.JVM_OPTIONS_FILE),
            "-cp",
            System.getProperty("java.class.path"),
            Verdict.class.getName(),
            "server",
            "--config",
            node.directory().resolve(LocalNode.CONFIG_FILE).toString())
        .redirectErrorStream(true)
        .redirectOutput(node.getLogFile().toFile())
        .start();
  }

  private static boolean isHealthy(TestCluster target) {
    return target.runClientCommand("health").exitCode() == ExitCode.SUCCESS;
  }

  /** Adds a connection to {@code sockets}, and returns whether the node answers a request on it. */
  private static boolean openServedSocket(Address listener, List<Socket> sockets)
      throws IOException {
    Socket socket = new Socket(listener.host(), listener.port());
    sockets.add(socket);
    socket.setSoTimeout(20_000);
    try {
      socket
          .getOutputStream()
          .write(
              "GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      return socket.getInputStream().read() >= 0;
    } catch (SocketException | SocketTimeoutException refused) {
      return false;
    }
  }

  private static boolean isOpen(Socket socket) {
    try {
      socket.setSoTimeout(1);
      socket.getInputStream().readAllBytes();
      return false;
    } catch (IOException exception) {
      return exception instanceof SocketTimeoutException;
    }
  }
}
