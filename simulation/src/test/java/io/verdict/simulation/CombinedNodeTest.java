package io.verdict.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.recovery.plan.Findings;
import io.verdict.server.wal.StorageConfig;
import io.verdict.testkit.simulator.DiskOperation;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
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

  @Test
  void importsTheRecordsOfAnExcludedNodeButNotItsKeys() throws IOException {
    Scenario scenario = new Scenario(new ClusterPlan(3, 3, 3, 1, 1, ComponentConfigs.DEFAULT));
    scenario.waitUntilReplicated();
    List<SimulatedNode> nodes = scenario.cluster.nodes;
    OutcomeClients clients = new OutcomeClients(scenario);
    clients.createTopic();
    scenario.waitUntilReplicated();
    nodes.get(0).killProcess();
    scenario.runFor(ofSeconds(5));
    clients.commitNewKey(clients.openProducer(null), "lost");
    clients.killProcess();
    // A checkpoint moves the key into the key store.
    scenario.runFor(ofSeconds(40));
    nodes.get(1).eraseDisk();
    nodes.get(2).killProcess();
    new SimulatedRecovery(scenario).recoverCluster(List.of(nodes.get(2)));

    Findings findings = new SimulatedRecovery(scenario).importBroker(nodes.get(2));
    scenario.runFor(ofSeconds(30));
    scenario.waitUntilReplicated();

    var topic = requireNonNull(scenario.cluster.getMetadata().getTopic("__recovered-1"));
    assertThat(findings.unknownPartitions()).hasSize(topic.groupIds().length);
    OutcomeClients laterClients = new OutcomeClients(scenario);
    assertThat(Arrays.stream(topic.groupIds()).map(laterClients::countRecords).sum()).isOne();
    // The majority now needs the imported controller.
    nodes.get(0).killProcess();
    scenario.runFor(ofSeconds(5));
    var committed =
        (Committed)
            laterClients.commitKey(laterClients.openProducer(null), "lost", laterClients.getNow());
    assertThat(committed.duplicate()).isFalse();
  }
}
