package io.verdict.client;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BrokerMessage.WriteOffsetsResponse;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.Limits;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Delivers transactions' consumer offsets to the group coordinators, until each write is
 * acknowledged or its transaction is aborted. Confined to the event loop.
 */
final class OffsetSender {
  private static final long RESEND_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop;
  private final ClusterView view;
  private final Listener listener;

  /** By request id. A write stays here until its transaction has an outcome. */
  private final Map<Long, OffsetWrite> writes = new LinkedHashMap<>();

  private long nextRequestId;

  /** Receives each write's result, at most once. */
  interface Listener {
    void onOffsetsAcknowledged(Transaction transaction);

    /** The listener must abort {@code transaction}. */
    void onOffsetsFailed(Transaction transaction, String detail);
  }

  private static final class OffsetWrite {
    final long requestId;
    final Transaction transaction;
    final GroupOffsets offsets;
    int groupId = OffsetsTopic.NO_PARTITION;
    long resendNanos;
    boolean isAcknowledged;

    OffsetWrite(long requestId, Transaction transaction, GroupOffsets offsets) {
      this.requestId = requestId;
      this.transaction = transaction;
      this.offsets = offsets;
    }

    boolean isPending() {
      return !isAcknowledged && transaction.getOutcome() == null;
    }
  }

  OffsetSender(EventLoop loop, ClusterView view, Listener listener) {
    this.loop = loop;
    this.view = view;
    this.listener = listener;
  }

  /**
   * Refuses offsets that overlap those of an undecided transaction. If that one aborted and this
   * one committed, the group would skip the input of the aborted one.
   */
  void addWrite(Transaction transaction, GroupOffsets offsets) {
    if (transaction.getOutcome() != null) {
      return;
    }
    removeDecidedWrites();
    for (OffsetWrite other : writes.values()) {
      if (other.offsets.overlaps(offsets)) {
        listener.onOffsetsFailed(
            transaction,
            "Transaction "
                + other.transaction
                + " has offsets for the same partition, and no outcome yet");
        return;
      }
    }
    OffsetWrite write = new OffsetWrite(nextRequestId++, transaction, offsets);
    writes.put(write.requestId, write);
    sendWrite(write);
  }

  void receiveResponse(WriteOffsetsResponse response) {
    OffsetWrite write = writes.get(response.requestId());
    if (write == null || !write.isPending()) {
      return;
    }
    if (response.error() == ErrorCode.NONE) {
      write.isAcknowledged = true;
      listener.onOffsetsAcknowledged(write.transaction);
    } else if (RequestTable.isRetriable(response.error())) {
      write.transaction.lastError = response.error();
      write.resendNanos = loop.getMonotonicNanos();
    } else {
      listener.onOffsetsFailed(
          write.transaction,
          "Group '%s' refused the offsets: %s"
              .formatted(write.offsets.member().groupId(), response.detail()));
    }
  }

  void resendToGroup(int groupId) {
    resendWrites(write -> write.groupId == groupId);
  }

  /** Resends what is due, so the interval between calls is the backoff after a refusal. */
  void advanceTime(long nowNanos) {
    resendWrites(write -> nowNanos >= write.resendNanos);
  }

  private void resendWrites(Predicate<OffsetWrite> condition) {
    removeDecidedWrites();
    for (OffsetWrite write : writes.values()) {
      if (write.isPending() && condition.test(write)) {
        sendWrite(write);
      }
    }
  }

  private void removeDecidedWrites() {
    writes.values().removeIf(write -> write.transaction.getOutcome() != null);
  }

  private void sendWrite(OffsetWrite write) {
    Transaction transaction = write.transaction;
    long nowNanos = loop.getMonotonicNanos();
    write.resendNanos = nowNanos;
    write.groupId =
        OffsetsTopic.findPartition(view.getMetadata(), write.offsets.member().groupId());
    Connection connection;
    if (write.groupId == OffsetsTopic.NO_PARTITION) {
      connection = connectToAnyBroker();
    } else {
      connection = view.getConnection(view.getLeaderId(write.groupId), write.groupId);
      // A participant that is left out inquires about the outcome instead.
      if (transaction.progress.participants.size() < Limits.MAX_PARTITIONS_PER_TRANSACTION) {
        transaction.progress.participants.add(write.groupId);
      }
    }
    if (connection != null && connection.isWritable()) {
      long remainingMillis = TimeUnit.NANOSECONDS.toMillis(transaction.deadlineNanos - nowNanos);
      connection.send(
          write.offsets.createRequest(
              write.requestId, transaction.id, (int) Math.max(remainingMillis, 1)));
      write.resendNanos = nowNanos + RESEND_NANOS;
    }
  }

  /** Any broker creates the offsets topic when it receives offsets. */
  private @Nullable Connection connectToAnyBroker() {
    return view.getMetadata().getBrokers().stream()
        .filter(BrokerMetadata::alive)
        .findFirst()
        .map(broker -> view.getConnection(broker.nodeId(), GroupIds.METADATA))
        .orElse(null);
  }
}
