package io.verdict.client.internal.producer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.client.internal.routing.GatewayClient;
import io.verdict.client.internal.routing.LeaderConnections;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.RetryScheduler;
import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.WriteSequences;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Delivers writes to partition leaders, in order per partition, until each is acknowledged or
 * abandoned. Confined to the event loop.
 */
final class WriteSender {
  private final EventLoop loop;
  private final GatewayClient view;
  private final ProducerEpochManager epochManager;
  private final Listener listener;
  private final RetryScheduler retries;
  final LeaderConnections leaders;
  final ExpiredWriteChecker expiredWrites;

  private final Int2ObjectHashMap<Queue> queueByGroup = new Int2ObjectHashMap<>();

  /**
   * Exceeds every sequence that was used, in any partition and epoch. So an idle partition needs no
   * state here, and a late response, which names no epoch, never matches a newer write.
   */
  private long unusedSequence;

  /** Receives each write's result, at most once and never after {@link #finishWrite}. */
  interface Listener {
    void onWriteAcknowledged(Write write, long baseOffset);

    /** The listener must have the write's transaction aborted, and finish all of its writes. */
    void onWriteFailed(Write write, ErrorCode error);
  }

  WriteSender(
      EventLoop loop, GatewayClient view, ProducerEpochManager epochManager, Listener listener) {
    this.loop = loop;
    this.view = view;
    this.epochManager = epochManager;
    expiredWrites = new ExpiredWriteChecker(loop, view);
    this.listener = listener;
    retries = view.retries;
    leaders = new LeaderConnections(loop, view, view.maxLeaderConnections, this::resendLostWrites);
  }

  /** {@code logTimeMillis} is an estimate for {@link WriteSequences#CLOCK_SHARD}. */
  void addWrite(Write write, long nowNanos, long logTimeMillis) {
    // The queue's timeout includes the transfer of these bytes.
    view.addUnacknowledgedBytes(requireNonNull(write.batch).length);
    enqueueWrite(write, nowNanos, logTimeMillis);
  }

  private void enqueueWrite(Write write, long nowNanos, long logTimeMillis) {
    Queue queue = queueByGroup.get(write.groupId);
    if (queue == null) {
      write.sequence = Math.max(unusedSequence, WriteSequences.fromLogTime(logTimeMillis));
      queue = new Queue(write.groupId, write.sequence);
      queueByGroup.put(write.groupId, queue);
      retries.addSentRequest(queue);
    } else {
      write.sequence = queue.writes.getLast().sequence + 1;
    }
    unusedSequence = Math.max(unusedSequence, write.sequence + 1);
    write.routeNanos = nowNanos;

    queue.writes.addLast(write);
    if (!queue.isBackingOff() && !queue.sendWrite(write)) {
      retries.resendAfterBackoff(queue);
    }
  }

  /** Resends one write that has timed out. Returns false if it could not be sent. */
  boolean resendWrite(Write write) {
    Queue queue = queueByGroup.get(write.groupId);
    leaders.testConnection(write.groupId);
    if (queue.isBackingOff()) {
      queue.firstUnsentSequence = Math.min(queue.firstUnsentSequence, write.sequence);
      return true;
    }
    // The gateway costs two brokers' time, so it only replaces a connection that may have failed.
    return leaders.hasAnsweredAfter(write.groupId, write.routeNanos)
        ? queue.sendWrite(write)
        : queue.sendWrite(write, /* connection= */ null, loop.getMonotonicNanos());
  }

  /**
   * Stops resending {@code write}, which is acknowledged, or whose transaction is being aborted. A
   * broker rejects it once a later write has skipped it, so it cannot gain a false vote.
   */
  void finishWrite(Write write) {
    if (write.batch == null) {
      return;
    }
    view.addUnacknowledgedBytes(-write.batch.length);
    write.batch = null;
    Queue queue = queueByGroup.get(write.groupId);
    boolean wasOldest = queue.writes.getFirst() == write;
    while (!queue.writes.isEmpty() && queue.writes.getFirst().batch == null) {
      queue.writes.removeFirst();
    }
    if (queue.writes.isEmpty()) {
      removeQueue(queue);
    } else if (wasOldest) {
      retries.recordProgress(queue);
    }
  }

