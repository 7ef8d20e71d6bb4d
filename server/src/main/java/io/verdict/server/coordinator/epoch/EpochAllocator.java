package io.verdict.server.coordinator.epoch;

import io.verdict.protocol.message.CoordinatorMessage.OpenProducer;
import io.verdict.server.coordinator.format.StoreSchema.EpochId;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the producer id and epoch of an open request. Every open gets a new, random id: anything
 * that is derived from stored state repeats when that state is rolled back, and a handle would then
 * name two transactions. See journal/decisions/rollbacks.md for the collision probabilities.
 */
public record EpochAllocator(ShardState state, LeaderLog log, RandomGenerator random) {
  private static final long NATIVE_ID_LIMIT = 1L << 62;

  /** A Kafka producer id has 32 bits for it. */
  private static final long KAFKA_ID_LIMIT = 1L << 31;

  /** Earlier releases counted up from 0, and a rollback may have lost such ids. */
  private static final long MIN_ID = 1L << 28;

  /** Half of the epochs that a Kafka producer id can hold. */
  private static final int KAFKA_FIRST_EPOCH_LIMIT = 1 << 20;

  /** Returns an id that is not {@link #isInUse}. The caller checks that the store lacks it too. */
  long drawProducerId(OpenProducer request) {

    long idCount = (isKafkaProducer(request) ? KAFKA_ID_LIMIT : NATIVE_ID_LIMIT) - MIN_ID;
    long producerId;
    do {
      // The requester's random bits still differ if a memory snapshot rolls this generator back.
      long value = MIN_ID + Math.floorMod(random.nextLong() ^ request.requestId(), idCount);
      producerId = value - Math.floorMod(value - state.getShard(), state.getShardCount());
    } while (isInUse(producerId));
    return producerId;
  }

  boolean isInUse(long producerId) {
    return state.getOpenEpoch(producerId) != null || log.hasUncommittedEpochChange(producerId);
  }

  /**
   * Returns the epoch that follows {@code latest}. A Kafka producer's first epoch is random, to
   * make up for its short id. It is even and later ones are odd, which shows a broker that a
   * transactional id is reused. They wrap around, since each abort of protocol V1 takes one and
   * epochs are compared only within a producer id.
   */
  int chooseEpoch(OpenProducer request, @Nullable EpochId latest) {
    if (isKafkaProducer(request)) {
      return latest == null
          ? random.nextInt(KAFKA_FIRST_EPOCH_LIMIT) & ~1
          : ((latest.epoch() + 1) % (2 * KAFKA_FIRST_EPOCH_LIMIT)) | 1;
    }
    return latest == null ? 0 : latest.epoch() + 1;
  }

  static boolean isKafkaProducer(OpenProducer request) {
    return request.delegatingPrincipal() != null;
  }
}
