package io.verdict.server.kafka.group.offsets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.ToolRequests;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.server.kafka.group.GroupFixture;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.NodeMemory;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class OffsetsCapacityTest {
  /** These are the figures of docs/sizing.md for 32 MiB of offsets. */
  private static final long OFFSET_COUNT = 480_000;

  private static final long OFFSET_HEAP_BYTES = 660;

  @Test
  @ExpectedToFail(
      value = "offsets-limit-exceeds-heap: every replica keeps its offsets on the heap",
      withExceptions = MultipleFailuresError.class)
  void defaultHeapHoldsTheSizeLimitOnThreeBrokers() {
    GroupFixture fixture = new GroupFixture();
    fixture.commitOffset(0);
    ClusterMetadata metadata = fixture.awaitResult(new ToolRequests(fixture.admin).copyMetadata());
    int groupId = fixture.getOffsetsPartition(fixture.findCoordinator()).getGroupId();

    var nodeBudget = new NodeMemory(MemoryConfig.DEFAULT).getBudget(MemoryUse.CONSUMER_OFFSETS);

    var actual = new HeapShare(() -> metadata, groupId, nodeBudget).getLimitBytes();
    assertAll(() -> assertThat(actual).isGreaterThanOrEqualTo(OFFSET_COUNT * OFFSET_HEAP_BYTES));
  }
}
