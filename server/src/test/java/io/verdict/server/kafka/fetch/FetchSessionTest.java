package io.verdict.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.security.AccessPolicy;
import io.verdict.testkit.simulator.DiskOperation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every partition of every session makes progress. */
class FetchSessionTest {
  private static final int LARGE_VALUE_BYTES = 250_000;

  /** Long enough for the broker to stop the watches of a session without a fetch. */
  private static final Duration PROCESSING_TIME = Duration.ofSeconds(11);

  private final FetchFixture fixture = new FetchFixture();

  @ParameterizedTest
  @CsvSource({"1, 1", "15000, 1", "35000, 3"})
  void limitsEachResponseToMaxBytesOrOneBatch(int maxBytes, long expectedBatchCount) {
    fixture.commitRecords(0, 12, 10_000);
    fixture.commitRecords(1, 12, 10_000);
    SimulatedConsumer consumer = new SimulatedConsumer(fixture, 0, 1);
    consumer.maxBytes = maxBytes;

    for (int fetchCount = 1; fetchCount <= 4; fetchCount++) {
      consumer.fetchRecords();
      assertThat(consumer.positions.get(0) + consumer.positions.get(1))
          .isEqualTo(fetchCount * expectedBatchCount);
    }
    assertThat(consumer.positions.values()).containsOnly(2 * expectedBatchCount);
  }

  @Test
  void deliversAPartitionThatWasAddedWhileTheSessionChangedToTopicIds() {
    fixture.commitRecords(0, 1, 10);
    SimulatedConsumer consumer = new SimulatedConsumer(fixture, 0);
    consumer.topicId = Uuid.ZERO_UUID;
    consumer.fetchRecords();

    // The request that forgets partition 0 must use names, so it adds partition 1 by name.
    consumer.topicId = fixture.getTopicId();
    consumer.positions.clear();
    consumer.positions.put(1, 0L);
    consumer.fetchRecords();
    fixture.commitRecords(1, 1, 10);
    consumer.fetchRecords();
    consumer.fetchRecords();

    assertThat(consumer.positions).containsEntry(1, 1L);
  }

  @Test
  void leavesMemoryForAConsumerBesideLaggingOnes() {
    fixture.commitRecords(0, 8, LARGE_VALUE_BYTES);
    fixture.evictRecords();
    fixture.commitRecords(1, 1, 10);
    fixture.limitResponseMemory(8 << 20);
    fixture.disk.stallFor(Duration.ofMinutes(1));
    for (int count = 0; count < 12; count++) {
      new SimulatedConsumer(fixture, 0).fetchRecords();
    }

    SimulatedConsumer consumer = new SimulatedConsumer(fixture, 1);
    consumer.fetchRecords();

    assertThat(consumer.positions).containsEntry(1, 1L);
  }

  @Test
  void boundsTheReadAheadOfBatchesAboveThePartitionLimit() {
    int[] indexes = IntStream.range(0, FetchFixture.PARTITION_COUNT).toArray();
    for (int index : indexes) {
      fixture.commitRecords(index, 1, 900_000);
    }
    fixture.evictRecords();
    fixture.limitResponseMemory(8 << 20);
    List<SimulatedConsumer> consumers =
        Stream.generate(() -> new SimulatedConsumer(fixture, indexes)).limit(10).toList();
    fixture.disk.stallOperation(DiskOperation.FILE_READ, Duration.ofSeconds(1));
    for (SimulatedConsumer consumer : consumers) {
      consumer.partitionMaxBytes = 16 << 10;
      consumer.maxWaitMillis = 0;
    }

    for (int count = 0; count < 30; count++) {
      consumers.forEach(SimulatedConsumer::fetchRecords);
      fixture.simulator.runFor(Duration.ofSeconds(2));
      assertThat(fixture.kafkaNode.getResources().responseBudget.getAvailableBytes())
          .isGreaterThan(-16 << 20);
    }

    assertThat(consumers)
        .allSatisfy(consumer -> assertThat(consumer.positions.values()).containsOnly(1L));
  }

