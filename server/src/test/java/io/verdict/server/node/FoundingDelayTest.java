package io.verdict.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.Timing;
import io.verdict.server.node.NodeConfig.Role;
import io.verdict.server.security.AccessPolicy;
import io.verdict.testkit.simulator.SimulatedDisk;
import io.verdict.testkit.simulator.SimulatedKeyValueStores;
import io.verdict.testkit.simulator.SimulatedProcess;
import io.verdict.testkit.simulator.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FoundingDelayTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedProcess process = simulator.startProcess("controller", 1);

  @Test
  void secureFounderWaitsForSlowHandshakes() {
    process.getLoops().get(0).execute(this::startSecureController);

    simulator.runFor(Duration.ofSeconds(9));
    assertThat(process.getIdentity())
        .extracting("clusterId")
        .isEqualTo(NodeIdentity.UNKNOWN_CLUSTER_ID);
    simulator.runFor(Duration.ofSeconds(3));
    assertThat(process.getIdentity())
        .extracting("clusterId")
        .isNotEqualTo(NodeIdentity.UNKNOWN_CLUSTER_ID);
  }

  private void startSecureController() {
    SimulatedDisk disk = new SimulatedDisk(simulator);
    process.attachDisk(disk);
    Address address = new Address("controller", 9092);
    NodeConfig config =
        new NodeConfig(
            0,
            Set.of(Role.CONTROLLER),
            List.of(new ClusterDescription.Controller(0, address)),
            address,
            address,
            null,
            1,
            Timing.DEFAULT);
    NodeEnvironment environment =
        new NodeEnvironment(
            process,
            disk,
            process,
            new SimulatedKeyValueStores(simulator.getRandom()),
            simulator.getRandom(),
            () -> 0);
    try {
      Node.startNode(
          config, ComponentConfigs.DEFAULT, environment, new AccessPolicy(true, Set.of()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