  void receiveResponse(BrokerMessage.WriteResponse response) {
    Queue queue = queueByGroup.get(response.groupId());
    Write write = queue == null ? null : queue.findPendingWrite(response.writeSequence());
    if (queue == null || write == null) {
      return;
    }
    ErrorCode error = response.error();
    if (error == ErrorCode.NONE) {
      finishWrite(write);
      listener.onWriteAcknowledged(write, response.baseOffset());
    } else if (isRetriable(error)) {
      write.transaction.lastError = error;
      queue.recordRefusal(write, error);
      retries.receiveRefusal(queue, error);
    } else if (error == ErrorCode.SEQUENCE_EXPIRED) {
      unusedSequence = Math.max(unusedSequence, response.baseOffset());
      expireQueue(queue);
    } else {
      listener.onWriteFailed(write, error);
    }
  }

  /** A queue counts on from its first sequence, so even its newest writes have expired. */
  private void expireQueue(Queue queue) {
    if (!queue.isExpired) {
      queue.isExpired = true;
      epochManager.requestRefresh();
      expiredWrites.checkWrites(
          queue.listPendingWrites(), uncertainWrites -> renumberWrites(queue, uncertainWrites));
    }
  }

  /** Moves the writes that cannot be duplicates to a new queue, and fails the others. */
  private void renumberWrites(Queue expired, Set<Write> uncertainWrites) {
    failWrites(
        expired,
        ErrorCode.SEQUENCE_EXPIRED,
        write -> write.wasRenumbered || uncertainWrites.contains(write));
    if (expired.writes.isEmpty()) {
      return;
    }
    removeQueue(expired);
    long nowNanos = loop.getMonotonicNanos();
    long logTimeMillis = epochManager.estimateSequenceTimeMillis(nowNanos);
    for (Write write : expired.listPendingWrites()) {
      write.wasRenumbered = write.sendCount > 0;
      enqueueWrite(write, nowNanos, logTimeMillis);
    }
  }

  private void removeQueue(Queue queue) {
    queueByGroup.remove(queue.groupId);
    retries.removeRequest(queue);
  }

  void close() {
    expiredWrites.close();
    leaders.close();
  }

  /**
   * Fails the pending writes of the partitions that were deleted or have lost their quorum. A
   * follower's failure changes no partition's metadata, so it checks all of them.
   */
  void checkPartitions() {
    List.copyOf(queueByGroup.keySet()).forEach(this::checkPartition);
  }

  private void checkPartition(int groupId) {
    boolean deleted = view.getMetadata().isPartitionDeleted(groupId);
    Queue queue = queueByGroup.get(groupId);
    if (queue != null && (deleted || !view.hasQuorum(groupId))) {
      failWrites(queue, deleted ? ErrorCode.UNKNOWN_TOPIC : ErrorCode.NO_QUORUM, write -> true);
    }
  }

  private void failWrites(Queue queue, ErrorCode error, Predicate<Write> filter) {
    for (Write write : List.copyOf(queue.writes)) {
      if (write.batch != null && filter.test(write)) {
        listener.onWriteFailed(write, error);
      }
    }
  }

  /**
   * A broker's metadata may lag; a topic that was really deleted fails when this client's follows.
   */
  private static boolean isRetriable(ErrorCode error) {
    return (RetryScheduler.isRetriable(error) && error != ErrorCode.DISK_FULL)
        || error == ErrorCode.OUT_OF_ORDER_WRITE
        || error == ErrorCode.UNKNOWN_TOPIC;
  }

  private void resendLostWrites(Connection lost) {
    retries.resendRequests(
        request -> request instanceof Queue queue && lost.equals(queue.leader),
        RetryScheduler.Cause.ROUTE_CHANGE);
  }

  /** A partition's writes from the lowest pending one on; it exists only while there is one. */
  private final class Queue extends RetryScheduler.Request {
    final int groupId;
    final ArrayDeque<Write> writes = new ArrayDeque<>(2);

    /** The writes from this sequence on wait for the end of a backoff. */
    long firstUnsentSequence;

    /** Whether it sends nothing, because its writes wait for new sequences. */
    boolean isExpired;

    private long lastRefusedSequence = Long.MIN_VALUE;

