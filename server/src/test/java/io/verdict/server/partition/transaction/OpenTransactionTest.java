package io.verdict.server.partition.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BrokerMessage.ListCoverage;
import io.verdict.protocol.message.BrokerMessage.ListOpenTransactions;
import io.verdict.protocol.message.BrokerMessage.OpenTransaction;
import io.verdict.protocol.message.BrokerMessage.OpenTransactionList;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.partition.ScriptedProducer;
import io.verdict.server.partition.ScriptedShard;
import io.verdict.server.partition.read.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The last stable offset, and every way in which an open transaction ends. */
class OpenTransactionTest {
  private final BrokerFixture fixture = new BrokerFixture();
  private final ScriptedShard shard = fixture.shard;
  private final ScriptedProducer producer = new ScriptedProducer(fixture, 7, 1);

  @Test
  void openTransactionHoldsLastStableOffsetUntilItsOutcomeArrives() {
    List<Long> reportedOffsets = new ArrayList<>();
    fixture.runForMillis(1);
    fixture
        .getLeaderNode()
        .getBroker()
        .addListener(partition -> reportedOffsets.add(partition.getLastStableOffset()));
    TransactionId first = producer.writeValues("a", "b").transactionId();
    producer.commitValues("c");
    assertThat(fixture.readBatches(0, 1_000).batches()).isEmpty();
    assertThat(fixture.getLeader().listOpenTransactions(10))
        .extracting(OpenTransaction::transactionId)
        .containsExactly(first);

    // The marker cannot replicate, and readers do not wait for it.
    fixture.simulator.getNetwork().isolateHost("node0");
    shard.pushOutcome(first, false);
    assertThat(reportedOffsets).containsExactly(3L);
    assertThat(fixture.readValues(0)).isEqualTo(Map.of(2L, "c"));
  }

  @Test
  void readAdvancesPastAbortedRange() {
    shard.pushOutcome(producer.writeValues("a", "b").transactionId(), false);
    assertThat(fixture.readBatches(1, 1))
        .isEqualTo(new ReadResult(ReadResult.Status.OK, List.of(), 0, 2));
  }

  @Test
  void raceFirstWriteAfterAbortMarkerIsAborted() {
    TransactionId id = producer.writeValues("early").transactionId();
    shard.pushOutcome(id, false);
    fixture.runUntil(() -> fixture.getLeader().getState().getUnmarkedTransactionCount() == 0);
    producer.sendAndWait(
        new Write(BrokerFixture.GROUP_ID, id, 1, 1, 60_000, BrokerFixture.createBatch("late")));
    producer.pingForMillis(1_000);
    assertThat(fixture.getLeader().getLastStableOffset()).isEqualTo(2);
    assertThat(fixture.readValues()).isEmpty();
  }

  @Test
  void raceAbortBeforeFirstWriteNeedsNoInquiry() {
    producer.commitValues("first");
    Write write = producer.createWrite("late");
    shard.pushOutcome(write.transactionId(), false);
    shard.isReachable = false;
    producer.sendAndWait(write);
    assertThat(fixture.getLeader().getLastStableOffset()).isEqualTo(2);
    assertThat(fixture.readValues()).containsExactly("first");
  }

  @Test
  void raceRepeatedOutcomeHasNoEffect() {
    TransactionId id = producer.commitValues("a").transactionId();
    shard.pushOutcome(id, true);
    producer.writeValues("b");
    producer.pingForMillis(1_000);
    shard.pushOutcome(id, true);
    assertThat(fixture.readValues()).containsExactly("a");
  }

  @Test
  void inquiresWhenPushIsLost() {
    shard.decideOutcome(producer.writeValues("a").transactionId(), true);
    producer.pingForMillis(750);
    assertThat(fixture.readValues()).containsExactly("a");
  }

  @Test
  void inquiresAtOnceWhenShardRouteChanges() {
    shard.decideOutcome(producer.writeValues("a").transactionId(), true);
    fixture.getLeaderNode().reportRouteChange(GroupIds.getShardGroupId(0));
    fixture.runForMillis(10);
    assertThat(fixture.readValues()).containsExactly("a");
  }

  @Test
  void backlogOfAShardCausesFewInquiries() {
    for (int index = 0; index < 3_000; index++) {
      producer.sendMessage(producer.createWrite("a"));
    }
    producer.pingForMillis(2_000);
    fixture.getLeaderNode().reportRouteChange(GroupIds.getShardGroupId(0));
    fixture.runForMillis(10);

    assertThat(fixture.getLeader().getLogEndOffset()).isEqualTo(3_000);
    assertThat(shard.inquiryCount).isBetween(1, 600);
  }

  @Test
  void inquiresAboutEveryTransactionThatItsShardHasPassed() {
    for (int index = 0; index < 3_000; index++) {
      Write write = producer.createWrite("a");
      producer.sendMessage(write);
      shard.decideOutcome(write.transactionId(), true);
    }
    producer.pingForMillis(250);
    producer.commitValues("later");
    producer.pingForMillis(500);

    assertThat(fixture.getLeader().getLastStableOffset()).isEqualTo(3_001);
  }

