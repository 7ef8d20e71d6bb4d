package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.AdminRequest;
import io.verdict.protocol.message.ControllerMessage.AdminResponse;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.ControllerMessage.OrderedAdminRequest;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducer;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.AdminOperation.ConfigureTopic;
import io.verdict.protocol.metadata.AdminOperation.CreateAcls;
import io.verdict.protocol.metadata.AdminOperation.DeleteAcls;
import io.verdict.protocol.metadata.AdminOperation.DeleteTopic;
import io.verdict.protocol.metadata.AdminOperation.DeleteUser;
import io.verdict.protocol.metadata.AdminOperation.DrainBroker;
import io.verdict.protocol.metadata.AdminOperation.GrowTopic;
import io.verdict.protocol.metadata.AdminOperation.ReassignPartition;
import io.verdict.protocol.metadata.AdminOperation.Rebalance;
import io.verdict.protocol.metadata.AdminOperation.SetUser;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.protocol.security.ScramUser;
import io.verdict.protocol.security.ScramVerifier;
import io.verdict.protocol.transaction.Shards;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test abandons a request, does later work, and then lets the request arrive. */
class DelayedRequestTest {
  private static final Duration DELAY = Duration.ofSeconds(15);
  private static final String TOPIC = Topics.TEMPORARY;
  private static final String GROUP_ID = "group";

  private final Scenario scenario = Scenario.startCluster(3, 4, 1);
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedNode broker = cluster.brokers.get(0);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void delayedDeletionKeepsTheRecreatedTopic(boolean isJava) {
    checkDelayedDeletion(new BlockingKafkaClient(scenario, isJava));
  }

