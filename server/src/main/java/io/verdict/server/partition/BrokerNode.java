package io.verdict.server.partition;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BrokerMessage.ListOpenTransactions;
import io.verdict.protocol.message.BrokerMessage.OpenTransaction;
import io.verdict.protocol.message.BrokerMessage.OpenTransactionList;
import io.verdict.protocol.net.EventLoop;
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
  /** Keeps a listing far below the message size limit. The oldest transactions are listed. */
  private static final int MAX_LISTED_TRANSACTIONS = 10_000;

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
                listOpenTransactions(
                    context.loop(),
                    transactions ->
                        connection.send(
                            new OpenTransactionList(
                                request.requestId(), ErrorCode.NONE, transactions))));
    return broker;
  }

  /** Returns the broker that owns {@code groupId}, or null until its loop has started. */
  public @Nullable Broker getBroker(int groupId) {
    return brokers.get(GroupIds.getLoopIndex(groupId, brokers.length()));
  }

  /**
   * Reports the open transactions of this node's partition leaders, oldest first, on {@code loop}.
   */
  public void listOpenTransactions(EventLoop loop, Consumer<List<OpenTransaction>> callback) {
    collectTransactions(
        0, List.of(), transactions -> loop.execute(() -> callback.accept(transactions)));
  }

  private void collectTransactions(
      int loopIndex, List<OpenTransaction> collected, Consumer<List<OpenTransaction>> callback) {
    if (loopIndex == brokers.length()) {
      callback.accept(collected);
      return;
    }
    Broker broker = brokers.get(loopIndex);
    if (broker == null) {
      collectTransactions(loopIndex + 1, collected, callback);
    } else {
      broker
          .getLoop()
          .execute(
              () ->
                  collectTransactions(
                      loopIndex + 1, mergeTransactions(broker, collected), callback));
    }
  }

  private static List<OpenTransaction> mergeTransactions(
      Broker broker, List<OpenTransaction> collected) {
    List<OpenTransaction> transactions = new ArrayList<>(collected);
    for (Partition partition : broker.getPartitions()) {
      if (partition.isLeader()) {
        transactions.addAll(partition.listOpenTransactions(MAX_LISTED_TRANSACTIONS));
      }
    }
    transactions.sort(Comparator.comparingLong(OpenTransaction::ageMillis).reversed());
    return transactions.subList(0, Math.min(transactions.size(), MAX_LISTED_TRANSACTIONS));
  }
}
