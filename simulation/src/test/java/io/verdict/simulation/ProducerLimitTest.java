package io.verdict.simulation;

import static io.verdict.simulation.BlockingKafkaClient.createFirstProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.node.ComponentConfigs;
import java.time.Duration;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class ProducerLimitTest {
  private static final int MAX_OPEN_PRODUCERS = 50;

  private final Scenario scenario = new Scenario(createPlan());
  private final BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);

  @Test
  void singleUseIdsEvictEachOtherButNoOpenTransactionOrRunningProducer() {
    scenario.waitUntilReplicated();
    SimulatedProducer running = scenario.openProducer();
    InitProducerIdResponseData precommitted = client.initializeProducer("precommitted");
    TopicPartition partition = new TopicPartition(Topics.PERMANENT.get(0), 0);
    assertThat(
            client.callLeader(
                partition,
                createFirstProduce(
                    "precommitted",
                    precommitted,
                    partition,
                    new SimpleRecord(Topics.createValue(0, 0, 0)))))
        .isEqualTo(Errors.NONE);
    scenario.runFor(Duration.ofSeconds(61));

    for (int number = 0; number < 4 * MAX_OPEN_PRODUCERS; number++) {
      client.initializeProducer("single-use-" + number);
    }

    assertThat(client.endTransaction("precommitted", precommitted, /* isCommit= */ true))
        .isEqualTo(Errors.NONE);
    scenario.commitTransaction(running);
    scenario.commitTransaction(scenario.openProducer());
  }

  private static ClusterPlan createPlan() {
    ClusterPlan plan = ClusterPlan.createDefault(3, 3, 1);
    ComponentConfigs defaults = plan.components();
    CoordinatorConfig coordinator = defaults.coordinator();
    CoordinatorConfig limited =
        new CoordinatorConfig(
            coordinator.keyRetention(),
            coordinator.resolveWindow(),
            coordinator.producerIdleTimeout(),
            MAX_OPEN_PRODUCERS,
            coordinator.maxPendingRequests(),
            coordinator.logRetentionBytes());
    return plan.withComponents(defaults.withCoordinator(limited));
  }
}
