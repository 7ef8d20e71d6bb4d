package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;

class ShardCountIT {
  @Test
  void warnsThatAChangedShardCountHasNoEffect() throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(1, 1)) {
      LocalNode controller = cluster.processes().getNode(1);
      assertThat(controller.getLogFile()).content().doesNotContain("state.shard.count=");
      cluster.processes().stopCluster();
      Files.writeString(
          controller.directory().resolve(LocalNode.CONFIG_FILE),
          "\nstate.shard.count=8\n",
          StandardOpenOption.APPEND);

      cluster.processes().startCluster();

      assertThat(controller.getLogFile())
          .content()
          .contains("state.shard.count=8 has no effect", "founded with 5 shards");
    }
  }
}
