package io.verdict.server.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage.ProducerPing;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.BrokerMessage.WriteResponse;
import io.verdict.protocol.message.GatewayMessage.CommitPart;
import io.verdict.protocol.message.GatewayMessage.ReturnAddress;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.log.StateAccount;
import io.verdict.server.partition.producer.ProducerEpoch;
import io.verdict.server.runtime.MemoryUse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Whatever producers send, a broker refuses the excess of its budgets, and frees them later. */
class PartitionMemoryTest {
  private static final int PRODUCER_COUNT = 40;
  private static final Peer CLIENT = new Peer(null, Peer.ANONYMOUS, 0, 1, Versions.LATEST);

  private final BrokerFixture fixture = new BrokerFixture();
  private final ScriptedProducer producer = new ScriptedProducer(fixture, 7, 1);

  @Test
  void duplicatesOfAStalledWriteTakeAtMostHalfOfTheBudget() {
    fixture.restartWithLimit(MemoryUse.WRITES, 1_000_000);
    producer.commitValues("a");
    fixture.nodes.forEach(node -> node.disk.stallFor(Duration.ofMillis(300)));
    List<?> responses = producer.getConnection().responses;
    responses.clear();
    Write write = producer.createWrite("b".repeat(20_000));
    for (int count = 0; count < 100; count++) {
      producer.sendMessage(write);
    }

    fixture.runForMillis(100);
    assertThat(fixture.getLeaderNode().getUsedBytes(MemoryUse.WRITES))
        .isBetween(500_000L, 521_000L);
    fixture.runUntil(() -> responses.size() == 100);
    assertThat(responses)
        .extracting(response -> ((WriteResponse) response).error())
        .containsOnly(ErrorCode.NONE, ErrorCode.OVERLOADED)
        .filteredOn(ErrorCode.NONE::equals)
        .hasSize(25);
    assertThat(fixture.getLeaderNode().getUsedBytes(MemoryUse.WRITES)).isZero();
    assertThat(fixture.getLeader().getLogEndOffset()).isEqualTo(2);
  }

  @Test
  void unappliedEntriesOfAFollowerCountAgainstItsTotal() {
    BrokerProcess follower = fixture.nodes.get(1);
    follower.memoryConfig =
        follower.memoryConfig.withLimit(MemoryUse.CONNECTIONS, Integer.MAX_VALUE);
    fixture.restartAllNodes();
    producer.commitValues("a");
    fixture.runForMillis(1_000);
    long idleBytes = follower.getAvailableBytes(MemoryUse.CONNECTIONS);
    fixture.simulator.getNetwork().isolateHost("node2");
    fixture.getLeaderNode().disk.stallFor(Duration.ofMillis(500));

    producer.sendMessage(producer.createWrite("b".repeat(500_000)));
    fixture.runForMillis(400);
    assertThat(follower.getAvailableBytes(MemoryUse.CONNECTIONS)).isLessThan(idleBytes - 300_000);

    fixture.runForMillis(10_000);
    assertThat(follower.getAvailableBytes(MemoryUse.CONNECTIONS)).isGreaterThan(idleBytes - 1_000);
  }

  @Test
  void writeAboveTheWholeBudgetIsAdmitted() {
    fixture.restartWithLimit(MemoryUse.WRITES, 100_000);
    producer.commitValues("a");
    producer.commitValues("b".repeat(200_000));
    assertThat(fixture.readValues()).hasSize(2);
  }

  @Test
  void fullSequenceBudgetRefusesOnlyNewProducersAlsoAfterRestartAndFailover() {
    limitProducerCount(PRODUCER_COUNT);
    producer.commitValues("a");
    assertThat(admitProducers(100)).isEqualTo(PRODUCER_COUNT - 1);

    fixture.restartAllNodes();
    fixture.changeLeader(1);
    assertThat(admitProducers(1_000)).isZero();
    producer.commitValues("b");
    assertThat(fixture.readValues()).hasSize(PRODUCER_COUNT + 1).endsWith("b");
  }