    /** The direct connection that carried the latest write, or null for the gateway. */
    @Nullable Connection leader;

    /** Until then writes keep using the gateway, because a direct one would overtake them. */
    private long gatewayDeadlineNanos;

    Queue(int groupId, long firstSequence) {
      this.groupId = groupId;
      firstUnsentSequence = firstSequence;
    }

    @Override
    public int getGroupId() {
      return groupId;
    }

    @Override
    protected boolean sendRequest(RetryScheduler.Cause cause) {
      if (cause == RetryScheduler.Cause.TIMEOUT) {
        // A voting write times out with its commit request.
        if (writes.stream().noneMatch(write -> write.batch != null && write.commitPart == null)
            || view.hasWritesInTransit()
            || (leader != null && view.isTransferring(leader))
            || !retries.tryAcquireResend(this)) {
          return true;
        }
        view.probeLeaders(groupId);
        leaders.testConnection(groupId);
        leader = null;
        gatewayDeadlineNanos = loop.getMonotonicNanos() + view.getTiming().getInitialResendNanos();
        firstUnsentSequence = 0;
      } else if (cause == RetryScheduler.Cause.BACKOFF) {
        // A failed connection that is full causes backoffs, and never a timeout.
        if (retries.getWaitNanos(this) > view.getTiming().getMaxResendNanos()) {
          leaders.testConnection(groupId);
        }
      } else {
        long nowNanos = loop.getMonotonicNanos();
        writes.forEach(write -> write.routeNanos = nowNanos);
        firstUnsentSequence = 0;
      }
      for (Write write : writes) {
        if (write.sequence >= firstUnsentSequence && !sendWrite(write)) {
          return false;
        }
      }
      return true;
    }

    /** The earlier writes were accepted, unless a gap shows that one of them was lost. */
    void recordRefusal(Write refused, ErrorCode error) {
      boolean isUnexplainedGap =
          error == ErrorCode.OUT_OF_ORDER_WRITE && refused.sequence != lastRefusedSequence + 1;
      lastRefusedSequence = refused.sequence;
      firstUnsentSequence = isUnexplainedGap ? 0 : Math.min(firstUnsentSequence, refused.sequence);
    }

    List<Write> listPendingWrites() {
      return writes.stream().filter(write -> write.batch != null).toList();
    }

    @Nullable Write findPendingWrite(long sequence) {
      for (Write write : writes) {
        if (write.sequence >= sequence) {
          return write.sequence == sequence && write.batch != null ? write : null;
        }
      }
      return null;
    }

    /** Returns false if {@code write} is pending and could not be sent. */
    boolean sendWrite(Write write) {
      if (write.batch == null) {
        return true;
      }
      long nowNanos = loop.getMonotonicNanos();
      if (nowNanos >= gatewayDeadlineNanos) {
        leader = leaders.findConnection(groupId, nowNanos);
        if (leader == null) {
          gatewayDeadlineNanos = nowNanos + view.getTiming().getInitialResendNanos();
        }
      }
      return sendWrite(write, leader, nowNanos);
    }

    /** Sends a pending write on {@code connection}, or through the gateway if that is null. */
    boolean sendWrite(Write write, @Nullable Connection connection, long nowNanos) {
      if (isExpired) {
        return true;
      }
      if (!view.canSend() || (connection != null && !connection.isWritable())) {
        return false;
      }
      long remainingNanos = write.transaction.deadlineNanos - nowNanos;
      var message =
          new BrokerMessage.Write(
              groupId,
              write.transaction.id,
              write.sequence,
              writes.getFirst().sequence,
              (int) Math.max(NANOSECONDS.toMillis(remainingNanos), 1),
              requireNonNull(write.batch));
      Message request = message;
      if (write.commitPart != null) {
        var voting = new VotingWrite(message, write.commitPart, view.getReturnAddress());
        request = write.isRetriable ? new RetriableWrite(voting, write.firstGroupId) : voting;
      }
      if (connection == null) {
        view.sendToLeader(groupId, request);
      } else {
        connection.send(request);
      }
      write.sendCount++;
      firstUnsentSequence = Math.max(firstUnsentSequence, write.sequence + 1);
      return true;
    }
  }
}
