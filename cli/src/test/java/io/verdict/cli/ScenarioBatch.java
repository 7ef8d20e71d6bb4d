package io.verdict.cli;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;

/** The {@code records} of a Produce request in a {@link KafkaScenario}, with their defaults. */
final class ScenarioBatch {
  private static final int CHECKSUM_POSITION = 17;
  private static final int ATTRIBUTES_POSITION = 21;
  private static final int MAX_TIMESTAMP_POSITION = 35;
  private static final int RECORD_COUNT_POSITION = 57;
  private static final int FIRST_RECORD_POSITION = 61;

  int count = 1;
  int valueBytes = 10;
  long timestamp = 1_000;
  long baseOffset;
  long producerId = -1;
  short epoch = -1;
  int sequence = -1;
  boolean transactional;
  byte magic = 2;
  String compression = "none";
  Defect defect = Defect.NONE;

  enum Defect {
    NONE,
    EMPTY,
    TRUNCATED,
    TWO_BATCHES,
    CHECKSUM,
    CONTROL,
    APPEND_TIME,
    MAX_TIMESTAMP,
    RECORD_COUNT,
    RECORD_DATA
  }

  BaseRecords createRecords() {
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1_024),
            magic,
            Compression.of(compression).build(),
            TimestampType.CREATE_TIME,
            baseOffset,
            /* logAppendTime= */ -1,
            producerId,
            epoch,
            sequence,
            transactional,
            /* partitionLeaderEpoch= */ -1);
    Header[] headers =
        magic < 2 ? new Header[0] : new Header[] {new RecordHeader("name", new byte[1])};
    for (int index = 0; index < count; index++) {
      builder.append(timestamp + index, new byte[1], new byte[valueBytes], headers);
    }
    return MemoryRecords.readableRecords(applyDefect(builder.build().buffer()));
  }

  static List<String> describeRecords(BaseRecords records) {
    List<String> descriptions = new ArrayList<>();
    for (var batch : ((MemoryRecords) records).batches()) {
      for (var record : batch) {
        descriptions.add(
            batch.isControlBatch()
                ? "offset=%d control".formatted(record.offset())
                : "offset=%d %s=%d valueBytes=%d headerCount=%d compression=%s sequence=%d"
                    .formatted(
                        record.offset(),
                        batch.timestampType(),
                        record.timestamp(),
                        record.valueSize(),
                        record.headers().length,
                        batch.compressionType(),
                        record.sequence()));
      }
    }
    return descriptions;
  }

  private ByteBuffer applyDefect(ByteBuffer batch) {
    return switch (defect) {
      case NONE -> batch;
      case EMPTY -> batch.limit(0);
      case TRUNCATED -> batch.limit(batch.limit() - 1);
      case TWO_BATCHES ->
          ByteBuffer.allocate(2 * batch.limit()).put(batch.duplicate()).put(batch).flip();
      case CHECKSUM -> batch.putInt(CHECKSUM_POSITION, 0);
      case CONTROL -> updateChecksum(batch.putShort(ATTRIBUTES_POSITION, (short) 0x20));
      case APPEND_TIME -> updateChecksum(batch.putShort(ATTRIBUTES_POSITION, (short) 0x08));
      case MAX_TIMESTAMP -> updateChecksum(batch.putLong(MAX_TIMESTAMP_POSITION, -1));
      case RECORD_COUNT -> updateChecksum(batch.putInt(RECORD_COUNT_POSITION, count + 1));
      case RECORD_DATA -> updateChecksum(batch.put(FIRST_RECORD_POSITION, (byte) 0x7e));
    };
  }

  private static ByteBuffer updateChecksum(ByteBuffer batch) {
    CRC32C checksum = new CRC32C();
    checksum.update(batch.duplicate().position(ATTRIBUTES_POSITION));
    return batch.putInt(CHECKSUM_POSITION, (int) checksum.getValue());
  }
}
