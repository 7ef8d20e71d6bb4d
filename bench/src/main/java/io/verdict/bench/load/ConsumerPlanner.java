package io.verdict.bench.load;

import io.verdict.bench.load.ControlMessage.ConsumerTask;
import io.verdict.bench.load.ControlMessage.PartitionStart;
import io.verdict.bench.workload.Payloads;
import io.verdict.bench.workload.Workload;
import io.verdict.bench.workload.Workload.ConsumerMode;
import io.verdict.bench.workload.Workload.Topic;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;

/** Decides which consumer reads which partitions, and from which offsets. */
public final class ConsumerPlanner {
  private static final Duration TOPIC_TIMEOUT = Duration.ofMinutes(2);

  private ConsumerPlanner() {}

  public static List<ConsumerTask> planConsumers(
      Workload workload, String bootstrapServers, long runId)
      throws IOException, InterruptedException {
    List<PartitionStart> starts = findStartOffsets(workload, bootstrapServers);
    int count = workload.consumers().countPerReader();
    List<ConsumerTask> tasks = new ArrayList<>();
    for (int reader = 0; reader < workload.consumers().readerCount(); reader++) {
      String consumerGroupId = null;
      if (workload.consumers().mode() == ConsumerMode.GROUP) {
        consumerGroupId = Payloads.createNamePrefix(runId) + "reader-" + reader;
        commitOffsets(workload, bootstrapServers, consumerGroupId, starts);
      }
      for (long index = 0; index < count; index++) {
        int firstIndex = (int) (index * starts.size() / count);
        int endIndex = (int) ((index + 1) * starts.size() / count);
        List<PartitionStart> partitions =
            consumerGroupId == null ? starts.subList(firstIndex, endIndex) : List.of();
        tasks.add(new ConsumerTask(reader, tasks.size(), consumerGroupId, partitions));
      }
    }
    return tasks;
  }

  /**
   * Returns the partitions ordered by leader. Fetch requests are per consumer and broker, so giving
   * each consumer a contiguous range needs the fewest.
   */
  private static List<PartitionStart> findStartOffsets(Workload workload, String bootstrapServers)
      throws IOException, InterruptedException {
    try (var consumer = RecordConsumer.createKafkaConsumer(workload, bootstrapServers, null)) {
      List<PartitionInfo> partitions = new ArrayList<>();
      for (Topic topic : workload.topics()) {
        partitions.addAll(awaitLeaders(consumer, topic));
      }
      List<TopicPartition> ordered =
          partitions.stream()
              .sorted(Comparator.comparingInt(partition -> partition.leader().id()))
              .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
              .toList();
      consumer.assign(ordered);
      Map<TopicPartition, Long> offsets = consumer.endOffsets(ordered, TOPIC_TIMEOUT);
      return ordered.stream()
          .map(
              partition ->
                  new PartitionStart(
                      partition.topic(),
                      partition.partition(),
                      offsets.getOrDefault(partition, 0L)))
          .toList();
    }
  }

  private static List<PartitionInfo> awaitLeaders(KafkaConsumer<?, ?> consumer, Topic topic)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TOPIC_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      List<PartitionInfo> partitions = consumer.partitionsFor(topic.name(), TOPIC_TIMEOUT);
      if (partitions.size() == topic.partitionCount()
          && partitions.stream().allMatch(p -> p.leader() != null && !p.leader().isEmpty())) {
        return partitions;
      }
      Thread.sleep(100);
    }
    throw new IOException(
        "Topic '%s' does not have %d partitions with leaders after %d s"
            .formatted(topic.name(), topic.partitionCount(), TOPIC_TIMEOUT.toSeconds()));
  }

  private static void commitOffsets(
      Workload workload,
      String bootstrapServers,
      String consumerGroupId,
      List<PartitionStart> starts) {
    try (var consumer =
        RecordConsumer.createKafkaConsumer(workload, bootstrapServers, consumerGroupId)) {
      consumer.commitSync(
          starts.stream()
              .collect(
                  Collectors.toMap(
                      PartitionStart::toTopicPartition,
                      start -> new OffsetAndMetadata(start.offset()))));
    }
  }
}
