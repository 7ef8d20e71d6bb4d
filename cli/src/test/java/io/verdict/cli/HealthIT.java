package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.verdict.cli.TestCluster.CommandResult;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * {@code verdict health}, the metrics and the log name each fault. Nodes 1 to 3 are controllers.
 */
class HealthIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static FaultFixture fixture;
  private static TestCluster cluster;
  private static HttpProbe controller;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = FaultFixture.startCluster(3, Map.of());
    cluster = fixture.cluster();
    controller =
        new HttpProbe(
            HttpClient.newHttpClient(), cluster.processes().getNode(1).readHttpUrl(), List.of());
    assertThat(cluster.runClientCommand("topic", "create", "orders", "--partitions=6").exitCode())
        .isZero();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }

  @BeforeEach
  void waitUntilHealthy() throws IOException {
    cluster.runClientCommand("fault", "clear");
    cluster.processes().startCluster();
    CommandResult health = cluster.runClientCommand("health", "--wait=180");
    assertThat(health.exitCode()).as(health.output()).isZero();
  }

  @Test
  void namesASlowBrokerAndASlowController() {
    fixture.injectFault("delay target=2,5 min=200ms max=200ms");
    waitForReport(
        "Degraded.",
        describeNode(2) + " is impaired (slow",
        describeNode(5) + " is impaired (slow");
    waitForMetric("verdict_problem{kind=\"NODE_IMPAIRED\",node=\"5\",peer=\"\"} 1.0");
  }

  @Test
  void namesAFailedLink() {
    fixture.injectFault("partition target=4 from=2");
    waitForReport("Degraded.", "The link between nodes 2 and 4 has failed.");
    waitForMetric("verdict_problem{kind=\"LINK_FAILED\",node=\"2\",peer=\"4\"} 1.0");
  }

  @Test
  void namesABrokerThatOnlyClientsReach() {
    fixture.injectFault("partition target=6 from=1,2,3,4,5");
    waitForReport("Degraded.", describeNode(6) + " answers, but the controllers do not hear it.");
  }

  @Test
  void namesFullDisks() {
    fixture.injectFault("disk-full target=2");
    waitForReport("Degraded.", describeNode(2) + " has a full disk.");
    fixture.injectFault("disk-full target=3");
    waitForReport("Outage.", "the disks of controllers [2, 3] are full");
  }

  /** The metadata cannot record the brokers' failure, since it has lost its own quorum first. */
  @Test
  void reportsAnOutageWithItsMissingControllersAndOfflinePartitions() throws IOException {
    for (int nodeId = 2; nodeId <= 5; nodeId++) {
      cluster.processes().getNode(nodeId).killProcess();
    }
    waitForReport(
        "Outage.",
        "No transaction can commit",
        "Of 3 controllers, [2, 3] do not answer.",
        "6 of 6 partitions have no leader");
    waitForMetric("verdict_offline_partitions 6.0");
    cluster.processes().startCluster();
  }

  @Test
  void namesTheOwnerOfABlockingTransaction() {
    Map<String, Object> properties = cluster.createClientProperties();
    properties.put("transactional.id", "billing-7");
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      assertThat(producer.send(new ProducerRecord<>("orders", "value"))).succeedsWithin(TIMEOUT);
      String expected = "transactional.id [billing-7] of User:ANONYMOUS has held back readers";
      waitForReport("Healthy.", expected);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(cluster.processes().getNode(1).getLogFile())
                      .content()
                      .contains(expected));
      producer.abortTransaction();
    }
  }

  private static String describeNode(int nodeId) {
    return "Node " + nodeId + " at " + cluster.processes().getNode(nodeId).config().listener();
  }

  private static void waitForReport(String... expectedTexts) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(cluster.runClientCommand("health").output()).contains(expectedTexts));
  }

  private static void waitForMetric(String expectedLine) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        controller
                            .getPath("/metrics")
                            .body()
                            .lines()
                            .filter(line -> !line.contains("_bucket")))
                    .contains(expectedLine));
  }
}
