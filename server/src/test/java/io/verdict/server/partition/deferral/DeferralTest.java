package io.verdict.server.partition.deferral;

import static io.verdict.server.partition.BrokerFixture.GROUP_ID;
import static io.verdict.server.partition.BrokerFixture.createBatch;
import static io.verdict.server.partition.ScriptedControllers.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage.LocateWrite;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.BrokerMessage.WriteLocation;
import io.verdict.protocol.message.DecisionReadMessage.Finding;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.partition.BrokerProcess;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.PartitionLeader;
import io.verdict.server.partition.ScriptedControllers;
import io.verdict.server.partition.ScriptedProducer;
import io.verdict.server.partition.ScriptedShard;
import io.verdict.server.partition.log.PartitionTransaction;
import io.verdict.server.partition.log.WriteKind;
import io.verdict.server.partition.read.PartitionReader;
import io.verdict.server.partition.write.SequenceRules;
import io.verdict.server.partition.write.WriteRequest;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Readers pass a slow transaction, and every rule of order and position still holds. */
class DeferralTest {
  private final BrokerFixture fixture =
      new BrokerFixture(1, "orders", Map.of("retention.bytes", "20000"));
  private final ScriptedShard shard = fixture.shard;
  private final ScriptedControllers controllers = shard.controllers;
  private final ScriptedProducer slowProducer = createProducer(7);
  private final ScriptedProducer otherProducer = createProducer(8);

  @Test
  void deferredTransactionGetsItsOffsetsAtCommit() {
    Write first = deferTransaction();
    Write second = new Write(GROUP_ID, first.transactionId(), 1, 1, 60_000, createBatch("b", "c"));
    assertThat(slowProducer.sendAndWait(second).baseOffset()).isEqualTo(2);
    Write passing = otherProducer.commitValues("later");
    assertThat(fixture.readValues(0)).isEqualTo(Map.of(1L, "fast", 4L, "later"));

    shard.decideOutcome(first.transactionId(), true);

    assertThat(slowProducer.locateWrite(first, 0)).isEqualTo(5);
    assertThat(slowProducer.locateWrite(second, 2)).isEqualTo(6);
    assertThat(otherProducer.locateWrite(passing, 4)).isEqualTo(4);
    assertThat(fixture.readValues(5)).isEqualTo(Map.of(5L, "slow", 6L, "b", 7L, "c"));
  }

  @Test
  void longTransactionThatEndsJustAfterItsSuccessorKeepsItsOffsets() {
    TransactionId firstId = commitSecondOfTwoLongTransactions();
    fixture.runForMillis(100);
    shard.pushOutcome(firstId, true);
    fixture.runForMillis(20);

    assertThat(fixture.readValues(0)).isEqualTo(Map.of(0L, "first", 1L, "second"));
  }

  @Test
  void longTransactionPassesItsPredecessorAfterAFurtherWait() {
    commitSecondOfTwoLongTransactions();
    fixture.runForMillis(200);

    assertThat(fixture.readValues(0)).isEqualTo(Map.of(1L, "second"));
  }

  private TransactionId commitSecondOfTwoLongTransactions() {
    TransactionId firstId = slowProducer.writeValues("first").transactionId();
    TransactionId secondId = otherProducer.writeValues("second").transactionId();
    fixture.runForMillis(900);
    shard.pushOutcome(secondId, true);
    return firstId;
  }

  @Test
  void abortedDeferredTransactionIsNotCopied() {
    shard.pushOutcome(deferTransaction().transactionId(), false);
    fixture.runUntil(() -> fixture.getLeader().getState().getUnmarkedTransactionCount() == 0);

    assertThat(fixture.getLeader().getLogEndOffset()).isEqualTo(2);
    assertThat(fixture.readValues()).containsExactly("fast");
  }

  @Test
  void raceBlockerWhosePushIsLostKeepsItsOffsets() {
    shard.decideOutcome(slowProducer.writeValues("first").transactionId(), true);
    controllers.setAnswer(100, 1, VOTERS, Finding.NO_COMMIT);
    otherProducer.commitValues("second");
    fixture.runForMillis(100);

    assertThat(fixture.readValues(0)).isEqualTo(Map.of(0L, "first", 1L, "second"));
  }

