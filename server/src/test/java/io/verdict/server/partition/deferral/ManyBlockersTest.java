package io.verdict.server.partition.deferral;

import static io.verdict.server.partition.BrokerFixture.GROUP_ID;
import static io.verdict.server.partition.BrokerFixture.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.partition.ScriptedProducer;
import io.verdict.server.partition.ScriptedShard;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Readers pass one producer's open transactions, or those are aborted, however many they are. */
class ManyBlockersTest {
  private final BrokerFixture fixture = new BrokerFixture(1, "orders", Map.of());
  private final ScriptedShard shard = fixture.shard;
  private final ScriptedProducer slowProducer = new ScriptedProducer(fixture, 7, 1);
  private final ScriptedProducer otherProducer = new ScriptedProducer(fixture, 8, 1);

  @Test
  void commitsInOrderCopyEachTransactionOnce() {
    List<Write> writes = writeTransactions(/* count= */ 20);
    deferTransactions();

    List<String> expected = new ArrayList<>(List.of("fast"));
    for (int index = 0; index < writes.size(); index++) {
      // The push is lost, so only the next write's evidence reveals the commit.
      shard.decideOutcome(writes.get(index).transactionId(), true);
      otherProducer.commitValues("other" + index);
      slowProducer.pingForMillis(250);
      expected.addAll(List.of("slow" + index, "other" + index));
      assertThat(fixture.readValues()).isEqualTo(expected);
    }

    assertThat(fixture.getLeader().getLogEndOffset()).isEqualTo(21 + 2 * 20);
    assertThat(slowProducer.locateWrite(writes.get(5), 5)).isEqualTo(21 + 2 * 5);
  }

  @Test
  void commitMovesEveryTransactionThatIsInterleavedWithAMovedOne() {
    List<Write> writes = writeTransactions(/* count= */ 2);
    continueTransaction(writes.get(0), /* sequence= */ 2, "a");
    Write third = slowProducer.createWrite(3, 3, createBatch("b"));
    slowProducer.sendAndWait(third);
    continueTransaction(writes.get(1), /* sequence= */ 4, "c");
    Write fourth = slowProducer.createWrite(5, 5, createBatch("d"));
    slowProducer.sendAndWait(fourth);
    deferTransactions();

    shard.pushOutcome(writes.get(0).transactionId(), true);
    otherProducer.commitValues("other");
    List.of(fourth, third, writes.get(1))
        .forEach(write -> shard.pushOutcome(write.transactionId(), true));
    slowProducer.pingForMillis(250);

    assertThat(fixture.readValues())
        .containsExactly("fast", "slow0", "slow1", "a", "b", "c", "other", "d");
  }

  @Test
  void laterWriteWaitsForTheTransactionsThatStayDeferred() {
    List<Write> writes = writeTransactions(/* count= */ 2);
    deferTransactions();
    Write later = slowProducer.createWrite("later");
    slowProducer.sendMessage(later);
    fixture.runForMillis(50);

    shard.pushOutcome(writes.get(0).transactionId(), true);
    fixture.runForMillis(50);
    otherProducer.commitValues("other");
    shard.pushOutcome(writes.get(1).transactionId(), true);
    fixture.runForMillis(50);
    shard.pushOutcome(later.transactionId(), true);
    fixture.runForMillis(50);

    assertThat(fixture.readValues()).containsExactly("fast", "slow0", "other", "slow1", "later");
  }

  @Test
  void transactionBeforeACommittedOneIsAbortedWhileLaterOnesStayDeferred() {
    List<Write> writes = writeTransactions(/* count= */ 3);
    deferTransactions();
    shard.pushOutcome(writes.get(1).transactionId(), true);
    otherProducer.commitValues("other");

    slowProducer.pingForMillis(10_500);

    assertThat(shard.abortReasons)
        .isEqualTo(Map.of(writes.get(0).transactionId(), AbortReason.TIMED_OUT));
    assertThat(fixture.readValues()).containsExactly("fast", "slow1", "other");
  }

