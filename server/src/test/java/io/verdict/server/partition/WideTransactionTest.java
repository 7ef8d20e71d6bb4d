package io.verdict.server.partition;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.TransactionId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four partitions of an event loop watch a wide transaction for all, and none of them is late. */
class WideTransactionTest {
  private static final int PARTITION_COUNT = 40;
  private static final int PRIMARY_COUNT = 4;

  private final BrokerFixture fixture = new BrokerFixture();
  private final ScriptedShard shard = fixture.shard;
  private final ScriptedProducer producer = new ScriptedProducer(fixture, 7, 1);
  private final int[] groupIds = fixture.createTopic(PARTITION_COUNT, 0, 1, 2);
  private final int[] primaryIds = Arrays.copyOf(groupIds, PRIMARY_COUNT);
  private final int[] secondaryIds = Arrays.copyOfRange(groupIds, PRIMARY_COUNT, PARTITION_COUNT);
  private final Write template = producer.createWrite("wide");
  private final TransactionId id = template.transactionId();

  @Test
  void inquiriesDoNotGrowWithThePartitionCount() {
    writePartitions(groupIds, 60_000);

    producer.pingForMillis(10_000);

    assertThat(shard.inquiryCount).isBetween(PRIMARY_COUNT, 10 * PRIMARY_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void answerToOneInquiryReleasesEveryPartition(boolean committed) {
    writePartitions(groupIds, 60_000);
    producer.pingForMillis(2_000);

    shard.decideOutcome(id, committed);
    int inquiryCount = shard.inquiryCount;
    fixture.runUntil(() -> shard.inquiryCount > inquiryCount);
    fixture.runForMillis(20);

    assertThat(listPartitions(0, groupIds)).allMatch(this::isReleased);
  }

  @Test
  void otherPartitionsInquireOnceTheFirstHaveMoved() {
    writePartitions(groupIds, 60_000);
    producer.pingForMillis(2_000);
    fixture.appointLeader(primaryIds, /* leaderEpoch= */ 2, /* nodeId= */ 1);
    producer.pingForMillis(250);

    shard.decideOutcome(id, /* committed= */ true);
    producer.pingForMillis(1_250);

    assertThat(listPartitions(0, secondaryIds)).allMatch(this::isReleased);
  }

  @Test
  void abortsAtTheEarliestDeadlineOfAnyPartition() {
    writePartitions(primaryIds, 60_000);
    writePartitions(secondaryIds, 3_000);

    producer.pingForMillis(2_500);
    assertThat(shard.outcomes).isEmpty();
    producer.pingForMillis(750);

    assertThat(shard.abortReasons).isEqualTo(Map.of(id, AbortReason.TIMED_OUT));
    assertThat(listPartitions(0, groupIds)).allMatch(this::isReleased);
  }

  @Test
  void everyPartitionReplicatesItsRemainingTimeout() {
    fixture.simulator.getNetwork().isolateHost("node1");
    writePartitions(groupIds, 30_000);
    producer.pingForMillis(25_000);

    fixture.simulator.getNetwork().healLinks();
    producer.pingForMillis(4_000);

    long maxDeadlineNanos = fixture.nodes.get(1).getLoop().getMonotonicNanos() + 6_000_000_000L;
    assertThat(listPartitions(1, groupIds))
        .extracting(partition -> requireNonNull(partition.getState().findTransaction(id)))
        .allMatch(transaction -> transaction.deadlineNanos < maxDeadlineNanos);
  }

  @Test
  void newLeaderConfirmsTheOpenTransactionInEveryPartition() {
    writePartitions(groupIds, 60_000);
    fixture.getLeaderNode().losePower();
    fixture.changeLeader(1);
    fixture.appointLeader(groupIds, /* leaderEpoch= */ 2, /* nodeId= */ 1);

    producer.pingForMillis(2_500);
    assertThat(listPartitions(1, groupIds)).noneMatch(Partition::hasResolvedInheritedTransactions);
    producer.pingForMillis(2_500);

    assertThat(listPartitions(1, groupIds)).allMatch(Partition::hasResolvedInheritedTransactions);
    assertThat(shard.outcomes).isEmpty();
  }

  private void writePartitions(int[] targetIds, int timeoutMillis) {
    for (int groupId : targetIds) {
      Write write = new Write(groupId, id, 0, 0, timeoutMillis, template.batch());
      assertThat(producer.sendAndWait(write).error()).isEqualTo(ErrorCode.NONE);
    }
  }

  private List<Partition> listPartitions(int nodeId, int[] targetIds) {
    Broker broker = fixture.nodes.get(nodeId).getBroker();
    return Arrays.stream(targetIds)
        .mapToObj(groupId -> requireNonNull(broker.getPartition(groupId)))
        .toList();
  }

  private boolean isReleased(Partition partition) {
    return partition.getLastStableOffset() == 1;
  }
}
