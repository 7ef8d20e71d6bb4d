package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.partition.BrokerConfig;
import io.verdict.server.raft.Replica;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Runs a seed's check for restored replicas during a compaction pass that exceeds its timeout. */
class ConvergenceCheckTest {
  /** Each record fills a chunk. */
  private static final int CHUNK_BYTES = 1 << 10;

  /** A pass appends one chunk per round trip, so about 60 per second. */
  private static final Duration APPEND_DELAY = Duration.ofMillis(15);

  private final Scenario scenario = Scenario.startCluster(createPlan());
  private final OutcomeClients clients = new OutcomeClients(scenario);
  private int groupId;
  private long stallStartNanos = Long.MAX_VALUE;

  @Test
  void acceptsFollowersThatTrailARunningPass() {
    startPass(/* chunkCount= */ 2_100);
    long startNanos = scenario.context.getNowNanos();

    scenario.simulation.waitUntilConverged();

    assertThat(Duration.ofNanos(scenario.context.getNowNanos() - startNanos))
        .isGreaterThan(Duration.ofSeconds(25));
    assertThat(scenario.simulation.isCompacting(groupId)).isFalse();
  }

  @Test
  void rejectsAFollowerThatStallsDuringAPass() {
    startPass(/* chunkCount= */ 2_100);
    stallStartNanos = scenario.context.getNowNanos();

    assertThatThrownBy(scenario.simulation::waitUntilConverged)
        .hasMessageContaining("all replicas are restored");
    assertThat(scenario.simulation.isCompacting(groupId)).isTrue();
  }

  @Test
  void rejectsAFollowerThatStallsDirectlyBeforeTheFirstDeadline() {
    startPass(/* chunkCount= */ 2_100);
    stallStartNanos = scenario.context.getNowNanos() + Duration.ofMillis(24_300).toNanos();

    assertThatThrownBy(scenario.simulation::waitUntilConverged)
        .hasMessageContaining("lags by over");
  }

  @Test
  void rejectsAPassThatExceedsTheCompactionTimeout() {
    startPass(/* chunkCount= */ 4_000);

    assertThatThrownBy(scenario.simulation::waitUntilConverged)
        .hasMessageContaining("all compaction passes have ended");
  }

  private void startPass(int chunkCount) {
    scenario.performOperation(new CreateTopic("table", 1, 3, Map.of("segment.ms", "1000")));
    groupId = requireNonNull(scenario.cluster.getMetadata().getTopic("table")).groupIds()[0];
    var producer = clients.openProducer(null);
    List<Integer> indexes = IntStream.range(0, chunkCount).boxed().toList();
    for (List<Integer> concurrentIndexes : Lists.partition(indexes, 20)) {
      List<CompletableFuture<Outcome>> calls = new ArrayList<>();
      for (int index : concurrentIndexes) {
        String key = "key" + index;
        var records = List.of(new ProducerRecord<>("table", key, "x".repeat(CHUNK_BYTES)));
        calls.add(producer.commitRecordsAsync(key, null, records));
      }
      calls.forEach(call -> assertThat(clients.waitFor(call)).isInstanceOf(Committed.class));
    }
    clients.waitFor(producer.closeAsync());
    scenario.runFor(Duration.ofSeconds(15));
    Replica leader =
        requireNonNull(requireNonNull(scenario.cluster.findLeader(groupId)).findReplica(groupId));
    long lastWriteIndex = leader.getLastIndex();
    delayAppends();
    clients.waitFor(
        clients.admin.configureTopicAsync("table", Map.of("cleanup.policy", "compact"), List.of()));
    // The pass indexes the keys before it appends.
    scenario.waitUntil(Duration.ofSeconds(30), () -> leader.getLastIndex() > lastWriteIndex + 10);
    assertThat(scenario.simulation.isCompacting(groupId)).isTrue();
  }

  /** One follower is slower than the majority, so the applied indexes differ throughout a pass. */
  private void delayAppends() {
    SimulatedNode slowFollower =
        scenario.cluster.getHosts(groupId).stream()
            .filter(host -> !host.equals(scenario.cluster.findLeader(groupId)))
            .findFirst()
            .orElseThrow();
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (!(message instanceof RaftMessage.Append append) || append.groupId() != groupId) {
            return 0;
          }
          if (!target.equals(slowFollower.getHost())) {
            return APPEND_DELAY.toNanos();
          }
          return scenario.context.getNowNanos() >= stallStartNanos
              ? SimulatedNetwork.Interceptor.DROP
              : 3 * APPEND_DELAY.toNanos();
        });
  }

  private static ClusterPlan createPlan() {
    ComponentConfigs defaults = ClusterPlan.createDefault(3, 3, 1).components();
    BrokerConfig broker = defaults.broker();
    return new ClusterPlan(
        3,
        3,
        0,
        1,
        1,
        defaults.withBroker(
            new BrokerConfig(
                broker.deferralDelayPercent(),
                broker.blockingTimeout(),
                broker.producerRecheckInterval(),
                broker.idempotentProducerExpiration(),
                broker.retentionCheckInterval(),
                CHUNK_BYTES,
                broker.maxProducers(),
                broker.maxOpenTransactions(),
                broker.minRelayBrokerCount())));
  }
}
