package io.verdict.simulation;

import static io.verdict.simulation.BlockingKafkaClient.createFirstProduce;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.testkit.simulator.SimulatedNetwork;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class OrphanedTransactionTest {
  private static final String TRANSACTIONAL_ID = "checkpoint";

  private final Scenario scenario = Scenario.startCluster(ClusterPlan.createDefault(3, 3, 1));
  private final BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
  private final InitProducerIdResponseData producer = client.initializeProducer(TRANSACTIONAL_ID);

  /** The transaction's timeout is 10 minutes. */
  @Test
  void timesOutAcrossElections() {
    assertThat(sendBatch(Topics.PERMANENT.get(0))).isEqualTo(Errors.NONE);
    scenario.performOperation(new AdminOperation.DeleteTopic(Topics.PERMANENT.get(0)));

    for (SimulatedNode controller : scenario.cluster.controllers) {
      scenario.runFor(ofSeconds(195));
      scenario.simulation.setInterceptor(
          (source, target, message) ->
              source.equals(controller.getHost()) && message instanceof RaftMessage
                  ? SimulatedNetwork.Interceptor.DROP
                  : 0);
      scenario.runFor(ofSeconds(3));
      scenario.simulation.setInterceptor((source, target, message) -> 0);
    }
    scenario.runFor(ofSeconds(20));

    assertThat(sendBatch(Topics.PERMANENT.get(1))).isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }

  private Errors sendBatch(String topic) {
    TopicPartition partition = new TopicPartition(topic, 0);
    return client.callLeader(
        partition,
        createFirstProduce(
            TRANSACTIONAL_ID, producer, partition, new SimpleRecord(Topics.createValue(0, 0, 0))));
  }
}
