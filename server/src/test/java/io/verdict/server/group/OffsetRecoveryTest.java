package io.verdict.server.group;

import static io.verdict.server.group.GroupFixture.TOPIC;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import io.verdict.client.Committed;
import io.verdict.client.ToolRequests;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.metadata.AdminOperation.RecreatePartitions;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.server.group.GroupFixture.Member;
import io.verdict.server.health.RecoveryProcedure;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A recovered partition reuses offsets, so a committed offset beyond its end skips records. */
class OffsetRecoveryTest {
  private final GroupFixture fixture = new GroupFixture();
  private final int groupId = requireNonNull(copyMetadata().getTopic(TOPIC)).groupIds()[0];

  @Test
  @ExpectedToFail(
      value = "lagging-survivor-keeps-group-offsets: the recovered partition keeps its group id",
      withExceptions = AssertionError.class)
  void rewindsOffsetBeyondTheEndOfALaggingSurvivor() throws IOException {
    fixture.commitOffset(0);
    int survivorId = requireNonNull(copyMetadata().getPartition(groupId)).leaderId() % 3 + 1;
    SimulatedNetwork network = fixture.simulator.getNetwork();
    network.setInterceptor(
        (source, target, message) ->
            target.equals(GroupFixture.getHost(survivorId))
                    && message instanceof RaftMessage.Append append
                    && append.groupId() == groupId
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    commitRecords(9);
    fixture.commitOffset(9);
    fixture.simulator.runFor(Duration.ofMillis(100));
    fixture.replaceDisks(Stream.of(1, 2, 3).filter(nodeId -> nodeId != survivorId).toList());
    network.setInterceptor((source, target, message) -> 0);
    fixture.simulator.runFor(Duration.ofSeconds(5));

    recoverCluster();
    Preconditions.checkState(fixture.getPartition(survivorId, groupId).getLogEndOffset() == 0);

    assertThat(fixture.waitForStableOffset()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "late-commit-undoes-offset-rewind: a commit gets the current log as its origin",
      withExceptions = AssertionError.class)
  void keepsRewoundOffsetAfterACommitOfAnEarlierMember() {
    fixture.commitOffset(4);
    Member member = fixture.joinGroup();
    recreatePartition();

    fixture.commitOffset(
        GroupFixture.createCommit(TOPIC, 9, "")
            .setMemberId(member.memberId())
            .setGenerationIdOrMemberEpoch(member.generationId()));

    assertThat(fixture.waitForStableOffset()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "recreated-partition-keeps-group-offsets: releases before 0.3 stored no origin",
      withExceptions = AssertionError.class)
  void rewindsOffsetWithoutAnOrigin() {
    recreatePartition();
    TopicCatalog topics = TopicCatalog.copyTopics(copyMetadata());
    OffsetCommitValue value =
        new OffsetCommitValue()
            .setTopicId(topics.topicMetadata(TOPIC).orElseThrow().id())
            .setOffset(9);

    OffsetOrigins.rewindOutdatedOffset(
        CoordinatorRecord.record(
            new OffsetCommitKey().setTopic(TOPIC), new ApiMessageAndVersion(value, (short) 4)),
        topics);

    assertThat(value.offset()).isZero();
  }

  private ClusterMetadata copyMetadata() {
    return fixture.awaitResult(new ToolRequests(fixture.admin).copyMetadata());
  }

  private void recreatePartition() {
    fixture.awaitResult(
        fixture.admin.performOperationAsync(new RecreatePartitions(List.of(groupId))));
    fixture.simulator.runFor(Duration.ofSeconds(1));
  }

  private void recoverCluster() throws IOException {
    RecoveryProcedure.Waiter waiter =
        new RecoveryProcedure.Waiter() {
          @Override
          public void waitUntilDone(CompletableFuture<?> future) {
            fixture.simulator.runUntil(future::isDone, GroupFixture.TIMEOUT);
          }

          @Override
          public void waitFor(Duration duration) {
            fixture.simulator.runFor(duration);
          }
        };
    Preconditions.checkState(
        new RecoveryProcedure(fixture.admin, waiter).recoverCluster().needsRecovery());
    fixture.simulator.runFor(Duration.ofSeconds(5));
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