  @Test
  void raceReadThatWasSentBeforeAWriteArrivedIsNoEvidenceForIt() {
    Write slow = deferTransaction();
    controllers.responseDelayNanos = 50_000_000;
    appendPlainBatch("before");
    fixture.runForMillis(1);
    shard.decideOutcome(slow.transactionId(), true);
    appendPlainBatch("after");
    fixture.runForMillis(150);

    assertThat(fixture.readValues()).containsExactly("fast", "before", "slow", "after");
  }

  @Test
  void raceAnswersUnderDifferentMembershipsAreNoMajority() {
    controllers.respondingNodeIds.remove(102);
    controllers.setAnswer(100, 1, List.of(VOTERS.get(0), VOTERS.get(2)), Finding.NO_COMMIT);
    slowProducer.writeValues("slow");
    otherProducer.commitValues("fast");
    fixture.runForMillis(1_000);

    assertThat(fixture.readValues()).isEmpty();
  }

  @Test
  void commitIsFinalOnceAMajorityHasSyncedItInOneTerm() {
    controllers.respondingNodeIds.remove(102);
    controllers.setAnswer(100, 1, VOTERS, Finding.COMMIT_SYNCED);
    controllers.setAnswer(101, 2, VOTERS, Finding.COMMIT_SYNCED);
    slowProducer.writeValues("first");
    otherProducer.commitValues("second");
    fixture.runForMillis(100);
    assertThat(fixture.readValues()).isEmpty();

    controllers.setAnswer(100, 2, VOTERS, Finding.COMMIT_SYNCED);
    fixture.runForMillis(50);

    assertThat(fixture.readValues(0)).isEqualTo(Map.of(0L, "first", 1L, "second"));
  }

  @Test
  void raceLaterTransactionOfTheSameProducerWaitsWithoutBlockingOthers() {
    Write slow = deferTransaction();
    Write later = slowProducer.createWrite("later");
    List<Message> responses = slowProducer.getConnection().responses;
    responses.clear();
    slowProducer.sendMessage(later);
    fixture.runForMillis(500);
    otherProducer.commitValues("other");
    assertThat(responses).isEmpty();
    assertThat(fixture.readValues()).containsExactly("fast", "other");

    shard.pushOutcome(slow.transactionId(), true);
    fixture.runUntil(() -> !responses.isEmpty());
    shard.pushOutcome(later.transactionId(), true);

    assertThat(fixture.readValues()).containsExactly("fast", "other", "slow", "later");
  }

  @Test
  void raceTransactionStaysBeforeACommittedOneOfItsProducer() {
    Write slow = slowProducer.writeValues("slow");
    slowProducer.commitValues("later");
    otherProducer.commitValues("other");
    fixture.runForMillis(500);
    assertThat(fixture.readValues()).isEmpty();

    shard.pushOutcome(slow.transactionId(), true);

    assertThat(fixture.readValues()).containsExactly("slow", "later", "other");
  }

  @Test
  void raceInterleavedTransactionsOfOneProducerDoNotDeadlock() {
    Write slow = deferTransaction();
    Write later = slowProducer.createWrite("later");
    slowProducer.sendMessage(later);
    slowProducer.sendMessage(
        new Write(GROUP_ID, slow.transactionId(), 2, 1, 60_000, createBatch("last")));
    fixture.runForMillis(100);
    shard.pushOutcome(later.transactionId(), true);
    shard.pushOutcome(slow.transactionId(), true);

    assertThat(fixture.readValues()).containsExactly("fast", "slow", "later", "last");
  }

  @Test
  void raceReadersPassOnlyAfterTheDeferralIsOnAMajority() {
    Write slow = slowProducer.writeValues("slow");
    otherProducer.commitValues("fast");
    fixture.simulator.getNetwork().isolateHost("node0");
    fixture.runForMillis(100);
    shard.pushOutcome(slow.transactionId(), true);
    fixture.runForMillis(100);
    assertThat(fixture.getLeader().getLastStableOffset()).isZero();

    fixture.changeLeader(1);
    fixture.runForMillis(100);

    assertThat(fixture.readValues(0)).isEqualTo(Map.of(0L, "slow", 1L, "fast"));
    assertThat(slowProducer.locateWrite(slow, 0)).isZero();
  }

