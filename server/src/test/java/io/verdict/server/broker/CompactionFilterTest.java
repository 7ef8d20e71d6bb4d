package io.verdict.server.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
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
    CompactionFilter filter = new CompactionFilter(0, 0, Long.MAX_VALUE, Set.of());
    int offset = 0;
    for (; !filter.isFull(); offset += BATCH_SIZE) {
      filter.indexBatch(createBatch(offset, offset));
    }

    filter.indexBatch(createBatch(offset, 0));

    assertThat(filter.filterBatch(createBatch(0, 0), 0, 0)).isNotNull();
  }

  private static CompactedBatch createBatch(long baseOffset, int firstKey) {
    SimpleRecord[] records =
        IntStream.range(firstKey, firstKey + BATCH_SIZE)
            .mapToObj(key -> new SimpleRecord(Ints.toByteArray(key), new byte[0]))
            .toArray(SimpleRecord[]::new);
    return new CompactedBatch(
        baseOffset,
        baseOffset + BATCH_SIZE,
        0,
        Long.MAX_VALUE,
        RecordBatch.NO_PRODUCER_ID,
        new byte[0],
        Utils.toArray(MemoryRecords.withRecords(baseOffset, Compression.NONE, records).buffer()));
  }
}