  @Test
  void delayedDeletionWithALateCloseKeepsTheRecreatedTopic() {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ false);
    client.connections.delaysClose = true;
    checkDelayedDeletion(client);
  }

  @Test
  void longIdleClientDeletesANewTopicWithItsSecondRequest() {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ false);
    client.callNode(broker, new MetadataRequestData());
    recreateTopic();

    for (Errors expected : List.of(Errors.NOT_CONTROLLER, Errors.NONE)) {
      scenario.runFor(Duration.ofSeconds(5));
      assertThat(client.callNode(broker, KafkaRequests.createTopicDeletion(TOPIC)))
          .isEqualTo(expected);
    }
  }

  @Test
  void pipelinedDeletionKeepsTheRecreatedTopic() {
    recreateTopic();
    deliverPipelinedRequest(broker, KafkaRequests.createTopicDeletion(TOPIC), this::recreateTopic);

    assertThat(cluster.getMetadata().getTopic(TOPIC)).isNotNull();
  }

  @Test
  void pipelinedCommitKeepsALaterOffset() {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    callGroup(client, KafkaRequests.createOffsetCommit(GROUP_ID, 1));
    deliverPipelinedRequest(
        findGroupCoordinator(),
        KafkaRequests.createOffsetCommit(GROUP_ID, 2),
        () -> callGroup(client, KafkaRequests.createOffsetCommit(GROUP_ID, 3)));

    assertThat(fetchOffset(client)).isEqualTo(3);
  }

  /** After {@code laterWork}, one request arrives and is answered, and then the last one. */
  private void deliverPipelinedRequest(SimulatedNode node, ApiMessage last, Runnable laterWork) {
    var connection =
        new KafkaClientConnection(
            new KafkaProtocolClient(scenario.context, cluster, "pipelining", /* isJava= */ false),
            node.config.listener());
    scenario.runFor(Duration.ofSeconds(1));
    laterWork.run();
    scenario.runFor(DELAY);
    connection.sendRequest(new MetadataRequestData(), response -> {});
    connection.sendRequest(last, response -> {});
    scenario.runFor(Duration.ofMillis(200));
    connection.close();
    scenario.runFor(DELAY);
  }

  @Test
  void aclDeletionThroughALaggingBrokerFindsTheLatestAcl() {
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof MetadataUpdate && target.equals(broker.getHost())
                ? Duration.ofMillis(400).toNanos()
                : 0);
    performOperations(
        new CreateAcls(
            List.of(new Acl("User:a", Operation.READ, ResourceType.TOPIC, TOPIC, false, false))));
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    var request =
        new DeleteAclsRequestData()
            .setFilters(List.of(DeleteAclsRequest.deleteAclsFilter(AclBindingFilter.ANY)));

    if (client.callNode(broker, request) != Errors.NONE) {
      assertThat(client.callNode(broker, request)).as("the retry").isEqualTo(Errors.NONE);
    }
    assertThat(cluster.getMetadata().getAccess().getAcls()).isEmpty();
  }

  private void checkDelayedDeletion(BlockingKafkaClient client) {
    client.delayNextRequest(ApiKeys.DELETE_TOPICS, DELAY);
    assertThat(client.callNode(broker, KafkaRequests.createTopicDeletion(TOPIC)))
        .isEqualTo(Errors.NETWORK_EXCEPTION);
    recreateTopic();
    scenario.runFor(DELAY);

    assertThat(cluster.getMetadata().getTopic(TOPIC)).isNotNull();
  }

  @Test
  void pausedBrokerRefusesTheDeletionOfAClientThatStaysConnected() {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ false);
    client.callNode(broker, new MetadataRequestData());
    client.connections.requestTimeout = Duration.ofMinutes(1);
    broker.getProcess().pause();
    List<Errors> errors = new ArrayList<>();
    client.connections.sendToNode(
        broker.getNodeId(),
        KafkaRequests.createTopicDeletion(TOPIC),
        (error, response) -> errors.add(error));
    scenario.runFor(Duration.ofSeconds(5));
    recreateTopic();
    broker.getProcess().resume();
    scenario.runFor(DELAY);

    assertThat(errors).containsExactly(Errors.NOT_CONTROLLER);
    assertThat(cluster.getMetadata().getTopic(TOPIC)).isNotNull();
  }

  @Test
  void idleClientThatNeverRetriesDeletesANewTopic() {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ false);
    client.callNode(broker, new MetadataRequestData());
    recreateTopic();
    scenario.runFor(Duration.ofMillis(100));

    assertThat(client.callNode(broker, KafkaRequests.createTopicDeletion(TOPIC)))
        .isEqualTo(Errors.NONE);
  }

  @Test
  void refusedRequestHasNoPartialEffectAndSucceedsWhenRepeated() {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    client.callNode(broker, KafkaRequests.createTopicCreation("other"));
    recreateTopic();
    scenario.runFor(Duration.ofMillis(100));
    ApiMessage request =
        KafkaRequests.createTopicDeletion(TOPIC).setTopicNames(List.of("other", TOPIC));

    assertThat(client.callNode(broker, request)).isEqualTo(Errors.NETWORK_EXCEPTION);
    assertThat(client.callNode(broker, request)).isEqualTo(Errors.NONE);
  }

  @Test
  void everyKindOfOperationYieldsToALaterOne() {
    List<Acl> acls =
        List.of(new Acl("User:a", Operation.READ, ResourceType.TOPIC, TOPIC, false, false));
    ScramUser user = new ScramUser("a", "SCRAM-SHA-256");
    SetUser setUser =
        new SetUser(ScramVerifier.fromSaltedPassword(user, new byte[16], new byte[32], 4_096));
    AdminOperation creation = Topics.createOperation("new", 1);
    AdminOperation configuration =
        new ConfigureTopic(TOPIC, Map.of("retention.ms", "1000"), List.of());

    assertConflict(creation, creation, new DeleteTopic("new"));
    assertConflict(
        new GrowTopic(TOPIC, 2), new DeleteTopic(TOPIC), Topics.createOperation(TOPIC, 1));
    assertConflict(configuration, new ConfigureTopic(TOPIC, Map.of(), List.of("retention.ms")));
    assertConflict(
        new ReassignPartition(TOPIC, 0, new int[] {3, 4, 5}),
        new ReassignPartition(TOPIC, 0, new int[] {4, 5, 6}));
    assertConflict(new DrainBroker(3, true), new DrainBroker(3, false));
    assertConflict(new Rebalance(true), new Rebalance(false));
    assertConflict(new CreateAcls(acls), new CreateAcls(acls), new DeleteAcls(acls));
    assertConflict(new DeleteAcls(acls), new CreateAcls(acls));
    assertConflict(setUser, setUser, new DeleteUser(user));
    assertConflict(new DeleteUser(user), setUser);
    assertThat(sendLate(cluster.getMetadata().getVersion(), configuration, creation))
        .isEqualTo(ErrorCode.NONE);
  }

  @Test
  void newMetadataLeaderRefusesARequestOlderThanTheLastOperation() {
    long version = cluster.getMetadata().getVersion();
    recreateTopic();
    scenario.deposeLeaders();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(sendLate(version, new DeleteTopic(TOPIC))).isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void delayedInitProducerIdDoesNotFenceItsRetry() {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    client.delayNextRequest(ApiKeys.INIT_PRODUCER_ID, DELAY);
    InitProducerIdResponseData producer = client.initializeProducer("id");
    scenario.runFor(DELAY);

    assertThat(client.endTransaction("id", producer, /* isCommit= */ false)).isEqualTo(Errors.NONE);
    client.initializeProducer("id");
    producer.setProducerEpoch((short) (producer.producerEpoch() + 1));
    assertThat(client.endTransaction("id", producer, /* isCommit= */ false))
        .isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  void delayedOpenOfADeadInstanceDoesNotFenceItsReplacement() {
    SimulatedProducer producer =
        new SimulatedProducer(scenario.context, cluster.createClientConfig(), 1_000, 1_000, 10_000);
    scenario.waitUntil(DELAY, producer::isOpen);
    int shard = Shards.getHomeShard("instance-1000", cluster.plan.shardCount());
    callLeader(
        GroupIds.getShardGroupId(shard),
        new OpenProducer(1, shard, "instance-1000", OpenProducer.UNUSED_ID, -1));
    scenario.runFor(Duration.ofSeconds(1));

    scenario.commitTransaction(producer);
  }

  @ParameterizedTest
  @CsvSource({
    "OFFSET_COMMIT,true",
    "OFFSET_COMMIT,false",
    "DELETE_GROUPS,true",
    "DELETE_GROUPS,false"
  })
  void delayedRequestKeepsALaterOffset(ApiKeys apiKey, boolean isJava) {
    checkDelayedGroupRequest(apiKey, new BlockingKafkaClient(scenario, isJava));
  }

  /** Only the Java client repeats a refused deletion, and so proves that its caller waits. */
  @ParameterizedTest
  @CsvSource({"true, 3", "false, -1"})
  void delayedGroupDeletionWithALateCloseKeepsALaterOffsetOnlyForTheJavaClient(
      boolean isJava, long expectedOffset) {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, isJava);
    client.connections.delaysClose = true;
    callGroup(client, KafkaRequests.createOffsetCommit(GROUP_ID, 1));
    client.delayNextRequest(ApiKeys.DELETE_GROUPS, DELAY);
    client.callNode(
        findGroupCoordinator(), new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP_ID)));
    callGroup(client, KafkaRequests.createOffsetCommit(GROUP_ID, 3));
    scenario.runFor(DELAY);

    assertThat(fetchOffset(client)).isEqualTo(expectedOffset);
  }

  private void checkDelayedGroupRequest(ApiKeys apiKey, BlockingKafkaClient client) {
    callGroup(client, KafkaRequests.createOffsetCommit(GROUP_ID, 1));
    client.delayNextRequest(apiKey, DELAY);
    client.callNode(
        findGroupCoordinator(),
        apiKey == ApiKeys.OFFSET_COMMIT
            ? KafkaRequests.createOffsetCommit(GROUP_ID, 2)
            : new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP_ID)));
    callGroup(client, KafkaRequests.createOffsetCommit(GROUP_ID, 3));
    scenario.runFor(DELAY);

    assertThat(fetchOffset(client)).isEqualTo(3);
  }

  private SimulatedNode findGroupCoordinator() {
    return requireNonNull(
        cluster.findLeader(OffsetsTopic.findPartition(cluster.getMetadata(), GROUP_ID)));
  }

  private static long fetchOffset(BlockingKafkaClient client) {
    return KafkaRequests.getCommittedOffset(
        callGroup(client, KafkaRequests.createOffsetFetch(GROUP_ID)));
  }

  @Test
  void delayedJoinDoesNotFenceAStaticMember() {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    client.connections.requestTimeout = Duration.ofSeconds(5);
    callGroup(client, KafkaRequests.createOffsetFetch(GROUP_ID));
    client.delayNextRequest(ApiKeys.JOIN_GROUP, DELAY);
    AbstractResponse joined = callGroup(client, createStaticJoin());
    scenario.runFor(DELAY);

    sendStaticHeartbeat(client, joined);
  }

  @Test
  void pipelinedJoinDoesNotFenceAStaticMember() {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    client.connections.requestTimeout = Duration.ofSeconds(5);
    callGroup(client, KafkaRequests.createOffsetFetch(GROUP_ID));
    List<AbstractResponse> responses = new ArrayList<>();
    deliverPipelinedRequest(
        findGroupCoordinator(),
        createStaticJoin(),
        () -> responses.add(callGroup(client, createStaticJoin())));

    sendStaticHeartbeat(client, responses.get(0));
  }

  private static JoinGroupRequestData createStaticJoin() {
    JoinGroupRequestData join =
        new JoinGroupRequestData()
            .setGroupId(GROUP_ID)
            .setGroupInstanceId("instance")
            .setProtocolType("test")
            .setSessionTimeoutMs(60_000)
            .setRebalanceTimeoutMs(60_000);
    join.protocols().add(new JoinGroupRequestProtocol().setName("test"));
    return join;
  }

  private static void sendStaticHeartbeat(BlockingKafkaClient client, AbstractResponse joined) {
    JoinGroupResponseData member = ((JoinGroupResponse) joined).data();
    callGroup(
        client,
        new HeartbeatRequestData()
            .setGroupId(GROUP_ID)
            .setGroupInstanceId("instance")
            .setMemberId(member.memberId())
            .setGenerationId(member.generationId()));
  }

  private static AbstractResponse callGroup(BlockingKafkaClient client, ApiMessage request) {
    AbstractResponse response = client.callCoordinator(CoordinatorType.GROUP, GROUP_ID, request);
    assertThat(KafkaRequests.getError(response)).isEqualTo(Errors.NONE);
    return response;
  }

  private void assertConflict(AdminOperation delayed, AdminOperation... later) {
    assertThat(sendLate(cluster.getMetadata().getVersion(), delayed, later))
        .as("%s", delayed)
        .isEqualTo(ErrorCode.CONFLICT);
  }

  private ErrorCode sendLate(long baseVersion, AdminOperation delayed, AdminOperation... later) {
    performOperations(later);
    AdminRequest request = new AdminRequest(new UUID(0, baseVersion), delayed, false, 5_000);
    return ((AdminResponse)
            callLeader(
                GroupIds.METADATA,
                new OrderedAdminRequest(request, new RequestOrder(baseVersion, 1, 0))))
        .error();
  }

  private Message callLeader(int groupId, Message request) {
    CompletableFuture<Message> response = new CompletableFuture<>();
    scenario
        .context
        .simulator
        .startProcess("sender", 1)
        .getLoops()
        .get(0)
        .connect(
            requireNonNull(cluster.findLeader(groupId)).config.listener(),
            groupId,
            (connection, message) -> response.complete(message))
        .send(request);
    scenario.waitUntil(DELAY, response::isDone);
    return response.join();
  }

  private void recreateTopic() {
    performOperations(new DeleteTopic(TOPIC), Topics.createOperation(TOPIC, 1));
  }

  private void performOperations(AdminOperation... operations) {
    for (AdminOperation operation : operations) {
      CompletableFuture<?> result =
          scenario.simulation.workload.resolvers.get(0).admin.performOperationAsync(operation);
      scenario.waitUntil(DELAY, result::isDone);
      assertThat(result).isCompleted();
    }
  }
}
