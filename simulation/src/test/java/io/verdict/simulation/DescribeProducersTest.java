package io.verdict.simulation;

import static io.verdict.simulation.BlockingKafkaClient.createFirstProduce;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.DescribeProducersResponse;
import org.junit.jupiter.api.Test;

class DescribeProducersTest {
  private static final int PRODUCER_COUNT = 110;

  @Test
  void listsEveryOpenStockTransaction() {
    Scenario scenario = Scenario.startCluster(1, 3, 1);
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    TopicPartition partition = new TopicPartition(Topics.PERMANENT.get(0), 0);
    for (int number = 0; number < PRODUCER_COUNT; number++) {
      String id = "subtask-" + number;
      InitProducerIdResponseData producer = client.initializeProducer(id);
      assertThat(
              client.callLeader(
                  partition,
                  createFirstProduce(id, producer, partition, new SimpleRecord(new byte[1]))))
          .isEqualTo(Errors.NONE);
    }

    var topic =
        new DescribeProducersRequestData.TopicRequest()
            .setName(partition.topic())
            .setPartitionIndexes(List.of(0));
    CompletableFuture<DescribeProducersResponse> result = new CompletableFuture<>();
    client.connections.sendToLeader(
        partition,
        new DescribeProducersRequestData()
            .setTopics(new DescribeProducersRequestData.TopicRequestCollection(List.of(topic))),
        (error, response) -> result.complete((DescribeProducersResponse) response));
    scenario.waitUntil(Duration.ofSeconds(5), result::isDone);

    assertThat(result.join().data().topics().get(0).partitions().get(0).activeProducers().size())
        .isEqualTo(PRODUCER_COUNT);
  }
}
