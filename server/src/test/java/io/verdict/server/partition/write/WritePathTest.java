package io.verdict.server.partition.write;

import static io.verdict.server.partition.BrokerFixture.GROUP_ID;
import static io.verdict.server.partition.BrokerFixture.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.BrokerMessage.WriteResponse;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.ScriptedProducer;
import io.verdict.server.partition.producer.ProducerEpoch;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Duplicates, abandoned writes, producer checks and the replica lifecycle. */
class WritePathTest {
  private final BrokerFixture fixture = new BrokerFixture();
  private final ScriptedProducer producer = new ScriptedProducer(fixture, 7, 1);

  @Test
  void acknowledgesDuplicateOnlyOnceOriginalIsOnMajority() {
    producer.commitValues("first");
    fixture.simulator.getNetwork().isolateHost("node0");
    Write write = producer.createWrite("second");
    List<Message> responses = producer.getConnection().responses;
    responses.clear();
    producer.sendMessage(write);
    producer.sendMessage(write);
    fixture.runForMillis(500);
    assertThat(responses).isEmpty();

    fixture.simulator.getNetwork().healLinks();
    fixture.runUntil(() -> responses.size() == 2);
    assertThat(responses).containsOnly(new WriteResponse(GROUP_ID, 1, ErrorCode.NONE, 1));
    assertThat(fixture.getLeader().getLogEndOffset()).isEqualTo(2);
  }

  @Test
  void duplicateOfAnEarlierOpenTransactionHasItsOffsetAfterFailover() {
    producer.commitValues("a");
    Write earlier = producer.writeValues("b");
    producer.writeValues("c");
    fixture.changeLeader(1);
    assertThat(producer.sendAndWait(earlier))
        .isEqualTo(new WriteResponse(GROUP_ID, 1, ErrorCode.NONE, 1));
  }