  @Test
  void raceCopyThatIsLostWithItsLeaderIsAppendedOnceMore() {
    Write slow = deferTransaction();
    fixture.simulator.getNetwork().isolateHost("node0");
    shard.pushOutcome(slow.transactionId(), true);
    fixture.runForMillis(100);
    assertThat(fixture.getLeader().getLastStableOffset()).isEqualTo(2);

    fixture.changeLeader(1);
    otherProducer.commitValues("later");

    assertThat(fixture.readValues(0)).isEqualTo(Map.of(1L, "fast", 2L, "slow", 3L, "later"));
  }

  @Test
  void raceNewLeaderCompletesAPartialMove() {
    Write slow = deferTransaction();
    List<String> expected = new ArrayList<>(List.of("fast", "slow"));
    for (int sequence = 1; sequence <= 6; sequence++) {
      String value = sequence + "x".repeat(400_000);
      expected.add(value);
      Write write =
          new Write(GROUP_ID, slow.transactionId(), sequence, sequence, 60_000, createBatch(value));
      assertThat(slowProducer.sendAndWait(write).error()).isEqualTo(ErrorCode.NONE);
      slowProducer.pingForMillis(1_000);
    }
    shard.pushOutcome(slow.transactionId(), true);
    fixture.runUntil(() -> fixture.getLeader().getLogEndOffset() > 8);
    fixture.getLeaderNode().losePower();

    fixture.changeLeader(1);
    assertThat(fixture.getLeader().getLogEndOffset()).isBetween(9L, 14L);
    fixture.runUntil(() -> fixture.getLeader().getLastStableOffset() == 15);

    assertThat(fixture.readValues()).isEqualTo(expected);
  }

  @Test
  void raceSuccessorKeepsTheOffsetsThatADeposedLeaderMayServe() {
    Write slow = slowProducer.writeValues("slow");
    fixture.simulator.getNetwork().isolateHost("node0");
    fixture.changeLeader(1);
    otherProducer.commitValues("fast");
    slowProducer.pingForMillis(1_000);
    shard.pushOutcome(slow.transactionId(), true);
    fixture.runForMillis(100);

    assertThat(fixture.readValues(0)).isEqualTo(Map.of(0L, "slow", 1L, "fast"));
  }

  @Test
  void raceDeposedLeaderDoesNotServeALongTransactionThatItsSuccessorDefers() {
    Write slow = slowProducer.writeValues("slow");
    slowProducer.pingForMillis(1_000);
    BrokerProcess deposedNode = fixture.getLeaderNode();
    Partition deposed = fixture.getLeader();
    fixture.simulator.getNetwork().isolateHost("node0");
    fixture.metadataRecipients.remove(deposedNode);
    fixture.changeLeader(1);
    otherProducer.commitValues("fast");
    slowProducer.pingForMillis(250);
    assertThat(fixture.readValues(0)).isEqualTo(Map.of(1L, "fast"));

    shard.pushOutcome(slow.transactionId(), true);
    deposedNode.execute(() -> deposed.recordOutcome(slow.transactionId(), /* committed= */ true));
    fixture.runForMillis(100);

    assertThat(fixture.readValues(0)).isEqualTo(Map.of(1L, "fast", 2L, "slow"));
    assertThat(deposed.isLeader()).isTrue();
    assertThat(deposed.getLastStableOffset()).isZero();
  }

  @Test
  void lostOutcomeOfAnImmovableBlockerIsReadBeforeTheFirstInquiry() {
    Write slow = slowProducer.writeValues("slow");
    slowProducer.commitValues("later");
    shard.decideOutcome(slow.transactionId(), false);
    fixture.runForMillis(50);

    assertThat(fixture.readValues()).containsExactly("later");
  }

