package io.verdict.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.protocol.metadata.AdminOperation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replaces the key stores and the trust store under running nodes and a running client. */
class CertificateRenewalIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private SecureCluster secure;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    secure = SecureCluster.startCluster(directory, 1, 1);
  }

  @AfterEach
  void stopCluster() throws IOException {
    secure.checkNodesAndClose();
  }

  @Test
  void usesRenewedStoresWithoutARestart(
      @TempDir Path renewedDirectory, @TempDir Path backupDirectory) throws Exception {
    Map<String, Object> properties = secure.createCertificateProperties("admin");
    LocalNode controller = secure.cluster().processes().getNode(1);
    SecureCluster.createStores(renewedDirectory);
    copyStores(secure.directory(), backupDirectory);

    try (VerdictAdmin runningClient = VerdictAdmin.open(properties)) {
      assertThat(runningClient.listTopics()).isEmpty();

      Files.writeString(secure.directory().resolve("node.p12"), "an incomplete file");
      waitForLogMessage(controller, "Keeping the previous TLS stores");
      secure.runAdminCommand("health --wait 60");

      copyStores(renewedDirectory, secure.directory());
      await().atMost(TIMEOUT).untilAsserted(() -> secure.runAdminCommand("health"));

      Map<String, Object> previousCertificate = secure.createCertificateProperties("admin");
      previousCertificate.put(
          "ssl.keystore.location", backupDirectory.resolve("admin.p12").toString());
      previousCertificate.put("default.api.timeout.ms", "2000");
      try (VerdictAdmin rejectedClient = VerdictAdmin.open(previousCertificate)) {
        assertThatThrownBy(rejectedClient::listTopics).isInstanceOf(VerdictException.class);
      }

      // The broker and the running client must now connect with their renewed certificates.
      controller.killProcess();
      controller.startProcess();
      runningClient.performOperation(new AdminOperation.CreateTopic("orders", 1, 1, Map.of()));
      secure.runAdminCommand("health --wait 60");
    }
  }

  @Test
  void reportsARejectedStoreAndKeepsServing(@TempDir Path renewedDirectory) throws Exception {
    // The trust store lacks this certificate.
    SecureCluster.createStores(renewedDirectory);
    Files.copy(
        renewedDirectory.resolve("node.p12"),
        secure.directory().resolve("node.p12"),
        REPLACE_EXISTING);
    waitForLogMessage(secure.cluster().processes().getNode(1), "handshake with itself fails");

    assertThat(secure.runAdminCommand("health --wait 60"))
        .contains("keeps its previous TLS stores");
  }

  private static void copyStores(Path source, Path target) throws IOException {
    for (String name : List.of("node.p12", "admin.p12", "trust.p12")) {
      Files.copy(source.resolve(name), target.resolve(name), REPLACE_EXISTING);
    }
  }

  private static void waitForLogMessage(LocalNode node, String message) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(node.getLogFile()).content().contains(message));
  }
}
