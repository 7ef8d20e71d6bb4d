package io.verdict.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.GatewayMessage.CreditGrant;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class CongestionTest extends SimulatedClientFixture {
  private static final int WARM_UP_STEP_COUNT = 3_000;
  private static final int MEASURED_STEP_COUNT = 4_000;

  private static final int MIN_CREDIT_MILLIS = 200;
  private static final int POOL_SHARE_BYTES = 16 << 10;

  private final VerdictProducer<String, String> producer = openProducer(Map.of());
  private final Set<Integer> refusedPartitions = new HashSet<>();
  private int immediateRefusalCount;

  @Test
  void admitsBurstsDuringAFailover() {
    cluster.holdFilter = CommitTransaction.class::isInstance;
    List<CompletableFuture<Outcome>> burst = new ArrayList<>(startCommits(400));
    runForMillis(2_000);
    burst.addAll(startCommits(400));

    cluster.deliverHeldRequests();
    burst.forEach(call -> assertThat(awaitResult(call)).isInstanceOf(Committed.class));
    assertThat(awaitResult(startCommits(1).get(0))).isInstanceOf(Committed.class);
  }

  @Test
  void admitsWhileOtherCallsComplete() {
    cluster.holdFilter = CommitTransaction.class::isInstance;
    startCommits(100);
    runForMillis(100);
    cluster.holdFilter = message -> false;
    for (int round = 0; round < 17; round++) {
      startCommits(20).forEach(call -> assertThat(awaitResult(call)).isInstanceOf(Committed.class));
      runForMillis(100);
    }
  }

  @Test
  void keepsLatencyAndThroughputAtTwiceTheCapacity() {
    reduceShardCredit();
    cluster.holdFilter = CommitTransaction.class::isInstance;

    List<Long> latenciesMillis = runOpenLoop(2);

    assertThat(latenciesMillis).hasSizeGreaterThan(MEASURED_STEP_COUNT / 2 * 95 / 100);
    assertThat(Collections.max(latenciesMillis)).isLessThan(1_000);
  }

  @Test
  void resendsNothingWhileAQueueGrowsAndThenRefusesToBegin() {
    reduceShardCredit();

    cluster.holdFilter = CommitTransaction.class::isInstance;

    runOpenLoop(3);

    assertThat(cluster.getRequests(CommitTransaction.class))
        .extracting(CommitTransaction::transactionId)
        .doesNotHaveDuplicates();
    assertThatThrownBy(() -> startCommits(100))
        .isInstanceOfSatisfying(
            RefusedException.class,
            refusal -> assertThat(refusal.getReason()).isEqualTo(Unknown.Reason.OVERLOADED));
  }

  @Test
  void boundsTheQueueOfOneSaturatedBrokerAndRefusesNoOtherCall() {
    cluster.poolShareBytes = POOL_SHARE_BYTES;
    cluster.grants = List.of(new CreditGrant(/* nodeId= */ 2, 0, 1, MIN_CREDIT_MILLIS));
    cluster.holdFilter =
        message ->
            message instanceof BrokerMessage.Write write
                && write.groupId() == GroupIds.FIRST_PARTITION;

    List<Long> latenciesMillis = runOpenLoop(20);

    assertThat(latenciesMillis).hasSizeGreaterThan(MEASURED_STEP_COUNT * 93 / 100);
    assertThat(Collections.max(latenciesMillis)).isLessThan(1_000);
    assertThat(refusedPartitions).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversFromAnOverloadOnASlowNetwork(boolean isSlowBeforeTheOverload) {
    Duration delay = Duration.ofMillis(245);
    if (isSlowBeforeTheOverload) {
      simulator.getNetwork().setDelay(delay, delay);
    }
    runOpenLoop(2);
    cluster.holdFilter = CommitTransaction.class::isInstance;
    runOpenLoop(2);

    simulator.getNetwork().setDelay(delay, delay);
    cluster.deliverHeldRequests();

    assertThat(runOpenLoop(2).size()).isGreaterThan(MEASURED_STEP_COUNT * 99 / 100);
  }

  @Test
  void refusesNothingDuringRepeatedStalls() {
    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    for (int step = 0; step < 2_000; step++) {
      if (step % 300 == 0) {
        cluster.holdFilter = CommitTransaction.class::isInstance;
      } else if (step % 300 == 120) {
        cluster.deliverHeldRequests();
      }
      calls.addAll(startCommits(1));
      runForMillis(10);
    }

    assertThat(calls).hasSize(2_000).allMatch(call -> awaitResult(call) instanceof Committed);
  }

  @Test
  void refusesNothingWhileASteadyLoadIsSlowedBriefly() {
    runOpenLoop(2);
    cluster.holdFilter = CommitTransaction.class::isInstance;

    // Half of the capacity is missing for 3 s, and then the queue drains for 3 s.
    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    for (int step = 0; step < 600; step++) {
      calls.addAll(startCommits(2));
      for (int count = step < 300 ? 1 : 3; count > 0; count--) {
        cluster.deliverOldestHeldRequest();
      }
      runForMillis(10);
    }
    cluster.deliverHeldRequests();

    assertThat(calls).hasSize(1_200).allMatch(call -> awaitResult(call) instanceof Committed);
  }

  @Test
  void boundsTheQueueOfABottleneckThatNoNodeReports() {
    cluster.poolShareBytes = POOL_SHARE_BYTES;
    runOpenLoop(2);
    cluster.holdFilter = CommitTransaction.class::isInstance;

    List<Long> latenciesMillis = runOpenLoop(2);

    assertThat(latenciesMillis).hasSizeGreaterThan(MEASURED_STEP_COUNT / 2 * 95 / 100);
    assertThat(Collections.max(latenciesMillis)).isLessThan(2_000);
    assertThat(Collections.max(runOpenLoop(2))).isLessThan(700);
  }

  @Test
  void sendsOnlyItsCreditDuringAStallAndRefusesAfterFiveSeconds() {
    cluster.poolShareBytes = POOL_SHARE_BYTES;
    runForMillis(1_000);
    cluster.holdFilter = CommitTransaction.class::isInstance;

    List<CompletableFuture<Outcome>> calls = startKeyedCalls(producer, "stall", 1_000);
    runForMillis(4_900);
    assertThat(calls).noneMatch(CompletableFuture::isDone);
    runForMillis(300);

    long refusedCount = calls.stream().filter(call -> isRefusal(call.getNow(null))).count();
    assertThat(refusedCount).isGreaterThan(850);
    assertThat(
            cluster.getRequests(CommitTransaction.class).stream()
                .map(CommitTransaction::transactionId)
                .distinct())
        .hasSize(1_000 - (int) refusedCount);
  }

  @Test
  void refusesACallAfterFiveSecondsBehindAFlushWithoutCredit() {
    cluster.poolShareBytes = POOL_SHARE_BYTES;
    runForMillis(1_000);
    cluster.holdFilter = BrokerMessage.Write.class::isInstance;
    Transaction transaction = producer.beginTransaction();
    List<CompletableFuture<?>> flushes = new ArrayList<>();
    for (String value : List.of("x".repeat(100_000), "second", "third")) {
      producer.sendRecord(transaction, createRecord(0, value));
      flushes.add(producer.flushTransactionAsync(transaction));
    }

    var call = producer.commitRecordsAsync("key", createRecords("value"));
    runForMillis(5_300);

    assertThat(call.getNow(null))
        .isInstanceOfSatisfying(
            Unknown.class,
            refusal -> assertThat(refusal.reason()).isEqualTo(Unknown.Reason.OVERLOADED));
    assertThat(flushes).noneMatch(CompletableFuture::isDone);
    cluster.deliverHeldRequests();
    assertThat(awaitResult(producer.commitTransactionAsync(transaction)))
        .isInstanceOf(Committed.class);
    assertThat(cluster.getCommittedValues(0)).endsWith("second", "third");
  }

  @Test
  void refusesAtOnceWithoutAQuorumWhileEarlierCallsWaitForCredit() {
    cluster.poolShareBytes = POOL_SHARE_BYTES;
    runForMillis(1_000);
    cluster.holdFilter = CommitTransaction.class::isInstance;
    cluster.hasQuorum = false;

    CompletableFuture<Outcome> waitingCall = startKeyedCalls(producer, "stall", 1_000).get(999);
    runForMillis(2_400);

    assertThat(waitingCall).isNotDone();
    assertThat(startKeyedCalls(producer, "new", 1).get(0).getNow(null))
        .matches(CongestionTest::isRefusal)
        .extracting(outcome -> ((Unknown) outcome).reason())
        .isEqualTo(Unknown.Reason.NO_QUORUM);
  }

  @Test
  void refusesTheExcessOfAnOverloadAtOnce() {
    reduceShardCredit();
    cluster.holdFilter = CommitTransaction.class::isInstance;

    runOpenLoop(5);

    assertThat(immediateRefusalCount).isGreaterThan(MEASURED_STEP_COUNT * 4 / 5 * 90 / 100);
  }

  @Test
  void keepsAnUnchangedLoadWhenTheLatencyRisesAboveTheGrant() {
    reduceShardCredit();
    runOpenLoop(1);
    cluster.holdFilter = CommitTransaction.class::isInstance;

    // The first answer comes after 1 s, and all later ones take as long.
    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    for (int step = 0; step < 1_000; step++) {
      calls.addAll(startKeyedCalls(producer, "step-" + step, 1));
      if (step >= 200) {
        cluster.deliverOldestHeldRequest();
      }
      runForMillis(5);
    }

    assertThat(
            cluster.getRequests(CommitTransaction.class).stream()
                .map(CommitTransaction::transactionId)
                .distinct())
        .as("no call waits for credit")
        .hasSize(WARM_UP_STEP_COUNT + MEASURED_STEP_COUNT + calls.size());
    assertThat(calls).filteredOn(CompletableFuture::isDone).hasSizeGreaterThan(790);
    assertThat(calls).noneMatch(call -> isRefusal(call.getNow(null)));
  }

  @Test
  void refusesNothingWhileTheBacklogOfAStallDrainsOnSaturatedNodes() {
    reduceShardCredit();
    runOpenLoop(1);
    cluster.holdFilter = CommitTransaction.class::isInstance;

    // Nothing is answered for 3 s, and then twice as much as arrives.
    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    for (int step = 0; step < 1_000; step++) {
      calls.addAll(startKeyedCalls(producer, "step-" + step, 2));
      for (int count = step < 300 ? 0 : 4; count > 0; count--) {
        cluster.deliverOldestHeldRequest();
      }
      runForMillis(10);
    }
    cluster.deliverHeldRequests();

    assertThat(calls).allMatch(call -> awaitResult(call) instanceof Committed);
  }

  @Test
  void boundsTheLatencyOfASurgeBeforeAnyGrantArrives() {
    cluster.poolShareBytes = POOL_SHARE_BYTES;
    runOpenLoop(1);
    cluster.holdFilter = CommitTransaction.class::isInstance;

    // For 0.8 s, five times the capacity of 200 calls per second arrives.
    List<Long> latenciesMillis = new ArrayList<>();
    for (int step = 0; step < 600; step++) {
      long startNanos = loop.getMonotonicNanos();
      for (var call : startKeyedCalls(producer, "step-" + step, step < 160 ? 5 : 0)) {
        var unused =
            call.thenAccept(
                outcome -> {
                  if (outcome instanceof Committed) {
                    latenciesMillis.add((loop.getMonotonicNanos() - startNanos) / 1_000_000);
                  }
                });
      }
      cluster.deliverOldestHeldRequest();
      runForMillis(5);
    }

    assertThat(latenciesMillis).hasSizeGreaterThan(160).allMatch(millis -> millis <= 500);
  }

  @Test
  void keepsItsThroughputInAnOverloadIfTheUnloadedLatencyExceedsTheGrant() {
    cluster.poolShareBytes = POOL_SHARE_BYTES;
    cluster.holdFilter = CommitTransaction.class::isInstance;

    // Every commit takes 400 ms. After 10 s the grant falls, and the demand rises fivefold.
    ArrayDeque<Integer> dueSteps = new ArrayDeque<>();
    int requestCount = 0;
    int earlierCommitCount = 0;
    for (int step = 0; step < 4_000; step++) {
      if (step == 2_000) {
        cluster.shardCreditMillis = MIN_CREDIT_MILLIS;
      } else if (step == 3_800) {
        earlierCommitCount = cluster.decisions.size();
      }
      startKeyedCalls(producer, "step-" + step, step < 2_000 ? 1 : 5);
      runForMillis(5);
      for (; requestCount < cluster.getRequests(CommitTransaction.class).size(); requestCount++) {
        dueSteps.add(step + 80);
      }
      while (!dueSteps.isEmpty() && dueSteps.getFirst() <= step) {
        dueSteps.removeFirst();
        cluster.deliverOldestHeldRequest();
      }
    }

    assertThat(cluster.decisions.size() - earlierCommitCount).isGreaterThanOrEqualTo(200);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a pause of the caller, 600, 0, 0, 80",
    "a brief surge, 0, 20, 0, 200",
    "an earlier backlog, 0, 0, 2000, 0"
  })
  void keepsItsCreditAboveALatencyThatExceedsTheGrantDespite(
      String description,
      int callerPauseMillis,
      int burstCount,
      int stallMillis,
      int maxDelayedCount) {
    reduceShardCredit();
    Random random = new Random(1);
    List<Long> latenciesMillis = new ArrayList<>();
    ArrayDeque<Integer> dueSteps = new ArrayDeque<>();
    int requestCount = 0;
    int dueCallCount = 0;

    // 67 calls arrive per second. From 5 s on a commit takes 450 ms. Pauses and bursts
    // repeat every 3 s, and the stall begins at 10 s.
    for (int step = 0; step < 8_000; step++) {
      if (step == 1_000) {
        cluster.holdFilter = CommitTransaction.class::isInstance;
        requestCount = cluster.getRequests(CommitTransaction.class).size();
      }
      dueCallCount += random.nextInt(3) == 0 ? 1 : 0;
      dueCallCount += step >= 2_000 && step % 600 == 0 ? burstCount : 0;
      for (; dueCallCount > 0 && step % 600 < 600 - callerPauseMillis / 5; dueCallCount--) {
        long startNanos = loop.getMonotonicNanos();
        var unused =
            producer
                .commitRecordsAsync(step + "-" + dueCallCount, createRecords("x".repeat(2_000)))
                .thenAccept(
                    outcome ->
                        latenciesMillis.add(
                            isRefusal(outcome)
                                ? Long.MAX_VALUE
                                : (loop.getMonotonicNanos() - startNanos) / 1_000_000));
      }
      runForMillis(5);
      while (step >= 1_000 && requestCount < cluster.getRequests(CommitTransaction.class).size()) {
        dueSteps.add(Math.max(step + 90, step >= 2_000 ? 2_000 + stallMillis / 5 : 0));
        requestCount++;
      }
      while (!dueSteps.isEmpty() && dueSteps.getFirst() <= step) {
        dueSteps.removeFirst();
        cluster.deliverOldestHeldRequest();
      }
    }

    assertThat(latenciesMillis).doesNotContain(Long.MAX_VALUE);
    assertThat(latenciesMillis.stream().skip(1_500).filter(millis -> millis > 600).count())
        .as("the delayed calls among the last 1,200")
        .isLessThanOrEqualTo(maxDelayedCount);
  }

  @Test
  void admitsCallsForOtherPartitionsWhileOneBrokerHasNoCredit() {
    cluster.poolShareBytes = POOL_SHARE_BYTES;
    cluster.grants = List.of(new CreditGrant(/* nodeId= */ 2, 0, 1, MIN_CREDIT_MILLIS));
    runForMillis(1_000);
    cluster.holdFilter =
        message ->
            message instanceof BrokerMessage.Write write
                && write.groupId() == GroupIds.FIRST_PARTITION;
    List<CompletableFuture<Outcome>> waitingCalls = startKeyedCalls(producer, "waiting", 5);

    var otherCall = producer.commitRecordsAsync("other", List.of(createRecord(1, "value")));
    var laterCall =
        producer.commitRecordsAsync(
            "later", List.of(createRecord(1, "value"), createRecord(0, "value")));
    var lastCall = producer.commitRecordsAsync("last", List.of(createRecord(1, "value")));
    runForMillis(50);

    assertThat(otherCall.getNow(null)).isInstanceOf(Committed.class);
    assertThat(lastCall).as("it must not overtake the call before it in partition 1").isNotDone();
    cluster.deliverHeldRequests();
    assertThat(waitingCalls).allMatch(call -> awaitResult(call) instanceof Committed);
    assertThat(((Committed) awaitResult(laterCall)).positions().get(0).offset())
        .isLessThan(((Committed) awaitResult(lastCall)).positions().get(0).offset());
  }

  @Test
  void admitsRecordsWithoutAKeyForAnotherTopicWhileOneBrokerHasNoCredit() {
    cluster.poolShareBytes = POOL_SHARE_BYTES;
    cluster.grants = List.of(new CreditGrant(/* nodeId= */ 2, 0, 1, MIN_CREDIT_MILLIS));
    cluster.createTopic("audit");
    runForMillis(1_000);
    cluster.holdFilter =
        message ->
            message instanceof BrokerMessage.Write write
                && write.groupId() == GroupIds.FIRST_PARTITION;
    startKeyedCalls(producer, "waiting", 5);

    var sameTopicCall =
        producer.commitRecordsAsync("same", List.of(new ProducerRecord<>("orders", "value")));
    var laterCall = producer.commitRecordsAsync("later", List.of(createRecord(1, "value")));
    var otherTopicCall =
        producer.commitRecordsAsync("other", List.of(new ProducerRecord<>("audit", "value")));
    runForMillis(50);

    assertThat(otherTopicCall.getNow(null)).isInstanceOf(Committed.class);
    assertThat(List.of(sameTopicCall, laterCall))
        .as("calls that may share a partition with an earlier one")
        .noneMatch(CompletableFuture::isDone);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 30})
  void refusesNoSurgeThatAnUnloadedClusterWithASlowNetworkCanServe(int earlierCallsPerSecond) {
    simulator.getNetwork().setDelay(Duration.ofMillis(110), Duration.ofMillis(170));
    VerdictProducer<String, String> distant =
        openProducer(Map.of("max.in.flight.transactions", 20_000));
    cluster.poolShareBytes = 256 << 10;
    for (int index = 0; index < 3 * earlierCallsPerSecond; index++) {
      startKeyedCalls(distant, "earlier-" + index, 1);
      runForMillis(1_000 / earlierCallsPerSecond);
    }

    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    for (int step = 0; step < 800; step++) {
      calls.addAll(startKeyedCalls(distant, "step-" + step, 25));
      runForMillis(5);
    }

    assertThat(calls.stream().filter(call -> !(awaitResult(call) instanceof Committed)).count())
        .isZero();
  }

  @Test
  void admitsCallsForOtherPartitionsIfASlowBrokerHasMostOfTheBytes() {
    checkCallsBesideASlowBroker(/* hasFlushes= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "no call overtakes a flush that has waited too long for the total credit",
      withExceptions = MultipleFailuresError.class)
  void admitsCallsForOtherPartitionsWhileFlushesWaitForASlowBroker() {
    checkCallsBesideASlowBroker(/* hasFlushes= */ true);
  }

  private void checkCallsBesideASlowBroker(boolean hasFlushes) {
    // An overloaded producer would refuse to begin them.
    List<Transaction> transactions =
        Stream.generate(producer::beginTransaction).limit(hasFlushes ? 80 : 0).toList();
    cluster.poolShareBytes = POOL_SHARE_BYTES;
    List<CompletableFuture<Outcome>> otherCalls = new ArrayList<>();

    // After 3 s, partition 0 acknowledges a tenth of its large writes.
    for (int step = 0; step < 800; step++) {
      if (step == 300) {
        assertThat(otherCalls).allMatch(call -> call.getNow(null) instanceof Committed);
        cluster.holdFilter =
            message ->
                message instanceof BrokerMessage.Write write
                    && write.groupId() == GroupIds.FIRST_PARTITION;
      }
      var unused =
          producer.commitRecordsAsync(
              "large-" + step, List.of(createRecord(0, "x".repeat(10_000))));
      otherCalls.add(producer.commitRecordsAsync("small-" + step, List.of(createRecord(1, "x"))));
      if (step % 10 == 0) {
        cluster.deliverOldestHeldRequest();
      }
      if (hasFlushes && step % 10 == 0 && step >= 300) {
        Transaction transaction = transactions.get(step / 10);
        producer.sendRecord(transaction, createRecord(0, "x"));
        var unusedCommit = producer.commitTransactionAsync(transaction);
      }
      runForMillis(10);
    }

    assertAll(
        () -> assertThat(otherCalls).allMatch(call -> call.getNow(null) instanceof Committed));
  }

  @Test
  void commitsABurstFarAboveItsCreditInCallOrder() {
    cluster.poolShareBytes = POOL_SHARE_BYTES;
    runForMillis(1_000);

    List<CompletableFuture<Outcome>> calls = startKeyedCalls(producer, "burst", 1_000);

    assertThat(
            calls.stream().map(call -> ((Committed) awaitResult(call)).positions().get(0).offset()))
        .isSorted();
  }

  @Test
  void commitsTheFirstBurstOfAProducerOnColdNodes() {
    reduceShardCredit();
    cluster.holdFilter = CommitTransaction.class::isInstance;

    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    for (int step = 0; step < 1_000; step++) {
      calls.addAll(startKeyedCalls(producer, "step-" + step, step < 100 ? 9 : 0));
      cluster.deliverOldestHeldRequest();
      runForMillis(1);
    }
    cluster.deliverHeldRequests();

    assertThat(calls).hasSize(900).allMatch(call -> awaitResult(call) instanceof Committed);
  }

  @Test
  void grantsTheLargestRecordUnderLoad() {
    reduceShardCredit();

    var call = producer.commitRecordsAsync("large", createRecords("x".repeat(1_000_000)));

    assertThat(awaitResult(call)).isInstanceOf(Committed.class);
  }

  @Test
  void pausesBetweenCallsThatExceedTheWholeCredit() {
    reduceShardCredit();
    cluster.poolShareBytes = 100;
    runForMillis(1_000);
    cluster.holdFilter = CommitTransaction.class::isInstance;

    // Each call takes five times the credit time.
    for (int step = 1; step <= 2_000; step++) {
      var unused = producer.commitRecordsAsync("key-" + step, createRecords("value"));
      if (step % 100 == 0) {
        cluster.deliverOldestHeldRequest();
      }
      runForMillis(10);
    }

    assertThat(cluster.decisions).hasSizeBetween(1, 10);
  }

  @Test
  void resendsFewWritesDuringAStallAndNoneOnAnElection() {
    cluster.holdFilter = CommitTransaction.class::isInstance;
    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      calls.addAll(startCommits(1));
      runForMillis(10);
    }
    cluster.holdFilter = message -> false;
    cluster.term++;
    runForMillis(150);

    assertThat(calls).allMatch(call -> call.getNow(null) instanceof Committed);
    // A burst of 2, and then one resend per second.
    assertThat(cluster.getRequests(BrokerMessage.Write.class)).hasSizeBetween(301, 305);
  }

  @Test
  void resendsNoAcceptedWriteAfterARefusal() {
    cluster.holdFilter = CommitTransaction.class::isInstance;
    startCommits(20);
    runForMillis(10);
    AtomicInteger writeCount = new AtomicInteger();
    cluster.errorInjector =
        message ->
            message instanceof BrokerMessage.Write && writeCount.getAndIncrement() == 0
                ? ErrorCode.OVERLOADED
                : ErrorCode.NONE;

    startCommits(5);
    runForMillis(100);

    assertThat(writeCount).hasValue(10);
  }

  @Test
  void resendsEveryLostRequestBeforeItsCallEnds() {
    cluster.holdFilter = CommitTransaction.class::isInstance;
    List<CompletableFuture<Outcome>> calls = startCommits(500);
    runForMillis(100);
    cluster.holdFilter = message -> false;
    runForMillis(5_500);

    assertThat(calls).allMatch(call -> call.getNow(null) instanceof Committed);
  }

  @Test
  void resendsEachWriteOnceDuringASevenSecondStall() {
    cluster.holdFilter = CommitTransaction.class::isInstance;
    startCommits(100);
    runForMillis(7_000);

    // The budget allows up to 9 more.
    assertThat(cluster.getRequests(BrokerMessage.Write.class)).hasSizeBetween(200, 209);
  }

  @Test
  void awaitsTheNewLeaderAfterNotLeader() {
    cluster.errorInjector =
        message -> message instanceof CommitTransaction ? ErrorCode.NOT_LEADER : ErrorCode.NONE;
    List<CompletableFuture<Outcome>> calls = startCommits(100);
    runForMillis(200);
    assertThat(cluster.getRequests(CommitTransaction.class)).hasSize(102);

    cluster.errorInjector = message -> ErrorCode.NONE;
    cluster.term++;
    runForMillis(110);

    assertThat(calls).allMatch(call -> call.getNow(null) instanceof Committed);
  }

  @Test
  void sendsTheBacklogOfAnOutageGradually() {
    cluster.poolShareBytes = POOL_SHARE_BYTES;
    cluster.hasQuorum = false;
    runForMillis(5_000);
    cluster.hasQuorum = true;
    runForMillis(1_000);
    cluster.holdFilter = CommitTransaction.class::isInstance;

    List<CompletableFuture<Outcome>> calls = startKeyedCalls(producer, "backlog", 1_000);
    runForMillis(50);

    assertThat(cluster.getRequests(CommitTransaction.class)).hasSizeBetween(8, 24);
    cluster.deliverHeldRequests();
    calls.forEach(call -> assertThat(awaitResult(call)).isInstanceOf(Committed.class));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serializesNoValueWithoutCredit(boolean isOneBrokerLoaded) {
    AtomicInteger serializedCount = new AtomicInteger();
    Serializer<String> serializer =
        (topic, value) -> new byte[serializedCount.incrementAndGet() % 2];
    VerdictProducer<String, String> counting =
        awaitResult(
            VerdictProducer.openAsync(
                Map.of("bootstrap.servers", "server:9092"),
                new StringSerializer(),
                serializer,
                loop));
    cluster.poolShareBytes = POOL_SHARE_BYTES;
    cluster.shardCreditMillis = isOneBrokerLoaded ? 0 : MIN_CREDIT_MILLIS;
    cluster.grants = List.of(new CreditGrant(isOneBrokerLoaded ? 2 : 0, 0, 1, MIN_CREDIT_MILLIS));
    for (int index = 0; index < 100; index++) {
      awaitResult(counting.commitRecordsAsync("other-" + index, List.of(createRecord(1, "value"))));
      runForMillis(10);
    }
    cluster.holdFilter = CommitTransaction.class::isInstance;
    startKeyedCalls(counting, "first", 500);
    runForMillis(100);
    startKeyedCalls(counting, "second", 1);
    runForMillis(100);
    serializedCount.set(0);

    assertThat(startKeyedCalls(counting, "refused", 100))
        .allMatch(call -> isRefusal(call.getNow(null)));
    assertThat(serializedCount).hasValue(0);
  }

  @Test
  void refusesBeforeSerializing() {
    AtomicInteger serializedCount = new AtomicInteger();
    Serializer<String> serializer = (topic, value) -> new byte[serializedCount.incrementAndGet()];
    VerdictProducer<String, String> limited =
        awaitResult(
            VerdictProducer.openAsync(
                Map.of("bootstrap.servers", "server:9092", "max.in.flight.transactions", 1),
                serializer,
                serializer,
                loop));
    limited.beginTransaction();

    assertThat(limited.commitRecordsAsync("key", createRecords("value")).getNow(null))
        .isInstanceOfSatisfying(
            Unknown.class,
            refusal -> assertThat(refusal.reason()).isEqualTo(Unknown.Reason.OVERLOADED));
    assertThat(serializedCount).hasValue(0);
  }

  @Test
  void resendsManyRefusedCommitsLessOften() {
    cluster.errorInjector =
        message -> message instanceof CommitTransaction ? ErrorCode.OVERLOADED : ErrorCode.NONE;
    List<CompletableFuture<Outcome>> calls = startCommits(100);
    runForMillis(2_000);
    int earlierCount = cluster.getRequests(CommitTransaction.class).size();

    runForMillis(4_000);

    assertThat(cluster.getRequests(CommitTransaction.class).size() - earlierCount)
        .isBetween(300, 500);
    cluster.errorInjector = message -> ErrorCode.NONE;
    calls.forEach(call -> assertThat(awaitResult(call)).isInstanceOf(Committed.class));
  }

  /**
   * Offers 200 calls per second, of which every tenth goes to partition 0, and answers one held
   * request per {@code stepsPerAnswer} calls. Returns the latencies after the warm-up.
   */
  private List<Long> runOpenLoop(int stepsPerAnswer) {
    List<Long> latenciesMillis = new ArrayList<>();
    for (int step = 0; step < WARM_UP_STEP_COUNT + MEASURED_STEP_COUNT; step++) {
      if (step == WARM_UP_STEP_COUNT) {
        latenciesMillis.clear();
        immediateRefusalCount = 0;
      }
      long startNanos = loop.getMonotonicNanos();
      int partition = simulator.getRandom().nextInt(10) == 0 ? 0 : 1;
      var unused =
          producer
              .commitRecordsAsync("key-" + step, List.of(createRecord(partition, "value")))
              .thenAccept(
                  outcome -> {
                    if (!isRefusal(outcome)) {
                      latenciesMillis.add((loop.getMonotonicNanos() - startNanos) / 1_000_000);
                    } else {
                      refusedPartitions.add(partition);
                      immediateRefusalCount += loop.getMonotonicNanos() == startNanos ? 1 : 0;
                    }
                  });
      if (step % stepsPerAnswer == 0) {
        cluster.deliverOldestHeldRequest();
      }
      runForMillis(5);
    }
    return latenciesMillis;
  }

  private void reduceShardCredit() {
    cluster.poolShareBytes = POOL_SHARE_BYTES;
    cluster.shardCreditMillis = MIN_CREDIT_MILLIS;
    cluster.grants = List.of(new CreditGrant(/* nodeId= */ 0, 0, 1, MIN_CREDIT_MILLIS));
    runForMillis(1_000);
  }

  private static List<CompletableFuture<Outcome>> startKeyedCalls(
      VerdictProducer<String, String> producer, String keyPrefix, int callCount) {
    return IntStream.range(0, callCount)
        .mapToObj(
            index -> producer.commitRecordsAsync(keyPrefix + "-" + index, createRecords("value")))
        .toList();
  }

  private static boolean isRefusal(Outcome outcome) {
    return outcome instanceof Unknown unknown && unknown.attemptCount() == 0;
  }

  private List<CompletableFuture<Outcome>> startCommits(int callCount) {
    return IntStream.range(0, callCount)
        .mapToObj(index -> producer.commitTransactionAsync(beginWithValue(producer, "value")))
        .toList();
  }
}
