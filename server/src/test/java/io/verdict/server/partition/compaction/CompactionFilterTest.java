package io.verdict.server.partition.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.verdict.server.partition.read.CompactedBatch;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class CompactionFilterTest {
  private static final int BATCH_SIZE = 100_000;

  /** One page of compressed batches can hold any number of keys. */
  @Test
  void indexesNoBatchOnceItIsFull() {
    CompactionFilter filter = new CompactionFilter(0, 0, 0, Long.MAX_VALUE, Set.of());
    int offset = 0;
    for (; !filter.isFull(); offset += BATCH_SIZE) {
      filter.indexBatch(createBatch(offset, offset));
    }

    filter.indexBatch(createBatch(offset, 0));

    assertThat(filter.filterBatch(createBatch(0, 0), 0, 0)).isNotNull();
  }

  @Test
  void leavesABatchThatMayNotFitToTheNextPass() {
    int largeSize = 14 * BATCH_SIZE;
    CompactedBatch largeBatch = createBatch(BATCH_SIZE, 0, largeSize);
    CompactionFilter filter = new CompactionFilter(0, 0, 0, Long.MAX_VALUE, Set.of());
    filter.indexBatch(createBatch(0, 0));
    filter.indexBatch(largeBatch);
    filter.indexBatch(createBatch(largeBatch.endOffset(), 0));

    assertThat(filter.getFirstSkippedOffset()).isEqualTo(BATCH_SIZE);
    assertThat(filter.filterBatch(createBatch(0, 0), 0, 0)).isNotNull();

    CompactionFilter nextFilter =
        new CompactionFilter(0, BATCH_SIZE, BATCH_SIZE, Long.MAX_VALUE, Set.of());
    nextFilter.indexBatch(createBatch(0, 0));
    nextFilter.indexBatch(largeBatch);

    assertThat(nextFilter.getFirstSkippedOffset()).isEqualTo(Long.MAX_VALUE);
    assertThat(nextFilter.filterBatch(createBatch(0, 0), 0, 0)).isNull();
  }

  private static CompactedBatch createBatch(long baseOffset, int firstKey) {
    return createBatch(baseOffset, firstKey, BATCH_SIZE);
  }

  private static CompactedBatch createBatch(long baseOffset, int firstKey, int recordCount) {
    SimpleRecord[] records =
        IntStream.range(firstKey, firstKey + recordCount)
            .mapToObj(key -> new SimpleRecord(Ints.toByteArray(key), new byte[0]))
            .toArray(SimpleRecord[]::new);
    return new CompactedBatch(
        baseOffset,
        baseOffset + recordCount,
        0,
        Long.MAX_VALUE,
        RecordBatch.NO_PRODUCER_ID,
        new byte[0],
        Utils.toArray(MemoryRecords.withRecords(baseOffset, Compression.NONE, records).buffer()));
  }
}
