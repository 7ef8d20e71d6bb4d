package io.verdict.bench.load;

import io.verdict.bench.driver.DriverType;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.message.TraceMessage.TraceEvent;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The messages between the leader of a benchmark and a load process. After {@link Hello}, the
 * leader sends requests, and the process answers each with its response or a {@link Failure}.
 */
public sealed interface ControlMessage {
  /** Introduces a load process. Each has its own copy of the workload, which must be the same. */
  @Tag(1)
  record Hello(
      int agentIndex,
      int agentCount,
      int processIndex,
      int processCount,
      int threadCount,
      DriverType driverType,
      String workloadDigest)
      implements ControlMessage {}

  /** Opens the producers and consumers. */
  @Tag(2)
  record Prepare(
      long runId, List<Integer> generatorIndexes, int generatorCount, List<ConsumerTask> consumers)
      implements ControlMessage {}

  @Tag(3)
  record ReadClock() implements ControlMessage {}

  @Tag(4)
  record ClockReading(long timeNanos) implements ControlMessage {}

  /** Starts the load at a time of the receiver's clock. */
  @Tag(5)
  record Start(long timeNanos) implements ControlMessage {}

  @Tag(6)
  record GetCounts() implements ControlMessage {}

  /**
   * Totals since the start, except for the commit latency and the trace, which are since the
   * previous request.
   */
  @Tag(7)
  record Counts(
      long arrivedCheckouts,
      long committedCheckouts,
      long failedCheckouts,
      long runningGenerators,
      long pendingRequests,
      long committedRecords,
      long deliveredRecords,
      long commitP99Micros,
      long cpuNanos,
      List<TraceEvent> traceEvents)
      implements ControlMessage {}

  /** Lets the consumers read up to the end of their partitions. */
  @Tag(8)
  record Drain(long timeoutMillis) implements ControlMessage {}

  @Tag(9)
  record Finish() implements ControlMessage {}

  /** The bytes of the history streams follow this message. */
  @Tag(10)
  record Finished(List<StreamSize> streams, Map<String, Long> reasonCounts)
      implements ControlMessage {}

  @Tag(11)
  record Done() implements ControlMessage {}

  @Tag(12)
  record Failure(String description) implements ControlMessage {}

  /** One consumer: a member of a group, or else the reader of {@code partitions}. */
  record ConsumerTask(
      int reader,
      int consumer,
      @Nullable String consumerGroupId,
      List<PartitionStart> partitions) {}

  /** A partition and its end offset before the run. */
  record PartitionStart(String topic, int partition, long offset) {
    TopicPartition toTopicPartition() {
      return new TopicPartition(topic, partition);
    }
  }

  /** The size of one history stream. */
  record StreamSize(long eventCount, long byteCount) {}
}
