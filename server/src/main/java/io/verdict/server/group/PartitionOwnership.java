package io.verdict.server.group;

import io.verdict.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.FencedMemberEpochException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a KIP-848 member's transactional offsets for input that it did not poll as the owner.
 *
 * <p>Kafka's state machine accepts any offset with the current member epoch. That is insufficient,
 * because a client's background thread rejoins, and so renews the epoch, while the application
 * processes input of an earlier assignment. Two rules apply in addition:
 *
 * <ul>
 *   <li>Each partition must be assigned to the member, or be pending revocation.
 *   <li>If a rejoined member may have stale input, its first transaction for each partition must
 *       have that offset fetched as the owner, and advance a fetched offset. Otherwise it is
 *       refused, which makes the application rewind that partition. Refusing more would block an
 *       application that seeks and never fetches offsets.
 * </ul>
 */
final class PartitionOwnership {
  /** In an assignment record, carries {@link Rejoin#needsValidation} to the next coordinator. */
  private static final RawTaggedField STALE_INPUT_TAG = new RawTaggedField(10_000, new byte[0]);

  private static final int MAX_REJOIN_COUNT = 1_000;

  /** Bounds the heap of {@link #rejoins}, whose keys can come from refused requests. */
  private static final int MAX_KEY_LENGTH = 1_200;

  private final Map<MemberKey, Member> members = new HashMap<>();

  /** Oldest first. Most members that leave never rejoin, so the size is limited. */
  private final Map<MemberKey, Rejoin> rejoins = new LinkedHashMap<>();

  private record MemberKey(String groupId, String memberId) {}

  private record PartitionKey(Uuid topicId, int index) {}

  private record Member(
      ConsumerGroupCurrentMemberAssignmentValue assignment, Set<PartitionKey> ownedPartitions) {}

  /** The state of a member id from its fencing or departure. */
  private static final class Rejoin {
    /** The offsets that the member has since fetched as their partitions' owner. */
    final Map<PartitionKey, Long> fetchedOffsets = new HashMap<>();

    /** The partitions whose first transaction since the rejoin was admitted or refused. */
    final Set<PartitionKey> checkedPartitions = new HashSet<>();

    boolean mayHaveStaleInput;
    boolean hasAdmittedTransaction;
    boolean hasLeftAfterRefusal;
    @Nullable TransactionId advancingTransactionId;

    /** Null unless the latest transaction was refused. */
    @Nullable TransactionId refusedTransactionId;

    boolean needsValidation() {
      return mayHaveStaleInput && !hasAdmittedTransaction && !hasLeftAfterRefusal;
    }
  }

  /** Must receive each record that is replayed or appended. */
  void trackRecord(CoordinatorRecord record) {
    if (!(record.key() instanceof ConsumerGroupCurrentMemberAssignmentKey recordKey)) {
      return;
    }
    MemberKey key = new MemberKey(recordKey.groupId(), recordKey.memberId());
    if (record.value() == null) {
      members.remove(key);
    } else {
      var assignment = (ConsumerGroupCurrentMemberAssignmentValue) record.value().message();
      members.put(key, new Member(assignment, collectPartitions(assignment)));
    }
    Rejoin rejoin = rejoins.get(key);
    if (rejoin != null) {
      rejoin.fetchedOffsets.keySet().retainAll(getOwnedPartitions(key));
      if (record.value() == null) {
        rejoin.checkedPartitions.clear();
      }
    }
  }

  void finishLoading() {
    members.forEach(
        (key, member) -> {
          if (hasStaleInputTag(member.assignment())) {
            startRejoin(key, /* mayHaveStaleInput= */ true);
          }
        });
  }

