package io.verdict.server.kafka.group.offsets;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.ToolRequests;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.server.kafka.group.GroupFixture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OffsetsCapacityTest {
  private static final long DEFAULT_HEAP_BYTES = 2L << 30;

  /** These are the figures of docs/sizing.md for 32 MiB of offsets. */
  private static final long OFFSET_COUNT = 480_000;

  private static final long OFFSET_HEAP_BYTES = 660;

  @Test
  @ExpectedToFail(
      value = "offsets-limit-exceeds-heap: every replica keeps its offsets on the heap",
      withExceptions = AssertionError.class)
  void defaultHeapHoldsTheSizeLimitOnThreeBrokers() {
    GroupFixture fixture = new GroupFixture();
    fixture.commitOffset(0);
    ClusterMetadata metadata = fixture.awaitResult(new ToolRequests(fixture.admin).copyMetadata());
    int groupId = fixture.getOffsetsPartition(fixture.findCoordinator()).getGroupId();

    assertThat(new HeapShare(() -> metadata, groupId, DEFAULT_HEAP_BYTES).getLimitBytes())
        .isGreaterThanOrEqualTo(OFFSET_COUNT * OFFSET_HEAP_BYTES);
  }
}
