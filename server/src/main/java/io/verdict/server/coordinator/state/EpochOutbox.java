package io.verdict.server.coordinator.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.verdict.protocol.message.CoordinatorMessage.EpochChange;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The epoch changes that a home shard has committed and some other shard may lack. It is replicated
 * state, so a change reaches every shard even if its requester or the leader fails.
 */
public final class EpochOutbox {
  private static final long SKIPPED_NUMBERS = 1L << 32;

  private final ArrayDeque<EpochChange> changes = new ArrayDeque<>();
  private final Multiset<Long> producerIds = HashMultiset.create();
  private long propagatedNumber;

  /** The stored form of an outbox. */
  record Image(long propagatedNumber, List<EpochChange> changes) {}

  EpochOutbox(Image image) {
    propagatedNumber = image.propagatedNumber();
    image.changes().forEach(this::addChange);
  }

  /** Returns the number of the last change that every shard has committed. */
  public long getPropagatedNumber() {
    return propagatedNumber;
  }

  public long getLastNumber() {
    return propagatedNumber + changes.size();
  }

  public int getChangeCount() {
    return changes.size();
  }

  public boolean hasChange(long producerId) {
    return producerIds.contains(producerId);
  }

  public List<EpochChange> getChangesAfter(long number, int maxCount) {
    return changes.stream().skip(number - propagatedNumber).limit(maxCount).toList();
  }

  void addChange(EpochChange change) {
    changes.add(change);
    producerIds.add(change.producerId());
  }

  void removeChangesThrough(long number) {
    for (; propagatedNumber < number; propagatedNumber++) {
      producerIds.remove(changes.remove().producerId());
    }
  }

  /** Discards all changes, and continues beyond any number that another shard may have imported. */
  void skipChanges() {
    removeChangesThrough(getLastNumber());
    propagatedNumber += SKIPPED_NUMBERS;
  }

  Image createImage() {
    return new Image(propagatedNumber, List.copyOf(changes));
  }
}
