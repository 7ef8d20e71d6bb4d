package io.verdict.server.kafka.group.offsets;

import static io.verdict.server.kafka.group.GroupFixture.GROUP;
import static io.verdict.server.kafka.group.GroupFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.kafka.group.GroupFixture;
import io.verdict.server.kafka.group.GroupFixture.KafkaTransaction;
import io.verdict.server.kafka.group.GroupFixture.Member;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each commit has a new connection, so it looks like librdkafka's retry after a disconnection. */
class TransactionFloorsTest {
  private final GroupFixture fixture = new GroupFixture();
  private final Member member = fixture.joinGroup(60_000);
  private KafkaTransaction transaction = fixture.openKafkaProducer("id", 600_000);

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void refusesACommitBelowTheMembersTransaction(boolean isPending, boolean failsOver) {
    writeOffset(10);
    if (!isPending) {
      endTransaction(/* isCommit= */ true);
    }
    if (failsOver) {
      fixture.failOverCoordinator();
    }

    assertThat(commitOffset("librdkafka", member, 9)).isEqualTo(Errors.POLICY_VIOLATION);

    if (isPending) {
      endTransaction(/* isCommit= */ true);
    }
    assertThat(fixture.waitForStableOffset()).isEqualTo(10);
  }

  @Test
  void keepsTheFloorAfterAHigherCommitAndAFailover() {
    runTransaction(10);
    assertThat(commitOffset("librdkafka", member, 20)).isEqualTo(Errors.NONE);
    fixture.failOverCoordinator();

    assertThat(commitOffset("librdkafka", member, 9)).isEqualTo(Errors.POLICY_VIOLATION);
    assertStored("librdkafka", member, 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheEarlierFloorAfterAnAbort(boolean failsOver) {
    runTransaction(5);
    writeOffset(10);
    endTransaction(/* isCommit= */ false);
    if (failsOver) {
      fixture.failOverCoordinator();
    }

    assertThat(commitOffset("librdkafka", member, 4)).isEqualTo(Errors.POLICY_VIOLATION);
    assertStored("librdkafka", member, 6);
  }

  @Test
  void lowersTheFloorByATransaction() {
    runTransaction(10);
    runTransaction(3);

    assertStored("librdkafka", member, 4);
  }

  @Test
  void storesAJavaMembersRewind() {
    runTransaction(10);

    assertStored("apache-kafka-java", member, 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesTheRewindOfAnotherMemberOrAnAdministrator(boolean isMember) {
    runTransaction(10);
    var leave = new LeaveGroupRequestData().setGroupId(GROUP).setMemberId(member.memberId());
    fixture.callCoordinator(leave, 0, LeaveGroupResponseData::errorCode);

    assertStored("librdkafka", isMember ? fixture.joinGroup() : Member.NONE, 4);
  }

  private void assertStored(String softwareName, Member sender, long offset) {
    assertThat(commitOffset(softwareName, sender, offset)).isEqualTo(Errors.NONE);
    assertThat(fixture.waitForStableOffset()).isEqualTo(offset);
  }

  private Errors commitOffset(String softwareName, Member sender, long offset) {
    fixture.clientSoftwareName = softwareName;
    Errors error =
        fixture.commitOffset(
            GroupFixture.createCommit(TOPIC, offset, "")
                .setMemberId(sender.memberId())
                .setGenerationIdOrMemberEpoch(sender.generationId()));
    fixture.clientSoftwareName = "";
    return error;
  }

  private void runTransaction(long offset) {
    writeOffset(offset);
    endTransaction(/* isCommit= */ true);
  }

  private void writeOffset(long offset) {
    assertThat(fixture.sendOffset(transaction, member, offset)).isEqualTo(Errors.NONE);
  }

  private void endTransaction(boolean isCommit) {
    transaction = fixture.endTransaction(transaction, isCommit);
    fixture.waitForStableOffset();
  }
}