  @Test
  void boundsTheReadAheadOfBatchesAboveALoweredTopicLimit() {
    String key = "max.message.bytes";
    fixture.performOperation(
        new AdminOperation.ConfigureTopic(FetchFixture.TOPIC, Map.of(key, "8388608"), List.of()));
    new SimulatedConsumer(fixture).produceRecord(0, 8_000_000);
    fixture.performOperation(
        new AdminOperation.ConfigureTopic(FetchFixture.TOPIC, Map.of(), List.of(key)));
    fixture.evictRecords();
    fixture.limitResponseMemory(64 << 20);
    List<SimulatedConsumer> consumers =
        Stream.generate(() -> new SimulatedConsumer(fixture, 0)).limit(40).toList();
    fixture.disk.stallOperation(DiskOperation.FILE_READ, Duration.ofSeconds(1));
    for (SimulatedConsumer consumer : consumers) {
      consumer.maxWaitMillis = 0;
      consumer.fetchRecords();
    }

    fixture.simulator.runFor(Duration.ofSeconds(2));

    assertThat(fixture.kafkaNode.getResources().responseBudget.getAvailableBytes())
        .isGreaterThan(-MemoryConfig.DEFAULT.heapBytes() / 16);
    for (int count = 0; count < 10; count++) {
      consumers.forEach(SimulatedConsumer::fetchRecords);
      fixture.simulator.runFor(Duration.ofMillis(200));
    }
    assertThat(consumers).allMatch(consumer -> consumer.positions.get(0) == 1);
  }

  @Test
  void refusesALargeSessionWhileTheMemoryForSessionsIsLow() {
    fixture.commitRecords(0, 1, 10);
    MemoryBudget budget = fixture.kafkaNode.getResources().sessionBudget;
    budget.setLimitBytes(3_000);
    SimulatedConsumer large = new SimulatedConsumer(fixture, 0, 1, 2, 3, 4, 5);
    SimulatedConsumer small = new SimulatedConsumer(fixture, 0, 1);

    var unused = large.startFetch();
    small.fetchRecords();

    assertThat(large.isClosed).isTrue();
    assertThat(small.positions).containsEntry(0, 1L);
    long usedBytes = budget.getUsedBytes();
    small.positions.remove(1);
    small.fetchRecords();
    assertThat(budget.getUsedBytes()).isPositive().isEqualTo(usedBytes / 2);
    small.closeConnection();
    fixture.simulator.runFor(Duration.ofMillis(100));
    assertThat(budget.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2_000})
  void startsThePartitionsOfARunningLoopBesideAStalledOne(int priorStallMillis) {
    FetchFixture twoLoops = new FetchFixture(AccessPolicy.UNRESTRICTED, 2);
    KafkaLoop loop = twoLoops.kafkaNode.getResources().getLoop(0);
    int[] groupIds = loop.getMetadata().getTopic(FetchFixture.TOPIC).groupIds();
    SimulatedConsumer consumer = new SimulatedConsumer(twoLoops, 0, 1, 2, 3, 4, 5);
    for (int index = 0; index < groupIds.length; index++) {
      twoLoops.commitRecords(index, 1, 10);
      if (loop.getLoopIndex(groupIds[index]) == 1) {
        consumer.unavailableIndexes.add(index);
      }
    }
    twoLoops.process.stallLoop(1, Duration.ofMinutes(1));
    twoLoops.simulator.runFor(Duration.ofMillis(priorStallMillis));

    consumer.fetchRecords();

    assertThat(consumer.unavailableIndexes).hasSizeBetween(1, groupIds.length - 1);
    assertThat(consumer.positions)
        .allSatisfy(
            (index, offset) ->
                assertThat(offset).isEqualTo(consumer.unavailableIndexes.contains(index) ? 0 : 1));
    twoLoops.simulator.runFor(Duration.ofSeconds(70));
    consumer.unavailableIndexes.clear();
    consumer.fetchRecords();
    assertThat(consumer.positions.values()).containsOnly(1L);
  }

  @Test
  void givesASlowConsumerCachedRecordsWhileDiskReadsStall() {
    fixture.commitRecords(0, 20, LARGE_VALUE_BYTES);
    fixture.evictRecords();
    SimulatedConsumer consumer = new SimulatedConsumer(fixture, 0, 1);
    consumer.fetchRecords();
    fixture.simulator.runFor(PROCESSING_TIME);
    fixture.commitRecords(1, 1, 10);
    fixture.disk.stallOperation(DiskOperation.FILE_READ, Duration.ofMinutes(1));

    consumer.fetchRecords();

    assertThat(consumer.positions).containsEntry(1, 1L);
  }

