package io.verdict.server.coordinator.format;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.format.StateRecord.WithholdOutcomes;
import io.verdict.server.coordinator.format.StoreSchema.EpochId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The answers that a shard refuses to clients because of its losses. It is replicated state.
 *
 * <p>A loss commits the survivor's last entries, since some of them may have been acknowledged. But
 * the lost replicas may instead have overwritten them, and have given the opposite answers.
 */
public final class WithheldOutcomes {
  private final List<WithholdOutcomes> records = new ArrayList<>();
  private final RangeSet<Long> logIndexes = TreeRangeSet.create();
  private final Map<EpochId, RangeSet<Long>> commitSequences = new HashMap<>();

  /** The entry that declared the earliest unacknowledged loss, or 0. */
  private long firstUnacknowledgedIndex;

  /** Consecutive transactions of one epoch. */
  public record SequenceRun(long producerId, int epoch, long firstSequence, long lastSequence) {}

  /** The stored form. */
  public record Image(List<WithholdOutcomes> records, long firstUnacknowledgedIndex) {
    public static final Image EMPTY = new Image(List.of(), 0);
  }

  public WithheldOutcomes(Image image) {
    image.records().forEach(this::addRecord);
    firstUnacknowledgedIndex = image.firstUnacknowledgedIndex();
  }

  public static List<SequenceRun> createRuns(List<TransactionId> ids) {
    List<TransactionId> sortedIds = new ArrayList<>(ids);
    sortedIds.sort(
        Comparator.comparingLong(TransactionId::producerId)
            .thenComparingInt(TransactionId::epoch)
            .thenComparingLong(TransactionId::sequence));
    ArrayDeque<SequenceRun> runs = new ArrayDeque<>();
    for (TransactionId id : sortedIds) {
      SequenceRun last = runs.peekLast();
      boolean extendsLast =
          last != null
              && last.producerId() == id.producerId()
              && last.epoch() == id.epoch()
              && last.lastSequence() == id.sequence() - 1;
      long firstSequence = extendsLast ? runs.removeLast().firstSequence() : id.sequence();
      runs.add(new SequenceRun(id.producerId(), id.epoch(), firstSequence, id.sequence()));
    }
    return List.copyOf(runs);
  }

  public Image createImage() {
    return new Image(List.copyOf(records), firstUnacknowledgedIndex);
  }

  public boolean isEmpty() {
    return records.isEmpty();
  }

  public void addLoss(long logIndex, WithholdOutcomes record) {
    addRecord(record);
    if (!needsAcknowledgement()) {
      firstUnacknowledgedIndex = logIndex;
    }
  }

  private void addRecord(WithholdOutcomes record) {
    records.add(record);
    logIndexes.add(Range.closedOpen(record.firstIndex(), record.lastIndex() + 1));
    for (SequenceRun run : record.commits()) {
      commitSequences
          .computeIfAbsent(new EpochId(run.producerId(), run.epoch()), id -> TreeRangeSet.create())
          .add(Range.closed(run.firstSequence(), run.lastSequence()));
    }
  }

  /** Returns whether unstored keys without a creation time are refused. */
  public boolean needsAcknowledgement() {
    return firstUnacknowledgedIndex > 0;
  }

  /** Returns whether an unacknowledged loss was declared at or before {@code logIndex}. */
  public boolean followsUnacknowledgedLoss(long logIndex) {
    return needsAcknowledgement() && logIndex >= firstUnacknowledgedIndex;
  }

  public void acknowledgeLoss() {
    firstUnacknowledgedIndex = 0;
  }

  public boolean containsDecision(TransactionId id, Decision decision) {
    if (!decision.isCommitted()) {
      return logIndexes.contains(decision.logIndex());
    }
    RangeSet<Long> sequences = commitSequences.get(new EpochId(id.producerId(), id.epoch()));
    return sequences != null && sequences.contains(id.sequence());
  }

  /** Returns whether a key's state is withheld; {@code record} is null for an unstored key. */
  public boolean containsKey(@Nullable KeyRecord record, boolean hasCreationTime) {
    return record == null
        ? needsAcknowledgement() && !hasCreationTime
        : logIndexes.contains(record.logIndex());
  }
}
