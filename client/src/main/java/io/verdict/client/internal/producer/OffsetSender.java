package io.verdict.client.internal.producer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.client.internal.routing.GatewayClient;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.RetryScheduler;
import io.verdict.protocol.message.BrokerMessage.WriteOffsetsResponse;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.Limits;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Delivers transactions' consumer offsets to the group coordinators, until each write is
 * acknowledged or its transaction is aborted. Confined to the event loop.
 */
final class OffsetSender {

  private final EventLoop loop;
  private final GatewayClient view;
  private final Listener listener;

  /** By request id. A write is removed at the next tick after it has ended. */
  private final Map<Long, OffsetWrite> writes = new LinkedHashMap<>();

  private long nextRequestId;

  /** Receives each write's result, at most once. */
  interface Listener {
    void onOffsetsAcknowledged(TransactionState transaction);

    /** The listener must abort {@code transaction}. */
    void onOffsetsFailed(TransactionState transaction, String detail);
  }

  private final class OffsetWrite extends RetryScheduler.Request {
    final long requestId;
    final TransactionState transaction;
    final GroupOffsets offsets;
    int groupId = OffsetsTopic.NO_PARTITION;

    boolean isAcknowledged;

    OffsetWrite(long requestId, TransactionState transaction, GroupOffsets offsets) {
      this.requestId = requestId;
      this.transaction = transaction;
      this.offsets = offsets;
    }

    @Override
    public int getGroupId() {
      return groupId;
    }

    @Override
    protected boolean sendRequest(RetryScheduler.Cause cause) {
      return !isPending() || sendWrite(this, cause);
    }

    boolean isPending() {
      return !isAcknowledged && transaction.getOutcome() == null;
    }
  }

  OffsetSender(EventLoop loop, GatewayClient view, Listener listener) {
    this.loop = loop;
    this.view = view;
    this.listener = listener;
  }

  void addWrite(TransactionState transaction, GroupOffsets offsets) {
    OffsetWrite write = new OffsetWrite(nextRequestId++, transaction, offsets);
    writes.put(write.requestId, write);
    view.retries.startRequest(write);
  }

  void receiveResponse(WriteOffsetsResponse response) {
    OffsetWrite write = writes.get(response.requestId());
    if (write == null || !write.isPending()) {
      return;
    }
    if (response.error() == ErrorCode.NONE) {
      write.isAcknowledged = true;
      view.retries.removeRequest(write);
      listener.onOffsetsAcknowledged(write.transaction);
    } else if (RetryScheduler.isRetriable(response.error())) {
      write.transaction.lastError = response.error();
      view.retries.resendAfterBackoff(write);
    } else {
      listener.onOffsetsFailed(
          write.transaction,
          "Group '%s' refused the offsets: %s"
              .formatted(write.offsets.member().groupId(), response.detail()));
    }
  }

  void removeEndedWrites() {
    for (Iterator<OffsetWrite> iterator = writes.values().iterator(); iterator.hasNext(); ) {
      OffsetWrite write = iterator.next();
      if (!write.isPending()) {
        view.retries.removeRequest(write);
        iterator.remove();
      }
    }
  }

  private boolean sendWrite(OffsetWrite write, RetryScheduler.Cause cause) {
    TransactionState transaction = write.transaction;
    write.groupId =
        OffsetsTopic.findPartition(view.getMetadata(), write.offsets.member().groupId());
    if (write.groupId == OffsetsTopic.NO_PARTITION) {
      write.groupId = findAnyPartition();
    } else if (transaction.progress.participants.size() < Limits.MAX_PARTITIONS_PER_TRANSACTION) {
      // A participant that is left out inquires about the outcome instead.
      transaction.progress.participants.add(write.groupId);
    }
    long remainingMillis =
        NANOSECONDS.toMillis(transaction.deadlineNanos - loop.getMonotonicNanos());
    return write.groupId != OffsetsTopic.NO_PARTITION
        && view.sendRequest(
            write.groupId,
            write.offsets.createRequest(
                write.requestId, transaction.id, (int) Math.max(remainingMillis, 1)),
            cause);
  }

  /** Any partition's leader creates the offsets topic when it receives offsets. */
  private int findAnyPartition() {
    return view.getMetadata().getPartitions().stream()
        .mapToInt(PartitionMetadata::groupId)
        .filter(view::hasQuorum)
        .findFirst()
        .orElse(OffsetsTopic.NO_PARTITION);
  }
}