  /** Runs {@code operation}, which is the state machine's step for {@code request}. */
  <T> CoordinatorResult<T, CoordinatorRecord> executeHeartbeat(
      ConsumerGroupHeartbeatRequestData request,
      boolean isJavaClient,
      Supplier<CoordinatorResult<T, CoordinatorRecord>> operation) {
    MemberKey key = new MemberKey(request.groupId(), request.memberId());
    CoordinatorResult<T, CoordinatorRecord> result;
    try {
      result = operation.get();
    } catch (UnknownMemberIdException | FencedMemberEpochException e) {
      if (request.memberEpoch() < 0) {
        trackDeparture(key, isJavaClient);
      } else {
        startRejoin(key, /* mayHaveStaleInput= */ true);
      }
      throw e;
    }
    if (request.memberEpoch() < 0) {
      trackDeparture(key, isJavaClient);
      return result;
    }
    return updateStaleInputTag(key, result);
  }

  /** Must receive each fetch of stable offsets. */
  void trackFetch(OffsetFetchRequestGroup request, OffsetFetchResponseGroup response) {
    Map<PartitionKey, Long> offsets = new HashMap<>();
    for (var topic : response.topics()) {
      for (var partition : topic.partitions()) {
        if (partition.errorCode() == Errors.NONE.code()) {
          offsets.put(
              new PartitionKey(topic.topicId(), partition.partitionIndex()),
              Math.max(0, partition.committedOffset()));
        }
      }
    }
    // The Java client omits its member id while it joins.
    boolean isAnonymous = request.memberId() == null;
    rejoins.forEach(
        (key, rejoin) -> {
          if (key.groupId().equals(request.groupId())
              && (isAnonymous || key.memberId().equals(request.memberId()))) {
            Set<PartitionKey> ownedPartitions = getOwnedPartitions(key);
            rejoin.mayHaveStaleInput |= !ownedPartitions.containsAll(offsets.keySet());
            if (!isAnonymous) {
              rejoin.fetchedOffsets.putAll(offsets);
              rejoin.fetchedOffsets.keySet().retainAll(ownedPartitions);
            }
          }
        });
  }

  /**
   * Validates a request whose member id and epoch the state machine has accepted.
   *
   * @throws org.apache.kafka.common.errors.IllegalGenerationException if the transaction must abort
   */
  void validateCommit(TransactionId transactionId, TxnOffsetCommitRequestData request) {
    MemberKey key = new MemberKey(request.groupId(), request.memberId());
    if (!members.containsKey(key)) {
      return;
    }
    Map<PartitionKey, Long> offsets = new HashMap<>();
    for (var topic : request.topics()) {
      for (var partition : topic.partitions()) {
        offsets.put(
            new PartitionKey(topic.topicId(), partition.partitionIndex()),
            partition.committedOffset());
      }
    }
    if (!getOwnedPartitions(key).containsAll(offsets.keySet())
        || !admitAfterRejoin(key, transactionId, offsets)) {
      throw Errors.ILLEGAL_GENERATION.exception();
    }
  }

  private boolean admitAfterRejoin(
      MemberKey key, TransactionId transactionId, Map<PartitionKey, Long> offsets) {
    Rejoin rejoin = rejoins.get(key);
    if (rejoin == null) {
      return true;
    }
    if (transactionId.equals(rejoin.refusedTransactionId)) {
      return false;
    }
    if (!rejoin.mayHaveStaleInput || rejoin.hasLeftAfterRefusal) {
      rejoins.remove(key);
      return true;
    }
    Set<PartitionKey> uncheckedPartitions = new HashSet<>(offsets.keySet());
    uncheckedPartitions.removeAll(rejoin.checkedPartitions);
    rejoin.checkedPartitions.addAll(uncheckedPartitions);
    // A fetch alone does not show a poll: Consumer.position() also sends one.
    if (rejoin.fetchedOffsets.entrySet().stream()
        .anyMatch(fetched -> offsets.getOrDefault(fetched.getKey(), 0L) > fetched.getValue())) {
      rejoin.advancingTransactionId = transactionId;
    }
    boolean isAdmitted =
        uncheckedPartitions.isEmpty()
            || (transactionId.equals(rejoin.advancingTransactionId)
                && rejoin.fetchedOffsets.keySet().containsAll(uncheckedPartitions));
    rejoin.hasAdmittedTransaction |= isAdmitted;
    rejoin.refusedTransactionId = isAdmitted ? null : transactionId;
    return isAdmitted;
  }

