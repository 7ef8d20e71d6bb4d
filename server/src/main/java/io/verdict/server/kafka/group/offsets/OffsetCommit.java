package io.verdict.server.kafka.group.offsets;

import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.timing.NodeTiming;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.SendTimeBounds;
import io.verdict.server.kafka.connection.SendTimeBounds.Bound;
import io.verdict.server.kafka.group.ClientContext;
import io.verdict.server.kafka.group.GroupConflicts;
import io.verdict.server.kafka.group.GroupLoop;
import io.verdict.server.kafka.group.PartitionCoordinator;
import io.verdict.server.kafka.group.Reply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/**
 * One OffsetCommit request. Each of its offsets is either stored or gets an error.
 *
 * <p>It is refused if it could overwrite later work. If only its abandonment would make that work
 * later, it waits for its connection's close instead. A refusal is retriable, except for
 * librdkafka, which would repeat the request in the background, behind later commits. See
 * journal/decisions/offset-commits.md.
 */
final class OffsetCommit {
  private final GroupLoop loop;
  private final ClientContext client;
  private final OffsetCommitRequestData data;
  private final Reply<OffsetCommitResponseData> reply;
  private final SendTimeBounds sendTime;
  private final boolean isLibrdkafka;
  private final boolean isFromMember;
  private final boolean isNewConnection;
  private final RequestOrder settledOrder;
  private final RequestOrder provenOrder;

  /** A later {@linkplain GroupConflicts#recordBarriers barrier} refuses the commit. */
  private final RequestOrder barrierOrder;

  /** Whether any change that may follow the commit refuses it. */
  private final boolean yieldsToChanges;

  /** The coordinator's loop sets it. */
  private volatile boolean needsWait;

  /**
   * The end of the first reservation that held this commit, so that later ones cannot starve it.
   */
  private volatile long holdDeadlineNanos = OffsetReservations.NO_RESERVATION;

  OffsetCommit(
      GroupLoop loop,
      KafkaRequest request,
      OffsetCommitRequestData data,
      Reply<OffsetCommitResponseData> reply) {
    this.loop = loop;
    this.client = ClientContext.fromRequest(request);
    this.data = data;
    this.reply = reply;
    KafkaConnection connection = request.getConnection();
    sendTime = connection.getSendTime();
    isLibrdkafka = connection.isLibrdkafka();
    isFromMember = data.generationIdOrMemberEpoch() >= 0;
    isNewConnection = sendTime.isNewConnection();
    settledOrder = sendTime.getSettledOrder(Bound::monotonicNanos);
    provenOrder = sendTime.getProvenOrder(Bound::monotonicNanos);
    // The caller repeats a refused commit, which proves that it still waits.
    boolean isRepeatedByCaller = connection.isJavaClient() || (isFromMember && !isLibrdkafka);
    // Unlike a consumer, an admin client may keep its connection after a timeout.
    yieldsToChanges = isRepeatedByCaller || (!isFromMember && sendTime.hasArrivedAfterPause());
    barrierOrder =
        yieldsToChanges ? provenOrder : provenOrder.withBaseVersion(sendTime.getArrivalNanos());
  }

  /** Unless {@code refusal}, the result of validation, is NONE, it is the response. */
  void executeRequest(Errors refusal) {
    startAttempt(refusal, /* hasWaited= */ false);
  }

  private void startAttempt(Errors refusal, boolean hasWaited) {
    needsWait = false;
    loop.callCoordinator(
        refusal,
        data.groupId(),
        new Reply<>(this::finishAttempt, reply.errorFactory()),
        (coordinator, result) ->
            coordinator.executeWrite(
                groups -> commitOffsets(coordinator, groups, hasWaited), result));
  }

  private void finishAttempt(OffsetCommitResponseData response) {
    Runnable retry = () -> startAttempt(Errors.NONE, /* hasWaited= */ true);
    Runnable respond = () -> reply.sendResult(response);
    if (!needsWait) {
      respond.run();
    } else if (holdDeadlineNanos == OffsetReservations.NO_RESERVATION) {
      sendTime.awaitCloseSinceArrival(retry, respond);
    } else {
      sendTime.awaitClose(retry, respond);
    }
  }

