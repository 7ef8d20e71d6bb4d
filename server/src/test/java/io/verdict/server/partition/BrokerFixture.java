package io.verdict.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.Timing;
import io.verdict.server.partition.read.ReadResult;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.wal.StorageConfig;
import io.verdict.testkit.simulator.Simulator;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Brokers with real replication and storage, and one partition, in the simulator. The test plays
 * the controller, and {@link ScriptedShard} the state log.
 */
public final class BrokerFixture {
  public static final int GROUP_ID = GroupIds.FIRST_PARTITION;
  public static final UUID TOPIC_ID = new UUID(1, 1);
  static final UUID CLUSTER_ID = new UUID(2, 2);
  static final Duration TIMEOUT = Duration.ofSeconds(20);

  public final Simulator simulator;
  public final ScriptedShard shard;
  public final List<BrokerProcess> nodes = new ArrayList<>();
  public final List<BrokerProcess> metadataRecipients = new ArrayList<>();
  final List<MetadataDelta> metadataLog = new ArrayList<>();
  private int leaderId;
  private int leaderEpoch;
  private int nextGroupId = GROUP_ID + 1;

  public BrokerFixture() {
    this(1, "orders", Map.of());
  }

  /** Starts nodes 0 to 3. Nodes 0 to 2 hold the partition, and node 0 leads it. */
  public BrokerFixture(long seed, String topicName, Map<String, String> topicConfigs) {
    simulator = new Simulator(seed);
    shard = new ScriptedShard(this);
    for (int nodeId = 0; nodeId < 4; nodeId++) {
      nodes.add(new BrokerProcess(this, nodeId));
    }
    metadataRecipients.addAll(nodes);
    nodes.forEach(BrokerProcess::startProcess);
    nodes.forEach(this::registerNode);
    int[] nodeIds = {0, 1, 2};
    List<ReplicaId> voters =
        Arrays.stream(nodeIds).mapToObj(id -> new ReplicaId(id, id + 1)).toList();
    publishChanges(
        new MetadataDelta.SetClusterSettings(Versions.LATEST, Timing.DEFAULT),
        new MetadataDelta.SetTopic(
            new TopicMetadata(TOPIC_ID, topicName, new int[] {GROUP_ID}, topicConfigs)),
        new MetadataDelta.SetReplicas(new int[] {GROUP_ID}, nodeIds, nodeIds, voters));
    changeLeader(0);
  }

  public void publishChanges(Change... changes) {
    metadataLog.add(new MetadataDelta(List.of(changes)));
    metadataRecipients.forEach(node -> node.receiveMetadata(metadataLog.size()));
  }

  /** Makes the metadata show a cluster of {@code totalCount} brokers. */
  public void registerAbsentBrokers(int totalCount) {
    for (int index = nodes.size(); index < totalCount; index++) {
      int nodeId = 1_000 + index;
      publishChanges(
          new MetadataDelta.SetBroker(
              new BrokerMetadata(
                  nodeId, 1, 1, BrokerProcess.getAddress(nodeId), null, false, false)));
    }
  }

  public void registerNode(BrokerProcess node) {
    NodeIdentity identity = node.getIdentity();
    publishChanges(
        new MetadataDelta.SetBroker(
            new BrokerMetadata(
                identity.nodeId(),
                identity.directoryId(),
                identity.incarnationId(),
                BrokerProcess.getAddress(identity.nodeId()),
                null,
                true,
                false)));
  }

  /** Returns the partitions of a new topic on {@code nodeIds}, of which the first leads. */
  int[] createTopic(int partitionCount, int... nodeIds) {
    int[] groupIds = IntStream.range(nextGroupId, nextGroupId + partitionCount).toArray();
    nextGroupId += partitionCount;
    publishChanges(
        new MetadataDelta.SetTopic(
            new TopicMetadata(new UUID(3, nextGroupId), "sink-" + nextGroupId, groupIds, Map.of())),
        new MetadataDelta.SetReplicas(
            groupIds,
            nodeIds,
            nodeIds,
            Arrays.stream(nodeIds).mapToObj(id -> new ReplicaId(id, id + 1)).toList()));
    appointLeader(groupIds, /* leaderEpoch= */ 1, nodeIds[0]);
    runForMillis(2_000);
    return groupIds;
  }

  public void appointLeader(int nodeId) {
    leaderId = nodeId;
    appointLeader(new int[] {GROUP_ID}, ++leaderEpoch, nodeId);
  }

  void appointLeader(int[] groupIds, int leaderEpoch, int nodeId) {
    int[] leaderEpochs = Arrays.stream(groupIds).map(unused -> leaderEpoch).toArray();
    long incarnationId = nodes.get(nodeId).getIdentity().incarnationId();
    publishChanges(new MetadataDelta.SetLeader(groupIds, leaderEpochs, nodeId, incarnationId));
  }

