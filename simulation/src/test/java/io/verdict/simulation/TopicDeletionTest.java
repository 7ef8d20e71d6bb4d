package io.verdict.simulation;

import static io.verdict.simulation.BlockingKafkaClient.createFirstProduce;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.metadata.AdminOperation;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class TopicDeletionTest {
  @Test
  void abortsKafkaTransactionAlthoughItsShardChangesLeader() {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    InitProducerIdResponseData producer = client.initializeProducer("id");
    for (String topic : Topics.PERMANENT) {
      TopicPartition partition = new TopicPartition(topic, 0);
      assertThat(
              client.callLeader(
                  partition,
                  createFirstProduce(
                      "id", producer, partition, new SimpleRecord(Topics.createValue(0, 0, 0)))))
          .isEqualTo(Errors.NONE);
    }

    scenario
        .simulation
        .workload
        .resolvers
        .get(0)
        .performOperation(new AdminOperation.DeleteTopic(Topics.PERMANENT.get(1)), ErrorCode.NONE);
    scenario.runFor(ofSeconds(1));
    scenario.deposeLeaders();
    scenario.runFor(ofSeconds(2));

    assertThat(client.endTransaction("id", producer, /* isCommit= */ true))
        .isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }
}
