package io.verdict.client;

import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A transaction with written records and no outcome.
 *
 * @param age the time since its oldest write, as its partition leaders know it
 * @param firstRecords its first record in each partition; consumers cannot read past these. The
 *     offset is {@link RecordPosition#UNKNOWN_OFFSET} where it is deferred, and holds back nobody
 */
public record OpenTransaction(
    TransactionHandle handle, Duration age, List<RecordPosition> firstRecords) {
  /** Merges the partition leaders' reports by transaction, oldest first. */
  static List<OpenTransaction> mergeReports(
      List<BrokerMessage.OpenTransaction> reports, UUID clusterId, ClusterMetadata metadata) {
    reports.sort(Comparator.comparingLong(BrokerMessage.OpenTransaction::ageMillis).reversed());
    Map<TransactionId, OpenTransaction> transactions = new LinkedHashMap<>();
    for (BrokerMessage.OpenTransaction report : reports) {
      PartitionMetadata partition = metadata.getPartition(report.groupId());
      TopicMetadata topic = partition == null ? null : metadata.getTopic(partition.topicId());
      if (partition != null && topic != null) {
        transactions
            .computeIfAbsent(
                report.transactionId(),
                id ->
                    new OpenTransaction(
                        new TransactionHandle(clusterId, id),
                        Duration.ofMillis(report.ageMillis()),
                        new ArrayList<>()))
            .firstRecords()
            .add(
                new RecordPosition(topic.name(), partition.partitionIndex(), report.firstOffset()));
      }
    }
    for (OpenTransaction transaction : transactions.values()) {
      transaction.firstRecords.sort(
          Comparator.comparing(RecordPosition::topic).thenComparingInt(RecordPosition::partition));
    }
    return List.copyOf(transactions.values());
  }
}