  public void changeLeader(int nodeId) {
    appointLeader(nodeId);
    runUntil(
        () -> {
          Partition partition = getLeaderNode().findPartition();
          return partition != null
              && partition.isLeader()
              && partition.getLeaderEpoch() == leaderEpoch;
        });
  }

  public void restartNode(int nodeId) {
    nodes.get(nodeId).losePower();
    nodes.get(nodeId).startProcess();
    registerNode(nodes.get(nodeId));
  }

  public void restartAllNodes() {
    nodes.forEach(BrokerProcess::losePower);
    nodes.forEach(BrokerProcess::startProcess);
    nodes.forEach(this::registerNode);
    changeLeader(leaderId);
  }

  public void restartWithProductionStorage() {
    nodes.forEach(node -> node.storageConfig = StorageConfig.createForHeap(384 << 20));
    restartAllNodes();
  }

  /** Lets an open transaction keep its offsets, and block the readers until it ends. */
  public void restartWithoutDeferrals() {
    BrokerConfig config =
        BrokerConfig.DEFAULT.withSettings(
            BrokerConfig.NO_DEFERRAL,
            BrokerConfig.DEFAULT.blockingTimeout(),
            BrokerConfig.DEFAULT.minRelayBrokerCount());
    nodes.forEach(node -> node.brokerConfig = config);
    restartAllNodes();
  }

  public void restartWithLimit(MemoryUse use, long limitBytes) {
    nodes.forEach(node -> node.memoryConfig = node.memoryConfig.withLimit(use, limitBytes));
    restartWithProductionStorage();
  }

  /** Moves the replica of node 0 to node 3, which then leads. */
  public void moveLeaderToSpareNode() {
    changeLeader(1);
    int[] targetIds = {1, 2, 3};
    publishChanges(
        new MetadataDelta.SetReplicas(
            new int[] {GROUP_ID}, new int[] {0, 1, 2, 3}, targetIds, List.of()));
    runUntil(
        () -> getLeader().getReplica().getVoters().stream().allMatch(voter -> voter.nodeId() != 0));
    publishChanges(
        new MetadataDelta.SetReplicas(new int[] {GROUP_ID}, targetIds, targetIds, List.of()));
    changeLeader(3);
  }

  public BrokerProcess getLeaderNode() {
    return nodes.get(leaderId);
  }

  public Partition getLeader() {
    return Objects.requireNonNull(getLeaderNode().findPartition());
  }

  public void runUntil(BooleanSupplier condition) {
    simulator.runUntil(condition, TIMEOUT);
  }

  public void runForMillis(long millis) {
    simulator.runFor(Duration.ofMillis(millis));
  }

  /** Runs {@code operation} on the leader's event loop, and returns what it reports. */
  public <T> T callLeader(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    getLeaderNode().execute(() -> operation.accept(results::add));
    runUntil(() -> !results.isEmpty());
    return results.get(0);
  }

  public ReadResult readBatches(long offset, int maxBytes) {
    return callLeader(callback -> getLeader().getReader().readBatches(offset, maxBytes, callback));
  }

  /** Returns the committed values by offset, from {@code firstOffset} to the last stable offset. */
  public NavigableMap<Long, String> readValues(long firstOffset) {
    NavigableMap<Long, String> values = new TreeMap<>();
    long offset = firstOffset;
    while (offset < getLeader().getLastStableOffset()) {
      ReadResult result = readBatches(offset, 1 + simulator.getRandom().nextInt(4_000));
      assertThat(result.status()).as("status at offset %d", offset).isEqualTo(ReadResult.Status.OK);
      assertThat(result.nextOffset()).isGreaterThan(offset);
      for (ByteBuffer batch : result.batches()) {
        for (var stored : MemoryRecords.readableRecords(batch).batches()) {
          stored.ensureValid();
          stored.forEach(
              record ->
                  assertThat(values.put(record.offset(), decodeText(record.value()))).isNull());
        }
      }
      offset = result.nextOffset();
    }
    return values;
  }

  public List<String> readValues() {
    return List.copyOf(readValues(getLeader().getLogStartOffset()).values());
  }

  public static byte[] createBatch(String... values) {
    return toBytes(MemoryRecords.withRecords(Compression.NONE, createRecords(values)));
  }

  public static SimpleRecord[] createRecords(String... values) {
    return Arrays.stream(values)
        .map(value -> new SimpleRecord(1, null, encodeText(value)))
        .toArray(SimpleRecord[]::new);
  }

  public static byte[] toBytes(MemoryRecords records) {
    byte[] bytes = new byte[records.sizeInBytes()];
    records.buffer().get(bytes);
    return bytes;
  }

  public static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  public static String decodeText(ByteBuffer bytes) {
    return StandardCharsets.UTF_8.decode(bytes).toString();
  }
}
