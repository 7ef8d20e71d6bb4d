package io.verdict.server.partition.write;

import io.verdict.server.partition.batch.RecordBatches;
import io.verdict.server.runtime.BackgroundQueue;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Long2LongCounterMap;

/** Makes large writes outside transactions yield to commits, in each partition's order. */
final class BulkWriteQueue {
  /** A producer with smaller batches is not sending a backlog. */
  private static final int MIN_BULK_BYTES = 4 << 10;

  /** More would fill the memory for all Kafka requests. */
  private static final int MAX_QUEUED_BYTES = 16 << 20;

  /** From here on, further requests wait in their connections. */
  private static final int BACKLOG_BYTES = MAX_QUEUED_BYTES / 4;

  /** Exceeds the five requests that a default Java producer has in flight. */
  private static final double MAX_BYTES_PER_PRODUCER = 6 << 20;

  private final BackgroundQueue background;
  private final Int2IntHashMap queuedCountByGroup = new Int2IntHashMap(0);
  private final Long2LongCounterMap queuedCountByProducer = new Long2LongCounterMap(0);
  private long queuedBytes;
  private volatile boolean hasBacklog;

  BulkWriteQueue(BackgroundQueue background) {
    this.background = background;
  }

  /** Any thread may call it. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  private void addBytes(int byteCount) {
    queuedBytes += byteCount;
    hasBacklog = queuedBytes > BACKLOG_BYTES;
  }

  private void addProducerWrites(long producerKey, int writeCount) {
    queuedCountByProducer.addAndGet(producerKey, writeCount);
    // Several producers can share a key, and the queue must drain before their requests time out.
    int minProducerCount = (int) Math.ceil((double) queuedBytes / MAX_BYTES_PER_PRODUCER);
    background.setBulkProducerCount(Math.max(queuedCountByProducer.size(), minProducerCount));
  }

  void submitWrite(int groupId, byte[] batch, Runnable write) {
    int batchBytes = batch.length;
    int queuedCount = queuedCountByGroup.get(groupId);
    if (queuedCount == 0 && (batchBytes < MIN_BULK_BYTES || !background.isLimited())) {
      write.run();
      return;
    }
    int sizeBytes = batchBytes + RequestBudget.OVERHEAD_BYTES;
    queuedCountByGroup.put(groupId, queuedCount + 1);
    addBytes(sizeBytes);
    // Without a producer id, each partition counts as a producer.
    long producerId = batchBytes < MIN_BULK_BYTES ? -1 : RecordBatches.getProducerId(batch);
    long producerKey = producerId >= 0 ? producerId : -groupId;
    addProducerWrites(producerKey, 1);
    background.submitTask(
        BackgroundQueue.Kind.BULK_WRITE,
        /* rank= */ 0,
        sizeBytes,
        () -> {
          int remainingCount = queuedCountByGroup.remove(groupId) - 1;
          if (remainingCount > 0) {
            queuedCountByGroup.put(groupId, remainingCount);
          }
          addBytes(-sizeBytes);
          addProducerWrites(producerKey, -1);
          write.run();
        });
    while (queuedBytes > MAX_QUEUED_BYTES) {
      background.forceTask(BackgroundQueue.Kind.BULK_WRITE);
    }
  }
}