  @Test
  void raceFinalOffsetIsFoundAfterTheMarkerAndARestart() {
    Write slow = deferTransaction();
    shard.pushOutcome(slow.transactionId(), true);
    fixture.runForMillis(1_000);
    fixture.restartAllNodes();

    assertThat(slowProducer.sendAndWait(slow).error()).isEqualTo(ErrorCode.NONE);
    assertThat(slowProducer.locateWrite(slow, 0)).isEqualTo(2);
    assertThat(slowProducer.locateWrite(slow, -1)).isEqualTo(2);
    assertThat(fixture.readValues(0)).isEqualTo(Map.of(1L, "fast", 2L, "slow"));
  }

  @Test
  void raceDeferredRecordsSurviveRetentionSnapshotsAndARebuild() {
    Write slow = deferTransaction();
    for (int index = 0; index < 100; index++) {
      otherProducer.commitValues("x".repeat(2_000));
      slowProducer.pingForMillis(250);
    }
    assertThat(fixture.getLeader().getLogStartOffset()).isZero();
    shard.isReachable = false;
    fixture.restartAllNodes();
    fixture.moveLeaderToSpareNode();

    shard.pushOutcome(slow.transactionId(), true);
    fixture.runForMillis(11_000);

    assertThat(fixture.getLeader().getLogStartOffset()).isGreaterThan(50);
    assertThat(fixture.readValues(102)).isEqualTo(Map.of(102L, "slow"));
  }

  @Test
  void raceOffsetQueriesCoverACommitWhosePushIsLost() {
    byte[] batch =
        BrokerFixture.toBytes(
            MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(50, new byte[1])));
    Write slow = slowProducer.createWrite(0, 0, batch);
    slowProducer.sendAndWait(slow);
    otherProducer.commitValues("fast");
    fixture.runUntil(() -> fixture.getLeader().getLastStableOffset() == 2);
    shard.decideOutcome(slow.transactionId(), true);

    Partition partition = fixture.getLeader();
    long endOffset =
        fixture.<Long>callLeader(
            callback ->
                partition.runAfterDeferredCommits(
                    isCovered -> callback.accept(partition.getLastStableOffset())));
    PartitionReader.TimestampOffset found =
        fixture.callLeader(callback -> partition.getReader().findOffsetByTimestamp(50, callback));

