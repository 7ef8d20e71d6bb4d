package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.ProposedAppointments;
import io.verdict.protocol.message.DecisionReadMessage.DecisionRead;
import io.verdict.protocol.message.GatewayMessage.ClientRequest;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.server.partition.Partition;
import io.verdict.simulation.CheckoutAttempt.Script;
import io.verdict.simulation.CheckoutAttempt.Target;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.Result;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  private String gatewayHost = "";

  /** Returns the delay of a first attempt's write to a group. */
  private IntToLongFunction writeInterceptor = groupId -> 0;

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
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (message instanceof ProposedAppointments && proposalNanos == 0) {
            proposalNanos = scenario.context.getNowNanos();
          }
          // The bounds must hold without a deferral, whose reads also find an outcome.
          if (message instanceof DecisionRead) {
            return SimulatedNetwork.Interceptor.DROP;
          }
          if (message instanceof Forward && source.equals(producer.process.getHost())) {
            gatewayHost = target;
          }
          return message instanceof ClientRequest request
                  && MessageCodec.INSTANCE.decode(request.message()) instanceof RetriableWrite write
                  && write.firstGroupId() != RetriableWrite.NOT_RETRIABLE
              ? writeInterceptor.applyAsLong(write.voting().write().groupId())
              : 0;
        });
    scenario.network.setDelay(HOP, HOP);
    scenario.commitTransaction(producer);
    scenario.runFor(ofSeconds(4));
    assertThat(recordCounts).containsOnly(1);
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

  /** Part 0 carries the commit request, and the parts are in the order of their partitions. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bystanderIsReadableThreeHopsAfterTheFailureIsDetected(boolean losesFirstPart) {
    int failedIndex = losesFirstPart ? findPartitionIndex(0, 1) : findPartitionIndex(11, -1);
    int sharedIndex = findPartitionIndex(6, 1);
    pauseLeader(failedIndex);
    CheckoutAttempt blocker = startCheckout(Api.COMMIT_RECORDS, failedIndex, sharedIndex);
    scenario.runFor(ofMillis(1));
    startCheckout(Api.COMMIT_RECORDS, sharedIndex);

    // The fourth hop is the fetch response.
    assertThat(countHopsUntil(() -> recordCounts[sharedIndex] == 2)).isLessThanOrEqualTo(4);
    // A resent write would be answered after as many hops.
    assertThat(countHopsUntil(() -> !blocker.isPending())).isLessThanOrEqualTo(13);
    scenario.runFor(ofMillis(100));
    assertThat(blocker.getProducerResult()).isEqualTo(Result.COMMITTED);
    assertThat(recordCounts[sharedIndex]).isEqualTo(3);
    assertThat(recordCounts[failedIndex]).isEqualTo(2);
  }

  @Test
  void writeThatFollowsItsAttemptsAbortGetsTheOutcomeWithoutAnInquiry() {
    int failedIndex = findPartitionIndex(0, 1);
    int lateIndex = findPartitionIndex(9, 1);
    int lateGroupId = getPartition(lateIndex).groupId();
    int failedGroupId = getPartition(failedIndex).groupId();
    // Without a resend of part 0, the votes are never complete.
    writeInterceptor =
        groupId ->
            groupId == failedGroupId
                ? SimulatedNetwork.Interceptor.DROP
                : groupId == lateGroupId ? 6 * HOP.toNanos() : 0;
    pauseLeader(failedIndex);

    startCheckout(Api.COMMIT_RECORDS, failedIndex, findPartitionIndex(6, 1), lateIndex);

    // The offsets are those of the setup's record, the aborted attempt and its retry.
    Partition late = scenario.cluster.findLeader(lateGroupId).findPartition(lateGroupId);
    assertThat(countHopsUntil(() -> late.getLastStableOffset() == 3)).isLessThanOrEqualTo(12);
    scenario.runFor(ofMillis(100));
    assertThat(recordCounts[lateIndex]).isEqualTo(2);
  }

  @Test
  void transactionThatItsProducerCannotRetryIsNotAborted() {
    int failedIndex = findPartitionIndex(0, 1);
    pauseLeader(failedIndex);

    CheckoutAttempt attempt =
        startCheckout(Api.KEYED_TRANSACTION, failedIndex, findPartitionIndex(6, 1));
    scenario.waitUntil(ofSeconds(2), () -> !attempt.isPending());

    assertThat(attempt.getProducerResult()).isEqualTo(Result.COMMITTED);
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

  /** Returns the first partition from {@code startIndex} on that the gateway does not lead. */
  private int findPartitionIndex(int startIndex, int step) {
    String leaderHost = scenario.cluster.nodes.get(getPartition(startIndex).leaderId()).getHost();
    return leaderHost.equals(gatewayHost) ? startIndex + step : startIndex;
  }

  private void pauseLeader(int partitionIndex) {
    scenario.cluster.nodes.get(getPartition(partitionIndex).leaderId()).getProcess().pause();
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
