package io.verdict.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code /ready} of broker 2, whose controller is node 1. */
class ReadinessIT {
  private TestCluster cluster;
  private HttpProbe broker;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = TestCluster.startCluster(1, 1);
    broker =
        new HttpProbe(
            HttpClient.newHttpClient(), cluster.processes().getNode(2).readHttpUrl(), List.of());
    waitForReadiness("READY");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void isNotReadyWhileItHearsNoController() throws IOException {
    cluster.processes().getNode(1).killProcess();
    waitForReadiness("sees no quorum");

    cluster.processes().startCluster();
    waitForReadiness("READY");
  }

  @Test
  void isNotReadyWhileItsAdvertisedAddressIsUnreachable() throws IOException {
    LocalNode node = cluster.processes().getNode(2);
    node.killProcess();
    Files.writeString(
        node.directory().resolve(LocalNode.CONFIG_FILE),
        "\nadvertised.listener=127.0.0.1:" + FreePorts.reserveRange(1) + "\n",
        APPEND);
    node.startProcess();

    waitForReadiness("Controllers [1] do not reach this node");
  }

  private void waitForReadiness(String expectedText) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> broker.getPath("/ready").body(), body -> body.contains(expectedText));
  }
}
