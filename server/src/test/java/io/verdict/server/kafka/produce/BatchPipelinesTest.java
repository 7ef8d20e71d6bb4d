package io.verdict.server.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.kafka.connection.PartitionKey;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.runtime.MemoryBudget;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class BatchPipelinesTest {
  private static final byte[] BATCH =
      BrokerFixture.toBytes(
          MemoryRecords.withIdempotentRecords(
              Compression.NONE, 1, (short) 0, 0, new SimpleRecord(new byte[1])));

  private final MemoryBudget nodeBudget = new MemoryBudget(1 << 20, null);
  private boolean isClosed;
  private final BatchPipelines pipelines = new BatchPipelines(() -> isClosed = true, nodeBudget);

  @Test
  void chargesRefusedBatchesUntilTheirRetriesSucceed() {
    answerBatches(100, Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(nodeBudget.getUsedBytes()).isPositive();

    answerBatches(100, Errors.NONE);

    assertThat(nodeBudget.getUsedBytes()).isZero();
    assertThat(isClosed).isFalse();
  }

  @Test
  void closesAConnectionWhoseRefusedBatchesExceedItsShareOfTheBudget() {
    answerBatches(2_000, Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(isClosed).isTrue();

    pipelines.close();

    assertThat(nodeBudget.getUsedBytes()).isZero();
  }

  private void answerBatches(int partitionCount, Errors error) {
    for (int index = 0; index < partitionCount; index++) {
      pipelines.addBatch(new PartitionKey("orders", index), BATCH, 1, false).recordResult(error);
    }
  }
}
