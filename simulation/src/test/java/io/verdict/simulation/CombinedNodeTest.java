package io.verdict.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.wal.StorageConfig;
import io.verdict.testkit.simulator.DiskOperation;
import org.junit.jupiter.api.Test;

/** A node that is both a controller and a broker has one write-ahead log for both roles. */
class CombinedNodeTest {
  @Test
  void movesPartitionsWhenAStalledKeyStoreBlocksCheckpoints() {
    ComponentConfigs components = ComponentConfigs.DEFAULT.withStorage(StorageConfig.TINY);
    Scenario scenario = new Scenario(new ClusterPlan(3, 3, 3, 1, 3, components));
    scenario.waitUntilReplicated();
    CommitLoad load = new CommitLoad(scenario);
    load.measureLatencies(ofSeconds(4));

    scenario.cluster.brokers.get(0).disk.stallOperation(DiskOperation.STORE_WRITE, ofMinutes(1));
    load.measureLatencies(ofSeconds(15));

    assertThat(load.measureLatencies(ofSeconds(2)).getMaxMillis()).isLessThan(250);
  }
}
