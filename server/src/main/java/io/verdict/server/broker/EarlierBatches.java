package io.verdict.server.broker;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The offsets of the batches that precede each idempotent producer's latest one in its epoch. They
 * answer a retry whose original has been deleted from the log.
 */
final class EarlierBatches {
  /** A Kafka producer has at most five batches in flight, and {@link SequenceState} has one. */
  private static final int MAX_BATCH_COUNT = 4;

  private final Map<Long, History> historiesByProducerId = new LinkedHashMap<>();

  /**
   * The batches of one producer.
   *
   * @param positions each batch's exclusive end sequence and its base offset, newest batch first
   */
  record History(long producerId, int epoch, long[] positions) {}

  EarlierBatches(List<History> histories) {
    histories.forEach(history -> historiesByProducerId.put(history.producerId(), history));
  }

  /** Adds the latest batch of {@code superseded}, and evicts the oldest one beyond the limit. */
  void addBatch(long producerId, SequenceState superseded) {
    long[] older = getPositions(producerId, superseded.epoch());
    long[] positions = new long[Math.min(older.length + 2, 2 * MAX_BATCH_COUNT)];
    positions[0] = superseded.nextSequence();
    positions[1] = superseded.lastBaseOffset();
    System.arraycopy(older, 0, positions, 2, positions.length - 2);
    historiesByProducerId.put(producerId, new History(producerId, superseded.epoch(), positions));
  }

  void removeProducer(long producerId) {
    historiesByProducerId.remove(producerId);
  }

  /** Returns {@link WriteCallback#UNKNOWN_OFFSET} unless a batch ends at {@code endSequence}. */
  long findBaseOffset(long producerId, int epoch, long endSequence) {
    long[] positions = getPositions(producerId, epoch);
    for (int index = 0; index < positions.length; index += 2) {
      if (positions[index] == endSequence) {
        return positions[index + 1];
      }
    }
    return WriteCallback.UNKNOWN_OFFSET;
  }

  List<History> listHistories() {
    return List.copyOf(historiesByProducerId.values());
  }

  private long[] getPositions(long producerId, int epoch) {
    History history = historiesByProducerId.get(producerId);
    return history == null || history.epoch() != epoch ? new long[0] : history.positions();
  }
}
