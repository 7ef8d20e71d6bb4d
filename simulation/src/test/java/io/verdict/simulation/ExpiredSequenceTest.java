package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage.WriteResponse;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.protocol.message.GatewayMessage.LeaderResponse;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.testkit.simulator.SimulatedNetwork.Interceptor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A native producer's writes reach a partition after it has dropped that producer's sequences. */
class ExpiredSequenceTest {
  private final Scenario scenario = startCluster();
  private final OutcomeClients clients = new OutcomeClients(scenario);
  private final VerdictProducer<String, String> producer = clients.openProducer(null);
  private boolean dropsRequests;
  private boolean dropsResponses;
  private boolean hasExpiredWrite;

  @BeforeEach
  void createTopic() {
    clients.createTopic();
    scenario.simulation.setInterceptor((source, target, message) -> interceptMessage(message));
  }

  @Test
  void lostWritesCommitInOrder() {
    VerdictProducer<String, String> otherProducer = clients.openProducer(null);
    dropsRequests = true;
    CompletableFuture<Outcome> delayed = startCommit(producer, "delayed");
    scenario.runFor(ofMillis(100));
    dropsRequests = false;
    assertThat(clients.waitFor(startCommit(otherProducer, "other"))).isInstanceOf(Committed.class);
    dropsRequests = true;
    scenario.runFor(ofSeconds(4));
    CompletableFuture<Outcome> fresh = startCommit(producer, "fresh");
    scenario.runFor(ofMillis(10));
    dropsRequests = false;

    assertCommitted(delayed, fresh);
    assertThat(readValues()).containsExactly("other", "delayed", "fresh");
  }

  @Test
  void writeOfAnUnansweredCommitIsStoredOnce() {
    dropsResponses = true;
    CompletableFuture<Outcome> unanswered = startCommit(producer, "unanswered");
    scenario.runFor(ofMillis(100));
    dropsRequests = true;
    scenario.runFor(ofSeconds(4));
    CompletableFuture<Outcome> fresh = startCommit(producer, "fresh");
    scenario.runFor(ofMillis(10));
    dropsRequests = false;
    dropsResponses = false;

    assertCommitted(unanswered, fresh);
    assertThat(readValues()).containsExactly("unanswered", "fresh");
  }

  private long interceptMessage(Message message) {
    if (message instanceof LeaderResponse response) {
      hasExpiredWrite |=
          MessageCodec.INSTANCE.decode(response.message()) instanceof WriteResponse write
              && write.error() == ErrorCode.SEQUENCE_EXPIRED;
      return dropsResponses ? Interceptor.DROP : 0;
    }
    return dropsRequests && message instanceof Forward ? Interceptor.DROP : 0;
  }

  private void assertCommitted(CompletableFuture<Outcome> first, CompletableFuture<Outcome> next) {
    assertThat(List.of(clients.waitFor(first), clients.waitFor(next)))
        .hasOnlyElementsOfType(Committed.class);
    assertThat(hasExpiredWrite).isTrue();
  }

  private List<String> readValues() {
    scenario.runFor(ofSeconds(2));
    return clients.readValues(scenario.cluster.getMetadata().getTopic("outcomes").groupIds()[0]);
  }

  private static CompletableFuture<Outcome> startCommit(
      VerdictProducer<String, String> owner, String value) {
    Transaction transaction = owner.beginTransaction();
    owner.sendRecord(transaction, new ProducerRecord<>("outcomes", value));
    return owner.commitTransactionAsync(transaction);
  }

  private static Scenario startCluster() {
    MemoryConfig memory = MemoryConfig.DEFAULT.withLimit(MemoryUse.SEQUENCES, 1);
    ClusterPlan plan = ClusterPlan.createDefault(3, 3, 1);
    return Scenario.startCluster(plan.withComponents(plan.components().withMemory(memory)));
  }
}
