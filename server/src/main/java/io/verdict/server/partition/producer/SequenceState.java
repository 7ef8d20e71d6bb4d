package io.verdict.server.partition.producer;

import org.jspecify.annotations.Nullable;

/**
 * What a partition knows about the latest epoch of a producer.
 *
 * @param firstSequence every sequence from this one up to {@code nextSequence} is in the log. A
 *     lower one may have been skipped, so it is never acknowledged as a duplicate
 * @param lastBaseOffset the base offset of the latest write
 */
public record SequenceState(int epoch, long firstSequence, long nextSequence, long lastBaseOffset) {

  /** Returns the state after a write that takes {@code sequenceCount} sequence numbers. */
  public static SequenceState advanceState(
      @Nullable SequenceState previous,
      int epoch,
      long sequence,
      int sequenceCount,
      long baseOffset) {
    long firstSequence =
        previous != null && previous.epoch == epoch && previous.nextSequence == sequence
            ? previous.firstSequence
            : sequence;
    return new SequenceState(epoch, firstSequence, sequence + sequenceCount, baseOffset);
  }

  /** Kafka's sequences wrap at 2^31. Returns the congruent value nearest to the expected one. */
  public long unwrapKafkaSequence(long sequence) {
    return nextSequence + ((int) (sequence - nextSequence) << 1 >> 1);
  }
}