    assertThat(endOffset).isEqualTo(3);
    assertThat(found.offset()).isEqualTo(2);
  }

  @Test
  void writesContinueBehindTheTransactionWithoutControllers() {
    Write slow = deferTransaction();
    shard.isReachable = false;
    appendPlainBatch("plain");
    fixture.runForMillis(500);
    assertThat(fixture.getLeader().getLogEndOffset()).isEqualTo(4);
    assertThat(fixture.readValues()).containsExactly("fast");

    shard.pushOutcome(slow.transactionId(), true);

    assertThat(fixture.readValues()).containsExactly("fast", "slow", "plain");
  }

  @Test
  void eventLoopKeepsAtMostItsShareOfTheClustersDeferrals() {
    fixture.registerAbsentBrokers(/* totalCount= */ 128);
    int share = 16_384 / 128;
    for (int count = 0; count < share; count++) {
      slowProducer.sendMessage(slowProducer.createWrite("slow"));
    }
    fixture.runForMillis(50);
    otherProducer.commitValues("fast");
    slowProducer.pingForMillis(250);
    ScriptedProducer thirdProducer = createProducer(9);
    thirdProducer.writeValues("excess");
    otherProducer.commitValues("blocked");
    slowProducer.pingForMillis(250);
    assertThat(fixture.getLeader().getLastStableOffset()).isEqualTo(share + 1);

    shard.pushOutcome(new TransactionId(7, 1, 0, 0), false);
    thirdProducer.pingForMillis(250);

    assertThat(fixture.getLeader().getLastStableOffset()).isEqualTo(share + 3);
  }

  @Test
  void copiesTakeAQuarterOfTheUsableSpaceAndResumeWhenSpaceReturns() {
    checkBoundedCopies(
        /* usableMib= */ 40,
        /* minCopyCount= */ 5,
        /* maxCopyCount= */ 7,
        /* minRemainingMib= */ 29);
  }

  /**
   * Half of the reserve of 371 MiB leaves room for 36 copies, and each of the four producers may
   * have one more in progress, in both the WAL and a segment.
   */
  @Test
  void copiesTakeHalfOfTheDiskReserveAndResumeWhenSpaceReturns() {
    checkBoundedCopies(
        /* usableMib= */ 220,
        /* minCopyCount= */ 30,
        /* maxCopyCount= */ 40,
        /* minRemainingMib= */ 177);
  }

  /** No parameterized test, because JUnit would retain its first instance with all its disks. */
  private void checkBoundedCopies(
      long usableMib, long minCopyCount, long maxCopyCount, long minRemainingMib) {
    commitDeferredTransactionsOnFullDisks(usableMib << 20);
    assertThat(fixture.getLeader().getLogEndOffset() - 61).isBetween(minCopyCount, maxCopyCount);
    for (BrokerProcess node : fixture.nodes.subList(0, 3)) {
      assertThat(node.disk.getUsableBytes()).isGreaterThanOrEqualTo(minRemainingMib << 20);
      assertThat(Objects.requireNonNull(node.findPartition()).getReplica().getSyncedIndex())
          .isEqualTo(fixture.getLeader().getReplica().getLastIndex());
    }

    fixture.nodes.forEach(node -> node.disk.limitUsableBytes(1L << 40));
    fixture.runUntil(() -> fixture.getLeader().getLastStableOffset() == 121);
  }

  @Test
  void copiesThatFitInTheDiskReserveAreDelivered() {
    commitDeferredTransactionsOnFullDisks(300 << 20);

    assertThat(fixture.getLeader().getLastStableOffset()).isEqualTo(121);
  }

  @Test
  void copiesAreDeliveredWithoutAFollowerThatCannotStoreThem() {
    commitDeferredTransactionsOnFullDisks(nodeId -> nodeId == 2 ? 10 << 20 : 300 << 20);

    assertThat(fixture.getLeader().getLastStableOffset()).isEqualTo(121);
  }

  @Test
  void copiesLeaveAFollowerWithLessSpaceAbleToServeAFailover() {
    checkFailoverAfterCopies(/* followerUsableBytes= */ 32 << 20);
  }

  @Test
  @ExpectedToFail(
      value = "deferred-copies-exhaust-catch-up-reserve: only the leader's space limits copies",
      withExceptions = MultipleFailuresError.class)
  void copiesLeaveAFollowerWithFarLessSpaceAbleToServeAFailover() {
    checkFailoverAfterCopies(/* followerUsableBytes= */ 10 << 20);
  }

  @Test
  @ExpectedToFail(
      value = "deferred-copies-exhaust-disk-reserve: committed records wait for disk space",
      withExceptions = MultipleFailuresError.class)
  void committedRecordsAreDeliveredWithoutSpaceForTheirCopies() {
    commitDeferredTransactionsOnFullDisks(40 << 20);
    fixture.runForMillis(75_000);

    long stableOffset = fixture.getLeader().getLastStableOffset();
    assertThat(stableOffset).isBetween(61L, 121L);
    assertAll(() -> assertThat(stableOffset).isEqualTo(121));
  }

  /** Nodes 0 and 1 have 40 MiB free. Without node 0, the quorum needs node 2. */
  private void checkFailoverAfterCopies(long followerUsableBytes) {
    commitDeferredTransactionsOnFullDisks(nodeId -> nodeId == 2 ? followerUsableBytes : 40 << 20);

    fixture.nodes.get(0).losePower();
    fixture.appointLeader(1);
    fixture.runForMillis(10_000);

    Partition successor = Objects.requireNonNull(fixture.nodes.get(1).findPartition());
    assertAll(() -> assertThat(successor.isLeader()).isTrue());
  }

  private void commitDeferredTransactionsOnFullDisks(long usableBytes) {
    commitDeferredTransactionsOnFullDisks(nodeId -> usableBytes);
  }

  /** Commits 60 deferred batches of 1 MB, whose copies start at offset 61. */
  private void commitDeferredTransactionsOnFullDisks(IntToLongFunction usableBytesByNodeId) {
    fixture.restartWithProductionStorage();
    List<ScriptedProducer> importers =
        LongStream.range(10, 14).mapToObj(this::createProducer).toList();
    List<Write> writes = new ArrayList<>();
    for (int round = 0; round < 15; round++) {
      importers.forEach(importer -> writes.add(importer.writeValues("x".repeat(1_000_000))));
      fixture.runForMillis(250);
    }
    otherProducer.commitValues("fast");
    fixture.runUntil(() -> fixture.getLeader().getLastStableOffset() == 61);
    for (int nodeId = 0; nodeId < fixture.nodes.size(); nodeId++) {
      fixture.nodes.get(nodeId).disk.limitUsableBytes(usableBytesByNodeId.applyAsLong(nodeId));
    }
    fixture.runUntil(
        () -> fixture.getLeader().getReplica().getAppendError() == ErrorCode.DISK_FULL);

    writes.forEach(write -> shard.pushOutcome(write.transactionId(), true));
    fixture.runForMillis(5_000);
  }

  @Test
  void costOfLocatingIsLinearInTheBatchCount() {
    fixture.restartWithProductionStorage();
    int batchCount = 40_000;
    TransactionId id = new TransactionId(7, 1, 0, 0);
    long startCpuNanos = getCpuNanos();
    for (int sequence = 0; sequence < batchCount; sequence++) {
      slowProducer.sendAndWait(
          new Write(GROUP_ID, id, sequence, sequence, 900_000, createBatch("slow")));
    }
    otherProducer.commitValues("fast");
    slowProducer.pingForMillis(250);
    shard.pushOutcome(id, true);
    fixture.runUntil(() -> fixture.getLeader().getLastStableOffset() == 2L * batchCount + 1);
    long writeCpuNanos = getCpuNanos() - startCpuNanos;

    List<Message> responses = slowProducer.getConnection().responses;
    responses.clear();
    startCpuNanos = getCpuNanos();
    for (int sequence = 0; sequence < batchCount; sequence++) {
      slowProducer.sendMessage(new LocateWrite(GROUP_ID, id, sequence, sequence));
    }
    fixture.runUntil(() -> responses.size() == batchCount);

    // Both are linear in batchCount, so their ratio does not depend on the machine.
    assertThat(getCpuNanos() - startCpuNanos).isLessThan(2 * writeCpuNanos);
    for (Message response : responses) {
      WriteLocation location = (WriteLocation) response;
      assertThat(location.baseOffset()).isEqualTo(batchCount + 1 + location.writeSequence());
    }
  }

  @Test
  void newLeaderAbortsAnImmovableBlockerOfAQuietPartition() {
    TransactionId id = slowProducer.writeValues("slow").transactionId();
    slowProducer.commitValues("later");
    otherProducer.commitValues("other");
    slowProducer.pingForMillis(2_000);

    fixture.changeLeader(1);
    slowProducer.pingForMillis(10_500);

    assertThat(shard.abortReasons).isEqualTo(Map.of(id, AbortReason.TIMED_OUT));
    assertThat(fixture.readValues()).containsExactly("later", "other");
  }

  @Test
  void newLeaderDefersTheBlockerOfAnEarlierPlainWrite() {
    slowProducer.writeValues("slow");
    slowProducer.pingForMillis(2_000);
    shard.isReachable = false;
    appendPlainBatch("plain");
    slowProducer.pingForMillis(250);

    fixture.changeLeader(1);
    shard.isReachable = true;
    slowProducer.pingForMillis(500);

    assertThat(fixture.readValues()).containsExactly("plain");
  }

  @Test
  void transactionThatAlwaysHasAPendingWriteIsDeferred() {
    TransactionId id = slowProducer.writeValues("0").transactionId();
    TransactionId otherId = otherProducer.writeValues("fast").transactionId();
    fixture.simulator.getNetwork().setDelay(Duration.ofMillis(10), Duration.ofMillis(10));
    List<String> expected = new ArrayList<>(List.of("fast", "0"));
    for (int sequence = 1; sequence < 100; sequence++) {
      String value = Integer.toString(sequence);
      expected.add(value);
      slowProducer.sendMessage(new Write(GROUP_ID, id, sequence, 1, 60_000, createBatch(value)));
      fixture.runForMillis(5);
      shard.pushOutcome(otherId, true);
    }
    assertThat(fixture.readValues()).containsExactly("fast");

    fixture.runForMillis(100);
    shard.pushOutcome(id, true);
    fixture.runForMillis(500);
    assertThat(fixture.readValues()).isEqualTo(expected);
  }

  @Test
  void onlyDeferredTimeCountsTowardTheBlockingTimeout() {
    TransactionId id = slowProducer.writeValues("slow").transactionId();
    slowProducer.pingForMillis(12_000);
    otherProducer.commitValues("fast");
    slowProducer.pingForMillis(4_000);
    slowProducer.commitValues("later");
    otherProducer.commitValues("blocked");

    slowProducer.pingForMillis(5_500);
    assertThat(shard.abortReasons).isEmpty();
    slowProducer.pingForMillis(1_000);
    assertThat(shard.abortReasons).isEqualTo(Map.of(id, AbortReason.TIMED_OUT));
  }

  @Test
  void flushBehindAHeldCommitWaitsAtMostOneSecond() {
    deferTransaction();
    Write commit = slowProducer.createWrite("commit");
    PartitionLeader leader = Objects.requireNonNull(fixture.getLeader().getLeader());
    WriteRequest request =
        new WriteRequest(
            WriteKind.NATIVE,
            commit.transactionId(),
            1,
            1,
            60_000,
            commit.batch(),
            (error, baseOffset) -> {},
            /* carriesCommit= */ true,
            /* hasUniqueSequences= */ true);
    fixture.getLeaderNode().execute(() -> leader.handleWrite(request, leader.getSequenceState(7)));
    slowProducer.pingForMillis(1_500);
    assertThat(fixture.getLeader().getLogEndOffset()).isEqualTo(2);

    slowProducer.sendMessage(slowProducer.createWrite(2, 1, createBatch("flush")));
    slowProducer.pingForMillis(1_000);

    assertThat(fixture.getLeader().getLogEndOffset()).isEqualTo(5);
  }

  @Test
  void deferredTransactionDoesNotBoundThePreviousLeadersStableOffset() {
    TransactionId id = deferTransaction().transactionId();
    otherProducer.commitValues("unmarked");
    fixture.getLeaderNode().losePower();
    shard.isReachable = false;
    fixture.changeLeader(1);
    Partition partition = fixture.getLeader();

    // As the monitor does when only the shard of the deferred transaction is available.
    PartitionLeader leader = Objects.requireNonNull(partition.getLeader());
    PartitionTransaction deferred =
        Objects.requireNonNull(partition.getState().findTransaction(id));
    fixture.getLeaderNode().execute(() -> leader.confirmOpen(deferred));
    fixture.runForMillis(1);

    assertThat(partition.hasResolvedInheritedTransactions()).isFalse();
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private ScriptedProducer createProducer(long producerId) {
    return new ScriptedProducer(fixture, producerId, 1);
  }

  /** Returns the write of "slow", which has given up offset 0. "fast" is committed at offset 1. */
  private Write deferTransaction() {
    Write write = slowProducer.writeValues("slow");
    otherProducer.commitValues("fast");
    fixture.runForMillis(100);
    assertThat(fixture.readValues(0)).isEqualTo(Map.of(1L, "fast"));
    return write;
  }

  private void appendPlainBatch(String value) {
    BrokerProcess node = fixture.getLeaderNode();
    node.execute(
        () ->
            node.getBroker()
                .getWriteHandler()
                .appendKafkaBatch(
                    GROUP_ID,
                    createBatch(value),
                    new SequenceRules(
                        /* maySkipSequences= */ false, /* hasUniqueSequences= */ false),
                    (error, baseOffset) -> {}));
  }
}