  @Test
  void newLeaderInquiresAboutTransactionWhoseMarkerWasLost() {
    TransactionId id = producer.writeValues("a").transactionId();
    shard.pushOutcome(id, true);
    fixture.getLeaderNode().losePower();
    shard.isReachable = false;
    fixture.changeLeader(1);
    fixture.runForMillis(5_000);
    assertThat(fixture.getLeader().hasResolvedInheritedTransactions()).isFalse();

    shard.isReachable = true;
    fixture.runUntil(fixture.getLeader()::hasResolvedInheritedTransactions);
    assertThat(fixture.readValues()).containsExactly("a");
  }

  @Test
  void abortsAtTimeoutWhichFurtherWritesDoNotExtend() {
    producer.timeoutMillis = 3_000;
    TransactionId id = producer.writeValues("a").transactionId();
    producer.pingForMillis(2_500);
    producer.sendAndWait(
        new Write(BrokerFixture.GROUP_ID, id, 1, 1, 60_000, BrokerFixture.createBatch("b")));
    assertThat(shard.outcomes).isEmpty();
    producer.pingForMillis(1_000);
    assertThat(shard.abortReasons).isEqualTo(Map.of(id, AbortReason.TIMED_OUT));
    assertThat(fixture.getLeader().getLastStableOffset()).isEqualTo(2);
  }

  @Test
  void abortsWhenProducerDisconnects() {
    TransactionId id = producer.writeValues("a").transactionId();
    producer.getConnection().close();
    fixture.runForMillis(400);
    assertThat(shard.abortReasons).isEqualTo(Map.of(id, AbortReason.PRODUCER_LOST));
  }

  @Test
  void abortsWhenProducerIsSilent() {
    TransactionId id = producer.writeValues("a").transactionId();
    fixture.runForMillis(1_900);
    assertThat(shard.outcomes).isEmpty();
    fixture.runForMillis(600);
    assertThat(shard.abortReasons).isEqualTo(Map.of(id, AbortReason.PRODUCER_LOST));
  }

  @Test
  void transactionOfLiveProducerSurvivesFailover() {
    TransactionId id = producer.writeValues("a").transactionId();
    fixture.getLeaderNode().losePower();
    fixture.changeLeader(1);
    producer.pingForMillis(20_000);
    assertThat(shard.outcomes).isEmpty();
    assertThat(fixture.getLeader().hasResolvedInheritedTransactions()).isTrue();
    shard.pushOutcome(id, true);
    fixture.runForMillis(2); // The leader confirms its leadership first.
    assertThat(fixture.readValues()).containsExactly("a");
  }

  @Test
  void replicaThatCatchesUpLateDoesNotRestartTimeout() {
    fixture.simulator.getNetwork().isolateHost("node1");
    TransactionId id = producer.writeValues("a").transactionId();
    producer.pingForMillis(55_000);
    fixture.getLeaderNode().losePower();
    fixture.simulator.getNetwork().healLinks();
    fixture.changeLeader(1);
    producer.pingForMillis(15_000);
    assertThat(shard.abortReasons).isEqualTo(Map.of(id, AbortReason.TIMED_OUT));
  }

  @Test
  void transactionOfLiveProducerSurvivesRestartsUntilItsTimeout() {
    TransactionId id = producer.writeValues("a").transactionId();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      fixture.changeLeader((nodeId + 1) % 3);
      fixture.restartNode(nodeId);
      producer.pingForMillis(10_000);
    }
    fixture.restartAllNodes();
    producer.pingForMillis(28_000);
    assertThat(shard.outcomes).isEmpty();

    producer.pingForMillis(8_000);
    assertThat(shard.abortReasons).isEqualTo(Map.of(id, AbortReason.TIMED_OUT));
  }

  @Test
  void resolvesRecoveredTransactionOfLostProducerWithinFiveSeconds() {
    TransactionId id = producer.writeValues("a").transactionId();
    fixture.restartAllNodes();
    fixture.runForMillis(5_000);
    assertThat(shard.outcomes).isEqualTo(Map.of(id, false));
    assertThat(fixture.getLeader().getLastStableOffset()).isEqualTo(1);
  }

  @Test
  void listsOpenTransactionsOldestFirst() {
    TransactionId first = producer.writeValues("a").transactionId();
    fixture.runForMillis(10);
    TransactionId second = producer.writeValues("b").transactionId();
    producer.getConnection().responses.clear();
    producer.sendMessage(new ListOpenTransactions(5));
    fixture.runForMillis(10);
    OpenTransactionList list = (OpenTransactionList) producer.getConnection().responses.get(0);
    assertThat(list.transactions())
        .extracting(OpenTransaction::transactionId)
        .containsExactly(first, second);
  }

  @Test
  void listDoesNotCoverAPartitionWithoutAQuorum() {
    assertThat(requestCoverage()).isEqualTo(new ListCoverage(List.of(BrokerFixture.GROUP_ID), 1));

    fixture.nodes.get(1).losePower();
    fixture.nodes.get(2).losePower();
    fixture.runForMillis(5_000);

    assertThat(requestCoverage()).isEqualTo(new ListCoverage(List.of(), 1));
  }

  private ListCoverage requestCoverage() {
    producer.getConnection().responses.clear();
    producer.sendMessage(new ListOpenTransactions(5));
    fixture.runForMillis(10);
    return ((OpenTransactionList) producer.getConnection().responses.get(0)).coverage();
  }
}
