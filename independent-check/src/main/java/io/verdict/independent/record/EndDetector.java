package io.verdict.independent.record;

import io.verdict.independent.history.Interval;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** Detects that a consumer has reached the end offsets that it found on the first call. */
final class EndDetector {
  private static final long STALL_TIMEOUT_MICROS = 60_000_000;

  private final List<TopicPartition> partitions;
  private Map<TopicPartition, Long> endOffsets = Map.of();
  private long lowestLag = Long.MAX_VALUE;
  private long progressMicros = Interval.getNowMicros();

  EndDetector(List<TopicPartition> partitions) {
    this.partitions = partitions;
  }

  /** Throws {@link IllegalStateException} if a minute passes without progress. */
  boolean hasReachedEnd(KafkaConsumer<String, String> consumer) {
    if (endOffsets.isEmpty()) {
      endOffsets = consumer.endOffsets(partitions);
    }
    long lag = Long.MAX_VALUE;
    if (consumer.assignment().containsAll(partitions)) {
      lag =
          endOffsets.entrySet().stream()
              .mapToLong(end -> Math.max(0, end.getValue() - consumer.position(end.getKey())))
              .sum();
    }
    if (lag < lowestLag) {
      lowestLag = lag;
      progressMicros = Interval.getNowMicros();
    } else if (Interval.getNowMicros() - progressMicros > STALL_TIMEOUT_MICROS) {
      throw new IllegalStateException("The consumer stalled: lag=" + lag);
    }
    return lag == 0;
  }
}
