package io.verdict.server.partition.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.partition.read.CompactedReader.Page;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompactedPageTest {
  /** The first batch has the offsets 100 to 199, of which only 100 and 150 have a record. */
  @ParameterizedTest
  @CsvSource({"0, 100", "100, 100", "101, 100", "150, 100", "151, 200", "199, 200"})
  void startsWithABatchThatHasARecordFromTheOffsetOn(long offset, long expectedBaseOffset) {
    Page page = new Page(List.of(createBatch(100), createBatch(200)), 300);

    ReadResult result = page.toReadResult(offset, /* maxBytes= */ 1);

    assertThat(result.batches()).map(batch -> batch.getLong(0)).containsExactly(expectedBaseOffset);
    assertThat(result.nextOffset()).isEqualTo(expectedBaseOffset + 100);
  }

  private static CompactedBatch createBatch(long baseOffset) {
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1_000),
            Compression.gzip().build(),
            TimestampType.CREATE_TIME,
            baseOffset);
    builder.appendWithOffset(baseOffset, new SimpleRecord(new byte[1]));
    builder.appendWithOffset(baseOffset + 50, new SimpleRecord(new byte[1]));
    builder.overrideLastOffset(baseOffset + 99);
    return new CompactedBatch(
        baseOffset,
        baseOffset + 100,
        0,
        0,
        -1,
        new byte[0],
        Utils.toArray(builder.build().buffer()));
  }
}
