package io.verdict.server.partition.log;

/** The highest base offsets at which a replica knows of committed batches. */
public final class CommittedBatches {
  private long lastOffset;
  private long lastProducerId;

  /** The highest one among the producers other than {@link #lastProducerId}. */
  private long otherOffset;

  public void addBatch(long producerId, long baseOffset) {
    if (producerId != lastProducerId) {
      otherOffset = Math.max(otherOffset, Math.min(baseOffset, lastOffset));
    }
    if (baseOffset >= lastOffset) {
      lastOffset = baseOffset;
      lastProducerId = producerId;
    }
  }

  public void addBatches(CommittedBatches source) {
    addBatch(source.lastProducerId, source.lastOffset);
    otherOffset = Math.max(otherOffset, source.otherOffset);
  }

  public long getLastOffset() {
    return lastOffset;
  }

  public long getLastOffsetOfOthers(long producerId) {
    return producerId == lastProducerId ? otherOffset : lastOffset;
  }
}