  @Test
  void droppedProducersAndDeletedPartitionsFreeTheSequenceBudget() {
    limitProducerCount(PRODUCER_COUNT);
    admitProducers(100);
    fixture.shard.producerErrors.put(new ProducerEpoch(100, 1), ErrorCode.PRODUCER_FENCED);
    fixture.runForMillis(3 * BrokerConfig.DEFAULT.producerRecheckInterval().toMillis());
    assertThat(admitProducers(1_000)).isEqualTo(1);

    fixture.publishChanges(new MetadataDelta.RemoveTopic(BrokerFixture.TOPIC_ID));
    fixture.runForMillis(100);
    assertThat(fixture.nodes)
        .extracting(node -> node.getUsedBytes(MemoryUse.SEQUENCES))
        .containsOnly(0L);
  }

  @Test
  void leaderLeavesRoomForTheOtherPartitionsOfAFollower() {
    limitProducerCount(PRODUCER_COUNT);
    int[] groupIds = {
      BrokerFixture.GROUP_ID + 1, BrokerFixture.GROUP_ID + 2, BrokerFixture.GROUP_ID + 3
    };
    int[] nodeIds = {2, 3};
    fixture.publishChanges(
        new MetadataDelta.SetTopic(new TopicMetadata(new UUID(3, 3), "stock", groupIds, Map.of())),
        new MetadataDelta.SetReplicas(groupIds, nodeIds, nodeIds, List.of()));
    fixture.runForMillis(1_100);

    // Node 2 has a quarter of its partitions in this replica set, which is one of two.
    assertThat(admitProducers(100)).isEqualTo(PRODUCER_COUNT * 3 / 8);
  }

  @Test
  void openTransactionsAtTheLimitCompleteTheirWritesAndFreeTheBudget() {
    fixture.restartWithLimit(MemoryUse.OPEN_TRANSACTIONS, 20L * StateAccount.TRANSACTION_BYTES);
    List<Write> openWrites = new ArrayList<>();
    for (int count = 0; count < 17; count++) {
      openWrites.add(producer.writeValues("a"));
    }
    Write refused = producer.createWrite("b");
    assertThat(producer.sendAndWait(refused).error()).isEqualTo(ErrorCode.OVERLOADED);
    long sequence = refused.writeSequence() + 1;
    Write further =
        new Write(
            refused.groupId(),
            openWrites.get(0).transactionId(),
            sequence,
            sequence,
            60_000,
            refused.batch());
    assertThat(producer.sendAndWait(further).error()).isEqualTo(ErrorCode.NONE);

    openWrites.forEach(write -> fixture.shard.pushOutcome(write.transactionId(), true));
    fixture.runForMillis(1_000);
    assertThat(fixture.nodes)
        .extracting(node -> node.getUsedBytes(MemoryUse.OPEN_TRANSACTIONS))
        .containsOnly(0L);
  }

  @Test
  void wideTransactionsLeaveRoomForOthersAndAbortInsteadOfDeadlocking() {
    fixture.restartWithLimit(MemoryUse.OPEN_TRANSACTIONS, 400L * StateAccount.TRANSACTION_BYTES);
    int[] groupIds = fixture.createTopic(100, 0, 1, 2);
    List<WideTransaction> transactions = new ArrayList<>();
    for (int producerId = 100; producerId < 104; producerId++) {
      transactions.add(new WideTransaction(producerId, groupIds));
    }
    for (int round = 0; round < groupIds.length; round++) {
      transactions.forEach(WideTransaction::writeNextPartition);
    }
    assertThat(transactions).allMatch(transaction -> transaction.error == ErrorCode.OVERLOADED);

    producer.commitValues("small");
    for (int round = 0; round < 200; round++) {
      transactions.forEach(WideTransaction::writeNextPartition);
      fixture.runForMillis(100);
    }

    assertThat(transactions)
        .extracting(transaction -> transaction.error)
        .containsOnly(ErrorCode.NONE, ErrorCode.WRITE_REJECTED);
  }

