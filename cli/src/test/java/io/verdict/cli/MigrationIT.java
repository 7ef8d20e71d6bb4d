package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictProducer;
import io.verdict.client.consumer.AsyncRecordHandler;
import io.verdict.client.consumer.AtMostOnceConsumer;
import io.verdict.client.consumer.ReconciliationCause;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/migration.md while orders are placed and charged on Apache Kafka. */
@EnabledIfEnvironmentVariable(named = ExternalClientsIT.DIRECTORY_VARIABLE, matches = ".+")
class MigrationIT implements AsyncRecordHandler<String, String> {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String TOPIC = "orders";
  private static final String GROUP = "billing";
  private static final int BATCH_ORDER_COUNT = 20;
  private static final int SAMPLE_COUNT = 500;

  /** By order id. Only the Kafka producer's thread adds to it. */
  private final List<Instant> creationTimes = new ArrayList<>();

  private final Queue<String> charges = new ConcurrentLinkedQueue<>();
  private final Queue<String> reconciliations = new ConcurrentLinkedQueue<>();
  private volatile boolean areProducersStopped;
  private volatile boolean areConsumersStopped;
  private TestCluster cluster;
  private StockClients clients;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = TestCluster.startCluster(3, 3);
    clients = new StockClients(cluster);
  }

  @AfterEach
  void stopClientsAndCluster() throws IOException {
    areProducersStopped = true;
    areConsumersStopped = true;
    cluster.close();
  }

  @Test
  void chargesEachOrderOnceAlthoughCallersRetryAcrossTheCutover() throws Exception {
    Instant cutoverTime = mirrorOrdersUnderLoad();
    int kafkaOrderCount = creationTimes.size();

    int firstImportedId = kafkaOrderCount - SAMPLE_COUNT;
    Path keys = Files.write(directory.resolve("keys"), listKeys(firstImportedId, kafkaOrderCount));
    runCommand("cutover", "--group", GROUP, "--topic", TOPIC, "--end-offsets");
    runCommand("key", "import", keys.toString());
    runCommand("key", "cutover", cutoverTime.toString());
    killNodes(1);

    int orderCount = kafkaOrderCount + SAMPLE_COUNT;
    try (var producer =
            VerdictProducer.open(
                cluster.createClientProperties(), new StringSerializer(), new StringSerializer());
        var consumer = openChargeConsumer()) {
      for (int orderId = firstImportedId - SAMPLE_COUNT; orderId < orderCount; orderId++) {
        Outcome outcome =
            placeOrder(
                producer,
                orderId,
                orderId < kafkaOrderCount ? creationTimes.get(orderId) : Instant.now());
        if (orderId < firstImportedId) {
          assertThat(outcome).isInstanceOf(Unknown.class);
        } else {
          assertThat(((Committed) outcome).duplicate()).isEqualTo(orderId < kafkaOrderCount);
        }
      }
      processOrders(consumer, orderCount);
    }

    List<String> expectedKeys = listKeys(0, orderCount).stream().sorted().toList();
    assertThat(charges.stream().sorted()).isEqualTo(expectedKeys);
    assertThat(readOrders().stream().sorted()).isEqualTo(expectedKeys);
    assertThat(reconciliations).isEmpty();
  }

  @Override
  public String getIdempotencyKey(ConsumerRecord<String, String> order) {
    return "charge:" + order.key();
  }

  @Override
  public CompletionStage<?> processRecord(ConsumerRecord<String, String> order) {
    return CompletableFuture.completedFuture(charges.add(order.key()));
  }

  @Override
  public CompletionStage<?> reconcileRecord(
      ConsumerRecord<String, String> order, ReconciliationCause cause) {
    return CompletableFuture.completedFuture(reconciliations.add(cause + " " + order.key()));
  }

  /** Runs steps 2 to 6, and returns the time at which the producers had stopped. */
  @SuppressWarnings("try")
  private Instant mirrorOrdersUnderLoad() throws Exception {
    try (ApacheKafkaNode kafka = ApacheKafkaNode.startNode(directory, 1, "rack", List.of())) {
      kafka.waitUntilReady();
      String servers = kafka.getAnonymousAddress();
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
        admin.createTopics(List.of(new NewTopic(TOPIC, 6, (short) 1))).all().get();
      }
      Future<Void> producer = startThread(() -> placeKafkaOrders(servers));
      Future<Void> consumer = startThread(() -> chargeKafkaOrders(servers));
      await().atMost(TIMEOUT).until(() -> charges.size() >= 2 * SAMPLE_COUNT);
      try (JavaProcess mirror =
          MirrorMaker.startProcess(
              directory, "migrate", servers, cluster.processes().getBootstrapServers())) {
        waitForMirror(charges.size());
        killNodes(0);
        cluster.processes().startCluster();
        waitForMirror(charges.size() + SAMPLE_COUNT);

        areProducersStopped = true;
        producer.get();
        Instant cutoverTime = Instant.now();
        await().atMost(TIMEOUT).until(() -> charges.size() >= creationTimes.size());
        areConsumersStopped = true;
        consumer.get();
        waitForMirror(creationTimes.size());
        return cutoverTime;
      }
    }
  }

  /** Offers 1,000 orders per second, and aborts a first attempt of every tenth transaction. */
  private Void placeKafkaOrders(String servers) throws Exception {
    try (var producer =
        clients.openProducer(
            Map.of("bootstrap.servers", servers, "transactional.id", "shop", "linger.ms", 0))) {
      producer.initTransactions();
      for (int attempt = 0; !areProducersStopped; attempt++) {
        Instant creationTime = Instant.now();
        int firstId = creationTimes.size();
        producer.beginTransaction();
        for (String key : listKeys(firstId, firstId + BATCH_ORDER_COUNT)) {
          var unused = producer.send(new ProducerRecord<>(TOPIC, key, key));
        }
        producer.flush();
        if (attempt % 10 == 0) {
          producer.abortTransaction();
          continue;
        }
        producer.commitTransaction();
        IntStream.range(0, BATCH_ORDER_COUNT).forEach(index -> creationTimes.add(creationTime));
        Thread.sleep(Math.max(0, 20 - Duration.between(creationTime, Instant.now()).toMillis()));
      }
    }
    return null;
  }

  private Void chargeKafkaOrders(String servers) {
    try (var consumer =
        clients.openConsumer(
            Map.of(
                "bootstrap.servers", servers,
                "group.id", GROUP,
                "enable.auto.commit", "false",
                "auto.offset.reset", "earliest",
                "isolation.level", "read_committed"))) {
      consumer.subscribe(List.of(TOPIC));
      while (!areConsumersStopped) {
        var orders = consumer.poll(Duration.ofMillis(100));
        orders.forEach(order -> charges.add(order.key()));
        if (!orders.isEmpty()) {
          consumer.commitSync();
        }
      }
    }
    return null;
  }

  /** Retries until the key is committed or reported as EXPIRED. */
  private static Outcome placeOrder(
      VerdictProducer<String, String> producer, int orderId, Instant creationTime) {
    String key = "order-" + orderId;
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      Outcome outcome =
          producer.commitRecords(key, creationTime, List.of(new ProducerRecord<>(TOPIC, key, key)));
      if (!(outcome instanceof Unknown unknown) || unknown.reason() == Unknown.Reason.EXPIRED) {
        return outcome;
      }
      assertThat(System.nanoTime() - deadlineNanos).as(unknown.toString()).isNegative();
    }
  }

  private AtMostOnceConsumer<String, String> openChargeConsumer() {
    Map<String, Object> properties = cluster.createClientProperties();
    properties.put("group.id", GROUP);
    properties.put("key.deserializer", StringDeserializer.class);
    properties.put("value.deserializer", StringDeserializer.class);
    return AtMostOnceConsumer.open(properties, List.of(TOPIC), this, 200);
  }

  private void processOrders(AtMostOnceConsumer<?, ?> consumer, int expectedChargeCount) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .atMost(TIMEOUT)
        .until(
            () -> {
              consumer.processRecords(Duration.ofMillis(100));
              return charges.size() + reconciliations.size() >= expectedChargeCount;
            });
  }

  private void waitForMirror(int expectedCount) {
    await()
        .pollInSameThread()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(500))
        .until(() -> readOrders().size() >= expectedCount);
  }

  private List<String> readOrders() {
    return cluster
        .runClientCommand("consume", TOPIC, "--from-beginning", "--exit-at-end")
        .output()
        .lines()
        .toList();
  }

  private void killNodes(int index) {
    cluster.processes().getNodes(Role.BROKER).get(index).killProcess();
    cluster.processes().getNodes(Role.CONTROLLER).get(index).killProcess();
  }

  private void runCommand(String... arguments) {
    var result = cluster.runClientCommand(arguments);
    assertThat(result.exitCode()).as(result.error()).isZero();
  }

  private static List<String> listKeys(int firstId, int endId) {
    return IntStream.range(firstId, endId).mapToObj(orderId -> "order-" + orderId).toList();
  }

  private static Future<Void> startThread(Callable<Void> task) {
    FutureTask<Void> future = new FutureTask<>(task);
    new Thread(future).start();
    return future;
  }
}
