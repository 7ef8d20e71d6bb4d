package io.verdict.server.kafka.fetch;

import io.verdict.server.kafka.connection.BatchList;
import io.verdict.server.kafka.connection.PartitionKey;
import io.verdict.server.kafka.fetch.PartitionWatch.Update;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One partition of a fetch session. It is confined to the session's event loop. */
final class SessionPartition {
  /** The heap of an instance with its key, its watch and its entries in the session's tables. */
  private static final int HEAP_BYTES = 448;

  final PartitionKey key;

  /** The batches that have not been sent. */
  final ArrayDeque<ByteBuffer> bufferedBatches = new ArrayDeque<>(2);

  // The client's latest parameters.
  long fetchOffset;
  int expectedLeaderEpoch;
  int maxBytes;

  /** The {@link PartitionQueue}s that it is in. */
  int queueBits;

  /** The metadata version at which its group id and the client's permission were last checked. */
  long verifiedVersion;

  int groupId = PartitionKey.NO_GROUP;
  @Nullable PartitionWatch watch;

  /** Whether {@link ProxyWatcher} serves the watch. */
  boolean isProxied;

  /** The fetch offset at which the buffered batches continue. */
  long bufferOffset;

  /** Whether the current watch has yet to send its first update. */
  boolean isStarting;

  boolean needsMetadataRefresh;

  /** The number of the last response that contained its records. */
  long lastResponseNumber;

  // The partition's latest state.
  Errors error = Errors.NONE;
  long logStartOffset = -1;
  long lastStableOffset = -1;

  SessionPartition(PartitionKey key) {
    this.key = key;
  }

  long estimateHeapBytes() {
    return HEAP_BYTES + (long) Character.BYTES * key.topicName().length();
  }

  void recordState(Update update) {
    error = update.error();
    if (error == Errors.NONE) {
      logStartOffset = update.logStartOffset();
      lastStableOffset = update.lastStableOffset();
    }
  }

  /**
   * Removes buffered records up to the partition's limit and {@code availableBytes}.
   *
   * @param mustProgress whether the first batch may exceed both limits
   */
  BatchList takeRecords(int availableBytes, boolean mustProgress) {
    int limitBytes = Math.min(availableBytes, maxBytes);
    List<ByteBuffer> batches = new ArrayList<>(bufferedBatches.size());
    int sizeBytes = 0;
    while (!bufferedBatches.isEmpty()
        && (sizeBytes + bufferedBatches.getFirst().remaining() <= limitBytes
            || (mustProgress && sizeBytes == 0))) {
      ByteBuffer batch = bufferedBatches.removeFirst();
      batches.add(batch);
      sizeBytes += batch.remaining();
    }
    if (sizeBytes == 0) {
      return BatchList.EMPTY;
    }
    Objects.requireNonNull(watch).budget.releaseBytes(sizeBytes);
    bufferOffset = PartitionWatcher.getEndOffset(batches.get(batches.size() - 1));
    return new BatchList(batches, sizeBytes);
  }
}
