package io.verdict.bench.load;

import io.verdict.bench.load.ControlMessage.ConsumerTask;
import io.verdict.bench.load.ControlMessage.PartitionStart;
import io.verdict.bench.workload.Payloads;
import io.verdict.bench.workload.Workload;
import io.verdict.bench.workload.Workload.ConsumerMode;
import io.verdict.bench.workload.Workload.Topic;
import io.verdict.client.kafka.ConsumerDefaults;
import io.verdict.testkit.history.Event;
import io.verdict.testkit.history.Event.Delivery;
import io.verdict.testkit.history.Event.Seek;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that runs one stock Kafka consumer and records what it receives. */
final class RecordConsumer implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(RecordConsumer.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final Workload workload;
  private final List<String> topicNames;
  private final ConsumerTask task;
  private final Payloads payloads;
  private final LoadCounters counters;
  private final Consumer<Event> history;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Thread thread;

  private final CompletableFuture<Void> assigned = new CompletableFuture<>();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private volatile boolean isDraining;
  private volatile boolean isStopped;
  private @Nullable Map<TopicPartition, Long> endOffsets;
  private long rejoinNanos;

  RecordConsumer(
      Workload workload,
      String bootstrapServers,
      ConsumerTask task,
      Payloads payloads,
      LoadCounters counters,
      Consumer<Event> history) {
    this.workload = workload;
    this.task = task;
    this.payloads = payloads;
    this.counters = counters;
    this.history = history;
    topicNames = workload.topics().stream().map(Topic::name).toList();
    consumer = createKafkaConsumer(workload, bootstrapServers, task.consumerGroupId());
    thread = new Thread(this, "consumer-" + task.consumer());
  }

  static KafkaConsumer<byte[], byte[]> createKafkaConsumer(
      Workload workload, String bootstrapServers, @Nullable String consumerGroupId) {
    Map<String, Object> config = workload.createClientConfig(bootstrapServers);
    config.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    config.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    config.put(ConsumerConfig.ENABLE_METRICS_PUSH_CONFIG, false);
    // A poll costs time for every assigned partition, so it should return all that has arrived.
    config.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 100_000);
    if (consumerGroupId != null) {
      config.put(ConsumerConfig.GROUP_ID_CONFIG, consumerGroupId);
    }
    config.putAll(workload.consumers().properties());
    // Kafka's limit keeps the results comparable with those of earlier releases.
    config.putIfAbsent(
        ConsumerConfig.FETCH_MAX_BYTES_CONFIG, ConsumerConfig.DEFAULT_FETCH_MAX_BYTES);
    config.putAll(ConsumerDefaults.resolveSettings(config));
    return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  /** Returns a future that completes once the consumer has partitions. */
  CompletableFuture<Void> startConsumer() {
    thread.start();
    return assigned;
  }

  /** Returns a future that completes once it has read up to the present end offsets. */
  CompletableFuture<Void> drainPartitions() {
    isDraining = true;
    return drained;
  }

  void requestStop() {
    isStopped = true;
  }

  void awaitStop() throws InterruptedException {
    thread.join();
  }

  @Override
  public void run() {
    try {
      assignPartitions();
      while (!isStopped) {
        long nextPollNanos = System.nanoTime() + workload.consumers().pollInterval().toNanos();
        pollRecords();
        rejoinIfDue();
        LockSupport.parkNanos(nextPollNanos - System.nanoTime());
      }
    } catch (RuntimeException | Error e) {
      counters.reportFailure(e);
      assigned.completeExceptionally(e);
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ofSeconds(1)));
    }
  }

  private void assignPartitions() {
    if (workload.consumers().mode() == ConsumerMode.GROUP) {
      joinGroup();
      return;
    }
    consumer.assign(task.partitions().stream().map(PartitionStart::toTopicPartition).toList());
    task.partitions().forEach(start -> consumer.seek(start.toTopicPartition(), start.offset()));
    assigned.complete(null);
  }

  private void joinGroup() {
    consumer.subscribe(topicNames, new RebalanceListener());
    double intervalCount = ThreadLocalRandom.current().nextDouble(0.5, 1.5);
    rejoinNanos =
        System.nanoTime()
            + (long) (intervalCount * workload.consumers().rejoinInterval().toNanos());
  }

  /** Leaves the group and joins it as a new member, which makes it rebalance. */
  private void rejoinIfDue() {
    if (workload.consumers().mode() == ConsumerMode.GROUP
        && !workload.consumers().rejoinInterval().isZero()
        && !isDraining
        && System.nanoTime() - rejoinNanos >= 0) {
      counters.countReason("GROUP REJOIN");
      try {
        consumer.unsubscribe();
      } catch (KafkaException e) {
        LOG.warn("Consumer {} failed to leave its group: {}", task.consumer(), e.toString());
      }
      joinGroup();
    }
  }

  private void pollRecords() {
    try {
      recordDeliveries(consumer.poll(POLL_TIMEOUT));
      if (isDraining && !drained.isDone() && hasReachedEnd()) {
        drained.complete(null);
      }
    } catch (KafkaException e) {
      // If the error hides records permanently, the checker reports them as lost.
      counters.countReason("POLL ERROR " + e.getClass().getSimpleName());
      LOG.warn("Consumer {} failed to poll: {}", task.consumer(), e.toString());
      LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
    }
  }

  private void recordDeliveries(ConsumerRecords<byte[], byte[]> records) {
    long nowNanos = System.nanoTime();
    int deliveryCount = 0;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      int topicIndex = topicNames.indexOf(record.topic());
      Delivery delivery =
          payloads.parseDelivery(record, topicIndex, task.reader(), task.consumer(), nowNanos);
      if (delivery != null) {
        history.accept(delivery);
        deliveryCount++;
      }
    }
    counters.deliveredRecords.add(deliveryCount);
  }

  /** Partitions move between members, so only the group's offsets show that all were read. */
  private boolean hasGroupReachedEnd() {
    if (endOffsets == null) {
      List<TopicPartition> partitions = new ArrayList<>();
      for (Topic topic : workload.topics()) {
        for (int index = 0; index < topic.partitionCount(); index++) {
          partitions.add(new TopicPartition(topic.name(), index));
        }
      }
      endOffsets = consumer.endOffsets(partitions, REQUEST_TIMEOUT);
    }
    Map<TopicPartition, OffsetAndMetadata> committed =
        consumer.committed(endOffsets.keySet(), REQUEST_TIMEOUT);
    return endOffsets.entrySet().stream()
        .allMatch(
            end -> {
              OffsetAndMetadata offset = committed.get(end.getKey());
              return offset != null && offset.offset() >= end.getValue();
            });
  }

  private boolean hasReachedEnd() {
    if (workload.consumers().mode() == ConsumerMode.GROUP) {
      return hasGroupReachedEnd();
    }
    if (endOffsets == null) {
      endOffsets = consumer.endOffsets(consumer.assignment(), REQUEST_TIMEOUT);
    }
    return endOffsets.entrySet().stream()
        .allMatch(end -> consumer.position(end.getKey(), REQUEST_TIMEOUT) >= end.getValue());
  }

  private final class RebalanceListener implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      for (TopicPartition partition : partitions) {
        int topicIndex = topicNames.indexOf(partition.topic());
        history.accept(
            new Seek(System.nanoTime(), task.consumer(), topicIndex, partition.partition()));
      }
      assigned.complete(null);
    }
  }
}
