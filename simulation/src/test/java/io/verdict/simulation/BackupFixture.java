package io.verdict.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.verdict.client.Committed;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.server.backup.archive.Archive;
import io.verdict.server.backup.archive.Catalog;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.controller.ControllerConfig;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.partition.BrokerConfig;
import io.verdict.server.partition.Partition;
import io.verdict.server.raft.RaftConfig;
import io.verdict.server.wal.StorageConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;

/** A simulated cluster with the topic of {@link OutcomeClients}, an archiver and a store. */
abstract class BackupFixture {
  static final String TOPIC = "outcomes";

  final MemoryArchiveStore store = new MemoryArchiveStore();
  final Catalog catalog = new Catalog(new Archive(store));
  Scenario scenario;
  SimulatedCluster cluster;
  OutcomeClients clients;
  VerdictProducer<String, String> producer;
  SimulatedArchiver archiver;

  /** Segments are small, and retention and compaction run often. */
  @BeforeEach
  void startCluster() {
    CoordinatorConfig coordinator = CoordinatorConfig.DEFAULT;
    BrokerConfig broker = BrokerConfig.DEFAULT;
    ComponentConfigs components =
        new ComponentConfigs(
            StorageConfig.TINY,
            RaftConfig.DEFAULT,
            ControllerConfig.DEFAULT,
            new CoordinatorConfig(
                getKeyRetention(),
                coordinator.resolveWindow(),
                coordinator.producerIdleTimeout(),
                coordinator.maxOpenProducers(),
                coordinator.maxPendingRequests(),
                /* logRetentionBytes= */ 2_048),
            new BrokerConfig(
                broker.deferralDelayPercent(),
                broker.blockingTimeout(),
                broker.producerRecheckInterval(),
                broker.idempotentProducerExpiration(),
                /* retentionCheckInterval= */ Duration.ofMillis(100),
                broker.chunkBytes(),
                broker.maxProducers(),
                broker.maxOpenTransactions(),
                broker.minRelayBrokerCount()));
    scenario =
        Scenario.startCluster(
            Scenario.limitClusterVersion(
                new ClusterPlan(3, 3, 0, 3, 1, components), getMaxClusterVersion()));
    cluster = scenario.cluster;
    clients = new OutcomeClients(scenario);
    clients.createTopic();
    producer = clients.openProducer(null);
    archiver = new SimulatedArchiver(scenario.context, cluster, store, "archiver");
  }

  Duration getKeyRetention() {
    return CoordinatorConfig.DEFAULT.keyRetention();
  }

  int getMaxClusterVersion() {
    return Versions.LATEST;
  }

  /** Commits a record whose key and value are {@code key}. */
  TransactionHandle commitKey(String topic, String key) {
    return ((Committed)
            clients.waitFor(
                producer.commitRecordsAsync(key, List.of(new ProducerRecord<>(topic, key, key)))))
        .handle();
  }

  Scenario startCopy(Manifest point) {
    return RestoredBackup.startCopy(scenario.context, cluster.plan, store, point);
  }

  Manifest findNewestPoint() {
    return assertDoesNotThrow(catalog::findNewestPoint);
  }

  static int getGroupId(Scenario source, String topic) {
    return source.cluster.getMetadata().getTopic(topic).groupIds()[0];
  }

  static Partition getLeader(Scenario source, String topic) {
    int groupId = getGroupId(source, topic);
    return source.cluster.findLeader(groupId).findPartition(groupId);
  }

  /** Returns the values by offset, once every transaction has its outcome. */
  static Map<Long, String> readRecords(Scenario source, String topic) {
    Map<Long, String> values = new TreeMap<>();
    SimulatedReader reader =
        new SimulatedReader(
            source.context,
            source.cluster,
            List.of(topic),
            /* readsFollowers= */ false,
            (topicIndex, partitionIndex, record) ->
                values.put(record.offset(), Utils.utf8(record.value())));
    source.waitUntil(Duration.ofSeconds(30), reader::hasReachedEnd);
    return new TreeMap<>(values);
  }

  static void assertLost(Scenario restored, TransactionHandle handle) {
    OutcomeClients restoredClients = new OutcomeClients(restored);
    restoredClients.assertError(
        restoredClients.admin.resolveOutcomeAsync(handle), ErrorCode.OUTCOME_LOST);
  }

  /** Returns a new archiver for the restarted cluster, whose logs have lost the chain's end. */
  SimulatedArchiver restartAfterALongOutage(boolean isRolledBack) {
    scenario.performOperation(
        new AdminOperation.ConfigureTopic(
            TOPIC, Map.of("retention.bytes", "1024", "segment.bytes", "1024"), List.of()));
    scenario.runFor(Duration.ofSeconds(5));
    List<SimulatedNode.Backup> copies =
        cluster.nodes.stream().map(SimulatedNode::createBackup).toList();
    commitKey(TOPIC, "lost");
    archiver.createPoint();

    Scenario second = startFromCopies(isRolledBack ? copies : copyNodes());
    commitKeys(second, "new", 600);
    second.runFor(Duration.ofSeconds(40));

    return new SimulatedArchiver(second.context, second.cluster, store, "archiver");
  }

  List<SimulatedNode.Backup> copyNodes() {
    cluster.nodes.forEach(SimulatedNode::killProcess);
    return cluster.nodes.stream().map(SimulatedNode::createBackup).toList();
  }

  /** Each call starts a simulation with the same seed, so that it uses the same terms. */
  Scenario startFromCopies(List<SimulatedNode.Backup> copies) {
    Scenario copy = RestoredBackup.createStoppedScenario(scenario.context, cluster.plan);
    copy.cluster.nodes.forEach(node -> node.restoreBackup(copies.get(node.getNodeId())));
    RestoredBackup.startNodes(copy);
    return copy;
  }

  static void commitKeys(Scenario target, String prefix, int keyCount) {
    OutcomeClients targetClients = new OutcomeClients(target);
    var targetProducer = targetClients.openProducer(null);
    IntStream.range(0, keyCount)
        .forEach(index -> targetClients.commitNewKey(targetProducer, prefix + index));
  }
}
