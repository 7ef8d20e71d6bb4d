package io.verdict.client;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Delivers writes to partition leaders, in order per partition, until each is acknowledged or
 * abandoned. Confined to the event loop.
 */
final class WriteSender {
  private final EventLoop loop;
  private final ClusterView view;
  private final Listener listener;
  private final ResendTimer resendTimer;

  /**
   * Sequences continue across producer epochs, so a late response, which names no epoch, never
   * matches a newer write. The lowest pending sequence tells the broker where an epoch starts.
   */
  private final Long2LongHashMap nextSequenceByGroup = new Long2LongHashMap(-1);

  private final Int2ObjectHashMap<Queue> queueByGroup = new Int2ObjectHashMap<>();

  /** Receives each write's result, at most once and never after {@link #abandonWrite}. */
  interface Listener {
    void onWriteAcknowledged(Write write, long baseOffset);

    /** The listener must abort the write's transaction and abandon all of its writes. */
    void onWriteFailed(Write write, ErrorCode error);
  }

  /** A partition's writes from the lowest pending one on; it exists only while there is one. */
  private static final class Queue extends ResendTimer.Schedule {
    final int groupId;
    final ArrayDeque<Write> writes = new ArrayDeque<>(2);

    /** The writes from this sequence on wait for the end of a backoff. */
    long firstUnsentSequence;

    Queue(int groupId) {
      this.groupId = groupId;
    }

    @Nullable Write findPendingWrite(long sequence) {
      for (Write write : writes) {
        if (write.sequence >= sequence) {
          return write.sequence == sequence && write.batch != null ? write : null;
        }
      }
      return null;
    }
  }

  WriteSender(EventLoop loop, ClusterView view, ClientConfig config, Listener listener) {
    this.loop = loop;
    this.view = view;
    this.listener = listener;
    resendTimer =
        new ResendTimer(loop, config, ResendTimer.PRODUCER_RESEND_RATE, this::resendDueWrites);
  }

  void addWrite(Write write, long nowNanos) {
    write.sequence = Math.max(nextSequenceByGroup.get(write.groupId), 0);
    write.routeNanos = nowNanos;
    nextSequenceByGroup.put(write.groupId, write.sequence + 1);
    Queue queue = queueByGroup.get(write.groupId);
    if (queue == null) {
      queue = new Queue(write.groupId);
      queue.firstUnsentSequence = write.sequence;
      queueByGroup.put(write.groupId, queue);
      resendTimer.recordSend(queue, nowNanos);
    }
    queue.writes.addLast(write);
    if (!queue.isBackingOff()) {
      sendWrite(queue, write, nowNanos);
    }
  }

  /** Stops resending {@code write}, whose transaction must already be aborted. */
  void abandonWrite(Write write) {
    if (write.batch != null) {
      finishWrite(write);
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
      resendTimer.recordProgress(queue);
      finishWrite(write);
      listener.onWriteAcknowledged(write, response.baseOffset());
    } else if (isRetriable(error)) {
      write.transaction.lastError = error;
      queue.firstUnsentSequence = 0;
      resendTimer.recordFailure(queue);
    } else {
      listener.onWriteFailed(write, error);
    }
  }

  void resendToGroup(int groupId) {
    Queue queue = queueByGroup.get(groupId);
    if (queue != null) {
      long nowNanos = loop.getMonotonicNanos();
      resendTimer.recordRouteChange(queue);
      queue.writes.forEach(write -> write.routeNanos = nowNanos);
      queue.firstUnsentSequence = 0;
      sendQueue(queue, nowNanos);
    }
  }

  /** Fails the pending writes of a partition that was deleted or has lost its quorum. */
  void checkPartition(int groupId) {
    boolean deleted = view.getMetadata().getPartition(groupId) == null;
    if (deleted) {
      nextSequenceByGroup.remove(groupId);
    }
    Queue queue = queueByGroup.get(groupId);
    if (queue != null && (deleted || !view.hasQuorum(groupId))) {
      for (Write write : List.copyOf(queue.writes)) {
        if (write.batch != null) {
          listener.onWriteFailed(write, deleted ? ErrorCode.UNKNOWN_TOPIC : ErrorCode.NO_QUORUM);
        }
      }
    }
  }

  void close() {
    resendTimer.cancelTimer();
  }

  /** A broker's metadata may lag; a topic that was really deleted fails in the resend. */
  private static boolean isRetriable(ErrorCode error) {
    return (RequestTable.isRetriable(error) && error != ErrorCode.DISK_FULL)
        || error == ErrorCode.OUT_OF_ORDER_WRITE
        || error == ErrorCode.UNKNOWN_TOPIC;
  }

  private void finishWrite(Write write) {
    write.batch = null;
    ArrayDeque<Write> writes = queueByGroup.get(write.groupId).writes;
    while (!writes.isEmpty() && writes.getFirst().batch == null) {
      writes.removeFirst();
    }
    if (writes.isEmpty()) {
      queueByGroup.remove(write.groupId);
    }
  }

  private void resendDueWrites() {
    long nowNanos = loop.getMonotonicNanos();
    for (Queue queue : new ArrayList<>(queueByGroup.values())) {
      boolean wasBackingOff = queue.isBackingOff();
      if (!queue.writes.isEmpty() && resendTimer.isDue(queue, nowNanos)) {
        if (!wasBackingOff) {
          queue.firstUnsentSequence = 0;
        }
        checkPartition(queue.groupId);
        sendQueue(queue, nowNanos);
      }
    }
  }

  private void sendQueue(Queue queue, long nowNanos) {
    resendTimer.recordSend(queue, nowNanos);
    for (Write write : queue.writes) {
      if (write.sequence >= queue.firstUnsentSequence && !queue.isBackingOff()) {
        sendWrite(queue, write, nowNanos);
      }
    }
  }

  private void sendWrite(Queue queue, Write write, long nowNanos) {
    if (write.batch == null) {
      return;
    }
    Connection connection = view.getConnection(view.getLeaderId(queue.groupId), queue.groupId);
    if (connection == null || !connection.isWritable()) {
      resendTimer.recordFailure(queue);
      return;
    }
    long remainingNanos = write.transaction.deadlineNanos - nowNanos;
    connection.send(
        new BrokerMessage.Write(
            queue.groupId,
            write.transaction.id,
            write.sequence,
            queue.writes.getFirst().sequence,
            (int) Math.max(TimeUnit.NANOSECONDS.toMillis(remainingNanos), 1),
            write.batch));
    queue.firstUnsentSequence = write.sequence + 1;
  }
}
