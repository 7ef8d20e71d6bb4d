package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.verdict.client.CommitDescriber;
import io.verdict.client.CommitDetails;
import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Authentication and authorization of the HTTP service, against real processes. */
class HttpSecurityIT {
  private static SecureCluster secure;
  private static HttpProbe anonymous;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    secure = SecureCluster.startCluster(directory, 1, 1);
    secure.runAdminCommand("topic create orders --partitions 1 --replication-factor 1");
    anonymous = createProbe(null);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try {
      assertThat(secure.cluster().processes().getNode(1).getLogFile())
          .content()
          .doesNotContain(SecureCluster.USER_PASSWORD, "wrong-password");
    } finally {
      secure.close();
    }
  }

  @Test
  void authenticatesEverythingButTheProbes() throws Exception {
    assertThat(anonymous.getPath("/health").statusCode()).isEqualTo(200);
    assertThat(anonymous.getPath("/ready").statusCode()).isEqualTo(200);
    HttpProbe monitor = createUser("monitor", "--operation describe --cluster");
    List<HttpProbe> rejected =
        List.of(
            anonymous,
            anonymous.withPassword("monitor", "wrong-password"),
            anonymous.withPassword("monitor", ""),
            anonymous.withPassword("nobody", "wrong-password"),
            anonymous.withHeader("Authorization", "Basic !"),
            createUser("node"));
    for (String path : List.of("/", "/metrics", "/v1/cluster", "/v1/lookup?key=a")) {
      for (HttpProbe probe : rejected) {
        assertThat(probe.getPath(path).statusCode())
            .as("%s with %s", path, probe.headers())
            .isEqualTo(401);
      }
    }
    for (String path : List.of("/metrics", "/v1/cluster")) {
      assertThat(monitor.getPath(path).statusCode()).isEqualTo(200);
      assertThat(createProbe("admin").getPath(path).statusCode()).isEqualTo(200);
      assertThat(createProbe("reader").getPath(path).statusCode()).isEqualTo(403);
    }
  }

  @Test
  void namesOnlyTheBlockedTopicsThatTheRequesterMayDescribe() throws Exception {
    secure.runAdminCommand("topic create payroll --partitions 1 --replication-factor 1");
    HttpProbe monitor =
        createUser("orders-monitor", "--operation describe --cluster --topic orders");
    Map<String, Object> properties = secure.createCertificateProperties("admin");
    properties.put("transaction.timeout.ms", "300000");
    try (VerdictProducer<String, String> producer =
        VerdictProducer.open(properties, new StringSerializer(), new StringSerializer())) {
      Transaction transaction = producer.beginTransaction();
      producer.sendRecord(transaction, new ProducerRecord<>("orders", "value"));
      producer.sendRecord(transaction, new ProducerRecord<>("payroll", "value"));
      producer.flushTransaction(transaction);
      HttpProbe admin = createProbe("admin");
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> assertThat(admin.getPath("/v1/cluster").body()).contains("orders", "payroll"));

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(monitor.getPath("/v1/cluster").body())
                      .contains("orders", "\"partition_count\":2,\"first_records\"")
                      .doesNotContain("payroll"));
    }
  }

  @Test
  void showsOnlyThePositionsAndRecordsThatTheRequesterMaySee() throws Exception {
    List<String> topics = List.of("shown-readable", "shown-visible", "shown-hidden");
    for (String topic : topics) {
      secure.runAdminCommand("topic create " + topic + " --partitions 1 --replication-factor 1");
    }
    Map<String, Object> properties =
        secure.createUser(
            "explainer",
            "--operation describe --cluster --key shown --topic shown-visible",
            "--operation read --topic shown-readable");
    Committed committed;
    try (VerdictProducer<String, String> producer =
        VerdictProducer.open(
            secure.createCertificateProperties("admin"),
            new StringSerializer(),
            new StringSerializer())) {
      List<ProducerRecord<String, String>> records =
          topics.stream()
              .map(topic -> new ProducerRecord<String, String>(topic, "value of " + topic))
              .toList();
      committed =
          (Committed)
              await()
                  .atMost(Duration.ofMinutes(1))
                  .until(
                      () -> producer.commitRecords("shown", records), Committed.class::isInstance);
    }
    HttpProbe explainer = anonymous.withPassword("explainer", SecureCluster.USER_PASSWORD);
    String path = "/v1/transaction?records=true&key=shown";

    try (VerdictAdmin admin = VerdictAdmin.open(properties)) {
      CommitDetails details =
          new CommitDescriber(
                  admin,
                  committed.handle(),
                  true,
                  (operation, topic) -> CompletableFuture.completedFuture(true))
              .describeCommit(admin.lookupKey("shown").logIndex(), null)
              .join();
      for (String report : List.of(details.toString(), explainer.getPath(path).body())) {
        assertThat(report)
            .contains(
                "value of shown-readable",
                "may not read the records of shown-visible-0",
                "1 partitions")
            .doesNotContain("value of shown-visible", "shown-hidden");
      }
    }
    assertThat(explainer.getPath("/v1/transaction?handle=" + committed.handle()).statusCode())
        .isEqualTo(403);
    assertThat(
            createUser("key-only", "--operation describe --key shown").getPath(path).statusCode())
        .isEqualTo(403);
  }

  @Test
  void separatesResolvingFromReadingKeys() throws Exception {
    HttpProbe reader = createUser("key-reader", "--operation describe --key order- --prefix");
    HttpProbe resolver = createUser("key-resolver", "--operation resolve --key order- --prefix");
    assertThat(reader.lookupKey("refund-1").statusCode()).isEqualTo(403);
    assertThat(reader.resolveOutcome("key", "order-1").statusCode()).isEqualTo(403);
    assertThat(reader.lookupKey("order-1").getField("outcome")).isEqualTo("NOT_FOUND");
    assertThat(resolver.resolveOutcome("key", "refund-1").statusCode()).isEqualTo(403);
    assertThat(resolver.resolveOutcome("key", "order-1").getField("outcome")).isEqualTo("CLOSED");
  }

  @Test
  void authorizesATransactionByItsOwner() throws Exception {
    Map<String, Object> properties =
        secure.createUser("checkout", "--operation write --topic orders");
    HttpProbe owner = anonymous.withPassword("checkout", SecureCluster.USER_PASSWORD);
    HttpProbe reader =
        createUser("support", "--operation describe --transactions-of User:checkout");
    HttpProbe resolver =
        createUser("operator", "--operation resolve --transactions-of User:checkout");
    HttpProbe other = createUser("other", "--operation resolve --transactions-of User:billing");
    TransactionHandle handle;
    try (VerdictProducer<String, String> producer =
        VerdictProducer.open(properties, new StringSerializer(), new StringSerializer())) {
      Transaction transaction = producer.beginTransaction();
      handle = transaction.getHandle();
      producer.sendRecord(transaction, new ProducerRecord<>("orders", "value"));
      assertThat(other.getStatus(handle).statusCode()).isEqualTo(403);
      assertThat(other.resolveOutcome("handle", handle).statusCode()).isEqualTo(403);
      assertThat(reader.resolveOutcome("handle", handle).statusCode()).isEqualTo(403);
      assertThat(reader.getStatus(handle).getField("outcome")).isEqualTo("OPEN");
      assertThat(owner.getStatus(handle).getField("outcome")).isEqualTo("OPEN");
      assertThat(resolver.resolveOutcome("handle", handle).getField("outcome"))
          .isEqualTo("ABORTED");
    }
    // The producer's epoch has ended.
    assertThat(reader.getStatus(handle).getField("outcome")).isEqualTo("ABORTED");
    assertThat(other.getStatus(handle).statusCode()).isEqualTo(403);
    TransactionHandle unissued =
        new TransactionHandle(handle.clusterId(), new TransactionId(1L << 40, 0, 0, 0));
    assertThat(reader.getStatus(unissued).getField("error")).isEqualTo("OUTCOME_LOST");
  }

  @Test
  @EnabledIfEnvironmentVariable(named = MonitoringTools.DIRECTORY_VARIABLE, matches = ".+")
  void signsInOverTlsInChromium() throws Exception {
    createUser("viewer", "--operation describe --cluster");
    MonitoringTools.checkSuccess(
        MonitoringTools.startBrowser(
            "signIn", anonymous.url(), "viewer", SecureCluster.USER_PASSWORD));
  }

  @Test
  void authorizesACommitWithoutReportingAFailure() throws Exception {
    String record = "'topic': 'orders', 'value': 'paid'";
    HttpProbe shop =
        createUser(
            "shop", "--operation write --topic orders", "--operation write --key shop- --prefix");
    HttpProbe withoutTopic = createUser("no-topic", "--operation write --key shop- --prefix");
    assertThat(shop.commitRecord("other-1", record).getField("reason")).isEqualTo("NOT_AUTHORIZED");
    assertThat(withoutTopic.commitRecord("shop-2", record).getField("reason"))
        .isEqualTo("NOT_AUTHORIZED");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> shop.commitRecord("shop-1", record).statusCode() == 200);
    assertThat(
            anonymous
                .withPassword("shop", "wrong-password")
                .commitRecord("shop-3", record)
                .getField("reason"))
        .isEqualTo("NOT_AUTHENTICATED");

    secure.runAdminCommand("user delete shop");
    await()
        .untilAsserted(
            () -> {
              HttpProbe.Reply reply = shop.commitRecord("shop-1", record);
              assertThat(reply.statusCode()).isEqualTo(202);
              assertThat(reply.body()).contains("UNKNOWN", "NOT_AUTHENTICATED");
            });
    for (String key : List.of("other-1", "shop-2", "shop-3")) {
      assertThat(createProbe("admin").lookupKey(key).getField("outcome")).isEqualTo("NOT_FOUND");
    }
  }

  private static HttpProbe createUser(String name, String... aclOptions) throws IOException {
    secure.createUser(name, aclOptions);
    return anonymous.withPassword(name, SecureCluster.USER_PASSWORD);
  }

  private static HttpProbe createProbe(@Nullable String certificateName) throws Exception {
    char[] password = SecureCluster.STORE_PASSWORD.toCharArray();
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(KeyStore.getInstance(secure.directory().resolve("trust.p12").toFile(), password));
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(
        certificateName == null
            ? null
            : KeyStore.getInstance(
                secure.directory().resolve(certificateName + ".p12").toFile(), password),
        password);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return new HttpProbe(
        HttpClient.newBuilder().sslContext(context).build(),
        Objects.requireNonNull(secure.cluster().processes().getNode(1).readHttpUrl()),
        List.of());
  }
}
