package io.verdict.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.Timing;
import io.verdict.server.kafka.KafkaNode;
import io.verdict.server.kafka.common.KafkaTypes;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.node.Node;
import io.verdict.server.node.NodeConfig;
import io.verdict.server.node.NodeConfig.Role;
import io.verdict.server.node.NodeEnvironment;
import io.verdict.server.recovery.StoppedDisks;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.security.AccessPolicy;
import io.verdict.testkit.simulator.SimulatedDisk;
import io.verdict.testkit.simulator.SimulatedKeyValueStores;
import io.verdict.testkit.simulator.SimulatedProcess;
import io.verdict.testkit.simulator.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** One simulated node with both roles, and a topic to fetch from it. */
final class FetchFixture {
  static final String TOPIC = "orders";
  static final int PARTITION_COUNT = 6;
  static final Duration TIMEOUT = Duration.ofSeconds(20);

  final Simulator simulator = new Simulator(1);
  final SimulatedDisk disk = new SimulatedDisk(simulator);
  EventLoop nodeLoop;
  KafkaNode kafkaNode;
  private final VerdictAdmin admin;
  private final VerdictProducer<byte[], byte[]> producer;
  private final SimulatedKeyValueStores stores = new SimulatedKeyValueStores(simulator.getRandom());
  private final int loopCount;
  SimulatedProcess process;
  private int nextKey;

  FetchFixture() {
    this(AccessPolicy.UNRESTRICTED);
  }

  FetchFixture(AccessPolicy policy) {
    this(policy, 1);
  }

  FetchFixture(AccessPolicy policy, int loopCount) {
    this.loopCount = loopCount;
    startProcess(policy);
    EventLoop clientLoop = simulator.startProcess("client", 1).getLoops().get(0);
    Map<String, String> properties = Map.of("bootstrap.servers", "node0:9092");
    admin = VerdictAdmin.open(properties, clientLoop);
    performOperation(new AdminOperation.CreateTopic(TOPIC, PARTITION_COUNT, 1, Map.of()));
    producer =
        awaitResult(
            VerdictProducer.openAsync(
                Map.of("bootstrap.servers", "node0:9092", "transactional.id", "writer"),
                new ByteArraySerializer(),
                new ByteArraySerializer(),
                clientLoop));
  }

  private void startProcess(AccessPolicy policy) {
    process = simulator.startProcess("node0", loopCount);
    nodeLoop = process.getLoops().get(0);
    kafkaNode = startNode(policy).getKafkaNode();
    simulator.runFor(Duration.ofSeconds(5));
  }

  /** Restarts the node after a recovery that finds no replica of partition 0. */
  void recreateFirstPartition() {
    int groupId = kafkaNode.getResources().getLoop(0).getMetadata().getTopic(TOPIC).groupIds()[0];
    process.kill();
    StoppedDisks.recreatePartition(simulator, List.of(disk), groupId);
    startProcess(AccessPolicy.UNRESTRICTED);
  }

  private Node startNode(AccessPolicy policy) {
    process.attachDisk(disk);
    Address address = new Address("node0", 9092);
    NodeConfig config =
        new NodeConfig(
            0,
            Set.of(Role.CONTROLLER, Role.BROKER),
            List.of(new ClusterDescription.Controller(0, address)),
            address,
            address,
            null,
            loopCount,
            Timing.DEFAULT);
    NodeEnvironment environment =
        new NodeEnvironment(process, disk, process, stores, simulator.getRandom(), () -> 0);
    CompletableFuture<Node> started = new CompletableFuture<>();
    nodeLoop.execute(
        () -> {
          try {
            started.complete(Node.startNode(config, ComponentConfigs.DEFAULT, environment, policy));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    return awaitResult(started);
  }

  void performOperation(AdminOperation operation) {
    awaitResult(admin.performOperationAsync(operation));
    // The node's own metadata may follow the response.
    simulator.runFor(Duration.ofMillis(100));
  }

  Uuid getTopicId() {
    return KafkaTypes.toKafkaUuid(
        kafkaNode.getResources().getLoop(0).getMetadata().getTopic(TOPIC).topicId());
  }

  void commitRecords(int partitionIndex, int recordCount, int valueBytes) {
    for (int index = 0; index < recordCount; index++) {
      var record = new ProducerRecord<>(TOPIC, partitionIndex, new byte[0], new byte[valueBytes]);
      assertThat(awaitResult(producer.commitRecordsAsync("key" + nextKey++, List.of(record))))
          .isInstanceOf(Committed.class);
    }
    simulator.runFor(Duration.ofMillis(100));
  }

  /** Waits until a checkpoint has written the records and their time in the cache has passed. */
  void evictRecords() {
    simulator.runFor(Duration.ofMinutes(2));
  }

  /** Reduces the node's free memory for responses, whose limit depends on the heap. */
  void limitResponseMemory(long availableBytes) {
    MemoryBudget budget = kafkaNode.getResources().responseBudget;
    budget.reserveBytes(budget.getAvailableBytes() - availableBytes);
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    simulator.runUntil(future::isDone, TIMEOUT);
    return future.join();
  }
}