  @Test
  void waitingFetchReturnsNoRecordsAfterItsAclIsRemoved() {
    Set<String> superUsers = new HashSet<>(Set.of(Peer.ANONYMOUS));
    FetchFixture secured = new FetchFixture(new AccessPolicy(true, superUsers));
    Acl read = createAcl(Operation.READ, ResourceType.TOPIC, FetchFixture.TOPIC);
    secured.performOperation(
        new AdminOperation.CreateAcls(
            List.of(
                read,
                createAcl(Operation.WRITE, ResourceType.TOPIC, FetchFixture.TOPIC),
                createAcl(Operation.WRITE, ResourceType.IDEMPOTENCY_KEY, Acl.ANY_RESOURCE),
                createAcl(Operation.ALTER, ResourceType.CLUSTER, ResourceType.CLUSTER_NAME))));
    superUsers.clear();
    SimulatedConsumer consumer = new SimulatedConsumer(secured, 0);
    consumer.maxWaitMillis = 300_000;
    consumer.expectedError = Errors.TOPIC_AUTHORIZATION_FAILED;
    CompletableFuture<Void> fetch = consumer.startFetch();
    secured.simulator.runFor(Duration.ofSeconds(1));
    assertThat(fetch).isNotDone();

    secured.performOperation(new AdminOperation.DeleteAcls(List.of(read)));
    secured.commitRecords(0, 1, 10);
    secured.awaitResult(fetch);

    assertThat(consumer.positions).containsEntry(0, 0L);
  }

  private static Acl createAcl(Operation operation, ResourceType type, String name) {
    return new Acl(
        Peer.ANONYMOUS, operation, type, name, /* prefixed= */ false, /* denied= */ false);
  }

  @Test
  void completesAWaitingFetchWhenMemoryBecomesFree() {
    fixture.commitRecords(0, 1, 10);
    fixture.limitResponseMemory(0);
    SimulatedConsumer consumer = new SimulatedConsumer(fixture, 0);
    consumer.maxWaitMillis = 300_000;
    CompletableFuture<Void> fetch = consumer.startFetch();
    fixture.simulator.runFor(Duration.ofSeconds(1));
    assertThat(fetch).isNotDone();

    fixture.limitResponseMemory(1 << 20);
    fixture.awaitResult(fetch);

    assertThat(consumer.positions).containsEntry(0, 1L);
  }

  @Test
  void completesAWaitingFetchThatBlocksAMetadataRequest() {
    SimulatedConsumer consumer = new SimulatedConsumer(fixture, 0);
    consumer.maxWaitMillis = 300_000;
    CompletableFuture<Void> fetch = consumer.startFetch();
    fixture.simulator.runFor(Duration.ofSeconds(1));
    assertThat(fetch).isNotDone();

    consumer.requestMetadata();
    fixture.simulator.runFor(Duration.ofSeconds(1));

    assertThat(fetch).isCompleted();
  }

  @Test
  void closesConnectionsWhoseUnreadResponsesExhaustTheMemory() {
    fixture.commitRecords(0, 1, LARGE_VALUE_BYTES);
    fixture.limitResponseMemory(4 * LARGE_VALUE_BYTES);
    SimulatedConsumer idleConsumer = new SimulatedConsumer(fixture, 0);
    idleConsumer.fetchRecords();
    List<SimulatedConsumer> blockedConsumers =
        Stream.generate(() -> new SimulatedConsumer(fixture, 0)).limit(4).toList();
    for (SimulatedConsumer blockedConsumer : blockedConsumers) {
      blockedConsumer.isReading = false;
      blockedConsumer.fetchRecords();
    }
    fixture.simulator.runFor(PROCESSING_TIME);

    SimulatedConsumer consumer = new SimulatedConsumer(fixture, 0);
    consumer.fetchRecords();

    assertThat(consumer.positions).containsEntry(0, 1L);
    assertThat(blockedConsumers).allMatch(blockedConsumer -> blockedConsumer.isClosed);
    assertThat(idleConsumer.isClosed).isFalse();
  }

  @Test
  void givesASlowConsumerRecordsFromDiskBesideCachedOnes() {
    fixture.commitRecords(0, 20, LARGE_VALUE_BYTES);
    fixture.evictRecords();
    SimulatedConsumer consumer = new SimulatedConsumer(fixture, 0, 1);

    for (int count = 0; count < 3; count++) {
      fixture.commitRecords(1, 1, 10);
      consumer.fetchRecords();
      fixture.simulator.runFor(PROCESSING_TIME);
    }

    assertThat(consumer.positions.get(0)).isPositive();
  }

  @Test
  void rotatesThePartitionsOfASlowConsumer() {
    int[] indexes = IntStream.range(0, FetchFixture.PARTITION_COUNT).toArray();
    for (int index : indexes) {
      fixture.commitRecords(index, 24, LARGE_VALUE_BYTES);
    }
    fixture.evictRecords();
    fixture.limitResponseMemory(2 << 20);
    SimulatedConsumer consumer = new SimulatedConsumer(fixture, indexes);

    for (int count = 0; count < indexes.length; count++) {
      consumer.fetchRecords();
      fixture.simulator.runFor(PROCESSING_TIME);
    }

    assertThat(consumer.positions.values()).allMatch(offset -> offset > 0);
  }
}