  /**
   * A member that left rejoins only in a poll. In that poll, the Java client can apply an
   * assignment from before it left, which shows as a fetch for a partition that it does not own.
   */
  private void trackDeparture(MemberKey key, boolean isJavaClient) {
    Rejoin rejoin = rejoins.get(key);
    if (!isJavaClient) {
      rejoins.remove(key);
    } else if (rejoin == null || rejoin.refusedTransactionId == null) {
      startRejoin(key, /* mayHaveStaleInput= */ false);
    } else {
      // Resubscribing rewinds every partition, and must not cause another refusal.
      rejoin.hasLeftAfterRefusal = true;
    }
  }

  private void startRejoin(MemberKey key, boolean mayHaveStaleInput) {
    if (key.groupId().length() + key.memberId().length() > MAX_KEY_LENGTH) {
      return;
    }
    Rejoin rejoin = new Rejoin();
    rejoin.mayHaveStaleInput = mayHaveStaleInput;
    rejoins.remove(key);
    if (rejoins.size() >= MAX_REJOIN_COUNT + members.size()) {
      rejoins.keySet().stream()
          .filter(candidate -> !members.containsKey(candidate))
          .findFirst()
          .ifPresent(rejoins::remove);
    }
    rejoins.put(key, rejoin);
  }

  /** Appends an assignment record to {@code result} if the latest one has an outdated tag. */
  private <T> CoordinatorResult<T, CoordinatorRecord> updateStaleInputTag(
      MemberKey key, CoordinatorResult<T, CoordinatorRecord> result) {
    var recordKey =
        new ConsumerGroupCurrentMemberAssignmentKey()
            .setGroupId(key.groupId())
            .setMemberId(key.memberId());
    Member member = members.get(key);
    ConsumerGroupCurrentMemberAssignmentValue latest = member == null ? null : member.assignment();
    for (CoordinatorRecord record : result.records()) {
      if (recordKey.equals(record.key()) && record.value() != null) {
        latest = (ConsumerGroupCurrentMemberAssignmentValue) record.value().message();
      }
    }
    Rejoin rejoin = rejoins.get(key);
    boolean needsTag = rejoin != null && rejoin.needsValidation();
    if (latest == null || hasStaleInputTag(latest) == needsTag) {
      return result;
    }
    // duplicate() omits unknown tagged fields.
    ConsumerGroupCurrentMemberAssignmentValue updated = latest.duplicate();
    if (needsTag) {
      updated.unknownTaggedFields().add(STALE_INPUT_TAG);
    }
    List<CoordinatorRecord> records = new ArrayList<>(result.records());
    records.add(CoordinatorRecord.record(recordKey, new ApiMessageAndVersion(updated, (short) 0)));
    return new CoordinatorResult<>(
        records,
        result.response(),
        result.appendFuture(),
        result.replayRecords(),
        result.isAtomic());
  }

  private Set<PartitionKey> getOwnedPartitions(MemberKey key) {
    Member member = members.get(key);
    return member == null ? Set.of() : member.ownedPartitions();
  }

  private static boolean hasStaleInputTag(ConsumerGroupCurrentMemberAssignmentValue assignment) {
    return assignment.unknownTaggedFields().contains(STALE_INPUT_TAG);
  }

  private static Set<PartitionKey> collectPartitions(
      ConsumerGroupCurrentMemberAssignmentValue assignment) {
    return Stream.concat(
            assignment.assignedPartitions().stream(),
            assignment.partitionsPendingRevocation().stream())
        .flatMap(
            topic ->
                topic.partitions().stream().map(index -> new PartitionKey(topic.topicId(), index)))
        .collect(Collectors.toUnmodifiableSet());
  }
}
