package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.protocol.metadata.QuotaEntity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasRequestData.EntityData;
import org.apache.kafka.common.message.AlterClientQuotasRequestData.EntryData;
import org.apache.kafka.common.message.AlterClientQuotasRequestData.OpData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The clients ignore the throttle time, and all times are simulated. */
class QuotaTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);
  private static final int BATCH_BYTES = 2_000;
  private static final int QUOTA = 10_000;
  private static final int SECOND_COUNT = 10;

  private final Scenario scenario = Scenario.startCluster(ClusterPlan.createDefault(3, 3, 1));
  private int maxThrottleMillis;

  @BeforeEach
  void createTopic() {
    assertThat(callBroker(KafkaRequests.createTopicCreation(PARTITION.topic())))
        .isEqualTo(Errors.NONE);
    scenario.runFor(Duration.ofSeconds(2));
  }

  @Test
  void limitsAProducerAcrossConnectionsAndSparesOthers() {
    setQuota("client-id", "bulk", QuotaEntity.PRODUCER_BYTE_RATE, QUOTA);
    BlockingKafkaClient bulk = openClient("bulk");

    assertThrottled(
        () -> {
          bulk.connections.closeConnections();
          return produceBatch(bulk);
        });

    assertUnthrottled("checkout");
  }

  @Test
  void limitsANativeProducerAndSparesOthers() {
    setQuota("client-id", "bulk", QuotaEntity.PRODUCER_BYTE_RATE, QUOTA);

    // The burst and the last call add up to a second each.
    assertThat(commitForTenSeconds("bulk"))
        .isBetween((SECOND_COUNT - 2L) * QUOTA, (SECOND_COUNT + 3L) * QUOTA);
    assertThat(commitForTenSeconds("checkout")).isGreaterThan(2L * SECOND_COUNT * QUOTA);
  }

  /** Returns the committed bytes. */
  private long commitForTenSeconds(String clientId) {
    Map<String, Object> config = scenario.cluster.createClientConfig();
    config.put("client.id", clientId);
    SimulatedProducer producer =
        new SimulatedProducer(scenario.context, config, clientId.length(), -1, 10_000);
    scenario.waitUntil(Duration.ofSeconds(10), producer::isOpen);
    long endNanos = getNanos() + Duration.ofSeconds(SECOND_COUNT).toNanos();
    long byteCount = 0;
    while (getNanos() < endNanos) {
      CompletableFuture<Outcome> call =
          producer
              .getClient()
              .commitRecordsAsync(
                  clientId + getNanos(),
                  List.of(new ProducerRecord<>(PARTITION.topic(), new byte[BATCH_BYTES])));
      scenario.waitUntil(Duration.ofSeconds(10), call::isDone);
      byteCount += call.join() instanceof Committed ? BATCH_BYTES : 0;
      scenario.runFor(Duration.ofMillis(10));
    }
    return byteCount;
  }

  @Test
  void limitsAConsumer() {
    BlockingKafkaClient client = openClient("replay");
    for (int index = 0; index < 50; index++) {
      produceBatch(client);
    }
    setQuota("user", "ANONYMOUS", QuotaEntity.CONSUMER_BYTE_RATE, QUOTA);

    assertThrottled(() -> fetchFromStart(client));

    assertUnthrottled("replay");
  }

  @Test
  void limitsConsumersWhoseFetchesWaitTogether() {
    setQuota("client-id", "replay", QuotaEntity.CONSUMER_BYTE_RATE, QUOTA);
    int groupId = scenario.cluster.getMetadata().getTopic(PARTITION.topic()).groupIds()[0];
    List<Integer> responseBytes = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      openClient("replay")
          .connections
          .sendToNode(
              scenario.cluster.findLeader(groupId).getNodeId(),
              createFetch(),
              (error, response) -> responseBytes.add(getRecordBytes(response)));
    }
    scenario.runFor(Duration.ofMillis(100));

    produceBatch(openClient("checkout"));
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(responseBytes).hasSize(20);
    assertThat(responseBytes.stream().mapToInt(Integer::intValue).sum())
        .isBetween(BATCH_BYTES, QUOTA + BATCH_BYTES);
  }

  @Test
  void prefersTheSpecificEntityAndAppliesChanges() {
    setQuota("client-id", null, QuotaEntity.PRODUCER_BYTE_RATE, QUOTA);
    setQuota("client-id", "checkout", QuotaEntity.PRODUCER_BYTE_RATE, 1_000 * QUOTA);
    scenario.cluster.nodes.forEach(SimulatedNode::killProcess);
    scenario.cluster.nodes.forEach(SimulatedNode::startProcess);
    scenario.runFor(Duration.ofSeconds(10));
    BlockingKafkaClient bulk = openClient("bulk");

    assertThrottled(() -> produceBatch(bulk));
    assertUnthrottled("checkout");

    setQuota("client-id", null, QuotaEntity.PRODUCER_BYTE_RATE, 0);
    assertUnthrottled("bulk");
  }

  private void assertThrottled(IntSupplier transfer) {
    maxThrottleMillis = 0;
    long endNanos = getNanos() + Duration.ofSeconds(SECOND_COUNT).toNanos();
    long byteCount = 0;
    while (getNanos() < endNanos) {
      byteCount += transfer.getAsInt();
    }
    // The burst and the last request add up to a second each.
    assertThat(byteCount).isBetween((SECOND_COUNT - 1L) * QUOTA, (SECOND_COUNT + 3L) * QUOTA);
    assertThat(maxThrottleMillis).isBetween(1, 1_100);
  }

  private void assertUnthrottled(String clientId) {
    maxThrottleMillis = 0;
    BlockingKafkaClient client = openClient(clientId);
    for (int byteCount = 0; byteCount < 5 * QUOTA; ) {
      byteCount += produceBatch(client);
    }
    assertThat(maxThrottleMillis).isZero();
  }

  private int produceBatch(BlockingKafkaClient client) {
    MemoryRecords batch =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[BATCH_BYTES]));
    callLeader(client, KafkaRequests.createProduce(null, PARTITION, batch));
    return BATCH_BYTES;
  }

  private int fetchFromStart(BlockingKafkaClient client) {
    return getRecordBytes(callLeader(client, createFetch()));
  }

  private static int getRecordBytes(AbstractResponse response) {
    return FetchResponse.recordsSize(
        ((FetchResponse) response).data().responses().get(0).partitions().get(0));
  }

  private static FetchRequestData createFetch() {
    var partition = new FetchRequestData.FetchPartition().setPartitionMaxBytes(1 << 20);
    var topic =
        new FetchRequestData.FetchTopic()
            .setTopic(PARTITION.topic())
            .setPartitions(List.of(partition));
    return new FetchRequestData().setMinBytes(1).setMaxWaitMs(500).setTopics(List.of(topic));
  }

  private AbstractResponse callLeader(BlockingKafkaClient client, ApiMessage request) {
    CompletableFuture<AbstractResponse> result = new CompletableFuture<>();
    int groupId = scenario.cluster.getMetadata().getTopic(PARTITION.topic()).groupIds()[0];
    client.connections.sendToNode(
        scenario.cluster.findLeader(groupId).getNodeId(),
        request,
        (error, response) -> {
          assertThat(error).isEqualTo(Errors.NONE);
          result.complete(response);
        });
    scenario.context.simulator.runUntil(result::isDone, Duration.ofSeconds(30));
    maxThrottleMillis = Math.max(maxThrottleMillis, result.join().throttleTimeMs());
    return result.join();
  }

  /** A rate of 0 removes the quota. */
  private void setQuota(
      String entityType, @Nullable String entityName, String quotaName, int rate) {
    EntryData entry =
        new EntryData()
            .setEntity(
                List.of(new EntityData().setEntityType(entityType).setEntityName(entityName)))
            .setOps(List.of(new OpData().setKey(quotaName).setValue(rate).setRemove(rate == 0)));
    assertThat(callBroker(new AlterClientQuotasRequestData().setEntries(List.of(entry))))
        .isEqualTo(Errors.NONE);
    scenario.runFor(Duration.ofSeconds(1));
  }

  private Errors callBroker(ApiMessage request) {
    return openClient("admin").callNode(scenario.cluster.brokers.get(0), request);
  }

  private BlockingKafkaClient openClient(String clientId) {
    return new BlockingKafkaClient(scenario, /* isJava= */ true, clientId);
  }

  private long getNanos() {
    return scenario.context.simulator.getNowNanos();
  }
}
