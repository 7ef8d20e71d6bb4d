package io.verdict.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import io.verdict.protocol.net.Address;
import io.verdict.server.kafka.transaction.KafkaProducerId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** The stock Java producer repeats a commit that timed out although it was logged. */
class RepeatedCommitIT {
  private static final String TRANSACTIONAL_ID = "checkout";
  private static final int TIMEOUT_SECONDS = 60;
  private static final TopicPartition PARTITION = new TopicPartition("orders", 0);
  private static final ProducerRecord<String, String> RECORD =
      new ProducerRecord<>(PARTITION.topic(), "order");

  @Test
  void repeatedCommitSucceeds() throws Exception {
    repeatCommit(/* sendsAfterTimeout= */ false);
  }

  /** An abortable error would tell the application that the transaction has not committed. */
  @Test
  void repeatedCommitIsFatalAfterARejectedSendAndTheLatestTransactionIsCommitted()
      throws Exception {
    repeatCommit(/* sendsAfterTimeout= */ true);
  }

  private static void repeatCommit(boolean sendsAfterTimeout) throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(1, 1);
        Admin admin = Admin.create(cluster.createClientProperties())) {
      admin.createTopics(List.of(new NewTopic(PARTITION.topic(), 1, (short) 1))).all().get();
      Map<String, Object> properties = cluster.createClientProperties();
      properties.put("transactional.id", TRANSACTIONAL_ID);
      properties.put("max.block.ms", 10_000);
      try (var producer =
          new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
        producer.initTransactions();
        producer.beginTransaction();
        CompletableFuture<Void> blockedSignal = new CompletableFuture<>();
        CompletableFuture<Void> resumeSignal = new CompletableFuture<>();
        try {
          // The callback blocks the producer's network thread, so the commit gets no response.
          var unused =
              producer.send(
                  RECORD,
                  (metadata, failure) -> {
                    blockedSignal.complete(null);
                    resumeSignal.join();
                  });
          blockedSignal.get(StockClients.TIMEOUT.toMillis(), MILLISECONDS);
          commitOnAnotherConnection(admin);
          assertThatThrownBy(producer::commitTransaction).isInstanceOf(TimeoutException.class);
          if (sendsAfterTimeout) {
            assertThatThrownBy(() -> producer.send(RECORD).get())
                .isInstanceOf(IllegalStateException.class);
          }
        } finally {
          resumeSignal.complete(null);
        }

        if (sendsAfterTimeout) {
          assertThatThrownBy(producer::commitTransaction)
              .isInstanceOf(KafkaException.class)
              .extracting(Throwables::getRootCause)
              .isInstanceOf(InvalidPidMappingException.class);
        } else {
          producer.commitTransaction();
        }
      }
      assertThat(
              cluster
                  .runClientCommand("txn", "latest", "--transactional-id", TRANSACTIONAL_ID)
                  .output())
          .contains("outcome: COMMITTED");
      assertThat(
              admin
                  .listOffsets(Map.of(PARTITION, OffsetSpec.latest()))
                  .partitionResult(PARTITION)
                  .get()
                  .offset())
          .isEqualTo(1);
    }
  }

  /** Has the effect of the producer's own EndTxn whose response is lost. */
  private static void commitOnAnotherConnection(Admin admin) throws Exception {
    ProducerState state =
        admin
            .describeProducers(List.of(PARTITION))
            .partitionResult(PARTITION)
            .get()
            .activeProducers()
            .get(0);
    Node broker = admin.describeCluster().nodes().get().iterator().next();
    EndTxnRequestData commit =
        new EndTxnRequestData()
            .setTransactionalId(TRANSACTIONAL_ID)
            .setProducerId(
                new KafkaProducerId(state.producerId(), state.producerEpoch(), TIMEOUT_SECONDS)
                    .encodeId())
            .setProducerEpoch((short) 0)
            .setCommitted(true);
    try (RawKafkaClient client = new RawKafkaClient(new Address(broker.host(), broker.port()))) {
      // The first attempt always gets a retriable error.
      client.exchangeRequest(commit, 5, EndTxnResponseData.class);
      assertThat(client.exchangeRequest(commit, 5, EndTxnResponseData.class).errorCode()).isZero();
    }
  }
}
