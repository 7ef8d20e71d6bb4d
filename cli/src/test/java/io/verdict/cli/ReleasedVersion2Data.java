package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes and checks what archives have from cluster version 2 on: a declared loss, a compacted
 * topic and a deferred transaction.
 */
record ReleasedVersion2Data(TestCluster cluster, Properties handles) {
  private static final String LOST_HANDLE = "lost";
  private static final String COMPACTED_END_OFFSET = "compacted.end.offset";
  private static final TopicPartition COMPACTED = new TopicPartition("compacted", 0);
  private static final TopicPartition DEFERRED = new TopicPartition("deferred", 0);

  void writeTopics() {
    try (VerdictAdmin admin = cluster.openAdmin();
        VerdictProducer<String, String> slowProducer = openProducer();
        VerdictProducer<String, String> producer = openProducer()) {
      admin.createTopic(DEFERRED.topic(), 1, Map.of("retention.ms", "-1"));
      admin.createTopic(
          COMPACTED.topic(),
          1,
          Map.of(
              "cleanup.policy", "compact", "segment.ms", "1000", "min.cleanable.dirty.ratio", "0"));
      commitRecord(producer, COMPACTED, "replaced", "old");
      commitRecord(producer, COMPACTED, "replaced", "new");
      commitRecord(producer, COMPACTED, "kept", "only");
      await()
          .atMost(StockClients.TIMEOUT)
          .until(
              () -> {
                long offset =
                    commitRecord(producer, COMPACTED, "padding", "").positions().get(0).offset();
                handles.setProperty(COMPACTED_END_OFFSET, Long.toString(offset + 1));
                return readCompactedRecords().get(0).offset() > 0;
              });

      Transaction slow = slowProducer.beginTransaction();
      slowProducer.sendRecord(slow, new ProducerRecord<>(DEFERRED.topic(), "slow"));
      slowProducer.flushTransaction(slow);
      commitRecord(producer, DEFERRED, null, "fast");
      assertThat(new StockClients(cluster).readPartition(DEFERRED, 2)).hasSize(1);
      assertThat(slowProducer.commitTransaction(slow)).isInstanceOf(Committed.class);
    }
    checkTopics();
  }

  /** Restores the cluster from a backup that lacks one commit. */
  void declareLoss() throws IOException {
    cluster.processes().killCluster();
    for (LocalNode node : cluster.processes().nodes()) {
      new LocalBackup(cluster).createPart(node);
    }
    cluster.processes().startCluster();
    try (VerdictProducer<String, String> producer = openProducer()) {
      handles.setProperty(
          LOST_HANDLE, commitRecord(producer, DEFERRED, null, "lost").handle().toString());
    }
    cluster.processes().killCluster();
    for (LocalNode node : cluster.processes().nodes()) {
      MoreFiles.deleteRecursively(node.getDataDirectory());
      new LocalBackup(cluster).restorePart(node);
    }
    MoreFiles.deleteRecursively(new LocalBackup(cluster).getDirectory());
    cluster.processes().startCluster();
    cluster.acknowledgeLoss();
  }

  void checkData() {
    if (handles.containsKey(LOST_HANDLE)) {
      checkTopics();
      assertThat(
              cluster.runClientCommand("txn", "resolve", handles.getProperty(LOST_HANDLE)).error())
          .contains("OUTCOME_LOST");
    }
  }

  private void checkTopics() {
    assertThat(new StockClients(cluster).readToOffset(DEFERRED, 3))
        .extracting(ConsumerRecord::offset, ConsumerRecord::value)
        .containsExactly(tuple(1L, "fast"), tuple(2L, "slow"));
    assertThat(readCompactedRecords())
        .extracting(ConsumerRecord::offset, ConsumerRecord::value)
        .startsWith(tuple(1L, "new"), tuple(2L, "only"));
  }

  private List<ConsumerRecord<String, String>> readCompactedRecords() {
    return new StockClients(cluster)
        .readToOffset(COMPACTED, Long.parseLong(handles.getProperty(COMPACTED_END_OFFSET)));
  }

  private static Committed commitRecord(
      VerdictProducer<String, String> producer,
      TopicPartition partition,
      @Nullable String key,
      String value) {
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, new ProducerRecord<>(partition.topic(), key, value));
    return (Committed) producer.commitTransaction(transaction);
  }

  private VerdictProducer<String, String> openProducer() {
    return VerdictProducer.open(
        cluster.createClientProperties(), new StringSerializer(), new StringSerializer());
  }
}
