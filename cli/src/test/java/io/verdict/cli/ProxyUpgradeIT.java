package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.verdict.protocol.net.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.4 has wire version 4, but forwards kafkajs's requests only at cluster version 4. */
@EnabledIfEnvironmentVariable(named = PreviousRelease.DIRECTORY_VARIABLE, matches = ".+")
class ProxyUpgradeIT {
  private static final String TOPIC = "orders";
  private static final int KAFKAJS_METADATA_VERSION = 6;

  @Test
  void namesNoProxyBesideBrokersOfRelease04AtClusterVersion3(@TempDir Path logDirectory)
      throws Exception {
    PreviousRelease previous =
        new PreviousRelease(PreviousRelease.Version.RELEASE_0_4, logDirectory);
    try (TestCluster cluster = previous.startCluster("--set=cluster.version.max=3")) {
      assertSuccess(cluster.runClientCommand("topic", "create", TOPIC, "--partitions=6"));
      LocalNode upgraded = cluster.processes().getNode(4);
      upgraded.findProcess().orElseThrow().destroy();
      upgraded.waitForExit();
      upgraded.startProcess();
      upgraded.waitUntilListening();
      assertSuccess(cluster.runClientCommand("health", "--wait=60"));

      await()
          .atMost(StockClients.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(listLeaderIds(upgraded.config().listener()))
                      .hasSizeGreaterThan(1)
                      .doesNotContain(-1));
    }
  }

  private static void assertSuccess(TestCluster.CommandResult result) {
    assertThat(result.exitCode()).as("%s", result).isEqualTo(ExitCode.SUCCESS);
  }

  private static List<Integer> listLeaderIds(Address broker) throws IOException {
    MetadataRequestData request =
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
    try (RawKafkaClient client = new RawKafkaClient(broker)) {
      return client
          .exchangeRequest(request, KAFKAJS_METADATA_VERSION, MetadataResponseData.class)
          .topics()
          .find(TOPIC)
          .partitions()
          .stream()
          .map(MetadataResponsePartition::leaderId)
          .distinct()
          .toList();
    }
  }
}
