package io.verdict.cli.warmup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.verdict.cli.SecureCluster;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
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
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.junit.jupiter.api.Test;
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
      ScratchLoad load = new ScratchLoad(properties, cluster.countNodes(Role.BROKER), resources);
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
