package io.verdict.server.kafka.fetch;

import io.verdict.protocol.message.ProxyMessage.OperationResult;
import io.verdict.protocol.message.ProxyMessage.ReadBatches;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.fetch.PartitionWatch.Update;
import io.verdict.server.kafka.proxy.ProxyExecutor;
import io.verdict.server.kafka.proxy.ProxyForwarder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;

/**
 * Serves a proxied client's watches on its own loop, by consecutive reads from the leaders. A read
 * that may find a backlog reserves memory first, so the session's budget limits how many run. One
 * that waits at the end of its partition reserves none, or idle partitions would use it all.
 */
final class ProxyWatcher implements Watcher {
  /** Other traffic between two brokers waits behind a result of this size. */
  private static final int MAX_READ_BYTES = 256 << 10;

  /** A result can be one batch of any size, and this is its usual limit. */
  private static final int READ_RESERVATION_BYTES = TopicConfig.DEFAULT.maxMessageBytes();

  private final ProxyForwarder proxy;
  private final KafkaConnection client;

  /** The state that each watch's latest read has found, as a suspension, unless it failed. */
  private final Map<PartitionWatch, Update> states = new HashMap<>();

  /** The watches that wait for the memory which running reads have reserved, oldest first. */
  private final Set<PartitionWatch> backloggedWatches = new LinkedHashSet<>();

  private int reservedReadCount;

  ProxyWatcher(ProxyForwarder proxy, KafkaConnection client) {
    this.proxy = proxy;
    this.client = client;
  }

  @Override
  public void startWatch(PartitionWatch watch) {
    if (watch.isCancelled) {
      return;
    }
    Update state = states.get(watch);
    if (state == null) {
      // The session's response waits for this read, so without memory it gets only the state.
      startRead(watch, getReadableBytes(watch), /* isReserved= */ !watch.budget.isExhausted());
    } else if (watch.nextOffset >= state.lastStableOffset()) {
      startRead(watch, MAX_READ_BYTES, /* isReserved= */ false);
    } else {
      backloggedWatches.add(watch);
      startBacklogReads();
    }
  }

  @Override
  public void resumeWatch(PartitionWatch watch) {
    startWatch(watch);
  }

  @Override
  public void cancelWatch(PartitionWatch watch) {
    watch.isCancelled = true;
    states.remove(watch);
    backloggedWatches.remove(watch);
  }

  private void startBacklogReads() {
    while (!backloggedWatches.isEmpty()) {
      PartitionWatch watch = backloggedWatches.iterator().next();
      if (reservedReadCount > 0 && watch.budget.isParentExhausted()) {
        return;
      }
      backloggedWatches.remove(watch);
      if (watch.budget.isExhausted()) {
        Update suspension = Objects.requireNonNull(states.get(watch));
        // A task, because the session may be iterating over its suspended watches.
        client.loop.postTask(
            watch.sessionLoopIndex, caller -> watch.listener.accept(watch, suspension));
      } else {
        startRead(watch, getReadableBytes(watch), /* isReserved= */ true);
      }
    }
  }

  private static int getReadableBytes(PartitionWatch watch) {
    return (int) Math.max(0, Math.min(watch.budget.getAvailableBytes(), MAX_READ_BYTES));
  }

  private void startRead(PartitionWatch watch, int maxBytes, boolean isReserved) {
    ReadBatches read =
        new ReadBatches(
            watch.nextOffset,
            watch.expectedLeaderEpoch,
            maxBytes,
            /* waitsForRecords= */ states.containsKey(watch));
    // A read outlives a cancelled watch.
    int reservedBytes =
        isReserved ? READ_RESERVATION_BYTES : ProxyExecutor.OPERATION_OVERHEAD_BYTES;
    watch.budget.reserveBytes(reservedBytes);
    reservedReadCount += isReserved ? 1 : 0;
    proxy.forwardOperation(
        client,
        watch.groupId,
        read,
        /* isIdempotent= */ true,
        result -> {
          watch.budget.releaseBytes(reservedBytes);
          reservedReadCount -= isReserved ? 1 : 0;
          if (!watch.isCancelled) {
            completeRead(watch, result, isReserved || !watch.budget.isExhausted());
          }
          startBacklogReads();
        });
  }

  /** Records that are not kept become a backlog, which a later read reserves memory for. */
  private void completeRead(PartitionWatch watch, OperationResult result, boolean keepsRecords) {
    List<ByteBuffer> batches =
        keepsRecords ? result.batches().stream().map(ByteBuffer::wrap).toList() : List.of();
    int sizeBytes = batches.stream().mapToInt(ByteBuffer::remaining).sum();
    watch.budget.reserveBytes(sizeBytes);
    if (!batches.isEmpty()) {
      watch.nextOffset = PartitionWatcher.getEndOffset(batches.get(batches.size() - 1));
    }
    Errors error = Errors.forCode(result.errorCode());
    long startOffset = result.logStartOffset();
    long stableOffset = result.offset();
    if (error == Errors.NONE) {
      states.put(
          watch,
          new Update(error, startOffset, stableOffset, List.of(), 0, /* isSuspended= */ true));
    } else {
      states.remove(watch);
    }
    boolean isSuspended = error != Errors.NONE;
    watch.listener.accept(
        watch, new Update(error, startOffset, stableOffset, batches, sizeBytes, isSuspended));
    if (!isSuspended) {
      startWatch(watch);
    }
  }
}
