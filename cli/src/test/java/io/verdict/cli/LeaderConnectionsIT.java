package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import io.verdict.cli.TestCluster.CommandResult;
import io.verdict.client.Committed;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.metadata.AdminOperation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** The optional connections of busy producers leave room for other clients. */
class LeaderConnectionsIT {
  private static final String TOPIC = "orders";
  private static final int BROKER_COUNT = 3;
  private static final int MAX_CONNECTIONS = 100;

  /** Each broker gets about 50 gateway connections, and could get 75 direct ones. */
  private static final int PRODUCER_COUNT = 75;

  /** A transaction that writes to all of them makes its producer connect to the leaders. */
  private static final int PARTITION_COUNT = 60;

  @Test
  void consumerConnectsBesideMoreBusyProducersThanTheLimitAllowsDirectly() throws IOException {
    Map<String, String> settings =
        Map.of("event.loop.count", "1", "max.connections", String.valueOf(MAX_CONNECTIONS));
    try (TestCluster cluster = TestCluster.startCluster(1, BROKER_COUNT, settings);
        Closer resources = Closer.create()) {
      try (VerdictAdmin admin = cluster.openAdmin()) {
        admin.performOperation(new AdminOperation.CreateTopic(TOPIC, PARTITION_COUNT, 3, Map.of()));
      }
      List<VerdictProducer<String, String>> producers = new ArrayList<>();
      for (int index = 0; index < PRODUCER_COUNT; index++) {
        VerdictProducer<String, String> producer =
            VerdictProducer.open(
                cluster.createClientProperties(), new StringSerializer(), new StringSerializer());
        resources.register(producer::close);
        producers.add(producer);
      }
      // The newest producers have the most recent status of their gateways.
      for (VerdictProducer<String, String> producer : Lists.reverse(producers)) {
        commitToAllPartitions(producer, "producer-" + producers.indexOf(producer));
      }

      CommandResult result =
          cluster.runClientCommand("consume", TOPIC, "--from-beginning", "--exit-at-end");

      assertThat(result.output().lines().count())
          .as(result.error())
          .isEqualTo(PRODUCER_COUNT * PARTITION_COUNT);
    }
  }

  private static void commitToAllPartitions(VerdictProducer<String, String> producer, String key) {
    List<ProducerRecord<String, String>> records =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(partition -> new ProducerRecord<>(TOPIC, partition, "key", "value"))
            .toList();
    assertThat(producer.commitRecords(key, records)).isInstanceOf(Committed.class);
  }
}
