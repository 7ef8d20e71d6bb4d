package io.verdict.cli.warmup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.verdict.cli.SecureCluster;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.protocol.fault.Fault;
import io.verdict.server.node.NodeConfig.Role;
import io.verdict.server.node.SecuritySettings;
import io.verdict.server.node.Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ScratchClusterIT {
  @Test
  void servesOnlyTheCertificateOfASecuredNode(@TempDir Path directory) throws Exception {
    SecuritySettings security =
        new SecuritySettings(
            new Settings(SecureCluster.createNodeSettings(directory), Map.of()), directory);
    try (Closer resources = Closer.create()) {
      ScratchCluster cluster =
          new ScratchCluster(
              Set.of(Role.BROKER),
              security,
              directory.resolve("warm-up"),
              resources,
              failure -> {});
      Map<String, Object> properties = cluster.createClientProperties();
      ScratchLoad load =
          new ScratchLoad(
              properties, System.nanoTime() + Duration.ofMinutes(2).toNanos(), resources);
      await()
          .atMost(Duration.ofMinutes(2))
          .pollInSameThread()
          .until(
              () -> {
                load.runStep();
                return load.getCommitCount() > 0;
              });

      properties.put("ssl.keystore.location", directory.resolve("reader.p12").toString());
      assertRefused(properties);
      properties.keySet().removeIf(name -> name.startsWith("ssl.keystore"));
      assertRefused(properties);
      properties.keySet().retainAll(Set.of("bootstrap.servers"));
      assertRefused(properties);
    }
  }

  /** The end of a stall is a timer, which the stopped event loop no longer runs. */
  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void endsItsSetupAtTheDeadlineAndStopsDuringAnFsyncStall(@TempDir Path directory)
      throws Exception {
    SecuritySettings security = new SecuritySettings(new Settings(Map.of(), Map.of()), directory);
    try (Closer resources = Closer.create()) {
      ScratchCluster cluster =
          new ScratchCluster(Set.of(Role.BROKER), security, directory, resources, failure -> {});
      Map<String, Object> properties = cluster.createClientProperties();
      new ScratchLoad(properties, System.nanoTime() + Duration.ofMinutes(1).toNanos(), resources);

      cluster.injectFault(0, new Fault.FsyncStall(0, 0), Duration.ofHours(1));

      long deadlineNanos = System.nanoTime() + Duration.ofMillis(500).toNanos();
      cluster.stopNode(1);
      cluster.stopNode(2);
      assertThatThrownBy(() -> new ScratchLoad(properties, deadlineNanos, resources))
          .isInstanceOf(TimeoutException.class);
    }
  }

  private static void assertRefused(Map<String, Object> clientProperties) {
    Map<String, Object> properties = new HashMap<>(clientProperties);
    properties.put("default.api.timeout.ms", 2_000);
    try (VerdictAdmin admin = VerdictAdmin.open(properties);
        Admin kafkaAdmin = Admin.create(clientProperties)) {
      Future<Set<String>> topics =
          kafkaAdmin.listTopics(new ListTopicsOptions().timeoutMs(2_000)).names();
      assertThatThrownBy(admin::listTopics).isInstanceOf(VerdictException.class);
      assertThatThrownBy(topics::get).isInstanceOf(ExecutionException.class);
    }
  }
}
