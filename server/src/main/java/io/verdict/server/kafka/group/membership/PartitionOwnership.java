package io.verdict.server.kafka.group.membership;

import io.verdict.protocol.net.Clock;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.kafka.group.membership.Rejoin.Kind;
import io.verdict.server.kafka.group.membership.Rejoin.PartitionKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.FencedMemberEpochException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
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
 * Refuses a member's transactional offsets for input that it did not poll as the owner.
 *
 * <p>Kafka's state machine accepts any offset with the current member epoch. That is insufficient,
 * because a client's background thread rejoins, and so renews the epoch, while the application
 * processes input of an earlier assignment. Two rules apply in addition:
 *
 * <ul>
 *   <li>Each partition must be assigned to the member, or be pending revocation.
 *   <li>A rejoined member may have stale input, so its first transaction for each partition must
 *       have that offset fetched as the owner, and advance a fetched offset. Otherwise it is
 *       refused, which makes the application rewind that partition. Refusing more would block an
 *       application that seeks and never fetches offsets.
 * </ul>
 *
 * <p>Only the second rule applies to a {@link ClassicMembership}, whose fetches never count. A
 * rejoin reaches the next coordinator in the session checkpoint, until an assignment record carries
 * it.
 */
public final class PartitionOwnership {
  /** The field of an assignment record that has {@link Rejoin#encodeProgress}. */
  private static final int STALE_INPUT_TAG = 10_000;

  /** How long the session checkpoint keeps a KIP-848 member that has not rejoined. */
  private static final long CHECKPOINT_RETENTION_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Remaining times are rounded up to this, so that the checkpoint rarely changes. */
  private static final long CHECKPOINT_RESOLUTION_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final String CHECKPOINT_KEY_PREFIX = "rejoin:";

  private static final int MAX_REJOIN_COUNT = 1_000;

  /** Bounds the heap of {@link #rejoins}, whose keys can come from refused requests. */
  private static final int MAX_KEY_LENGTH = 1_200;

  private final Clock clock;
  private final Map<MemberKey, Member> members = new HashMap<>();

  /** Oldest first. Most members that leave never rejoin, so the size is limited. */
  private final Map<MemberKey, Rejoin> rejoins = new LinkedHashMap<>();

  private record MemberKey(String groupId, String memberId) {}

  private record Member(
      ConsumerGroupCurrentMemberAssignmentValue assignment, Set<PartitionKey> ownedPartitions) {}

  public PartitionOwnership(Clock clock) {
    this.clock = clock;
  }

