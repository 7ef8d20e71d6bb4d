package io.verdict.server.partition.producer;

import org.jspecify.annotations.Nullable;

/** One epoch of one producer. */
public record ProducerEpoch(long producerId, int epoch) {
  // The generated methods call through method handles, which deep call chains do not inline.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ProducerEpoch key && producerId == key.producerId && epoch == key.epoch;
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(producerId) + epoch;
  }
}