  @Test
  void transactionsOfMediumWidthLeaveRoomForOthers() {
    fixture.restartWithLimit(MemoryUse.OPEN_TRANSACTIONS, 400L * StateAccount.TRANSACTION_BYTES);
    int[] groupIds = fixture.createTopic(15, 0, 1, 2);
    List<WideTransaction> transactions = new ArrayList<>();
    for (int producerId = 100; producerId < 130; producerId++) {
      transactions.add(new WideTransaction(producerId, groupIds));
    }
    for (int round = 0; round < groupIds.length; round++) {
      transactions.forEach(WideTransaction::writeNextPartition);
    }
    assertThat(transactions).allMatch(transaction -> transaction.error == ErrorCode.OVERLOADED);

    ErrorCode error = producer.sendAndWait(producer.createWrite("small")).error();

    assertThat(error).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void furtherBatchesOfAWideTransactionLeaveRoomForOthers() {
    fixture.restartWithLimit(MemoryUse.OPEN_TRANSACTIONS, 30L * StateAccount.TRANSACTION_BYTES);

    writeBatchesUntilRefused(fixture.createTopic(20, 0, 1, 2));

    producer.commitValues("small");
  }

  @Test
  void noOpenTransactionTakesTheMemoryOfTheCommitCalls() {
    fixture.restartWithLimit(MemoryUse.OPEN_TRANSACTIONS, 30L * StateAccount.TRANSACTION_BYTES);
    writeBatchesUntilRefused(fixture.createTopic(1, 0, 1, 2));

    producer.sendMessage(
        new VotingWrite(
            producer.createWrite("checkout"),
            new CommitPart(0, 1, new byte[1]),
            new ReturnAddress(0, 0, 1)));
    fixture.runForMillis(100);

    assertThat(fixture.getLeader().getLogEndOffset()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "a broker does not know that a transaction which it refuses holds memory elsewhere",
      withExceptions = MultipleFailuresError.class)
  void transactionsThatWaitForEachOthersBrokerAbortInsteadOfDeadlocking() {
    fixture.restartWithLimit(MemoryUse.OPEN_TRANSACTIONS, 40L * StateAccount.TRANSACTION_BYTES);
    int[] groupIds = {fixture.createTopic(1, 0)[0], fixture.createTopic(1, 3)[0]};
    List<List<Write>> admittedWrites = List.of(new ArrayList<>(), new ArrayList<>());
    for (int count = 0; count < 80; count++) {
      Write write = createFirstWrite(100 + count, groupIds[count % 2]);
      if (sendToNode(count % 2 * 3, write) == ErrorCode.NONE) {
        admittedWrites.get(count % 2).add(write);
      }
    }
    assertThat(admittedWrites).allSatisfy(writes -> assertThat(writes).hasSizeBetween(1, 39));

    Set<ErrorCode> errors = new HashSet<>();
    for (int round = 0; round < 40; round++) {
      for (int side = 0; side < 2; side++) {
        for (Write write : admittedWrites.get(side)) {
          long producerId = write.transactionId().producerId();
          new RecordingConnection(CLIENT)
              .deliverMessage(fixture.nodes.get(side * 3), new ProducerPing(producerId, 1));
          errors.add(sendToNode((1 - side) * 3, createFirstWrite(producerId, groupIds[1 - side])));
        }
      }
      fixture.runForMillis(500);
    }
    assertThat(errors).contains(ErrorCode.OVERLOADED);

    assertAll(() -> assertThat(errors).contains(ErrorCode.WRITE_REJECTED));
  }

  private static Write createFirstWrite(long producerId, int groupId) {
    TransactionId id = new TransactionId(producerId, 1, 0, 0);
    return new Write(groupId, id, 0, 0, 60_000, BrokerFixture.createBatch("a"));
  }

  private ErrorCode sendToNode(int nodeId, Write write) {
    RecordingConnection connection = new RecordingConnection(CLIENT);
    connection.deliverMessage(fixture.nodes.get(nodeId), write);
    fixture.runUntil(() -> !connection.responses.isEmpty());
    return ((WriteResponse) connection.responses.get(0)).error();
  }

  /** Adds batches of one transaction to each of {@code groupIds} in turn. */
  private void writeBatchesUntilRefused(int[] groupIds) {
    ScriptedProducer owner = new ScriptedProducer(fixture, 100, 1);
    Write first = owner.createWrite("a");
    ErrorCode error = ErrorCode.NONE;
    for (int count = 0; error == ErrorCode.NONE; count++) {
      int groupId = groupIds[count % groupIds.length];
      long sequence = count / groupIds.length;
      owner.sendMessage(new ProducerPing(100, 1));
      Write write =
          new Write(groupId, first.transactionId(), sequence, sequence, 60_000, first.batch());
      error = owner.sendAndWait(write).error();
    }
    assertThat(error).isEqualTo(ErrorCode.OVERLOADED);
  }

  /** Writes to each partition in turn, and retries OVERLOADED. */
  private final class WideTransaction {
    private final ScriptedProducer owner;
    private final Write template;
    private final int[] groupIds;
    private int writtenCount;
    ErrorCode error = ErrorCode.NONE;

    WideTransaction(long producerId, int[] groupIds) {
      this.groupIds = groupIds;
      owner = new ScriptedProducer(fixture, producerId, 1);
      template = owner.createWrite("wide");
    }

    void writeNextPartition() {
      if (writtenCount == groupIds.length || error == ErrorCode.WRITE_REJECTED) {
        return;
      }
      TransactionId id = template.transactionId();
      Write write = new Write(groupIds[writtenCount], id, 0, 0, 60_000, template.batch());
      error = owner.sendAndWait(write).error();
      writtenCount += error == ErrorCode.NONE ? 1 : 0;
      if (writtenCount == groupIds.length || error == ErrorCode.WRITE_REJECTED) {
        fixture.shard.outcomes.put(id, error == ErrorCode.NONE);
      }
    }
  }

  @Test
  void queuedInquiriesLeaveRoomForVotes() {
    fixture.restartWithLimit(MemoryUse.SHARD_MESSAGES, 8_192);
    fixture.shard.answersProbes = false;
    for (int count = 0; count < 200; count++) {
      producer.writeValues("open");
    }

    producer.pingForMillis(10_000);

    assertThat(fixture.getLeaderNode().getUsedBytes(MemoryUse.SHARD_MESSAGES)).isEqualTo(7_168);
  }

  @Test
  void fullSequenceTableRefusesANewProducerRetriably() {
    BrokerConfig defaults = BrokerConfig.DEFAULT;
    fixture.getLeaderNode().brokerConfig =
        new BrokerConfig(
            defaults.deferralDelayPercent(),
            defaults.blockingTimeout(),
            defaults.producerRecheckInterval(),
            defaults.idempotentProducerExpiration(),
            defaults.retentionCheckInterval(),
            defaults.chunkBytes(),
            /* maxProducers= */ PRODUCER_COUNT,
            defaults.maxOpenTransactions(),
            defaults.minRelayBrokerCount());
    fixture.restartAllNodes();

    assertThat(admitProducers(100)).isEqualTo(PRODUCER_COUNT);
  }

  @Test
  void abortedBatchesNeverFillTheBudget() {
    fixture.restartWithLimit(MemoryUse.OPEN_TRANSACTIONS, 20_000);
    for (int count = 0; count < 2_000; count++) {
      fixture.shard.pushOutcome(producer.writeValues("aborted").transactionId(), false);
      fixture.runForMillis(100);
    }
    producer.commitValues("a");
    assertThat(fixture.readValues()).containsExactly("a");
  }

  private void limitProducerCount(long producerCount) {
    fixture.restartWithLimit(MemoryUse.SEQUENCES, producerCount * StateAccount.SEQUENCE_BYTES);
  }

  /** Returns how many of twice {@link #PRODUCER_COUNT} new producers commit a write. */
  private long admitProducers(int firstProducerId) {
    int admittedCount = 0;
    for (int index = 0; index < 2 * PRODUCER_COUNT; index++) {
      ScriptedProducer newProducer = new ScriptedProducer(fixture, firstProducerId + index, 1);
      Write write = newProducer.createWrite("new");
      ErrorCode error = newProducer.sendAndWait(write).error();
      if (error == ErrorCode.NONE) {
        fixture.shard.pushOutcome(write.transactionId(), true);
        admittedCount++;
      } else {
        assertThat(error).isEqualTo(ErrorCode.OVERLOADED);
      }
    }
    return admittedCount;
  }
}
