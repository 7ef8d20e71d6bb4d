package io.verdict.simulation;

import static io.verdict.simulation.BlockingKafkaClient.createFirstProduce;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Aborted;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.CoordinatorMessage.DeletionsMarked;
import io.verdict.protocol.message.CoordinatorMessage.MarkDeletions;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No commit succeeds once a client has seen the deletion of a topic that it wrote to. */
class DeletionBarrierTest {
  private static final String TRANSACTIONAL_ID = "checkout";
  private static final String OPERATOR_HOST = "operator";
  private static final TopicPartition PARTITION = new TopicPartition("outcomes", 0);
  private static final AdminOperation DELETION = new AdminOperation.DeleteTopic(PARTITION.topic());

  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final OutcomeClients clients = new OutcomeClients(scenario);
  private final BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
  private final VerdictAdmin operator =
      new Resolver(scenario.context, scenario.cluster, OPERATOR_HOST).admin;

  @BeforeEach
  void createTopic() {
    clients.createTopic();
  }

  @Test
  void kafkaCommitFailsAfterAListedDeletion() {
    InitProducerIdResponseData producer = beginKafkaTransaction();
    deleteTopicWithoutNodeUpdates();

    assertThat(commitKafkaTransaction(producer)).isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }

  @Test
  void nativeCommitFailsAfterAListedDeletionAndAnElection() {
    VerdictProducer<String, String> producer = clients.openProducer(null);
    Transaction transaction = clients.flushTransaction(producer);
    deleteTopicWithoutNodeUpdates();
    scenario.deposeLeaders();

    assertThat(clients.waitFor(producer.commitTransactionAsync(transaction)))
        .isInstanceOf(Aborted.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsSucceedAfterAnAbandonedDeletion(boolean restartsControllers) {
    dropMessages(message -> message instanceof DeletionsMarked);
    CompletableFuture<Void> deletion = operator.performOperationAsync(DELETION);
    scenario.waitUntil(ofSeconds(90), deletion::isCompletedExceptionally);
    if (restartsControllers) {
      scenario.cluster.controllers.forEach(SimulatedNode::killProcess);
      scenario.cluster.controllers.forEach(SimulatedNode::startProcess);
    }
    scenario.runFor(ofSeconds(5));

    assertThat(isTopicListed()).isTrue();
    assertThat(commitKafkaTransaction(beginKafkaTransaction())).isEqualTo(Errors.NONE);
    clients.commitNewKey(clients.openProducer(null), "order");
  }

  @Test
  void waitingDeletionDelaysOnlyTheCreationOfItsName() {
    dropMessages(message -> message instanceof DeletionsMarked);
    CompletableFuture<Void> deletion = operator.performOperationAsync(DELETION);
    CompletableFuture<Void> creation =
        operator.performOperationAsync(Topics.createOperation(PARTITION.topic(), 1));
    scenario.performOperation(Topics.createOperation("other", 1));
    dropMessages(message -> false);

    clients.waitFor(CompletableFuture.allOf(deletion, creation));
    assertThat(isTopicListed()).isTrue();
  }

  /** Returns when the operator's listing omits the topic. The shards hear of it 2 s late. */
  private void deleteTopicWithoutNodeUpdates() {
    long deliveryNanos = scenario.context.getNowNanos() + ofSeconds(2).toNanos();
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            (message instanceof MarkDeletions && scenario.context.getNowNanos() < deliveryNanos)
                    || (message instanceof MetadataUpdate && !target.equals(OPERATOR_HOST))
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    CompletableFuture<Void> deletion = operator.performOperationAsync(DELETION);
    while (isTopicListed()) {
      assertThat(deletion).isNotCompletedExceptionally();
      scenario.runFor(ofMillis(10));
    }
  }

  private void dropMessages(Predicate<Message> isDropped) {
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            isDropped.test(message) ? SimulatedNetwork.Interceptor.DROP : 0);
  }

  private boolean isTopicListed() {
    return clients.waitFor(operator.listTopicsAsync()).contains(PARTITION.topic());
  }

  private InitProducerIdResponseData beginKafkaTransaction() {
    InitProducerIdResponseData producer = client.initializeProducer(TRANSACTIONAL_ID);
    int groupId = scenario.cluster.getMetadata().getTopic(PARTITION.topic()).groupIds()[0];
    assertThat(
            client.callNode(
                scenario.cluster.findLeader(groupId),
                createFirstProduce(
                    TRANSACTIONAL_ID, producer, PARTITION, new SimpleRecord(new byte[1]))))
        .isEqualTo(Errors.NONE);
    return producer;
  }

  private Errors commitKafkaTransaction(InitProducerIdResponseData producer) {
    return client.endTransaction(TRANSACTIONAL_ID, producer, /* isCommit= */ true);
  }
}
