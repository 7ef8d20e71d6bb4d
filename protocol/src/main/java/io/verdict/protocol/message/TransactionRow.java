package io.verdict.protocol.message;

import io.verdict.protocol.transaction.TransactionId;
import org.agrona.collections.LongArrayList;

/** The layout of a transaction id in the rows of a batch. */
final class TransactionRow {
  static final int LENGTH = 4;

  private TransactionRow() {}

  static void addId(LongArrayList rows, TransactionId id) {
    rows.addLong(id.producerId());
    rows.addLong(id.epoch());
    rows.addLong(id.shard());
    rows.addLong(id.sequence());
  }

  static TransactionId readId(long[] rows, int start) {
    return new TransactionId(
        rows[start], (int) rows[start + 1], (int) rows[start + 2], rows[start + 3]);
  }
}
