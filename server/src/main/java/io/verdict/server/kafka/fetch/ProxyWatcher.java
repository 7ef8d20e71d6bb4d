package io.verdict.server.kafka.fetch;

import io.verdict.protocol.message.ProxyMessage.OperationResult;
import io.verdict.protocol.message.ProxyMessage.ReadBatches;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.fetch.PartitionWatch.Update;
import io.verdict.server.kafka.proxy.ProxyExecutor;
import io.verdict.server.kafka.proxy.ProxyForwarder;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/** Serves a proxied client's watches on its own loop, by consecutive reads from the leaders. */
final class ProxyWatcher implements Watcher {
  /** Other traffic between two brokers waits behind a result of this size. */
  private static final int MAX_READ_BYTES = 256 << 10;

  private final ProxyForwarder proxy;
  private final KafkaConnection client;

  ProxyWatcher(ProxyForwarder proxy, KafkaConnection client) {
    this.proxy = proxy;
    this.client = client;
  }

  @Override
  public void startWatch(PartitionWatch watch) {
    if (watch.isCancelled) {
      return;
    }
    int maxBytes = (int) Math.max(0, Math.min(watch.budget.getAvailableBytes(), MAX_READ_BYTES));
    ReadBatches read =
        new ReadBatches(
            watch.nextOffset,
            watch.expectedLeaderEpoch,
            maxBytes,
            /* waitsForRecords= */ maxBytes > 0 && !watch.needsUpdate);
    // A read outlives a cancelled watch.
    watch.budget.reserveBytes(ProxyExecutor.OPERATION_OVERHEAD_BYTES);
    proxy.forwardOperation(
        client,
        watch.groupId,
        read,
        /* isIdempotent= */ true,
        result -> {
          watch.budget.releaseBytes(ProxyExecutor.OPERATION_OVERHEAD_BYTES);
          completeRead(watch, result);
        });
  }

  @Override
  public void resumeWatch(PartitionWatch watch) {
    startWatch(watch);
  }

  @Override
  public void cancelWatch(PartitionWatch watch) {
    watch.isCancelled = true;
  }

  /** A waiting read reserves no memory for its records, so they are dropped if none is left. */
  private void completeRead(PartitionWatch watch, OperationResult result) {
    if (watch.isCancelled) {
      return;
    }
    List<ByteBuffer> batches =
        watch.budget.getAvailableBytes() > 0
            ? result.batches().stream().map(ByteBuffer::wrap).toList()
            : List.of();
    int sizeBytes = batches.stream().mapToInt(ByteBuffer::remaining).sum();
    watch.budget.reserveBytes(sizeBytes);
    if (!batches.isEmpty()) {
      watch.nextOffset = PartitionWatcher.getEndOffset(batches.get(batches.size() - 1));
    }
    Errors error = Errors.forCode(result.errorCode());
    watch.needsUpdate = error != Errors.NONE;
    boolean isSuspended = error != Errors.NONE || watch.budget.getAvailableBytes() <= 0;
    watch.listener.accept(
        watch,
        new Update(
            error, result.logStartOffset(), result.offset(), batches, sizeBytes, isSuspended));
    if (!isSuspended) {
      startWatch(watch);
    }
  }
}
