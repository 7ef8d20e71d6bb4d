package io.verdict.client.internal.admin;

import io.verdict.client.OpenTransaction;
import io.verdict.client.OpenTransactionListing;
import io.verdict.client.internal.admin.AdminSession.Call;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.BrokerMessage.ListCoverage;
import io.verdict.protocol.message.BrokerMessage.ListOpenTransactions;
import io.verdict.protocol.message.BrokerMessage.OpenTransactionList;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Asks the brokers for the open transactions, and finds the partitions that none answers for. */
record OpenTransactionCalls(AdminSession session, EventLoop loop) {
  /** Outlasts a failover, and the election of a new topic's leaders. */
  private static final long COVERAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  void requestListing(Call<?> call, Consumer<OpenTransactionListing> callback) {
    Map<Integer, OpenTransactionList> responsesByNodeId = new TreeMap<>();
    Set<Integer> pendingNodeIds = new HashSet<>();
    for (BrokerMetadata broker : session.cluster.getMetadata().getBrokers()) {
      if (broker.alive()) {
        long requestId = session.createRequestId();
        pendingNodeIds.add(broker.nodeId());
        call.sendRequest(
            requestId,
            GroupIds.METADATA,
            broker.nodeId(),
            new ListOpenTransactions(requestId),
            response -> {
              responsesByNodeId.put(broker.nodeId(), (OpenTransactionList) response);
              pendingNodeIds.remove(broker.nodeId());
            });
      }
    }
    call.runWhen(
        "the brokers",
        () -> pendingNodeIds.stream().noneMatch(this::isBrokerAlive),
        () -> completeOrRetry(call, createListing(responsesByNodeId), callback));
  }

  List<OpenTransaction> mergeReports(List<BrokerMessage.OpenTransaction> reports) {
    return OpenTransaction.mergeReports(
        reports, session.getDescription().clusterId(), session.cluster.getMetadata());
  }

  private void completeOrRetry(
      Call<?> call, OpenTransactionListing listing, Consumer<OpenTransactionListing> callback) {
    long nowNanos = loop.getMonotonicNanos();
    if (listing.unansweredPartitionCount() == 0
        || nowNanos - call.startNanos >= COVERAGE_TIMEOUT_NANOS) {
      callback.accept(listing);
    } else {
      call.runWhen(
          "the leaders of " + listing.unansweredPartitionCount() + " partitions",
          () -> loop.getMonotonicNanos() >= nowNanos + RETRY_DELAY_NANOS,
          () -> requestListing(call, callback));
    }
  }

  private OpenTransactionListing createListing(
      Map<Integer, OpenTransactionList> responsesByNodeId) {
    List<BrokerMessage.OpenTransaction> reports = new ArrayList<>();
    responsesByNodeId.values().forEach(response -> reports.addAll(response.transactions()));
    return new OpenTransactionListing(
        mergeReports(reports),
        countUnansweredPartitions(responsesByNodeId),
        responsesByNodeId.values().stream()
            .anyMatch(response -> response.transactions().size() >= OpenTransactionList.MAX_COUNT));
  }

  /** For a broker of an earlier release, only the metadata tells which partitions it serves. */
  private int countUnansweredPartitions(Map<Integer, OpenTransactionList> responsesByNodeId) {
    Set<Integer> answeredGroupIds = new HashSet<>();
    Set<Integer> earlierNodeIds = new HashSet<>();
    int partitionCount = 0;
    for (Map.Entry<Integer, OpenTransactionList> response : responsesByNodeId.entrySet()) {
      ListCoverage coverage = response.getValue().coverage();
      if (coverage == null) {
        earlierNodeIds.add(response.getKey());
      } else {
        answeredGroupIds.addAll(coverage.groupIds());
        partitionCount = Math.max(partitionCount, coverage.partitionCount());
      }
    }
    int visibleCount = 0;
    for (PartitionMetadata partition : session.cluster.getMetadata().getPartitions()) {
      boolean isAnswered =
          answeredGroupIds.contains(partition.groupId())
              || (earlierNodeIds.contains(partition.leaderId())
                  && session.cluster.hasQuorum(partition.groupId()));
      visibleCount += isAnswered ? 0 : 1;
    }
    return earlierNodeIds.isEmpty()
        ? Math.max(visibleCount, partitionCount - answeredGroupIds.size())
        : visibleCount;
  }

  private boolean isBrokerAlive(int nodeId) {
    BrokerMetadata broker = session.cluster.getMetadata().getBroker(nodeId);
    return broker != null && broker.alive();
  }
}
