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
 * @param hiddenPartitionCount its further partitions, whose topics this client may not describe or
 *     which have just been deleted
 */
public record OpenTransaction(
    TransactionHandle handle,
    Duration age,
    List<RecordPosition> firstRecords,
    int hiddenPartitionCount) {
  /** Merges the partition leaders' reports by transaction, oldest first. */
  public static List<OpenTransaction> mergeReports(
      List<BrokerMessage.OpenTransaction> reports, UUID clusterId, ClusterMetadata metadata) {
    reports.sort(Comparator.comparingLong(BrokerMessage.OpenTransaction::ageMillis).reversed());
    Map<TransactionId, List<BrokerMessage.OpenTransaction>> reportsById = new LinkedHashMap<>();
    for (BrokerMessage.OpenTransaction report : reports) {
      reportsById.computeIfAbsent(report.transactionId(), id -> new ArrayList<>()).add(report);
    }
    return reportsById.values().stream()
        .map(group -> describeTransaction(group, clusterId, metadata))
        .toList();
  }

  private static OpenTransaction describeTransaction(
      List<BrokerMessage.OpenTransaction> reports, UUID clusterId, ClusterMetadata metadata) {
    List<RecordPosition> firstRecords = new ArrayList<>();
    for (BrokerMessage.OpenTransaction report : reports) {
      PartitionMetadata partition = metadata.getPartition(report.groupId());
      TopicMetadata topic = partition == null ? null : metadata.getTopic(partition.topicId());
      if (partition != null && topic != null) {
        firstRecords.add(
            new RecordPosition(topic.name(), partition.partitionIndex(), report.firstOffset()));
      }
    }
    firstRecords.sort(
        Comparator.comparing(RecordPosition::topic).thenComparingInt(RecordPosition::partition));
    BrokerMessage.OpenTransaction oldest = reports.get(0);
    return new OpenTransaction(
        new TransactionHandle(clusterId, oldest.transactionId()),
        Duration.ofMillis(oldest.ageMillis()),
        firstRecords,
        reports.size() - firstRecords.size());
  }
}
