package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.protocol.message.GatewayMessage.Forward;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of gateway must not look like the loss of the producer, whenever it happens. */
class GatewayChangeTest {
  private String gatewayHost = "";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAFlushedTransactionOpen(boolean pauses) {
    List<Outcome> outcomes = new ArrayList<>();
    for (int ageMillis = 0; ageMillis < 1_500; ageMillis += 130) {
      Scenario scenario = Scenario.startCluster(3, 6, 1);
      scenario.simulation.setInterceptor(
          (source, target, message) -> {
            gatewayHost = message instanceof Forward ? target : gatewayHost;
            return 0;
          });
      var client = scenario.openProducer().getClient();
      scenario.runFor(ofSeconds(3));
      Transaction open = client.beginTransaction();
      client.sendRecord(open, createRecord("orders"));
      scenario.waitUntil(ofSeconds(1), client.flushTransactionAsync(open)::isDone);
      scenario.runFor(ofMillis(ageMillis));
      String host = gatewayHost;
      if (pauses) {
        scenario.cluster.nodes.stream()
            .filter(node -> node.getHost().equals(host))
            .forEach(node -> node.getProcess().pauseFor(ofMillis(400)));
      } else {
        scenario.network.setSendDelay(host, ofMillis(200));
      }
      for (int index = 0; index < 150; index++) {
        var unused = client.commitRecordsAsync("key-" + index, List.of(createRecord("audit")));
        scenario.runFor(ofMillis(20));
      }
      CompletableFuture<Outcome> outcome = client.commitTransactionAsync(open);
      scenario.waitUntil(ofSeconds(10), outcome::isDone);
      outcomes.add(outcome.join());
    }
    assertThat(outcomes.stream().filter(outcome -> !(outcome instanceof Committed))).isEmpty();
  }

  private static ProducerRecord<byte[], byte[]> createRecord(String topic) {
    return new ProducerRecord<>(topic, 0, null, Topics.createValue(0, 0, 0));
  }
}
