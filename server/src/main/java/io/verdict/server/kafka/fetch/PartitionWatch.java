package io.verdict.server.kafka.fetch;

import io.verdict.server.runtime.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Streams a partition's committed records from the loop that owns it to a fetch session's loop,
 * until it is cancelled. The mutable fields are confined to its {@link Watcher}'s loop.
 */
final class PartitionWatch {
  final int groupId;
  final int expectedLeaderEpoch;
  final int sessionLoopIndex;

  /** Whether the first update waits for a disk read, instead of reporting the state at once. */
  final boolean awaitsFirstRead;

  /**
   * Whether an offset inside a recovery's gap is out of range. A Kafka Streams store with such a
   * checkpoint holds the effects of lost records, and the error makes Streams rebuild it.
   */
  final boolean rejectsGapOffsets;

  /** Holds the records of each update until the session has sent or dropped them. */
  final MemoryBudget budget;

  /** Called on the session's loop. */
  final BiConsumer<PartitionWatch, Update> listener;

  // The links among the watches of its partition.
  @Nullable PartitionWatch previous;
  @Nullable PartitionWatch next;

  long nextOffset;
  boolean isCancelled;

  /** Whether the watch waits for a disk read, a leadership check, or its resumption. */
  boolean isBlocked;

  /** Whether the session needs an update even without records: at first, and after an error. */
  boolean needsUpdate = true;

  /**
   * The state of a partition, and the records that follow those of the previous update.
   *
   * @param isSuspended whether the watch reads nothing more until it is resumed
   */
  record Update(
      Errors error,
      long logStartOffset,
      long lastStableOffset,
      List<ByteBuffer> batches,
      int sizeBytes,
      boolean isSuspended) {
    static Update createSuspension(Errors error) {
      return new Update(error, -1, -1, List.of(), 0, true);
    }

    static Update createError(Errors error) {
      return new Update(error, -1, -1, List.of(), 0, false);
    }
  }

  PartitionWatch(
      int groupId,
      long offset,
      int expectedLeaderEpoch,
      int sessionLoopIndex,
      boolean awaitsFirstRead,
      boolean rejectsGapOffsets,
      MemoryBudget budget,
      BiConsumer<PartitionWatch, Update> listener) {
    this.groupId = groupId;
    this.nextOffset = offset;
    this.expectedLeaderEpoch = expectedLeaderEpoch;
    this.sessionLoopIndex = sessionLoopIndex;
    this.awaitsFirstRead = awaitsFirstRead;
    this.rejectsGapOffsets = rejectsGapOffsets;
    this.budget = budget;
    this.listener = listener;
  }
}
