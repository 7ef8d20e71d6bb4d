package io.verdict.server.kafka.group.membership;

import static io.verdict.server.kafka.group.GroupFixture.GROUP;
import static io.verdict.server.kafka.group.GroupFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Aborted;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.server.kafka.group.GroupFixture;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The epochs of a KIP-848 group restart when it is recreated, but a member keeps its id. */
class RecreatedGroupTest {
  private static final String MEMBER_ID = "dynamic";

  private final GroupFixture fixture = new GroupFixture();

  @Test
  @ExpectedToFail(
      value = "native-equal-epoch-of-recreated-group-duplicates",
      withExceptions = AssertionError.class)
  void abortsANativeTransactionAcrossARejoinWithAnEqualEpoch() {
    fixture.clientSoftwareName = "apache-kafka-java";
    VerdictProducer<String, String> producer =
        fixture.awaitResult(
            VerdictProducer.openAsync(
                fixture.createClientProperties(),
                new StringSerializer(),
                new StringSerializer(),
                fixture.clientLoop));
    int firstEpoch = sendHeartbeat(0);
    Transaction transaction = producer.beginTransaction();
    sendOffset(producer, transaction, firstEpoch);

    sendHeartbeat(-1);
    // A classic member's join replaces the empty group.
    var leave =
        new LeaveGroupRequestData().setGroupId(GROUP).setMemberId(fixture.joinGroup().memberId());
    fixture.callCoordinator(leave, 0, LeaveGroupResponseData::errorCode);
    sendOffset(producer, transaction, sendHeartbeat(0));

    assertThat(fixture.awaitResult(producer.commitTransactionAsync(transaction)))
        .isInstanceOf(Aborted.class);
  }

  @SuppressWarnings("removal") // Only a running consumer offers another way to obtain the metadata.
  private static void sendOffset(
      VerdictProducer<String, String> producer, Transaction transaction, int memberEpoch) {
    producer.sendOffsetsToTransaction(
        transaction,
        Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(10)),
        new ConsumerGroupMetadata(GROUP, memberEpoch, MEMBER_ID, Optional.empty()));
  }

  /** Joins with epoch 0, or leaves with epoch -1. Returns the member's new epoch. */
  private int sendHeartbeat(int memberEpoch) {
    var request =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GROUP)
            .setMemberId(MEMBER_ID)
            .setMemberEpoch(memberEpoch)
            .setRebalanceTimeoutMs(3_000)
            .setSubscribedTopicNames(List.of(TOPIC))
            .setTopicPartitions(List.of());
    ConsumerGroupHeartbeatResponseData response =
        fixture.callCoordinator(request, 1, ConsumerGroupHeartbeatResponseData::errorCode);
    Errors.forCode(response.errorCode()).maybeThrow();
    return response.memberEpoch();
  }
}
