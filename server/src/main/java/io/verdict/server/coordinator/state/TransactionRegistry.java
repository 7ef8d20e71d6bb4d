package io.verdict.server.coordinator.state;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.TransactionRegistration;
import io.verdict.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The undecided transactions of Kafka producers, as the shard's log records them. A broker
 * registers each write before it appends it. So in a tracked epoch, a transaction without a
 * registration has no record, which the silence of its partitions could never prove.
 *
 * <p>An epoch that was opened before cluster version 3 is tracked from its first logged
 * registration. Its later transactions begin after that one's decision, so they register every
 * write.
 */
public final class TransactionRegistry {
  /** A Kafka client has one undecided transaction at a time. */
  private static final int MAX_TRANSACTIONS_PER_EPOCH = 64;

  /** A transaction with this many partitions leaves the last eighth of the memory to the others. */
  private static final int WIDE_PARTITION_COUNT = 64;

  /** A registration with its id and its part of a snapshot, without its partitions. */
  private static final int REGISTRATION_BYTES = 128;

  /** Has a key for each tracked epoch. */
  private final Long2ObjectHashMap<List<TransactionRegistration>> registrationsByProducerId =
      new Long2ObjectHashMap<>();

  private final Set<TransactionId> incompleteIds = new LinkedHashSet<>();
  private long heapBytes;

  /** The stored form. */
  record Image(
      long[] trackedProducerIds,
      List<TransactionRegistration> registrations,
      List<TransactionId> incompleteIds) {
    static final Image EMPTY = new Image(new long[0], List.of(), List.of());
  }

  TransactionRegistry(Image image) {
    Arrays.stream(image.trackedProducerIds()).forEach(this::trackEpoch);
    image.registrations().forEach(this::addRegistration);
    incompleteIds.addAll(image.incompleteIds());
  }

  public boolean isEmpty() {
    return registrationsByProducerId.isEmpty();
  }

  /** Returns whether the producer's open epoch registers each transaction that has a write. */
  public boolean isTracked(long producerId) {
    return registrationsByProducerId.containsKey(producerId);
  }

  public List<TransactionRegistration> getRegistrations(long producerId) {
    return Objects.requireNonNullElse(registrationsByProducerId.get(producerId), List.of());
  }

  public Iterable<TransactionRegistration> getAllRegistrations() {
    return Iterables.concat(List.copyOf(registrationsByProducerId.values()));
  }

  public @Nullable TransactionRegistration findRegistration(TransactionId id) {
    if (heapBytes == 0) {
      return null; // Native transactions have none.
    }
    for (TransactionRegistration registration : getRegistrations(id.producerId())) {
      if (registration.transactionId().equals(id)) {
        return registration;
      }
    }
    return null;
  }

  public boolean hasWrites(TransactionId id) {
    TransactionRegistration registration = findRegistration(id);
    return registration != null && registration.hasWrites();
  }

  public boolean hasBegun(TransactionId id) {
    TransactionRegistration registration = findRegistration(id);
    return registration != null && registration.hasBegun();
  }

  /** Returns whether {@code added} states anything new. */
  public boolean lacksRegistration(TransactionRegistration added) {
    TransactionRegistration known = findRegistration(added.transactionId());
    return known == null
        || (added.hasWrites() && !known.hasWrites())
        || (added.hasBegun() && !known.hasBegun())
        || Arrays.stream(added.groupIds())
            .anyMatch(groupId -> Arrays.binarySearch(known.groupIds(), groupId) < 0);
  }

  /** Returns why no further registration of {@code id} may be logged, or NONE. */
  public ErrorCode getCapacityError(TransactionId id, long maxHeapBytes) {
    if (getRegistrations(id.producerId()).size() >= MAX_TRANSACTIONS_PER_EPOCH) {
      return ErrorCode.LIMIT_EXCEEDED;
    }
    boolean isWide = countPartitions(id) >= WIDE_PARTITION_COUNT;
    return heapBytes < (isWide ? maxHeapBytes / 8 * 7 : maxHeapBytes)
        ? ErrorCode.NONE
        : ErrorCode.OVERLOADED;
  }

  public int countPartitions(TransactionId id) {
    TransactionRegistration registration = findRegistration(id);
    return registration == null ? 0 : registration.groupIds().length;
  }

  public boolean isIncomplete(TransactionId id) {
    return !incompleteIds.isEmpty() && incompleteIds.contains(id);
  }

  /** Returns whether the log or {@code isDeleted} shows that a registered partition was deleted. */
  public boolean hasDeletedPartition(TransactionId id, IntPredicate isDeleted) {
    TransactionRegistration registration = findRegistration(id);
    return registration != null
        && (isIncomplete(id) || Arrays.stream(registration.groupIds()).anyMatch(isDeleted));
  }

  void markIncomplete(TransactionId id) {
    if (findRegistration(id) != null) {
      incompleteIds.add(id);
    }
  }

  void trackEpoch(long producerId) {
    registrationsByProducerId.put(producerId, new ArrayList<>(1));
  }

  void removeEpoch(long producerId) {
    List.copyOf(getRegistrations(producerId))
        .forEach(removed -> removeTransaction(removed.transactionId()));
    registrationsByProducerId.remove(producerId);
  }

  /** Tracks an untracked epoch, whose current transaction may have unregistered writes. */
  void addRegistration(TransactionRegistration added) {
    TransactionId id = added.transactionId();
    boolean wasUntracked = !isTracked(id.producerId());
    if (wasUntracked) {
      trackEpoch(id.producerId());
    }
    TransactionRegistration known = Objects.requireNonNullElse(findRegistration(id), added);
    TransactionRegistration merged =
        new TransactionRegistration(
            id,
            wasUntracked || known.hasWrites() || added.hasWrites(),
            Arrays.stream(Ints.concat(known.groupIds(), added.groupIds()))
                .sorted()
                .distinct()
                .toArray(),
            Math.max(known.timeoutMillis(), added.timeoutMillis()),
            known.hasBegun() || added.hasBegun());
    removeRegistration(id);
    getRegistrations(id.producerId()).add(merged);
    heapBytes += estimateHeapBytes(merged);
  }

  void removeTransaction(TransactionId id) {
    if (heapBytes > 0) {
      removeRegistration(id);
      incompleteIds.remove(id);
    }
  }

  private void removeRegistration(TransactionId id) {
    TransactionRegistration removed = findRegistration(id);
    if (removed != null) {
      getRegistrations(id.producerId()).remove(removed);

      heapBytes -= estimateHeapBytes(removed);
    }
  }

  Image createImage() {
    long[] producerIds = Longs.toArray(registrationsByProducerId.keySet());
    Arrays.sort(producerIds);
    return new Image(
        producerIds,
        Arrays.stream(producerIds).mapToObj(this::getRegistrations).flatMap(List::stream).toList(),
        List.copyOf(incompleteIds));
  }

  private static int estimateHeapBytes(TransactionRegistration registration) {
    return REGISTRATION_BYTES + 2 * Integer.BYTES * registration.groupIds().length;
  }
}
