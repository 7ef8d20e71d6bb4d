package io.verdict.server.kafka.group.offsets;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RefusedOffsetsTest {
  private final RefusedOffsets refusedOffsets = new RefusedOffsets();

  @Test
  void reportsOnlyARefusalWithAnotherValue() {
    assertDistinguishesValues(1_000);
  }

  @Test
  @ExpectedToFail("commit-refusals-never-end-above-1024-offsets")
  void reportsOnlyARefusalWithAnotherValueAmong2000Partitions() {
    assertDistinguishesValues(2_000);
  }

  private void assertDistinguishesValues(int partitionCount) {
    refusedOffsets.recordRefusal(createCommit(partitionCount, 10), 1);
    refusedOffsets.removeRefusalsBefore(0);

    assertThat(refusedOffsets.mayHaveOtherValue(createCommit(partitionCount, 20))).isTrue();
    assertThat(refusedOffsets.mayHaveOtherValue(createCommit(partitionCount, 10))).isFalse();
  }

  private static OffsetCommitRequestData createCommit(int partitionCount, long offset) {
    var topic = new OffsetCommitRequestTopic().setName("orders");
    for (int index = 0; index < partitionCount; index++) {
      topic
          .partitions()
          .add(
              new OffsetCommitRequestPartition()
                  .setPartitionIndex(index)
                  .setCommittedOffset(offset));
    }
    return new OffsetCommitRequestData().setGroupId("group").setTopics(List.of(topic));
  }
}
