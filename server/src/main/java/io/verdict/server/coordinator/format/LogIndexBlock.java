package io.verdict.server.coordinator.format;

import java.util.Arrays;

/**
 * The log indexes of the decisions of {@link #SIZE} consecutive sequences of one epoch. Unlike an
 * {@link OutcomePage}, a stored block expires with the log entries that it refers to.
 */
public final class LogIndexBlock {
  static final int SIZE = 32;
  static final long HEAP_BYTES = 64 + Long.BYTES * SIZE;

  final long blockNumber;

  /** 0 for an undecided sequence. */
  private final long[] logIndexes = new long[SIZE];

  private int decidedCount;

  /** The stored form of a block: each index minus the one before it, which is a short varint. */
  public record Image(long blockNumber, long[] deltas) {}

  LogIndexBlock(long blockNumber) {
    this.blockNumber = blockNumber;
  }

  LogIndexBlock(Image image) {
    this(image.blockNumber());
    long logIndex = 0;
    for (int offset = 0; offset < SIZE; offset++) {
      logIndex += image.deltas()[offset];
      logIndexes[offset] = logIndex;
      decidedCount += logIndex == 0 ? 0 : 1;
    }
  }

  static long getBlockNumber(long sequence) {
    return sequence / SIZE;
  }

  long getLogIndex(long sequence) {
    return logIndexes[(int) (sequence % SIZE)];
  }

  void putLogIndex(long sequence, long logIndex) {
    logIndexes[(int) (sequence % SIZE)] = logIndex;
    decidedCount++;
  }

  boolean isFull() {
    return decidedCount == SIZE;
  }

  Image createImage() {
    long[] deltas = new long[SIZE];
    Arrays.setAll(
        deltas, offset -> logIndexes[offset] - (offset == 0 ? 0 : logIndexes[offset - 1]));
    return new Image(blockNumber, deltas);
  }
}
