package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.ProposedAppointments;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.simulation.CheckoutAttempt.Script;
import io.verdict.simulation.CheckoutAttempt.Target;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Intent;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Counts the sequential messages of a broker's failover. Every message takes {@link #HOP}, and the
 * count starts when the metadata leader proposes the appointments.
 */
class BrokerFailoverTest {
  private static final Duration HOP = ofMillis(40);
  private static final String TOPIC = Topics.PERMANENT.get(0);
  private static final int PARTITION_COUNT = 12;

  private final Scenario scenario =
      Scenario.startCluster(ClusterPlan.createDefault(3, 12, PARTITION_COUNT), /* rackCount= */ 3);
  private final PartitionMetadata partition = getPartition(0);
  private final SimulatedNode leader = scenario.cluster.nodes.get(partition.leaderId());
  private final int[] recordCounts = new int[PARTITION_COUNT];
  private final SimulatedProducer producer = scenario.openProducer();
  private long proposalNanos;

  @BeforeEach
  void startConsumer() {
    new StockConsumer(
        scenario.context,
        scenario.cluster,
        "consumer",
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index -> new TopicPartition(TOPIC, index))
            .toList(),
        record -> recordCounts[record.partition()]++);
    scenario.network.setDelay(HOP, HOP);
    scenario.commitTransaction(producer);
    scenario.runFor(ofSeconds(4));
    assertThat(recordCounts).containsOnly(1);
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (message instanceof ProposedAppointments && proposalNanos == 0) {
            proposalNanos = scenario.context.getNowNanos();
          }
          return 0;
        });
  }

  @Test
  void successorOfAPausedBrokerServesAfterFiveHops() {
    leader.getProcess().pause();

    assertThat(countHopsUntil(this::hasSuccessor)).isEqualTo(5);
  }

  @Test
  void successorOfAKilledBrokerServesAfterFiveHops() {
    leader.killProcess();

    assertThat(countHopsUntil(this::hasSuccessor)).isEqualTo(5);
  }

  @Test
  void javaConsumerReadsAResentWriteAsSoonAsItIsCommitted() {
    leader.getProcess().pause();
    startCheckout(Api.TRANSACTION, 0);

    // The producer writes through its gateway.
    assertThat(countHopsUntil(() -> recordCounts[0] == 2)).isLessThanOrEqualTo(13);
  }

  @Test
  void proposalDoesNotFenceALeaderThatItsAppointeeHears() {
    SimulatedNode metadataLeader = scenario.cluster.findLeader(GroupIds.METADATA);
    var proposal =
        new ProposedAppointments(
            new int[] {partition.groupId()}, new int[] {partition.leaderEpoch() + 1});
    var context = metadataLeader.getLoops().get(0).context();
    int appointeeId = partition.targetNodeIds()[1];
    context.loop().execute(() -> context.cluster().getConnection(appointeeId, partition.groupId()));
    scenario.runFor(ofMillis(500));

    context
        .loop()
        .execute(
            () -> context.cluster().getConnection(appointeeId, partition.groupId()).send(proposal));
    scenario.runFor(ofMillis(500));

    assertThat(proposalNanos).isPositive();
    assertThat(scenario.cluster.findLeader(partition.groupId())).isEqualTo(leader);
  }

  private PartitionMetadata getPartition(int index) {
    var metadata = scenario.cluster.getMetadata();
    return metadata.getPartition(metadata.getTopic(TOPIC).groupIds()[index]);
  }

  private boolean hasSuccessor() {
    SimulatedNode current = scenario.cluster.findLeader(partition.groupId());
    return current != null && !current.equals(leader);
  }

  private CheckoutAttempt startCheckout(Api api, int... partitionIndexes) {
    List<Target> targets =
        Arrays.stream(partitionIndexes).mapToObj(index -> new Target(TOPIC, index)).toList();
    return scenario.startCheckout(
        producer, new Script(api, Intent.COMMIT, targets, 0, Duration.ZERO));
  }

  /** The remainder of the division is the time of the fsyncs. */
  private long countHopsUntil(BooleanSupplier condition) {
    for (int millis = 0; !condition.getAsBoolean(); millis++) {
      assertThat(millis).isLessThan(3_000);
      scenario.runFor(ofMillis(1));
    }
    assertThat(proposalNanos).isPositive();
    return (scenario.context.getNowNanos() - proposalNanos) / HOP.toNanos();
  }
}
