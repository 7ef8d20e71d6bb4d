package io.verdict.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ThrottledProducerIT {
  private static final String TOPIC = "events";
  private static final String CLIENT_ID = "bulk";

  /** It would otherwise take the memory for requests from the clients without a quota. */
  @Test
  void largeRequestWaitsForItsQuotaInTheSocket() throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(1, 3);
        Admin admin = Admin.create(cluster.createClientProperties())) {
      StockClients clients = new StockClients(cluster);
      clients.createTopic(TOPIC, 1);
      setQuota(admin, 1.0);
      try (KafkaProducer<String, String> first = openProducer(clients);
          KafkaProducer<String, String> second = openProducer(clients)) {
        sendRecord(first, 1_000).get(60, SECONDS);

        // The first producer obeys its throttle time, and the second has been told none.
        Future<RecordMetadata> waiting = sendRecord(second, 1_000_000);
        SECONDS.sleep(3);

        assertThat(getMetric(second, "outgoing-byte-total")).isLessThan(1_000_000);
        assertThat(waiting).isNotDone();
        setQuota(admin, null);
        assertThat(waiting.get(60, SECONDS).offset()).isEqualTo(1);
      }
    }
  }

  private static KafkaProducer<String, String> openProducer(StockClients clients) {
    return clients.openProducer(Map.of("client.id", CLIENT_ID, "send.buffer.bytes", 16_384));
  }

  private static Future<RecordMetadata> sendRecord(
      KafkaProducer<String, String> producer, int sizeBytes) {
    return producer.send(new ProducerRecord<>(TOPIC, "a".repeat(sizeBytes)));
  }

  private static double getMetric(KafkaProducer<String, String> producer, String name) {
    return producer.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals(name))
        .mapToDouble(metric -> (double) metric.metricValue())
        .max()
        .orElseThrow();
  }

  /** A null rate removes the quota. */
  private static void setQuota(Admin admin, @Nullable Double bytesPerSecond) throws Exception {
    var alteration =
        new ClientQuotaAlteration(
            new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, CLIENT_ID)),
            List.of(new ClientQuotaAlteration.Op("producer_byte_rate", bytesPerSecond)));
    admin.alterClientQuotas(List.of(alteration)).all().get();
  }
}
