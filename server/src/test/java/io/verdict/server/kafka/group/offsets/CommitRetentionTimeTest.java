package io.verdict.server.kafka.group.offsets;

import static io.verdict.server.kafka.group.GroupFixture.GROUP;
import static io.verdict.server.kafka.group.GroupFixture.TOPIC;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.server.kafka.group.GroupFixture;
import io.verdict.server.partition.Partition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;

/** OffsetCommit versions 2 to 4 can have a retention time. */
class CommitRetentionTimeTest {
  private final GroupFixture fixture = new GroupFixture();

  @Test
  void keepsOffsetForItsRetentionTimeAfterFailover() {
    commitOffset(Duration.ofSeconds(90));
    fixture.awaitResult(
        fixture.admin.configureTopicAsync(
            OffsetsTopic.NAME, Map.of("retention.ms", "10000"), List.of()));

    fixture.failOverCoordinator();
    fixture.simulator.runFor(Duration.ofSeconds(60));
    assertThat(fixture.waitForStableOffset()).isEqualTo(7);

    // The time starts again when the leadership returns to the restarted broker.
    fixture.simulator.runFor(Duration.ofMinutes(3));
    assertThat(fixture.waitForStableOffset()).isEqualTo(-1);
  }

  @Test
  void deletesOffsetOfTopicThatWasRecreatedDuringFailover() {
    commitOffset(Duration.ofDays(7));
    fixture.getProcess(fixture.findCoordinator()).pause();
    fixture.awaitResult(fixture.admin.deleteTopicAsync(TOPIC));
    fixture.awaitResult(fixture.admin.createTopicAsync(TOPIC, 2, Map.of()));
    fixture.simulator.runFor(Duration.ofSeconds(5));

    assertThat(fixture.waitForStableOffset()).isEqualTo(-1);
  }

  @Test
  void keepsOffsetOfAnEarlierReleaseUntilItsTopicIsDeleted() {
    fixture.commitOffset(1);
    appendOffsetWithoutTopicId();

    fixture.failOverCoordinator();
    fixture.simulator.runFor(Duration.ofSeconds(5));
    assertThat(fixture.waitForStableOffset()).isEqualTo(7);

    fixture.awaitResult(fixture.admin.deleteTopicAsync(TOPIC));
    fixture.repeatUntil(fixture::waitForStableOffset, offset -> offset == -1);
  }

  private void commitOffset(Duration retention) {
    var request = GroupFixture.createCommit(TOPIC, 7, "").setRetentionTimeMs(retention.toMillis());
    var response = fixture.callCoordinator(request, 2, GroupFixture::getErrorCode);
    assertThat(GroupFixture.getErrorCode(response)).isZero();
  }

  private void appendOffsetWithoutTopicId() {
    var value = new OffsetCommitValue().setOffset(7).setExpireTimestamp(Long.MAX_VALUE);
    CoordinatorRecord record =
        CoordinatorRecord.record(
            new OffsetCommitKey().setGroup(GROUP).setTopic(TOPIC),
            new ApiMessageAndVersion(value, (short) 1));
    var serde = new GroupCoordinatorRecordSerde();
    var encoded = new SimpleRecord(0, serde.serializeKey(record), serde.serializeValue(record));
    byte[] batch = Utils.toArray(MemoryRecords.withRecords(Compression.NONE, encoded).buffer());
    int nodeId = fixture.findCoordinator();
    Partition partition = fixture.getOffsetsPartition(nodeId);
    var loops = fixture.getProcess(nodeId).getLoops();
    CompletableFuture<ErrorCode> result = new CompletableFuture<>();
    loops
        .get(GroupIds.getLoopIndex(partition.getGroupId(), loops.size()))
        .execute(
            () ->
                requireNonNull(partition.getKeyedLog())
                    .appendBatch(batch, null, 0, (error, baseOffset) -> result.complete(error)));
    assertThat(fixture.awaitResult(result)).isEqualTo(ErrorCode.NONE);
  }
}