  private CoordinatorResult<OffsetCommitResponseData, CoordinatorRecord> commitOffsets(
      PartitionCoordinator coordinator, GroupCoordinatorShard groups, boolean hasWaited) {
    var firstTopic = data.topics().get(0);
    coordinator.admitOffset(
        new OffsetCommitKey()
            .setGroup(data.groupId())
            .setTopic(firstTopic.name())
            .setPartition(firstTopic.partitions().get(0).partitionIndex()));
    var commit = groups.commitOffset(client, data);
    GroupConflicts conflicts = coordinator.getConflicts();
    if (isLibrdkafka && isFromMember) {
      conflicts.recordConnection(data.groupId(), data.memberId(), provenOrder);
    }
    List<CoordinatorRecord> records = new ArrayList<>();
    Set<TopicPartition> refusedPartitions = new HashSet<>();
    for (CoordinatorRecord record : commit.records()) {
      var key = (OffsetCommitKey) record.key();
      boolean hasBarrier = conflicts.hasLaterBarrier(key, barrierOrder);
      boolean hasConflict =
          hasBarrier || (yieldsToChanges && conflicts.hasConflict(List.of(key), provenOrder));
      // While a coordinator loads, librdkafka gets the same retriable error.
      if (hasConflict && (!isLibrdkafka || conflicts.precedesLoading(barrierOrder))) {
        if (!hasBarrier) {
          reserveOffsets(coordinator, GroupConflicts.listOffsetKeys(commit.records()));
        }
        throw new GroupConflicts.ConflictException();
      } else if (hasConflict
          || (isLibrdkafka && isFromMember && !applyFloor(coordinator, record))) {
        refusedPartitions.add(new TopicPartition(key.topic(), key.partition()));
      } else {
        records.add(record);
      }
    }
    List<?> keys = GroupConflicts.listOffsetKeys(records);
    if (isHeld(coordinator, keys) || (!hasWaited && conflicts.hasConflict(keys, settledOrder))) {
      needsWait = true;
      throw new GroupConflicts.ConflictException();
    }
    coordinator.getReservations().releaseOffsets(keys, provenOrder.sessionId());
    conflicts.recordChanges(keys, provenOrder);
    if (isNewConnection) {
      // Its client may have abandoned a commit that still waits for the previous one's close.
      conflicts.recordBarriers(keys, provenOrder);
    }
    return new CoordinatorResult<>(records, addErrors(commit.response(), refusedPartitions));
  }

  private void reserveOffsets(PartitionCoordinator coordinator, List<?> keys) {
    NodeTiming timing = new NodeTiming(loop.getContext().cluster().getTiming());
    coordinator
        .getReservations()
        .reserveOffsets(keys, provenOrder.sessionId(), timing.getOffsetReservationNanos());
  }

  /** Returns whether the commit must wait for the retry of another connection's commit. */
  private boolean isHeld(PartitionCoordinator coordinator, List<?> keys) {
    long expiryNanos =
        coordinator.getReservations().findForeignExpiryNanos(keys, provenOrder.sessionId());
    if (expiryNanos == OffsetReservations.NO_RESERVATION) {
      return false;
    }
    if (holdDeadlineNanos == OffsetReservations.NO_RESERVATION) {
      holdDeadlineNanos = expiryNanos;
    }
    return loop.getContext().loop().getMonotonicNanos() < holdDeadlineNanos;
  }

  /**
   * Returns false if a transaction may follow {@code record}, and is above it or has rewound, or if
   * the member has also left this connection, so that no caller waits.
   */
  private boolean applyFloor(PartitionCoordinator coordinator, CoordinatorRecord record) {
    var key = (OffsetCommitKey) record.key();
    var value = (OffsetCommitValue) record.value().message();
    TransactionFloors floors = coordinator.getFloors();
    GroupConflicts conflicts = coordinator.getConflicts();
    if (conflicts.hasLaterBarrier(key, provenOrder)
        && (value.offset() < floors.getHighestOffset(key)
            || conflicts.hasLaterRewind(key, provenOrder)
            || conflicts.hasLaterConnection(data.groupId(), data.memberId(), provenOrder))) {
      return false;
    }
    return floors.admitCommit(key, value, data.memberId());
  }

  private static OffsetCommitResponseData addErrors(
      OffsetCommitResponseData response, Set<TopicPartition> refusedPartitions) {
    for (var topic : response.topics()) {
      for (var partition : topic.partitions()) {
        if (refusedPartitions.contains(
            new TopicPartition(topic.name(), partition.partitionIndex()))) {
          partition.setErrorCode(Errors.POLICY_VIOLATION.code());
        }
      }
    }
    return response;
  }
}