  @Test
  void duplicatesOfATransactionWithManyBatchesHaveTheirOffsets() {
    TransactionId id = new TransactionId(7, 1, 0, 0);
    List<Write> writes =
        IntStream.range(0, 400)
            .mapToObj(index -> new Write(GROUP_ID, id, index, 0, 60_000, createBatch("a", "b")))
            .toList();
    List<WriteResponse> expected = writes.stream().map(producer::sendAndWait).toList();
    fixture.changeLeader(1);

    writes.forEach(producer::sendMessage);
    fixture.runUntil(() -> producer.getConnection().responses.size() == writes.size());

    assertThat(producer.getConnection().responses).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void detectsDuplicateAfterMarkerFailoverAndPowerLoss() {
    Write first = producer.commitValues("a", "b");
    Write second = producer.commitValues("c");
    fixture.runForMillis(6_000);
    fixture.changeLeader(1);
    assertThat(producer.sendAndWait(second))
        .isEqualTo(new WriteResponse(GROUP_ID, 1, ErrorCode.NONE, 2));
    fixture.restartAllNodes();
    assertThat(producer.sendAndWait(first))
        .isEqualTo(new WriteResponse(GROUP_ID, 0, ErrorCode.NONE, 0));
    assertThat(fixture.readValues()).containsExactly("a", "b", "c");
  }

  @Test
  void raceRetransmissionAfterSequenceStateIsDroppedIsRejected() {
    // Node 1 caches the answer that the epoch is current. Its own recheck never happens, because
    // it does not lead while the epoch is fenced and dropped.
    fixture.changeLeader(1);
    Write write = producer.commitValues("order");
    fixture.changeLeader(0);
    fixture.shard.producerErrors.put(new ProducerEpoch(7, 1), ErrorCode.PRODUCER_FENCED);
    fixture.simulator.runUntil(
        () -> fixture.getLeader().getState().sequences.getSize() == 0, Duration.ofMinutes(11));
    fixture.changeLeader(1);

    assertThat(producer.sendAndWait(write).error()).isEqualTo(ErrorCode.PRODUCER_FENCED);
    assertThat(fixture.getLeader().getLogEndOffset()).isEqualTo(1);
  }

  @Test
  void raceRetransmissionAfterNextEpochHasWrittenIsRejected() {
    Write write = producer.commitValues("old");
    new ScriptedProducer(fixture, 7, 2).commitValues("new");
    assertThat(producer.sendAndWait(write).error()).isEqualTo(ErrorCode.PRODUCER_FENCED);
    assertThat(fixture.readValues()).containsExactly("old", "new");
  }

  @Test
  void keepsSequenceStateOfIdleProducerThatIsNotFenced() {
    Write write = producer.commitValues("order");
    fixture.simulator.runFor(Duration.ofMinutes(11));
    assertThat(producer.sendAndWait(write).baseOffset()).isZero();
  }

  @Test
  void raceAbandonedWriteIsNeverAcknowledgedAsDuplicate() {
    producer.commitValues("0");
    Write abandoned = producer.createWrite("1");
    producer.commitValues("2");
    assertThat(producer.sendAndWait(abandoned).error()).isEqualTo(ErrorCode.WRITE_REJECTED);
    fixture.restartAllNodes();
    assertThat(producer.sendAndWait(abandoned).error()).isEqualTo(ErrorCode.WRITE_REJECTED);
    assertThat(fixture.getLeader().getLogEndOffset()).isEqualTo(2);
  }

  @Test
  void raceWriteAfterTopicWasRecreatedIsRefused() {
    Write write = producer.createWrite("late");
    int[] groupIds = {GROUP_ID + 1};
    int[] nodeIds = {0};
    fixture.publishChanges(
        new MetadataDelta.RemoveTopic(BrokerFixture.TOPIC_ID),
        new MetadataDelta.SetTopic(new TopicMetadata(new UUID(3, 3), "orders", groupIds, Map.of())),
        new MetadataDelta.SetReplicas(groupIds, nodeIds, nodeIds, List.of(new ReplicaId(0, 1))));
    assertThat(producer.sendAndWait(write).error()).isEqualTo(ErrorCode.UNKNOWN_TOPIC);
    assertThat(fixture.getLeaderNode().getBroker().getPartitions())
        .extracting(Partition::getGroupId)
        .containsExactly(GROUP_ID + 1);
  }

  @Test
  void refusesWriteWhosePredecessorIsStillPending() {
    Write second = producer.createWrite(1, 0, createBatch("second"));
    assertThat(producer.sendAndWait(second).error()).isEqualTo(ErrorCode.OUT_OF_ORDER_WRITE);
    assertThat(producer.sendAndWait(producer.createWrite(0, 0, createBatch("first"))).baseOffset())
        .isZero();
    assertThat(producer.sendAndWait(second).baseOffset()).isEqualTo(1);
  }

  @Test
  void checksProducerOnceAndKeepsOrderOfWaitingWrites() {
    fixture.shard.isReachable = false;
    for (int sequence = 0; sequence < 5; sequence++) {
      producer.sendMessage(producer.createWrite(sequence, 0, createBatch("value")));
    }
    fixture.runForMillis(200);
    assertThat(fixture.getLeader().getLogEndOffset()).isZero();

    fixture.shard.isReachable = true;
    fixture.runUntil(() -> producer.getConnection().responses.size() == 5);
    assertThat(producer.getConnection().responses)
        .isEqualTo(
            IntStream.range(0, 5)
                .mapToObj(index -> new WriteResponse(GROUP_ID, index, ErrorCode.NONE, index))
                .toList());
    assertThat(fixture.shard.checkCount).isEqualTo(1);
  }

  @Test
  void storesNothingForProducerThatCannotBeVerified() {
    fixture.shard.producerErrors.put(new ProducerEpoch(7, 1), ErrorCode.UNKNOWN_PRODUCER);
    assertThat(producer.sendAndWait(producer.createWrite("a")).error())
        .isEqualTo(ErrorCode.UNKNOWN_PRODUCER);

    ScriptedProducer otherPrincipal = new ScriptedProducer(fixture, 8, 0);
    otherPrincipal.principal = "User:other";
    assertThat(otherPrincipal.sendAndWait(otherPrincipal.createWrite("b")).error())
        .isEqualTo(ErrorCode.NOT_AUTHORIZED);

    fixture.shard.isReachable = false;
    ScriptedProducer unchecked = new ScriptedProducer(fixture, 9, 0);
    assertThat(unchecked.sendAndWait(unchecked.createWrite("c")).error())
        .isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(fixture.getLeader().getLogEndOffset()).isZero();
  }

  @Test
  void refusesInvalidWrites() {
    byte[] batch = createBatch("value");
    TransactionId id = new TransactionId(7, 1, 0, 0);
    List<Write> invalidWrites =
        List.of(
            new Write(GROUP_ID, id, 0, 0, 1_000, new byte[0]),
            new Write(GROUP_ID, id, 0, 1, 1_000, batch),
            new Write(GROUP_ID, id, -1, -1, 1_000, batch),
            new Write(GROUP_ID, id, Long.MAX_VALUE, Long.MAX_VALUE, 1_000, batch),
            new Write(GROUP_ID, id, 0, 0, -1, batch),
            new Write(GROUP_ID, new TransactionId(7, 1, 1, 0), 0, 0, 1_000, batch),
            new Write(GROUP_ID, new TransactionId(-7, 1, 0, 0), 0, 0, 1_000, batch));
    for (Write write : invalidWrites) {
      assertThat(producer.sendAndWait(write).error())
          .as("%s", write)
          .isEqualTo(ErrorCode.INVALID_REQUEST);
    }
    assertThat(
            producer.sendAndWait(new Write(GROUP_ID, id, 0, 0, Integer.MAX_VALUE, batch)).error())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(
            producer.sendAndWait(producer.createWrite("x".repeat(Limits.MAX_BATCH_BYTES))).error())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(fixture.getLeader().getLogEndOffset()).isZero();
  }

  @Test
  void holdsWritesInOrderDuringATakeover() {
    fixture.simulator.getNetwork().isolateHost("node1");
    fixture.appointLeader(1);
    fixture.runForMillis(10);
    List<Message> responses = producer.getConnection().responses;
    producer.sendMessage(producer.createWrite(0, 0, BrokerFixture.createBatch("a")));
    producer.sendMessage(producer.createWrite(1, 0, BrokerFixture.createBatch("b")));
    fixture.runForMillis(100);
    assertThat(responses).isEmpty();

    fixture.simulator.getNetwork().healLinks();
    fixture.runUntil(() -> responses.size() == 2);
    assertThat(responses)
        .containsExactly(
            new WriteResponse(GROUP_ID, 0, ErrorCode.NONE, 0),
            new WriteResponse(GROUP_ID, 1, ErrorCode.NONE, 1));
  }

  @Test
  void refusesHeldWriteWhenTheTakeoverDoesNotEnd() {
    fixture.simulator.getNetwork().isolateHost("node1");
    fixture.appointLeader(1);
    fixture.runForMillis(10);
    assertThat(producer.sendAndWait(producer.createWrite("a")).error())
        .isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void refusesWritesWithoutQuorum() {
    producer.commitValues("first");
    fixture.simulator.getNetwork().isolateHost("node0");
    fixture.runForMillis(2_500);
    assertThat(producer.sendAndWait(producer.createWrite("second")).error())
        .isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void ignoresAppointmentOfPreviousIncarnation() {
    fixture.nodes.get(1).losePower();
    fixture.appointLeader(1);
    fixture.restartNode(1);
    fixture.runForMillis(3_000);
    assertThat(producer.sendAndWait(producer.createWrite("a")).error())
        .isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void keepsReplicaWhileMetadataPredatesItsAssignment() {
    producer.commitValues("order");
    fixture.moveLeaderToSpareNode();
    assertThat(fixture.nodes.get(0).findPartition()).isNull();

    // The restarted node replays the metadata from its start, in which it is not a replica.
    fixture.restartNode(3);
    fixture.runForMillis(1);
    assertThat(fixture.getLeader().getReplica().getLastIndex()).isPositive();
    fixture.runForMillis(3_000);
    assertThat(fixture.getLeader().isLeader())
        .as("leads under its previous incarnation's appointment")
        .isFalse();

    fixture.nodes.get(1).losePower();
    fixture.changeLeader(3);
    fixture.runUntil(fixture.getLeader()::hasResolvedInheritedTransactions);
    assertThat(fixture.readValues()).containsExactly("order");
  }
}