  /** Must receive each record that is replayed or appended. */
  public void trackRecord(CoordinatorRecord record) {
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
      Member member = members.get(key);
      if (member == null) {
        rejoin.checkedPartitions.clear();
      } else if (findStoredProgress(member.assignment()) != null) {
        rejoin.deadlineNanos = clock.getMonotonicNanos();
      }
    }
  }

  /**
   * {@code checkpointEntries} may also have keys that {@link #listCheckpointEntries} did not add.
   */
  public void finishLoading(Map<String, Long> checkpointEntries) {
    members.forEach(
        (key, member) -> {
          byte[] progress = findStoredProgress(member.assignment());
          if (progress != null) {
            Rejoin rejoin = startRejoin(key, Kind.FENCED, 0);
            rejoin.restoreProgress(progress);
            rejoin.fetchedOffsets.keySet().retainAll(member.ownedPartitions());
          }
        });
    checkpointEntries.forEach(
        (entryKey, remainingNanos) -> {
          if (entryKey.startsWith(CHECKPOINT_KEY_PREFIX)) {
            String[] fields = entryKey.split(":", 4);
            int groupIdLength = Integer.parseInt(fields[2]);
            MemberKey key =
                new MemberKey(
                    fields[3].substring(0, groupIdLength), fields[3].substring(groupIdLength));
            Kind kind = Kind.valueOf(fields[1]);
            // A member can be fenced again after its assignment record was written.
            if (kind == Kind.FENCED || !rejoins.containsKey(key)) {
              startRejoin(key, kind, remainingNanos);
            }
          }
        });
  }

  /** Returns the remaining time of each rejoin that no assignment record carries. */
  public Map<String, Long> listCheckpointEntries() {
    long nowNanos = clock.getMonotonicNanos();
    Map<String, Long> entries = new HashMap<>();
    rejoins.forEach(
        (key, rejoin) -> {
          long remainingNanos = rejoin.deadlineNanos - nowNanos;
          if (remainingNanos > 0
              && !rejoin.hasLeftAfterRefusal
              && entries.size() < MAX_REJOIN_COUNT) {
            entries.put(
                CHECKPOINT_KEY_PREFIX
                    + rejoin.getKind()
                    + ":"
                    + key.groupId().length()
                    + ":"
                    + key.groupId()
                    + key.memberId(),
                remainingNanos + Math.floorMod(-remainingNanos, CHECKPOINT_RESOLUTION_NANOS));
          }
        });
    return entries;
  }

  /**
   * Starts the checks of the member that {@code join} created. They end after its poll interval,
   * because a client whose application has not polled by then leaves the group.
   */
  void trackClassicRejoin(JoinGroupRequestData join, String memberId) {
    long durationMillis = (long) join.rebalanceTimeoutMs() + join.sessionTimeoutMs();
    startRejoin(
        new MemberKey(join.groupId(), memberId),
        Kind.CLASSIC,
        TimeUnit.MILLISECONDS.toNanos(durationMillis));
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
        startRejoin(key, Kind.FENCED, CHECKPOINT_RETENTION_NANOS);
      }
      throw e;
    }
    if (request.memberEpoch() < 0) {
      trackDeparture(key, isJavaClient);
      return result;
    }
    return updateStaleInputTag(key, result);
  }

  /** Returns the member's latest assignment record, which the caller must not change. */
  @Nullable ConsumerGroupCurrentMemberAssignmentValue findAssignment(
      String groupId, String memberId) {
    Member member = members.get(new MemberKey(groupId, memberId));
    return member == null ? null : member.assignment();
  }

  /** Returns whether the member was fenced, and only the checkpoint records that. */
  boolean awaitsRejoin(ConsumerGroupHeartbeatRequestData request) {
    Rejoin rejoin = rejoins.get(new MemberKey(request.groupId(), request.memberId()));
    return rejoin != null
        && rejoin.needsValidation()
        && clock.getMonotonicNanos() < rejoin.deadlineNanos;
  }

  /** Must receive each fetch of stable offsets. */
  public void trackFetch(OffsetFetchRequestGroup request, OffsetFetchResponseGroup response) {
    // The Java client omits its member id while it joins, and such a fetch does not count.
    if (request.memberId() == null) {
      return;
    }
    MemberKey key = new MemberKey(request.groupId(), request.memberId());
    Rejoin rejoin = rejoins.get(key);
    if (rejoin == null) {
      return;
    }
    for (var topic : response.topics()) {
      for (var partition : topic.partitions()) {
        if (partition.errorCode() == Errors.NONE.code()) {
          rejoin.fetchedOffsets.put(
              new PartitionKey(topic.topicId(), partition.partitionIndex()),
              Math.max(0, partition.committedOffset()));
        }
      }
    }
    rejoin.fetchedOffsets.keySet().retainAll(getOwnedPartitions(key));
  }

  /**
   * Validates a request whose member id and epoch the state machine has accepted.
   *
   * @throws org.apache.kafka.common.errors.IllegalGenerationException if the transaction must abort
   */
  public void validateCommit(TransactionId transactionId, TxnOffsetCommitRequestData request) {
    MemberKey key = new MemberKey(request.groupId(), request.memberId());
    if (!members.containsKey(key) && !rejoins.containsKey(key)) {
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
    if ((members.containsKey(key) && !getOwnedPartitions(key).containsAll(offsets.keySet()))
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
    if (!rejoin.needsValidation()
        || (rejoin.isClassic && clock.getMonotonicNanos() > rejoin.deadlineNanos)) {
      rejoins.remove(key);
      return true;
    }
    return rejoin.admitOffsets(transactionId, offsets);
  }

  /**
   * A member that left rejoins only in a poll. In that poll, the Java client can still apply an
   * assignment, or return prefetched records, from before it left.
   */
  private void trackDeparture(MemberKey key, boolean isJavaClient) {
    Rejoin rejoin = rejoins.get(key);
    if (!isJavaClient) {
      rejoins.remove(key);
    } else if (rejoin == null || rejoin.refusedTransactionId == null) {
      startRejoin(key, Kind.FENCED, CHECKPOINT_RETENTION_NANOS);
    } else {
      // Resubscribing rewinds every partition, and must not cause another refusal.
      rejoin.hasLeftAfterRefusal = true;
    }
  }

  private Rejoin startRejoin(MemberKey key, Kind kind, long durationNanos) {
    Rejoin rejoin = new Rejoin(kind, clock.getMonotonicNanos() + durationNanos);
    if (key.groupId().length() + key.memberId().length() > MAX_KEY_LENGTH) {
      return rejoin;
    }
    rejoins.remove(key);
    if (rejoins.size() >= MAX_REJOIN_COUNT + members.size()) {
      rejoins.keySet().stream()
          .filter(candidate -> !members.containsKey(candidate))
          .findFirst()
          .ifPresent(rejoins::remove);
    }
    rejoins.put(key, rejoin);
    return rejoin;
  }

  /** Appends an assignment record to {@code result} if the latest one has an outdated tag. */
  private <T> CoordinatorResult<T, CoordinatorRecord> updateStaleInputTag(
      MemberKey key, CoordinatorResult<T, CoordinatorRecord> result) {
    var recordKey =
        new ConsumerGroupCurrentMemberAssignmentKey()
            .setGroupId(key.groupId())
            .setMemberId(key.memberId());
    ConsumerGroupCurrentMemberAssignmentValue latest =
        findAssignment(key.groupId(), key.memberId());
    for (CoordinatorRecord record : result.records()) {
      if (recordKey.equals(record.key()) && record.value() != null) {
        latest = (ConsumerGroupCurrentMemberAssignmentValue) record.value().message();
      }
    }
    Rejoin rejoin = rejoins.get(key);
    byte[] progress = rejoin != null && rejoin.needsValidation() ? rejoin.encodeProgress() : null;
    if (latest == null || Arrays.equals(progress, findStoredProgress(latest))) {
      return result;
    }
    // duplicate() omits unknown tagged fields.
    ConsumerGroupCurrentMemberAssignmentValue updated = latest.duplicate();
    if (progress != null) {
      updated.unknownTaggedFields().add(new RawTaggedField(STALE_INPUT_TAG, progress));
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

  private static byte @Nullable [] findStoredProgress(
      ConsumerGroupCurrentMemberAssignmentValue assignment) {
    return assignment.unknownTaggedFields().stream()
        .filter(field -> field.tag() == STALE_INPUT_TAG)
        .map(RawTaggedField::data)
        .findFirst()
        .orElse(null);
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
