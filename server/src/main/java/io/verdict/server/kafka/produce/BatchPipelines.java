package io.verdict.server.kafka.produce;

import io.verdict.server.kafka.connection.ConnectionAttachment;
import io.verdict.server.kafka.connection.PartitionKey;
import io.verdict.server.partition.batch.BatchSequence;
import io.verdict.server.runtime.MemoryBudget;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Knows which of one connection's batches follow a batch that is unanswered or will be retried.
 * librdkafka takes such a batch's success as proof that its predecessors are stored, and its
 * sequence error as proof that they are not. So it must get neither answer across a gap.
 *
 * <p>A client resends from its oldest unacknowledged batch. So a sequence that does not advance
 * starts a new pipeline, and a real gap is reported after one retry.
 *
 * <p>librdkafka can send a batch to a new leader before it has requeued the preceding one. So a gap
 * in its pipeline's first batch is real only if the client has resent from that very batch.
 */
final class BatchPipelines implements ConnectionAttachment {
  private static final int MAX_PIPELINE_COUNT = 10_000;
  private static final int MAX_TOPIC_NAME_LENGTH = 249;

  /** The heap of an entry of {@link #lastBatches} with the longest topic name. */
  private static final int PIPELINE_BYTES = 512;

  /** This many fit the memory that each connection is charged. */
  private static final int GUARANTEED_PIPELINE_COUNT = 8;

  private final Runnable closeConnection;
  private final MemoryBudget budget;

  /** The last batch of each pipeline, while that batch is in doubt. */
  private final Map<PipelineKey, Batch> lastBatches =
      new TreeMap<>(
          Comparator.comparingLong(PipelineKey::producerId).thenComparing(PipelineKey::partition));

  private record PipelineKey(long producerId, PartitionKey partition) {}

  /** The first batch whose gap got a retriable error. A pipeline's batches share one instance. */
  private static final class RetriedGap {
    /** After a change of leader, the same batch can overtake its predecessor again. */
    private final int leaderEpoch;

    private @Nullable BatchSequence sequence;

    RetriedGap(int leaderEpoch) {
      this.leaderEpoch = leaderEpoch;
    }
  }

  /** A batch of an idempotent or transactional producer. */
  final class Batch {
    private final PipelineKey key;
    private final BatchSequence sequence;
    private final boolean mayOvertakeOtherConnection;
    private RetriedGap retriedGap;
    private @Nullable Batch predecessor;
    private boolean isInDoubt = true;
    private boolean isStored;

    private Batch(
        PipelineKey key,
        BatchSequence sequence,
        int leaderEpoch,
        boolean mayOvertakeOtherConnection) {
      retriedGap = new RetriedGap(leaderEpoch);
      this.key = key;
      this.sequence = sequence;
      this.mayOvertakeOtherConnection = mayOvertakeOtherConnection;
    }

    private boolean hasPredecessorInDoubt() {
      return predecessor != null && predecessor.isInDoubt;
    }

    /**
     * Returns whether a gap may be due to a predecessor that was in doubt at this batch's arrival.
     */
    boolean mayHaveOvertakenPredecessor() {
      return predecessor != null
          ? predecessor.isInDoubt || predecessor.isStored
          : mayOvertakeOtherConnection && !sequence.equals(retriedGap.sequence);
    }

    void recordRetriableGap() {
      if (retriedGap.sequence == null || predecessor == null) {
        retriedGap.sequence = sequence;
      }
    }

    void recordResult(Errors error) {
      isStored = error == Errors.NONE || error == Errors.DUPLICATE_SEQUENCE_NUMBER;
      isInDoubt =
          !isStored && (error.exception() instanceof RetriableException || hasPredecessorInDoubt());
      predecessor = null;
      if (!isInDoubt) {
        lastBatches.remove(key, this);
      }
      // An unanswered batch is charged as a request, so only a refusal starts this charge.
      if (isInDoubt || budget.getUsedBytes() > 0) {
        int chargedCount = Math.max(0, lastBatches.size() - GUARANTEED_PIPELINE_COUNT);
        budget.reserveBytes((long) chargedCount * PIPELINE_BYTES - budget.getUsedBytes());
      }
      if (isInDoubt && lastBatches.size() > GUARANTEED_PIPELINE_COUNT && budget.isExhausted()) {
        // Forgetting a refusal is safe only together with the batches that follow it.
        closeConnection.run();
      }
    }
  }

  BatchPipelines(Runnable closeConnection, MemoryBudget nodeBudget) {
    this.closeConnection = closeConnection;
    budget = MemoryBudget.createFairShare((long) MAX_PIPELINE_COUNT * PIPELINE_BYTES, nodeBudget);
  }

  @Override
  public void close() {
    budget.close();
  }

  /** Returns null for a batch that has no sequence, or whose topic cannot exist. */
  @Nullable Batch addBatch(
      PartitionKey partition, byte[] records, int leaderEpoch, boolean mayOvertakeOtherConnection) {
    BatchSequence sequence = BatchSequence.fromBatch(records);
    if (sequence == null || partition.topicName().length() > MAX_TOPIC_NAME_LENGTH) {
      return null;
    }
    Batch batch =
        new Batch(
            new PipelineKey(sequence.producerId(), partition),
            sequence,
            leaderEpoch,
            mayOvertakeOtherConnection);
    Batch previous = lastBatches.put(batch.key, batch);
    if (previous != null && sequence.isAfter(previous.sequence)) {
      batch.predecessor = previous;
    }
    if (previous != null
        && previous.retriedGap.leaderEpoch == leaderEpoch
        && (batch.predecessor != null || sequence.equals(previous.retriedGap.sequence))) {
      batch.retriedGap = previous.retriedGap;
    }
    return batch;
  }
}
