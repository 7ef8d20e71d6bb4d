package io.verdict.cli;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.verdict.client.VerdictAdmin;
import io.verdict.client.consumer.AtMostOnceConsumer;
import io.verdict.client.consumer.ReconciliationCause;
import io.verdict.client.consumer.RecordHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class AtMostOnceConsumerIT {
  private static final int ROUND_COUNT = 4;
  private static final int ROUND_ORDER_COUNT = 1_000;
  private static final int ORDER_COUNT = ROUND_COUNT * ROUND_ORDER_COUNT;
  private static final int MAX_POLL_RECORDS = 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int CUSTOMER_COUNT = 1_000;

  private static TestCluster cluster;

  private final AtomicIntegerArray chargeCounts = new AtomicIntegerArray(ORDER_COUNT);
  private final Set<Integer> reconciledIds = ConcurrentHashMap.newKeySet();
  private final AtomicInteger callCount = new AtomicInteger();
  private final AtomicInteger crashCount = new AtomicInteger();
  private volatile boolean isStopped;
  private final Map<String, JavaProcess> consumerProcesses = new HashMap<>();
  private int placedCount;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startCluster(3, 3);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @AfterEach
  void stopConsumersAndRestartNodes() throws IOException {
    isStopped = true;
    consumerProcesses.values().forEach(JavaProcess::close);
    cluster.processes().startCluster();
  }

  @Test
  void reconcilesOnlyTheCallsInFlightOfKilledAndPausedProcesses() throws Exception {
    StockClients clients = new StockClients(cluster);
    clients.createTopic(ChargeProcess.TOPIC, 6);
    Path outage = directory.resolve(ChargeProcess.OUTAGE_FILE);
    try (var producer = clients.openProducer(Map.of());
        VerdictAdmin admin = cluster.openAdmin()) {
      // Rebalances and stops, during calls and during a gateway outage, reconcile nothing.
      startConsumer("first");
      placeOrdersUntil(producer, "charged-first");
      startConsumer("second");
      placeOrdersUntil(producer, "charged-second");
      stopConsumer("first");
      Files.createFile(outage);
      startConsumer("third");
      placeOrdersUntil(producer, "refused-third");
      stopConsumer("second");
      Files.delete(outage);
      startConsumer("fourth");
      startConsumer("fifth");
      placeOrdersUntil(producer, "charged-fourth");
      placeOrdersUntil(producer, "charged-fifth");
      waitForAllOrders();
      assertThat(readOrderIds("reconciled")).isEmpty();
      assertThat(readOrderIds("charged").stream().collect(groupingBy(id -> id % CUSTOMER_COUNT)))
          .allSatisfy((customer, orderIds) -> assertThat(orderIds).isSorted());

      // One process is killed during calls. Another is paused past its session while it releases
      // claims, and resumes when its successor has claimed them again.
      placeOrdersUntil(producer, "charged-third");
      consumerProcesses.get("third").close();
      Files.createFile(outage);
      placeOrdersUntil(producer, "refused-fourth");
      consumerProcesses.get("fourth").sendSignal("STOP");
      int leaderId = admin.describeCluster().shardLeaders().get(0).nodeId();
      cluster.processes().getNode(leaderId).killProcess();
      Files.delete(outage);
      waitForAllOrders();
      consumerProcesses.get("fourth").sendSignal("CONT");
      placeOrdersUntil(producer, "charged-fourth");
      waitForAllOrders();
    }
    stopConsumer("fourth");
    stopConsumer("fifth");

    assertThat(readOrderIds("charged")).doesNotHaveDuplicates();
    assertThat(Set.copyOf(readOrderIds("reconciled")))
        .hasSizeBetween(1, 2 * ChargeProcess.MAX_IN_FLIGHT_COUNT);
  }

  @Test
  void chargesOnceThroughKillsRebalancesAndAReplay() throws Exception {
    StockClients clients = new StockClients(cluster);
    List<TopicPartition> partitions = clients.createTopic("orders", 6);
    List<CompletableFuture<Void>> members =
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    CompletableFuture.runAsync(this::runMembers, task -> new Thread(task).start()))
            .toList();
    try (var producer = clients.openProducer(Map.of());
        VerdictAdmin admin = cluster.openAdmin()) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        int endId = (round + 1) * ROUND_ORDER_COUNT;
        List<Future<RecordMetadata>> sends =
            IntStream.range(endId - ROUND_ORDER_COUNT, endId)
                .mapToObj(
                    orderId ->
                        producer.send(new ProducerRecord<>("orders", String.valueOf(orderId), "")))
                .toList();
        for (Future<RecordMetadata> send : sends) {
          send.get();
        }
        if (round == 1 || round == 2) {
          int nodeId =
              round == 1
                  ? admin.describeCluster().shardLeaders().get(0).nodeId()
                  : admin.describeTopic("orders").partitions().get(0).leaderId();
          cluster.processes().getNode(nodeId).killProcess();
        }
        await()
            .atMost(TIMEOUT)
            .failFast(() -> members.forEach(member -> member.getNow(null)))
            .until(
                () ->
                    IntStream.range(0, endId)
                        .allMatch(
                            orderId ->
                                chargeCounts.get(orderId) > 0 || reconciledIds.contains(orderId)));
      }
    }
    isStopped = true;
    members.forEach(CompletableFuture::join);

    // The first replay also completes the poll of the last crash.
    replayOrders(clients, partitions);
    int earlierCallCount = callCount.get();
    replayOrders(clients, partitions);

    assertThat(callCount).hasValue(earlierCallCount);
    assertThat(IntStream.range(0, ORDER_COUNT).filter(orderId -> chargeCounts.get(orderId) > 1))
        .isEmpty();
    assertThat(crashCount).hasPositiveValue();
    assertThat(reconciledIds).hasSizeBetween(crashCount.get(), crashCount.get() * MAX_POLL_RECORDS);
  }

  private void startConsumer(String name) throws IOException {
    String servers = cluster.processes().getBootstrapServers();
    consumerProcesses.put(
        name,
        JavaProcess.startTestClass(
            directory, ChargeProcess.class, servers, directory.toString(), name));
  }

  private void stopConsumer(String name) throws IOException, InterruptedException {
    Files.createFile(directory.resolve(name + ".stop"));
    consumerProcesses.get(name).waitForSuccess();
  }

  /** Places orders until {@code fileName} has 20 more. */
  private void placeOrdersUntil(Producer<String, String> producer, String fileName)
      throws IOException {
    int expectedCount = readOrderIds(fileName).size() + 20;
    await()
        .pollInSameThread()
        .atMost(TIMEOUT)
        .until(
            () -> {
              List<Future<RecordMetadata>> sends = new ArrayList<>();
              for (int index = 0; index < 40; index++, placedCount++) {
                String customer = "customer-" + placedCount % CUSTOMER_COUNT;
                sends.add(
                    producer.send(
                        new ProducerRecord<>(
                            ChargeProcess.TOPIC, customer, String.valueOf(placedCount))));
              }
              for (Future<RecordMetadata> send : sends) {
                send.get();
              }
              return readOrderIds(fileName).size() >= expectedCount;
            });
  }

  private void waitForAllOrders() {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                Stream.concat(readOrderIds("charged").stream(), readOrderIds("reconciled").stream())
                        .distinct()
                        .count()
                    == placedCount);
  }

  private List<Integer> readOrderIds(String fileName) throws IOException {
    Path file = directory.resolve(fileName);
    String text = Files.exists(file) ? Files.readString(file) : "";
    return text.substring(0, text.lastIndexOf('\n') + 1).lines().map(Integer::valueOf).toList();
  }

  private void replayOrders(StockClients clients, List<TopicPartition> partitions) {
    try (var consumer = clients.openConsumer(Map.of("group.id", "charges"))) {
      consumer.commitSync(
          partitions.stream()
              .collect(
                  Collectors.toMap(partition -> partition, partition -> new OffsetAndMetadata(0))));
    }
    AtomicInteger recordCount = new AtomicInteger();
    try (var consumer = new Member().openConsumer()) {
      await()
          .pollInSameThread()
          .pollInterval(Duration.ofMillis(1))
          .atMost(TIMEOUT)
          .until(
              () ->
                  recordCount.addAndGet(consumer.processRecords(Duration.ofMillis(100)))
                      == ORDER_COUNT);
    }
  }

  /** Replaces each member that crashes, which rebalances the group twice. */
  private void runMembers() {
    while (!isStopped) {
      Member member = new Member();
      try (var consumer = member.openConsumer()) {
        while (!isStopped) {
          consumer.processRecords(Duration.ofMillis(100));
        }
      } catch (KafkaException failure) {
        if (!member.hasCrashed) {
          throw failure;
        }
      }
    }
  }

  /**
   * Crashes right after some charges, and then leaves the rest of its poll claimed but uncharged.
   */
  private final class Member implements RecordHandler<String, String> {
    boolean hasCrashed;

    AtMostOnceConsumer<String, String> openConsumer() {
      Map<String, Object> properties = cluster.createClientProperties();
      properties.putAll(
          Map.of(
              "group.id",
              "charges",
              "max.poll.records",
              MAX_POLL_RECORDS,
              "heartbeat.interval.ms",
              100,
              "fetch.max.wait.ms",
              50,
              "key.deserializer",
              StringDeserializer.class,
              "value.deserializer",
              StringDeserializer.class));
      return AtMostOnceConsumer.open(properties, List.of("orders"), this, Runnable::run);
    }

    @Override
    public String getIdempotencyKey(ConsumerRecord<String, String> order) {
      return "charge:" + order.key();
    }

    @Override
    public void processRecord(ConsumerRecord<String, String> order) throws IOException {
      checkRunning();
      int orderId = Integer.parseInt(order.key());
      chargeCounts.incrementAndGet(orderId);
      if (orderId % 500 == 250) {
        hasCrashed = true;
        crashCount.incrementAndGet();
        checkRunning();
      }
    }

    @Override
    public void reconcileRecord(ConsumerRecord<String, String> order, ReconciliationCause cause)
        throws IOException {
      checkRunning();
      reconciledIds.add(Integer.valueOf(order.key()));
    }

    private void checkRunning() throws IOException {
      callCount.incrementAndGet();
      if (hasCrashed) {
        throw new IOException("Injected crash");
      }
    }
  }
}
