package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.protocol.message.GatewayMessage.Forward;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Only the link between a producer and its gateway fails, so no node reports a fault. */
class UnreachableGatewayTest {
  private String producerHost = "";
  private String gatewayHost = "";

  @Test
  void commitsSmallRecordsThroughAnotherGateway() {
    assertThat(commitAfterLinkFailure(/* recordBytes= */ 1_000)).isInstanceOf(Committed.class);
  }

  @Test
  void commitsLargeRecordsThroughAnotherGateway() {
    assertThat(commitAfterLinkFailure(/* recordBytes= */ 700_000)).isInstanceOf(Committed.class);
  }

  private Outcome commitAfterLinkFailure(int recordBytes) {
    Scenario scenario = Scenario.startCluster(3, 6, 1);
    OutcomeClients clients = new OutcomeClients(scenario);
    clients.waitFor(clients.admin.createTopicAsync("uploads", 3, Map.of()));
    var producer = clients.openProducer("checkout");
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (message instanceof Forward) {
            producerHost = source;
            gatewayHost = target;
          }
          return 0;
        });
    clients.waitFor(producer.commitRecordsAsync("first", createRecords(1)));
    scenario.runFor(ofSeconds(3));
    scenario.network.blockLink(producerHost, gatewayHost);
    scenario.network.blockLink(gatewayHost, producerHost);

    CompletableFuture<Outcome> outcome =
        producer.commitRecordsAsync("second", createRecords(recordBytes));
    scenario.waitUntil(ofSeconds(10), outcome::isDone);
    return outcome.join();
  }

  private static List<ProducerRecord<String, String>> createRecords(int recordBytes) {
    return Collections.nCopies(3, new ProducerRecord<>("uploads", "x".repeat(recordBytes)));
  }
}
