package io.verdict.client.internal.admin;

import io.verdict.client.internal.admin.AdminSession.Call;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.AuditMessage.CommitEntry;
import io.verdict.protocol.message.AuditMessage.FindRecords;
import io.verdict.protocol.message.AuditMessage.FoundBatch;
import io.verdict.protocol.message.AuditMessage.FoundRecords;
import io.verdict.protocol.message.AuditMessage.ReadCommit;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.TransactionHandle;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The requests that explain a commit. Confined to the event loop. */
public record CommitCalls(AdminSession session) {
  /** A commit's entry in the state log. */
  public record Entry(
      Instant commitTime, List<Participant> participants, int hiddenPartitionCount) {}

  /** {@code offset} is that of one of its batches when it was written, or negative. */
  public record Participant(String topic, int partition, int groupId, long offset) {
    @Override
    public String toString() {
      return topic + "-" + partition;
    }
  }

  /** A transaction's batches in one partition; they have records only if {@code isReadable}. */
  public record Batches(List<FoundBatch> batches, boolean isReadable, boolean hasMoreBatches) {}

  /** Completes with null if the log has no such entry with a time. */
  public void readEntry(Call<Entry> call, TransactionHandle handle, long logIndex) {
    call.runWithCurrentMetadata(
        () -> {
          if (logIndex == 0 || session.cluster.getMetadata().getClusterVersion() < Versions.V4) {
            call.complete(null);
            return;
          }
          long requestId = session.createRequestId();
          call.sendRequest(
              requestId,
              GroupIds.getShardGroupId(handle.transactionId().shard()),
              NodeIdentity.NO_NODE,
              new ReadCommit(requestId, handle.transactionId(), logIndex),
              response -> {
                CommitEntry entry = (CommitEntry) response;
                call.complete(entry.wallClockMillis() == 0 ? null : convertEntry(entry));
              });
        });
  }

  public void findBatches(
      Call<Batches> call,
      TransactionHandle handle,
      Participant participant,
      Instant commitTime,
      boolean includesRecords) {
    long requestId = session.createRequestId();
    call.sendRequest(
        requestId,
        participant.groupId(),
        NodeIdentity.NO_NODE,
        new FindRecords(
            requestId,
            participant.groupId(),
            handle.transactionId(),
            participant.offset(),
            commitTime.toEpochMilli(),
            includesRecords),
        response -> {
          FoundRecords found = (FoundRecords) response;
          call.complete(new Batches(found.batches(), found.isReadable(), found.hasMoreBatches()));
        });
  }

  private Entry convertEntry(CommitEntry entry) {
    ClusterMetadata metadata = session.cluster.getMetadata();
    List<Participant> participants = new ArrayList<>();
    for (int index = 0; index < entry.groupIds().length; index++) {
      PartitionMetadata partition = metadata.getPartition(entry.groupIds()[index]);
      TopicMetadata topic = partition == null ? null : metadata.getTopic(partition.topicId());
      if (partition != null && topic != null) {
        participants.add(
            new Participant(
                topic.name(),
                partition.partitionIndex(),
                partition.groupId(),
                entry.offsets()[index]));
      }
    }
    participants.sort(
        Comparator.comparing(Participant::topic).thenComparingInt(Participant::partition));
    return new Entry(
        Instant.ofEpochMilli(entry.wallClockMillis()),
        participants,
        entry.groupIds().length - participants.size());
  }
}