  @Test
  void newLeaderDefersTransactionsWhoseMoveWasInterrupted() {
    for (int index = 0; index < 6; index++) {
      slowProducer.writeValues("x".repeat(400_000));
      slowProducer.pingForMillis(1_000);
    }
    deferTransactions();
    slowProducer.sendMessage(slowProducer.createWrite("revoking"));
    fixture.runUntil(() -> fixture.getLeader().getState().getNextOffset() > 7);
    fixture.getLeaderNode().losePower();
    fixture.changeLeader(1);
    assertThat(fixture.getLeader().getState().getNextOffset()).isBetween(8L, 12L);
    slowProducer.pingForMillis(1_000);

    otherProducer.commitValues("other");
    slowProducer.pingForMillis(1_000);

    assertThat(fixture.readValues()).containsExactly("fast", "other");
  }

  @Test
  void newLeaderDefersATransactionThatWasJustMoved() {
    writeTransactions(/* count= */ 1);
    slowProducer.pingForMillis(1_500);
    deferTransactions();
    slowProducer.writeValues("revoking");
    slowProducer.pingForMillis(1_500);

    fixture.changeLeader(1);
    otherProducer.commitValues("other");
    slowProducer.pingForMillis(1_000);

    assertThat(fixture.readValues()).containsExactly("fast", "other");
  }

  /** The rows exceed the size of a deferral, the event loop's share, and the scan limit. */
  @ParameterizedTest
  @CsvSource({"18, 1000000, 4", "129, 1, 128", "5000, 1, 4"})
  void transactionsBeyondALimitAreAbortedAtTheBlockingTimeout(
      int transactionCount, int valueBytes, int brokerCount) {
    fixture.restartWithProductionStorage();
    fixture.registerAbsentBrokers(brokerCount);
    for (int index = 0; index < transactionCount; index++) {
      slowProducer.writeValues("x".repeat(valueBytes));
    }
    otherProducer.commitValues("fast");

    slowProducer.pingForMillis(9_500);
    assertThat(shard.abortReasons).isEmpty();
    slowProducer.pingForMillis(2_000);

    assertThat(fixture.getLeader().getLastStableOffset()).isEqualTo(transactionCount + 1);
  }

  @Test
  void rateLimitOnDeferralsAbortsNoTransaction() {
    exhaustDeferralBurst(/* hasVoted= */ false);

    assertThat(shard.abortReasons).doesNotContainValue(AbortReason.TIMED_OUT);
  }

  @Test
  void rateLimitExcludesCommittingTransactionsWithoutAbortingThem() {
    exhaustDeferralBurst(/* hasVoted= */ true);

    assertThat(fixture.readValues()).endsWith("fast3");
    assertThat(shard.abortReasons).doesNotContainValue(AbortReason.TIMED_OUT);
  }

  @Test
  void readersPassALightLoadOfSlowTransactions() {
    exhaustDeferralBurst(/* hasVoted= */ false);

    assertThat(fixture.readValues()).endsWith("fast4");
  }

  /** The last round's transactions exceed what remains of the burst, and stay open for 12 s. */
  private void exhaustDeferralBurst(boolean hasVoted) {
    fixture.restartWithProductionStorage();
    List<Write> writes = List.of();
    for (int round = 0; round < 5; round++) {
      writes.forEach(write -> shard.pushOutcome(write.transactionId(), false));
      slowProducer.pingForMillis(250);
      writes = writeTransactions(/* count= */ 1_000);
      for (var transaction : fixture.getLeader().getState().getOpenTransactions()) {
        transaction.hasVoted = hasVoted;
      }
      otherProducer.commitValues("fast" + round);
      slowProducer.pingForMillis(1_000);
    }
    slowProducer.pingForMillis(11_000);
    assertThat(fixture.readValues()).contains("fast3");
  }

  private List<Write> writeTransactions(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> slowProducer.writeValues("slow" + index))
        .toList();
  }

  private void continueTransaction(Write first, long sequence, String value) {
    Write write =
        new Write(GROUP_ID, first.transactionId(), sequence, sequence, 60_000, createBatch(value));
    assertThat(slowProducer.sendAndWait(write).error()).isEqualTo(ErrorCode.NONE);
  }

  private void deferTransactions() {
    otherProducer.commitValues("fast");
    slowProducer.pingForMillis(250);
    assertThat(fixture.readValues()).containsExactly("fast");
  }
}
