package io.verdict.server.kafka.group.membership;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.transaction.TransactionId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** The state of a member whose application may hold input of an earlier membership. */
final class Rejoin {
  private static final Codec<Progress> CODEC = Codec.of(Progress.class);

  /** Keeps the progress far below the size limit of a record. */
  private static final int MAX_STORED_PARTITION_COUNT = 2_000;

  /** The offsets that the member has since fetched as their partitions' owner. */
  final Map<PartitionKey, Long> fetchedOffsets = new HashMap<>();

  /** The partitions whose first transaction since the rejoin was admitted or refused. */
  final Set<PartitionKey> checkedPartitions = new HashSet<>();

  final boolean isClassic;

  /** Until then it is in the session checkpoint. A classic member's checks end then too. */
  long deadlineNanos;

  boolean hasLeftAfterRefusal;

  /** Null unless the latest transaction was refused. */
  @Nullable TransactionId refusedTransactionId;

  private @Nullable TransactionId advancingTransactionId;

  /** The names are stored. */
  enum Kind {
    /** Stored by release 0.4, and treated like {@link #FENCED}. */
    DEPARTED,
    FENCED,
    CLASSIC
  }

  record PartitionKey(long topicIdHigh, long topicIdLow, int index) {
    PartitionKey(Uuid topicId, int index) {
      this(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits(), index);
    }
  }

  record FetchedOffset(PartitionKey partition, long offset) {}

  /** The stored form of the per-partition state. The tag is the format version. */
  sealed interface Progress {
    @Tag(1)
    record Version1(
        List<PartitionKey> checkedPartitions,
        List<FetchedOffset> fetchedOffsets,
        @Nullable TransactionId refusedTransactionId)
        implements Progress {}
  }

  Rejoin(Kind kind, long deadlineNanos) {
    this.isClassic = kind == Kind.CLASSIC;
    this.deadlineNanos = deadlineNanos;
  }

  Kind getKind() {
    return isClassic ? Kind.CLASSIC : Kind.FENCED;
  }

  boolean needsValidation() {
    return !hasLeftAfterRefusal;
  }

  /** Returns whether the transaction may have {@code offsets}, and marks them as checked. */
  boolean admitOffsets(TransactionId transactionId, Map<PartitionKey, Long> offsets) {
    Set<PartitionKey> uncheckedPartitions = new HashSet<>(offsets.keySet());
    uncheckedPartitions.removeAll(checkedPartitions);
    checkedPartitions.addAll(uncheckedPartitions);
    // A fetch alone does not show a poll: Consumer.position() also sends one.
    if (fetchedOffsets.entrySet().stream()
        .anyMatch(fetched -> offsets.getOrDefault(fetched.getKey(), 0L) > fetched.getValue())) {
      advancingTransactionId = transactionId;
    }
    boolean isAdmitted =
        uncheckedPartitions.isEmpty()
            || (transactionId.equals(advancingTransactionId)
                && fetchedOffsets.keySet().containsAll(uncheckedPartitions));
    refusedTransactionId = isAdmitted ? null : transactionId;
    return isAdmitted;
  }

  /** An empty result makes the next coordinator check every partition again. */
  byte[] encodeProgress() {
    if (checkedPartitions.size() + fetchedOffsets.size() > MAX_STORED_PARTITION_COUNT) {
      return new byte[0];
    }
    return CODEC.encode(
        new Progress.Version1(
            List.copyOf(checkedPartitions),
            fetchedOffsets.entrySet().stream()
                .map(fetched -> new FetchedOffset(fetched.getKey(), fetched.getValue()))
                .toList(),
            refusedTransactionId));
  }

  void restoreProgress(byte[] encoded) {
    if (encoded.length > 0) {
      var progress = (Progress.Version1) CODEC.decode(encoded);
      checkedPartitions.addAll(progress.checkedPartitions());
      refusedTransactionId = progress.refusedTransactionId();
      for (FetchedOffset fetched : progress.fetchedOffsets()) {
        fetchedOffsets.put(fetched.partition(), fetched.offset());
      }
    }
  }
}
