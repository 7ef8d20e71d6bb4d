package io.verdict.client.internal.producer;

import io.verdict.client.RecordPosition;
import io.verdict.client.internal.routing.GatewayClient;
import io.verdict.client.internal.routing.LeaderConnections;
import io.verdict.protocol.cluster.RequestTable;
import io.verdict.protocol.cluster.RetryScheduler;
import io.verdict.protocol.message.BrokerMessage.LocateWrite;
import io.verdict.protocol.message.BrokerMessage.WriteLocation;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.TransactionTiming;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks the partitions for the final offsets of a committed transaction that they may have deferred.
 * Confined to the event loop.
 */
final class PositionLocator {
  private final EventLoop loop;
  private final GatewayClient view;
  private final LeaderConnections leaders;
  private final RequestTable<WriteKey, Query> requests;

  private record WriteKey(int groupId, long sequence) {}

  private record Query(Write write, Search search) {}

  /** The queries of one transaction. */
  private static final class Search {
    final Runnable onComplete;
    int pendingCount;

    Search(Runnable onComplete) {
      this.onComplete = onComplete;
    }
  }

  PositionLocator(EventLoop loop, GatewayClient view, LeaderConnections leaders) {
    this.leaders = leaders;
    this.loop = loop;
    this.view = view;
    requests = new RequestTable<>(view.retries, this::sendRequest);
  }

  /**
   * Replaces every offset by its final value, or by an unknown one if its partition is unavailable.
   */
  void locatePositions(TransactionState transaction, Runnable onComplete) {
    List<Write> writes = transaction.progress.acknowledgedWrites;
    Search search = new Search(onComplete);
    for (Write write : writes) {
      if (view.getMetadata().getPartition(write.groupId) != null && view.hasQuorum(write.groupId)) {
        search.pendingCount++;
        requests.addRequest(
            new WriteKey(write.groupId, write.sequence),
            write.groupId,
            new LocateWrite(write.groupId, transaction.id, write.sequence, write.baseOffset),
            new Query(write, search));
      }
      write.baseOffset = RecordPosition.UNKNOWN_OFFSET;
    }
    if (search.pendingCount == 0) {
      onComplete.run();
      return;
    }
    loop.schedule(
        new TransactionTiming(view.getTiming().base()).getLocationTimeoutNanos(),
        () -> {
          for (Write write : writes) {
            completeQuery(
                requests.removeRequest(new WriteKey(write.groupId, write.sequence)),
                RecordPosition.UNKNOWN_OFFSET);
          }
        });
  }

  void receiveLocation(WriteLocation location) {
    completeQuery(
        requests.completeRequest(
            new WriteKey(location.groupId(), location.writeSequence()), location.error()),
        location.baseOffset());
  }

  /** After a failover most commits ask, so the first copy spares the gateway. */
  private boolean sendRequest(RequestTable.Request<Query> request, RetryScheduler.Cause cause) {
    return (cause == RetryScheduler.Cause.START
            && leaders.sendIfConnected(request.getGroupId(), request.message))
        || view.sendRequest(request.getGroupId(), request.message, cause);
  }

  private static void completeQuery(
      RequestTable.@Nullable Request<Query> request, long baseOffset) {
    if (request != null) {
      request.state.write().baseOffset = baseOffset;
      Search search = request.state.search();
      if (--search.pendingCount == 0) {
        search.onComplete.run();
      }
    }
  }
}
