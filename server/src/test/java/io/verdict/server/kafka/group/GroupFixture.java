package io.verdict.server.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.Timing;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.KafkaTransport;
import io.verdict.server.kafka.connection.NodeResources;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.node.Node;
import io.verdict.server.node.NodeConfig;
import io.verdict.server.node.NodeConfig.Role;
import io.verdict.server.node.NodeEnvironment;
import io.verdict.server.node.NodeLoop;
import io.verdict.server.partition.Partition;
import io.verdict.testkit.simulator.SimulatedDisk;
import io.verdict.testkit.simulator.SimulatedKeyValueStores;
import io.verdict.testkit.simulator.SimulatedNetwork;
import io.verdict.testkit.simulator.SimulatedProcess;
import io.verdict.testkit.simulator.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** One controller and three brokers in the simulator, with a raw Kafka client. */
public final class GroupFixture {
  public static final Duration TIMEOUT = Duration.ofSeconds(30);
  public static final String GROUP = "group";
  public static final String TOPIC = "input";
  private static final int NODE_COUNT = 4;
  private static final Set<Errors> COORDINATOR_ERRORS =
      Set.of(
          Errors.NOT_COORDINATOR,
          Errors.COORDINATOR_NOT_AVAILABLE,
          Errors.COORDINATOR_LOAD_IN_PROGRESS);

  public final Simulator simulator = new Simulator(1);
  public final VerdictAdmin admin;
  public final EventLoop clientLoop;
  public String clientSoftwareName = "";
  public int correlationId = 1;
  int pipelinedCopyCount = 1;
  long requestDelayNanos = 1;
  boolean hasSuspendedReading;
  private final SimulatedProcess[] processes = new SimulatedProcess[NODE_COUNT];
  private final SimulatedDisk[] disks = new SimulatedDisk[NODE_COUNT];
  private final Node[] nodes = new Node[NODE_COUNT];
  private final SimulatedKeyValueStores stores = new SimulatedKeyValueStores(simulator.getRandom());

  /** A member of a classic group. */
  public record Member(String memberId, int generationId) {
    public static final Member NONE = new Member("", -1);
  }

  /** A Kafka producer in one of its transactions. */
  public record KafkaTransaction(String transactionalId, long producerId, short epoch) {}

