package io.verdict.simulation;

import io.verdict.testkit.history.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * The Kafka-protocol clients of one run. They share the partitions and the history with the native
 * ones. The network holds back some of their requests until long after they were abandoned.
 */
final class KafkaWorkload {
  private static final double MAX_REQUEST_DELAY_MILLIS = 12_000;
  private static final double REPLACEMENT_PROBABILITY = 0.1;

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final CheckoutWorkload checkouts;
  private final List<TopicPartition> partitions;
  private final List<SequentialClient> clients = new ArrayList<>();
  private final List<KafkaReader> readers = new ArrayList<>();
  private double delayProbability;
  private boolean isStopped;

  /** Above the numbers of the native producers, their transactional ids and the other readers. */
  private int nextNumber = 100_000;

  KafkaWorkload(RunContext context, SimulatedCluster cluster, CheckoutWorkload checkouts) {
    this.context = context;
    this.cluster = cluster;
    this.checkouts = checkouts;
    partitions =
        checkouts.listPermanentPartitions().stream()
            .map(target -> new TopicPartition(target.topic(), target.partition()))
            .toList();
  }

  void startClients() {
    delayProbability = context.drawElement(List.of(0.01, 0.05, 0.15));
    startReader();
    startClient(new IdempotentKafkaProducer(context, this));
    startClient(
        new TransactionalKafkaProducer(context, this, allocateNumber(), REPLACEMENT_PROBABILITY));
    startClient(new LibrdkafkaProducer(context, this, allocateNumber()));
    startClient(new AdminClientModel(cluster, createClient(allocateNumber())));
  }

  void stopClients() {
    isStopped = true;
    delayProbability = 0;
    clients.forEach(SequentialClient::stopSteps);
  }

  boolean isIdle() {
    return clients.stream().allMatch(SequentialClient::isIdle);
  }

  boolean hasReachedEnd() {
    return readers.stream().allMatch(reader -> reader.hasReachedEnd(cluster));
  }

  /** Starts a reader at offset 0. Its requests are not delayed, because it has a time limit. */
  KafkaReader startReader() {
    int number = allocateNumber();
    KafkaReader reader =
        new KafkaReader(
            new KafkaProtocolClient(context, cluster, "consumer" + number, /* isJava= */ true),
            number,
            partitions);
    readers.add(reader);
    return reader;
  }

  void startClient(SequentialClient.Step step) {
    if (!isStopped) {
      clients.add(new SequentialClient(context, step));
    }
  }

  int allocateNumber() {
    return nextNumber++;
  }

  KafkaProtocolClient createClient(int number) {
    return createClient(number, context.random.nextBoolean());
  }

  KafkaProtocolClient createClient(int number, boolean isJava) {
    KafkaProtocolClient client =
        new KafkaProtocolClient(context, cluster, "kafka" + number, isJava);
    client.requestTimeout = context.drawDuration(1_000, 4_000);
    client.requestDelay =
        apiKey ->
            apiKey != ApiKeys.API_VERSIONS && context.drawEvent(delayProbability)
                ? context.drawDuration(1_000, MAX_REQUEST_DELAY_MILLIS)
                : Duration.ZERO;
    return client;
  }

  TopicPartition drawPartition() {
    return context.drawElement(partitions);
  }

  KafkaCheckout beginCheckout(int producer, Event.Api api, int recordCount, int timeoutMillis) {
    return new KafkaCheckout(
        context,
        checkouts.createCheckout(/* isKeyed= */ false).id,
        producer,
        api,
        recordCount,
        timeoutMillis);
  }
}
