package io.verdict.testkit.history;

import java.util.Comparator;

/**
 * One reader's first delivery of a committed record, with the times that constrain its position.
 *
 * @param commitNanos the earliest time at which a client had evidence of the commit
 * @param earliestFlushNanos with {@code latestFlushNanos}, brackets the flush of this record
 */
record CommittedRecord(
    int topic,
    int partition,
    long offset,
    int reader,
    long checkoutId,
    int attempt,
    int recordIndex,
    int producer,
    long beginNanos,
    long earliestFlushNanos,
    long latestFlushNanos,
    long commitNanos,
    long deliveryNanos) {

  static final Comparator<CommittedRecord> LOG_ORDER =
      (first, second) -> {
        int order = Long.compare(first.getPartitionKey(), second.getPartitionKey());
        return order != 0 ? order : Long.compare(first.offset, second.offset);
      };

  static final RowCodec<CommittedRecord> CODEC =
      new RowCodec<>() {
        @Override
        public void encodeRow(CommittedRecord row, BlockEncoder encoder) {
          encoder.putLong(row.topic).putLong(row.partition).putLong(row.offset).putLong(row.reader);
          encoder.putCheckoutId(row.checkoutId).putLong(row.attempt).putLong(row.recordIndex);
          encoder.putLong(row.producer).putTime(row.beginNanos);
          encoder.putTime(row.earliestFlushNanos).putTime(row.latestFlushNanos);
          encoder.putTime(row.commitNanos).putTime(row.deliveryNanos);
        }

        @Override
        public CommittedRecord decodeRow(BlockDecoder decoder) {
          return new CommittedRecord(
              decoder.getInt(),
              decoder.getInt(),
              decoder.getLong(),
              decoder.getInt(),
              decoder.getCheckoutId(),
              decoder.getInt(),
              decoder.getInt(),
              decoder.getInt(),
              decoder.getTime(),
              decoder.getTime(),
              decoder.getTime(),
              decoder.getTime(),
              decoder.getTime());
        }
      };

  long getPartitionKey() {
    return PartitionLayout.createKey(topic, partition);
  }

  boolean isSameRecord(CommittedRecord other) {
    return checkoutId == other.checkoutId
        && attempt == other.attempt
        && recordIndex == other.recordIndex;
  }
}
