package io.verdict.server.partition.log;

import java.util.Arrays;

/** The sorted base offsets of the aborted batches at or above a start offset. */
public final class AbortedBatches {
  private long startOffset;
  private long[] baseOffsets;
  private int size;

  /** Takes the result of {@link #encodeDeltas}. */
  AbortedBatches(long startOffset, long[] deltas) {
    this.startOffset = startOffset;
    this.baseOffsets = deltas.clone();
    this.size = deltas.length;
    for (int index = 1; index < size; index++) {
      baseOffsets[index] += baseOffsets[index - 1];
    }
  }

  public long getStartOffset() {
    return startOffset;
  }

  int getSize() {
    return size;
  }

  int countBelow(long offset) {
    return findInsertionIndex(offset);
  }

  public boolean isAborted(long baseOffset) {
    return size > 0
        && baseOffset <= baseOffsets[size - 1]
        && Arrays.binarySearch(baseOffsets, 0, size, baseOffset) >= 0;
  }

  void addBatch(long baseOffset) {
    if (isAborted(baseOffset)) {
      return;
    }
    if (size == baseOffsets.length) {
      baseOffsets = Arrays.copyOf(baseOffsets, size * 2 + 4);
    }
    int index = findInsertionIndex(baseOffset);
    System.arraycopy(baseOffsets, index, baseOffsets, index + 1, size - index);
    baseOffsets[index] = baseOffset;
    size++;
  }

  void advanceStartOffset(long offset) {
    if (offset > startOffset) {
      startOffset = offset;
      baseOffsets = Arrays.copyOfRange(baseOffsets, findInsertionIndex(offset), size);
      size = baseOffsets.length;
    }
  }

  long[] encodeDeltas() {
    long[] deltas = new long[size];
    Arrays.setAll(deltas, index -> baseOffsets[index] - (index == 0 ? 0 : baseOffsets[index - 1]));
    return deltas;
  }

  private int findInsertionIndex(long offset) {
    int index = Arrays.binarySearch(baseOffsets, 0, size, offset);
    return index >= 0 ? index : -index - 1;
  }
}
