package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.VerdictProducer;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.server.controller.RackPreference;
import io.verdict.server.node.ComponentConfigs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three racks are a round trip of 20 ms apart. rack1 has two controllers, and rack2 has one. */
class PreferredRackTest {
  private static final Duration ROUND_TRIP = ofMillis(20);

  private final ClusterPlan plan = createPlan();
  private final Scenario scenario = Scenario.startCluster(plan, /* rackCount= */ 3);
  private final OutcomeClients clients = new OutcomeClients(scenario);
  private final Set<String> gatewayRacks = new HashSet<>();
  private int keyCount;

  @BeforeEach
  void separateRacks() {
    clients.createTopic();
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (message instanceof Forward && source.equals("application")) {
            gatewayRacks.add(getRack(target));
          }
          return getRack(source).equals(getRack(target)) ? 0 : ROUND_TRIP.toNanos() / 2;
        });
  }

  @Test
  void appointsNewPartitionsInThePreferredRack() {
    assertThat(listPartitionLeaders()).extracting(node -> node.config.rack()).containsOnly("rack1");
    assertThat(Set.copyOf(listPartitionLeaders())).hasSize(2);
  }

  @Test
  void commitsInTwoRoundTripsThroughSeveralGatewayLifetimes() {
    VerdictProducer<String, String> producer = openLocalProducer();
    scenario.runFor(ofSeconds(45));
    assertThat(Set.copyOf(listShardLeaders()))
        .hasSize(2)
        .allMatch(node -> "rack1".equals(node.config.rack()));
    measureCommit(producer);
    gatewayRacks.clear();

    List<Duration> latencies = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      scenario.runFor(ofSeconds(5));
      latencies.add(measureCommit(producer));
    }

    assertThat(gatewayRacks).containsExactly("rack1");
    assertThat(latencies.stream().sorted().toList().get(latencies.size() / 2))
        .isBetween(ROUND_TRIP.multipliedBy(2), ROUND_TRIP.multipliedBy(3));
  }

  @Test
  void failsOverToTheSecondRackAndReturns() {
    VerdictProducer<String, String> producer = openLocalProducer();
    scenario.runFor(ofSeconds(45));
    List<SimulatedNode> preferredNodes =
        scenario.cluster.nodes.stream().filter(node -> "rack1".equals(node.config.rack())).toList();

    preferredNodes.forEach(node -> node.getProcess().losePower());
    scenario.runFor(ofSeconds(5));

    measureCommit(producer);
    assertThat(listPartitionLeaders()).extracting(node -> node.config.rack()).containsOnly("rack2");
    assertThat(listShardLeaders()).extracting(node -> node.config.rack()).containsOnly("rack2");

    preferredNodes.forEach(SimulatedNode::startProcess);
    scenario.runFor(ofSeconds(70));
    gatewayRacks.clear();

    measureCommit(producer);
    assertThat(preferredNodes).containsAll(listPartitionLeaders()).containsAll(listShardLeaders());
    assertThat(gatewayRacks).containsExactly("rack1");
  }

  private static ClusterPlan createPlan() {
    ClusterPlan plan = ClusterPlan.createDefault(5, 6, 4);
    ComponentConfigs defaults = plan.components();
    return plan.withComponents(
        defaults.withController(
            defaults
                .controller()
                .withRackPreference(new RackPreference(List.of("rack1", "rack2")))));
  }

  private VerdictProducer<String, String> openLocalProducer() {
    Map<String, Object> config = scenario.cluster.createClientConfig();
    config.put("client.rack", "rack1");
    config.put("max.leader.connections", 0);
    return clients.waitFor(
        VerdictProducer.openAsync(
            config, new StringSerializer(), new StringSerializer(), clients.loop));
  }

  private Duration measureCommit(VerdictProducer<String, String> producer) {
    long startNanos = scenario.context.simulator.getNowNanos();
    clients.commitNewKey(producer, "order-" + keyCount++);
    return Duration.ofNanos(scenario.context.simulator.getNowNanos() - startNanos);
  }

  /** The clients are in rack1. */
  private String getRack(String host) {
    return scenario.cluster.nodes.stream()
        .filter(node -> node.config.listener().host().equals(host))
        .map(node -> node.config.rack())
        .findAny()
        .orElse("rack1");
  }

  private List<SimulatedNode> listPartitionLeaders() {
    return scenario.cluster.getMetadata().getPartitions().stream()
        .map(PartitionMetadata::groupId)
        .map(scenario.cluster::findLeader)
        .toList();
  }

  private List<SimulatedNode> listShardLeaders() {
    return IntStream.range(0, plan.shardCount())
        .mapToObj(shard -> scenario.cluster.findLeader(GroupIds.getShardGroupId(shard)))
        .toList();
  }
}
