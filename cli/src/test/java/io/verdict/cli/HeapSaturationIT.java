package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clients fill several memory budgets of one node, which has both roles and a small heap. */
class HeapSaturationIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String TOPIC = "orders";
  private static final int PARTITION_COUNT = 50;
  private static final int CLIENT_COUNT = 16;
  private static final int MAX_REFUSAL_COUNT = 2;

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicLong nextId = new AtomicLong(1);
  private TestCluster cluster;
  private LocalNode node;
  private HttpProbe http;

  /** Sends one request, and returns whether the node has accepted it. */
  private interface Exchange {
    boolean sendRequest(RawKafkaClient client) throws IOException;
  }

  @BeforeEach
  void startNode() throws Exception {
    int basePort = FreePorts.reserveRange(LocalCluster.Layout.getPortCount(1, 1));
    cluster =
        TestCluster.createCluster(1, 0, basePort, Map.of("process.roles", "broker,controller"));
    node = cluster.processes().getNode(1);
    Files.write(
        node.directory().resolve(LocalNode.JVM_OPTIONS_FILE),
        List.of("-Xms128m", "-Xmx128m"),
        StandardOpenOption.APPEND);
    cluster.processes().startCluster();
    http = new HttpProbe(HttpClient.newHttpClient(), node.readHttpUrl(), List.of());
    var creation =
        cluster.runClientCommand(
            "topic", "create", TOPIC, "--replication-factor=1", "--partitions=" + PARTITION_COUNT);
    assertThat(creation.exitCode()).as("%s", creation).isZero();
    waitForCommit();
  }

  @AfterEach
  void stopNode() throws IOException {
    executor.shutdownNow();
    try {
      assertThat(node.findProcess()).as(Files.readString(node.getLogFile())).isPresent();
    } finally {
      cluster.close();
    }
  }

  @Test
  void commitsAndRestartsAfterClientsHaveFilledItsBudgets() throws Exception {
    try (RawKafkaClient client = new RawKafkaClient(node.config().listener())) {
      var search = new FindCoordinatorRequestData().setKey("group");
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  client.exchangeRequest(search, 3, FindCoordinatorResponseData.class).errorCode()
                          == 0
                      && commitOffsets(client));
    }
    runConcurrently(List.of(() -> fillBudget(this::commitOffsets)));
    runConcurrently(List.of(() -> fillBudget(this::writeAsNewProducer)));
    runConcurrently(List.of(this::postLargeCommits, this::writeLargeBatches));

    assertThat(node.findProcess()).as(Files.readString(node.getLogFile())).isPresent();
    waitForCommit();
    cluster.processes().killCluster();
    cluster.processes().startCluster();
    waitForCommit();
  }

  private void waitForCommit() {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                http.commitRecord(
                            UUID.randomUUID().toString(), "'topic': 'orders', 'value': 'paid'")
                        .statusCode()
                    == 200);
  }

  private void runConcurrently(List<Callable<Integer>> clients) throws Exception {
    List<Callable<Integer>> copies = new ArrayList<>();
    clients.forEach(client -> copies.addAll(Collections.nCopies(CLIENT_COUNT, client)));
    for (Future<Integer> result : executor.invokeAll(copies)) {
      result.get();
    }
  }

  /** Returns the number of accepted requests. */
  private int fillBudget(Exchange exchange) throws IOException {
    int acceptedCount = 0;
    for (int refusalCount = 0; refusalCount < MAX_REFUSAL_COUNT; ) {
      try (RawKafkaClient client = new RawKafkaClient(node.config().listener())) {
        while (exchange.sendRequest(client)) {
          acceptedCount++;
        }
      } catch (IOException closed) {
        assertThat(node.findProcess()).as(Files.readString(node.getLogFile())).isPresent();
      }
      refusalCount++;
    }
    return acceptedCount;
  }

  private boolean commitOffsets(RawKafkaClient client) throws IOException {
    var topic = new OffsetCommitRequestTopic().setName(TOPIC);
    for (int index = 0; index < 10; index++) {
      topic
          .partitions()
          .add(
              new OffsetCommitRequestPartition()
                  .setPartitionIndex(index)
                  .setCommittedMetadata("m".repeat(2_000)));
    }
    var request =
        new OffsetCommitRequestData()
            .setGroupId("group-" + nextId.getAndIncrement())
            .setTopics(List.of(topic));
    return client
            .exchangeRequest(request, 8, OffsetCommitResponseData.class)
            .topics()
            .get(0)
            .partitions()
            .get(0)
            .errorCode()
        == 0;
  }

  private boolean writeAsNewProducer(RawKafkaClient client) throws IOException {
    long producerId = nextId.getAndIncrement();
    return writeToAllPartitions(
        client,
        () ->
            MemoryRecords.withIdempotentRecords(
                Compression.NONE, producerId, (short) 0, 0, new SimpleRecord(new byte[1])));
  }

  private int writeLargeBatches() throws IOException {
    int[] requestCount = {0};
    return fillBudget(
        client ->
            requestCount[0]++ < 10
                && writeToAllPartitions(
                    client,
                    () ->
                        MemoryRecords.withRecords(
                            Compression.NONE, new SimpleRecord(new byte[20_000]))));
  }

  private static boolean writeToAllPartitions(
      RawKafkaClient client, Supplier<MemoryRecords> batches) throws IOException {
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(TOPIC)
                .setPartitionData(
                    IntStream.range(0, PARTITION_COUNT)
                        .mapToObj(
                            index ->
                                new PartitionProduceData()
                                    .setIndex(index)
                                    .setRecords(batches.get()))
                        .toList()));
    return client
            .exchangeRequest(request, 12, ProduceResponseData.class)
            .responses()
            .iterator()
            .next()
            .partitionResponses()
            .get(0)
            .errorCode()
        == 0;
  }

  private int postLargeCommits() throws Exception {
    String record = "'topic': 'orders', 'value': '%s'".formatted("v".repeat(900_000));
    int committedCount = 0;
    for (int index = 0; index < 10; index++) {
      try {
        committedCount +=
            http.commitRecord(UUID.randomUUID().toString(), record).statusCode() == 200 ? 1 : 0;
      } catch (IOException closed) {
        assertThat(node.findProcess()).as(Files.readString(node.getLogFile())).isPresent();
      }
    }
    return committedCount;
  }
}
