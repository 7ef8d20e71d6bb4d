package io.verdict.server.partition;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BrokerMessage.ListCoverage;
import io.verdict.protocol.message.BrokerMessage.ListOpenTransactions;
import io.verdict.protocol.message.BrokerMessage.OpenTransaction;
import io.verdict.protocol.message.BrokerMessage.OpenTransactionList;
import io.verdict.runtime.Worker;
import io.verdict.server.partition.log.ReplicaSetBudgets;
import io.verdict.server.raft.ReplicaHost;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.NodeMemory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The brokers of all of one node's event loops. Any thread may call its methods. */
public final class BrokerNode {
  private record Listing(List<OpenTransaction> transactions, List<Integer> servedGroupIds) {}

  private final BrokerConfig config;
  private final ReplicaSetBudgets stateBudgets;
  private final Worker compactionWorker;
  private final AtomicReferenceArray<@Nullable Broker> brokers;

  public BrokerNode(int loopCount, BrokerConfig config, NodeMemory memory, Worker.Factory workers) {
    this.stateBudgets = new ReplicaSetBudgets(memory);
    this.config = config;
    this.compactionWorker = workers.createWorker("compaction");
    this.brokers = new AtomicReferenceArray<>(loopCount);
  }

  /** Creates the broker of one event loop; called on that loop. */
  public Broker startBroker(LoopContext context, ReplicaHost host) {
    Broker broker = new Broker(context, host, config, stateBudgets, compactionWorker);
    brokers.set(context.loopIndex(), broker);
    context
        .dispatcher()
        .register(
            ListOpenTransactions.class,
            (connection, request) ->
                collectListing(
                    0,
                    new Listing(List.of(), List.of()),
                    listing ->
                        context
                            .loop()
                            .execute(
                                () -> connection.send(toResponse(context, request, listing)))));
    return broker;
  }

  /** Returns the broker that owns {@code groupId}, or null until its loop has started. */
  public @Nullable Broker getBroker(int groupId) {
    return brokers.get(GroupIds.getLoopIndex(groupId, brokers.length()));
  }

  private static OpenTransactionList toResponse(
      LoopContext context, ListOpenTransactions request, Listing listing) {
    int partitionCount = context.cluster().getMetadata().getPartitions().size();
    return new OpenTransactionList(
        request.requestId(),
        ErrorCode.NONE,
        listing.transactions(),
        new ListCoverage(listing.servedGroupIds(), partitionCount));
  }

  private void collectListing(int loopIndex, Listing collected, Consumer<Listing> callback) {
    if (loopIndex == brokers.length()) {
      callback.accept(collected);
      return;
    }
    Broker broker = brokers.get(loopIndex);
    if (broker == null) {
      collectListing(loopIndex + 1, collected, callback);
    } else {
      broker
          .getLoop()
          .execute(() -> collectListing(loopIndex + 1, addLeaders(broker, collected), callback));
    }
  }

  private static Listing addLeaders(Broker broker, Listing collected) {
    List<OpenTransaction> transactions = new ArrayList<>(collected.transactions());
    List<Integer> servedGroupIds = new ArrayList<>(collected.servedGroupIds());
    for (Partition partition : broker.getPartitions()) {
      if (partition.isLeader()) {
        transactions.addAll(partition.listOpenTransactions(OpenTransactionList.MAX_COUNT));
        if (partition.getReplica().hasQuorum()) {
          servedGroupIds.add(partition.getGroupId());
        }
      }
    }
    transactions.sort(Comparator.comparingLong(OpenTransaction::ageMillis).reversed());
    return new Listing(
        transactions.subList(0, Math.min(transactions.size(), OpenTransactionList.MAX_COUNT)),
        servedGroupIds);
  }
}
