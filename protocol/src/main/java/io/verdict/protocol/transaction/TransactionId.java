package io.verdict.protocol.transaction;

import org.jspecify.annotations.Nullable;

/**
 * Names one transaction for all time.
 *
 * @param shard the state-log shard that decides it
 * @param sequence counts from 0 without gaps per (producer id, epoch, shard)
 */
public record TransactionId(long producerId, int epoch, int shard, long sequence) {
  // The generated methods call through method handles, which deep call chains do not inline.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TransactionId id
        && sequence == id.sequence
        && producerId == id.producerId
        && shard == id.shard
        && epoch == id.epoch;
  }

  @Override
  public int hashCode() {
    return ((Long.hashCode(producerId) * 31 + epoch) * 31 + shard) * 31 + Long.hashCode(sequence);
  }
}
