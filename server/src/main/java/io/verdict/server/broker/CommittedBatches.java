package io.verdict.server.broker;

/** The highest base offsets at which a replica knows of committed batches. */
final class CommittedBatches {
  private long lastOffset;
  private long lastProducerId;

  /** The highest one among the producers other than {@link #lastProducerId}. */
  private long otherOffset;

  void addBatch(long producerId, long baseOffset) {
    if (producerId != lastProducerId) {
      otherOffset = Math.max(otherOffset, Math.min(baseOffset, lastOffset));
    }
    if (baseOffset >= lastOffset) {
      lastOffset = baseOffset;
      lastProducerId = producerId;
    }
  }

  void addBatches(CommittedBatches source) {
    addBatch(source.lastProducerId, source.lastOffset);
    otherOffset = Math.max(otherOffset, source.otherOffset);
  }

  long getLastOffset() {
    return lastOffset;
  }

  long getLastOffsetOfOthers(long producerId) {
    return producerId == lastProducerId ? otherOffset : lastOffset;
  }
}
