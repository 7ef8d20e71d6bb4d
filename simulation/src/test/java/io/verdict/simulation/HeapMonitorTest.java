package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.net.EventLoop;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HeapMonitorTest {
  private static final int MIB = 1 << 20;

  @Test
  void findsWhatOnlyATimerRetainsAndMultipliesItByTheScale() {
    Scenario scenario = Scenario.startCluster(1, 3, 1);
    SimulatedNode broker = scenario.cluster.brokers.get(0);
    HeapMonitor monitor = new HeapMonitor(scenario.cluster.nodes, 10, node -> 100 * MIB);
    byte[] retained = new byte[9 * MIB];
    EventLoop.Timer timer =
        broker
            .getProcess()
            .getLoops()
            .get(0)
            .schedule(Duration.ofHours(1).toNanos(), () -> Arrays.fill(retained, (byte) 1));

    scenario.cluster.nodes.forEach(unused -> monitor.sampleNodes());

    assertThat(monitor.sampleNodes()).isEqualTo(broker);
    assertThat(monitor.getUsedFraction(broker)).isBetween(0.9, 1.0);

    timer.cancel();

    assertThat(monitor.getUsedFraction(monitor.sampleNodes())).isLessThan(0.2);
  }
}
