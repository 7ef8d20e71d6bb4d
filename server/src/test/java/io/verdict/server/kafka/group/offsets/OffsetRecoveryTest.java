package io.verdict.server.kafka.group.offsets;

import static io.verdict.server.kafka.group.GroupFixture.TOPIC;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import io.verdict.client.Committed;
import io.verdict.client.ToolRequests;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.server.kafka.group.GroupFixture;
import io.verdict.server.kafka.group.GroupFixture.Member;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.read.PartitionReader.TimestampOffset;
import io.verdict.server.partition.read.ReadResult;
import io.verdict.server.recovery.StoppedDisks;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** A consumer that has read lost records must get every record written after the recovery. */
class OffsetRecoveryTest {
  private static final int NEW_RECORD_COUNT = 20;

  private final GroupFixture fixture = new GroupFixture();

  @Test
  void skipsNoNewRecordAfterARecoveryFromALaggingSurvivor() {
    fixture.commitOffset(0);
    commitRecords(2);
    fixture.simulator.runFor(Duration.ofSeconds(1));
    int survivorId = getLeaderId() % 3 + 1;
    dropAppends(survivorId);
    commitRecords(7);
    fixture.commitOffset(9);

    recoverFromSurvivor(survivorId);

    assertThat(readOffsets(0)).hasSize(2);
    checkNewRecordsFollow(fixture.waitForStableOffset());
  }

  @Test
  void skipsNoNewRecordAfterARecoveryFromTheLeader() {
    commitRecords(9);

    recoverFromSurvivor(getLeaderId());

    checkNewRecordsFollow(9);
    assertThat(readOffsets(0)).hasSize(9 + NEW_RECORD_COUNT);
  }

  @Test
  void skipsNoNewRecordAfterACommitOfAnEarlierMember() {
    fixture.commitOffset(4);
    Member member = fixture.joinGroup();
    recreatePartition();

    fixture.commitOffset(
        GroupFixture.createCommit(TOPIC, 9, "")
            .setMemberId(member.memberId())
            .setGenerationIdOrMemberEpoch(member.generationId()));

    checkNewRecordsFollow(fixture.waitForStableOffset());
  }

  /** No coordinator can rewind an offset from before release 0.3, or one in a Flink checkpoint. */
  @Test
  void skipsNoNewRecordFromAnOffsetWithoutAnOrigin() {
    commitRecords(9);

    recreatePartition();

    checkNewRecordsFollow(9);
  }

  @Test
  void skipsNoNewRecordAfterASecondLoss() {
    recreatePartition();
    commitRecords(9);
    long consumedOffset = Iterables.getLast(readOffsets(0)) + 1;

    recreatePartition();

    checkNewRecordsFollow(consumedOffset);
  }

  @Test
  void readsAndSearchesAcrossTheGapAfterARestart() {
    recreatePartition();
    commitRecords(NEW_RECORD_COUNT);
    fixture.simulator.runFor(Duration.ofMinutes(1));

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      fixture.getProcess(nodeId).kill();
      fixture.startNode(nodeId);
    }
    fixture.simulator.runFor(Duration.ofSeconds(10));

    List<Long> offsets = readOffsets(9);
    assertThat(offsets).hasSize(NEW_RECORD_COUNT);
    CompletableFuture<TimestampOffset> found = new CompletableFuture<>();
    getLeader().getReader().findOffsetByTimestamp(0, found::complete);
    assertThat(fixture.awaitResult(found).offset()).isEqualTo(offsets.get(0));
  }

  private void checkNewRecordsFollow(long consumedOffset) {
    commitRecords(NEW_RECORD_COUNT);
    assertThat(readOffsets(consumedOffset)).hasSize(NEW_RECORD_COUNT);
  }

  /** Returns the offsets of the records that a consumer gets from {@code startOffset}. */
  private List<Long> readOffsets(long startOffset) {
    fixture.simulator.runFor(Duration.ofSeconds(1));
    Partition leader = getLeader();
    List<Long> offsets = new ArrayList<>();
    for (long offset = startOffset; offset < leader.getLastStableOffset(); ) {
      CompletableFuture<ReadResult> read = new CompletableFuture<>();
      leader.getReader().readBatches(offset, 1 << 20, read::complete);
      ReadResult result = fixture.awaitResult(read);
      assertThat(result.status()).isEqualTo(ReadResult.Status.OK);
      for (ByteBuffer batch : result.batches()) {
        MemoryRecords.readableRecords(batch)
            .records()
            .forEach(record -> offsets.add(record.offset()));
      }
      offset = result.nextOffset();
    }
    offsets.removeIf(offset -> offset < startOffset);
    return offsets;
  }

  private void dropAppends(int targetId) {
    int groupId = getGroupId();
    fixture
        .simulator
        .getNetwork()
        .setInterceptor(
            (source, target, message) ->
                target.equals(GroupFixture.getHost(targetId))
                        && message instanceof RaftMessage.Append append
                        && append.groupId() == groupId
                    ? SimulatedNetwork.Interceptor.DROP
                    : 0);
  }

  private void recoverFromSurvivor(int survivorId) {
    fixture.simulator.runFor(Duration.ofMillis(100));
    fixture.replaceDisks(Stream.of(1, 2, 3).filter(nodeId -> nodeId != survivorId).toList());
    fixture.simulator.getNetwork().setInterceptor((source, target, message) -> 0);
    fixture.simulator.runFor(Duration.ofSeconds(5));
    fixture.runOffline(disks -> StoppedDisks.recoverCluster(fixture.simulator, disks, Set.of()));
  }

  private int getGroupId() {
    return requireNonNull(copyMetadata().getTopic(TOPIC)).groupIds()[0];
  }

  private int getLeaderId() {
    return requireNonNull(copyMetadata().getPartition(getGroupId())).leaderId();
  }

  private Partition getLeader() {
    return fixture.getPartition(getLeaderId(), getGroupId());
  }

  private ClusterMetadata copyMetadata() {
    return fixture.awaitResult(new ToolRequests(fixture.admin).copyMetadata());
  }

  private void recreatePartition() {
    fixture.simulator.runFor(Duration.ofSeconds(1));
    int groupId = getGroupId();
    fixture.runOffline(disks -> StoppedDisks.recreatePartition(fixture.simulator, disks, groupId));
  }

  private void commitRecords(int recordCount) {
    VerdictProducer<String, String> producer =
        fixture.awaitResult(
            VerdictProducer.openAsync(
                fixture.createClientProperties(),
                new StringSerializer(),
                new StringSerializer(),
                fixture.clientLoop));
    Transaction transaction = producer.beginTransaction();
    for (int index = 0; index < recordCount; index++) {
      producer.sendRecord(transaction, new ProducerRecord<>(TOPIC, 0, "key", "order"));
    }
    Preconditions.checkState(
        fixture.awaitResult(producer.commitTransactionAsync(transaction)) instanceof Committed);
  }
}