  public GroupFixture() {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      disks[nodeId] = new SimulatedDisk(simulator);
      startNode(nodeId);
    }
    clientLoop = simulator.startProcess("client", 1).getLoops().get(0);
    admin = VerdictAdmin.open(createClientProperties(), clientLoop);
    simulator.runFor(Duration.ofSeconds(5));
    awaitResult(admin.createTopicAsync(TOPIC, 2, Map.of()));
  }

  public static String getHost(int nodeId) {
    return "node" + nodeId;
  }

  public Map<String, Object> createClientProperties() {
    return new HashMap<>(Map.of("bootstrap.servers", "node0:9092"));
  }

  public SimulatedProcess getProcess(int nodeId) {
    return processes[nodeId];
  }

  NodeResources getResources(int nodeId) {
    return nodes[nodeId].getKafkaNode().getResources();
  }

  public void startNode(int nodeId) {
    SimulatedProcess process = simulator.startProcess(getHost(nodeId), 2);
    processes[nodeId] = process;
    process.attachDisk(disks[nodeId]);
    Address address = new Address(getHost(nodeId), 9092);
    NodeConfig config =
        new NodeConfig(
            nodeId,
            Set.of(nodeId == 0 ? Role.CONTROLLER : Role.BROKER),
            List.of(new ClusterDescription.Controller(0, new Address(getHost(0), 9092))),
            address,
            address,
            null,
            2,
            Timing.DEFAULT);
    NodeEnvironment environment =
        new NodeEnvironment(
            process, disks[nodeId], process, stores, simulator.getRandom(), () -> 0);
    CompletableFuture<Node> started = new CompletableFuture<>();
    process
        .getLoops()
        .get(0)
        .execute(
            () -> {
              try {
                started.complete(Node.startNode(config, ComponentConfigs.DEFAULT, environment));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    nodes[nodeId] = awaitResult(started);
    // Each request has its own connection, so none would count as a retry.
    nodes[nodeId].getKafkaNode().getResources().setEndTxnRetryRequired(false);
  }

  /** Leaves every node less free space than its reserve. */
  public void fillDisks() {
    for (SimulatedDisk disk : disks) {
      disk.limitUsableBytes(64 << 20);
    }
    simulator.runFor(Duration.ofSeconds(2));
  }

  /** Kills all of {@code nodeIds}, and then starts them with empty disks. */
  public void replaceDisks(List<Integer> nodeIds) {
    for (int nodeId : nodeIds) {
      processes[nodeId].losePower();
      disks[nodeId] = new SimulatedDisk(simulator);
    }
    nodeIds.forEach(this::startNode);
  }

  /** Passes the disks to {@code procedure} while every node is stopped. */
  public void runOffline(Consumer<List<SimulatedDisk>> procedure) {
    Arrays.stream(processes).forEach(SimulatedProcess::kill);
    procedure.accept(List.of(disks));
    IntStream.range(0, NODE_COUNT).forEach(this::startNode);
    simulator.runFor(Duration.ofSeconds(5));
  }

  /** Kills the group's coordinator, waits for its successor, and restarts it. */
  public void failOverCoordinator() {
    int previous = findCoordinator();
    processes[previous].losePower();
    waitForOtherCoordinator(previous);
    startNode(previous);
    awaitResult(nodes[previous].getServingLoops());
  }

  void waitForOtherCoordinator(int previous) {
    repeatUntil(this::findCoordinator, nodeId -> nodeId != previous);
  }

  public Partition getOffsetsPartition(int nodeId) {
    List<NodeLoop> loops = nodes[nodeId].getServingLoops().join();
    int groupId = OffsetsTopic.findPartition(loops.get(0).context().cluster().getMetadata(), GROUP);
    return getPartition(nodeId, groupId);
  }

  public Partition getPartition(int nodeId, int groupId) {
    List<NodeLoop> loops = nodes[nodeId].getServingLoops().join();
    return loops.get(GroupIds.getLoopIndex(groupId, loops.size())).broker().getPartition(groupId);
  }

  public <T> T awaitResult(CompletableFuture<T> future) {
    simulator.runUntil(future::isDone, TIMEOUT);
    return future.join();
  }

  public <T> T repeatUntil(Supplier<T> action, Predicate<T> condition) {
    long deadlineNanos = simulator.getNowNanos() + TIMEOUT.toNanos();
    T result = action.get();
    while (!condition.test(result)) {
      assertThat(simulator.getNowNanos())
          .as("time with result %s", result)
          .isLessThan(deadlineNanos);
      simulator.runFor(Duration.ofMillis(50));
      result = action.get();
    }
    return result;
  }

  /** Sends a request on a new connection, which faults of the simulated network do not affect. */
  public <T extends ApiMessage> CompletableFuture<T> sendRequest(
      int nodeId, ApiMessage data, int version) {
    return sendRequest(nodeId, data, version, /* followsApiVersions= */ true);
  }

  @SuppressWarnings("unchecked")
  <T extends ApiMessage> CompletableFuture<T> sendRequest(
      int nodeId, ApiMessage data, int version, boolean followsApiVersions) {
    ApiKeys apiKey = ApiKeys.forId(data.apiKey());
    RequestHeader header = new RequestHeader(apiKey, (short) version, "test", correlationId);
    ByteBuffer frame =
        RequestUtils.serialize(header.data(), header.headerVersion(), data, (short) version);
    CompletableFuture<T> result = new CompletableFuture<>();
    EventLoop loop = processes[nodeId].getLoops().get(0);
    CompletableFuture<KafkaConnection> connection = new CompletableFuture<>();
    KafkaTransport transport =
        new KafkaTransport() {
          @Override
          public void sendResponse(ByteBuffer response) {
            if (response.getInt(response.position()) != header.correlationId()) {
              for (int index = 0; index < pipelinedCopyCount; index++) {
                loop.schedule(
                    requestDelayNanos, () -> connection.join().receiveRequest(frame.duplicate()));
              }
              return;
            }
            ApiMessage body = AbstractResponse.parseResponse(response, header).data();
            if (body instanceof InitProducerIdResponseData init
                && init.errorCode() == Errors.CONCURRENT_TRANSACTIONS.code()) {
              loop.execute(() -> connection.join().receiveRequest(frame.duplicate()));
            } else {
              result.complete((T) body);
            }
          }

          @Override
          public boolean isWritable() {
            return true;
          }

          @Override
          public void setReadEnabled(boolean enabled) {
            hasSuspendedReading |= !enabled;
          }

          @Override
          public void close() {
            result.completeExceptionally(new IOException("The broker closed the connection"));
          }

          @Override
          public String getClientHost() {
            return "127.0.0.1";
          }
        };
    loop.execute(
        () -> {
          connection.complete(nodes[nodeId].getKafkaNode().openConnection(0, transport));
          connection
              .join()
              .receiveRequest(followsApiVersions ? encodeApiVersions() : frame.duplicate());
        });
    return result;
  }

  private ByteBuffer encodeApiVersions() {
    short version = (short) (clientSoftwareName.isEmpty() ? 0 : 3);
    RequestHeader header = new RequestHeader(ApiKeys.API_VERSIONS, version, "test", 0);
    var request =
        new ApiVersionsRequestData()
            .setClientSoftwareName(clientSoftwareName)
            .setClientSoftwareVersion("4.4.0");
    return RequestUtils.serialize(header.data(), header.headerVersion(), request, version);
  }

  @SuppressWarnings("TypeParameterUnusedInFormals") // A wrong response type fails the test.
  public <T extends ApiMessage> T exchangeRequest(int nodeId, ApiMessage data, int version) {
    return awaitResult(this.<T>sendRequest(nodeId, data, version));
  }

  /** Retries while the coordinator is moving or loading, as a client does. */
  public <T extends ApiMessage> T callCoordinator(
      ApiMessage data, int version, Function<T, Short> errorCode) {
    return repeatUntil(
        () -> this.<T>exchangeRequest(findCoordinator(), data, version),
        response -> !COORDINATOR_ERRORS.contains(Errors.forCode(errorCode.apply(response))));
  }

  public int findCoordinator() {
    return repeatUntil(
        () ->
            this.<FindCoordinatorResponseData>exchangeRequest(
                    0, new FindCoordinatorRequestData().setKey(GROUP), 3)
                .nodeId(),
        nodeId -> nodeId >= 0 && processes[nodeId].isAlive());
  }

  /** Joins as the only member, which requires that earlier members have left or expired. */
  public Member joinGroup() {
    return joinGroup(10_000);
  }

  public Member joinGroup(int sessionTimeoutMillis) {
    return joinGroup(sessionTimeoutMillis, "");
  }

  public Member joinGroup(int sessionTimeoutMillis, String memberId) {
    JoinGroupRequestData join =
        new JoinGroupRequestData()
            .setMemberId(memberId)
            .setGroupId(GROUP)
            .setProtocolType("test")
            .setSessionTimeoutMs(sessionTimeoutMillis)
            .setRebalanceTimeoutMs(1_000);
    join.protocols().add(new JoinGroupRequestProtocol().setName("range").setMetadata(new byte[0]));
    JoinGroupResponseData joined = callCoordinator(join, 3, JoinGroupResponseData::errorCode);
    assertThat(joined.members()).hasSize(1);
    SyncGroupRequestData sync =
        new SyncGroupRequestData()
            .setGroupId(GROUP)
            .setMemberId(joined.memberId())
            .setGenerationId(joined.generationId());
    assertThat(callCoordinator(sync, 3, SyncGroupResponseData::errorCode).errorCode()).isZero();
    return new Member(joined.memberId(), joined.generationId());
  }

  public static OffsetCommitRequestData createCommit(String topic, long offset, String metadata) {
    OffsetCommitRequestPartition partition =
        new OffsetCommitRequestPartition()
            .setCommittedOffset(offset)
            .setCommittedMetadata(metadata);
    return new OffsetCommitRequestData()
        .setGroupId(GROUP)
        .setTopics(
            List.of(
                new OffsetCommitRequestTopic().setName(topic).setPartitions(List.of(partition))));
  }

  public static short getErrorCode(OffsetCommitResponseData response) {
    return response.topics().get(0).partitions().get(0).errorCode();
  }

  public Errors commitOffset(OffsetCommitRequestData request) {
    return Errors.forCode(getErrorCode(callCoordinator(request, 9, GroupFixture::getErrorCode)));
  }

  public void commitOffset(long offset) {
    assertThat(commitOffset(createCommit(TOPIC, offset, ""))).isEqualTo(Errors.NONE);
  }

  public static OffsetFetchRequestData createFetch(boolean requireStable) {
    return new OffsetFetchRequestData()
        .setGroupId(GROUP)
        .setRequireStable(requireStable)
        .setTopics(
            List.of(new OffsetFetchRequestTopic().setName(TOPIC).setPartitionIndexes(List.of(0))));
  }

  public OffsetFetchResponsePartition fetchOffset(boolean requireStable) {
    return callCoordinator(createFetch(requireStable), 7, OffsetFetchResponseData::errorCode)
        .topics()
        .get(0)
        .partitions()
        .get(0);
  }

  public void fetchOffsetsAsMember(Member member) {
    var topic = new OffsetFetchRequestTopics().setName(TOPIC).setPartitionIndexes(List.of(0, 1));
    var group =
        new OffsetFetchRequestGroup()
            .setGroupId(GROUP)
            .setMemberId(member.memberId())
            .setMemberEpoch(member.generationId())
            .setTopics(List.of(topic));
    this.<OffsetFetchResponseData>callCoordinator(
        new OffsetFetchRequestData().setRequireStable(true).setGroups(List.of(group)),
        9,
        response -> response.groups().get(0).errorCode());
  }

  public long waitForStableOffset() {
    return repeatUntil(() -> fetchOffset(true), offset -> offset.errorCode() == 0)
        .committedOffset();
  }

  public KafkaTransaction openKafkaProducer(String transactionalId, int timeoutMillis) {
    InitProducerIdResponseData response =
        callCoordinator(
            new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(timeoutMillis),
            5,
            InitProducerIdResponseData::errorCode);
    assertThat(response.errorCode()).isZero();
    return new KafkaTransaction(transactionalId, response.producerId(), response.producerEpoch());
  }

  public static TxnOffsetCommitRequestData createCommit(
      KafkaTransaction transaction, Member member, long offset) {
    TxnOffsetCommitRequestPartition partition =
        new TxnOffsetCommitRequestPartition().setCommittedOffset(offset);
    return new TxnOffsetCommitRequestData()
        .setGroupId(GROUP)
        .setTransactionalId(transaction.transactionalId())
        .setProducerId(transaction.producerId())
        .setProducerEpoch(transaction.epoch())
        .setMemberId(member.memberId())
        .setGenerationIdOrMemberEpoch(member.generationId())
        .setTopics(
            List.of(
                new TxnOffsetCommitRequestTopic()
                    .setName(TOPIC)
                    .setPartitions(List.of(partition))));
  }

  public static short getTransactionalErrorCode(TxnOffsetCommitResponseData response) {
    return response.topics().get(0).partitions().get(0).errorCode();
  }

  public Errors sendOffset(KafkaTransaction transaction, Member member, long offset) {
    return Errors.forCode(
        getTransactionalErrorCode(
            callCoordinator(
                createCommit(transaction, member, offset),
                5,
                GroupFixture::getTransactionalErrorCode)));
  }

  /** Returns the producer's next transaction. */
  public KafkaTransaction endTransaction(KafkaTransaction transaction, boolean commit) {
    EndTxnResponseData response =
        callCoordinator(
            new EndTxnRequestData()
                .setTransactionalId(transaction.transactionalId())
                .setProducerId(transaction.producerId())
                .setProducerEpoch(transaction.epoch())
                .setCommitted(commit),
            5,
            EndTxnResponseData::errorCode);
    assertThat(response.errorCode()).isZero();
    return new KafkaTransaction(
        transaction.transactionalId(), response.producerId(), response.producerEpoch());
  }

  /** While set, no partition receives an outcome; inquiries are repeated afterwards. */
  public void withholdOutcomes(boolean isWithheld) {
    simulator
        .getNetwork()
        .setInterceptor(
            (source, target, message) ->
                isWithheld && message instanceof PushOutcome
                    ? SimulatedNetwork.Interceptor.DROP
                    : 0);
  }
}
