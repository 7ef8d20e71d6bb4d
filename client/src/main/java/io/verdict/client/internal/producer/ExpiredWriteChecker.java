package io.verdict.client.internal.producer;

import io.verdict.client.internal.routing.GatewayClient;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.RequestTable;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.GetNumberedStatus;
import io.verdict.protocol.message.CoordinatorMessage.NumberedStatus;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.TransactionId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the writes that can get new sequences after a partition has answered {@code
 * SEQUENCE_EXPIRED}. That partition stores no copy of them any more, but it may have stored one
 * earlier. It keeps a producer's state while a transaction is undecided, so the transaction of such
 * a copy was decided before the refusal. Confined to the event loop.
 */
final class ExpiredWriteChecker {
  private final EventLoop loop;
  private final GatewayClient view;
  private final RequestTable<Long, Query> requests;
  private long nextRequestId;

  private record Query(Write write, Check check) {}

  /** The queries for one partition. */
  private static final class Check {
    final Set<Write> uncertainWrites = new LinkedHashSet<>();
    final Consumer<Set<Write>> onComplete;
    int pendingCount;

    Check(Consumer<Set<Write>> onComplete) {
      this.onComplete = onComplete;
    }
  }

  ExpiredWriteChecker(EventLoop loop, GatewayClient view) {
    this.loop = loop;
    this.view = view;
    requests = view.createRequestTable();
  }

  /** Gives {@code onComplete} those of {@code writes} whose transaction may have committed. */
  void checkWrites(List<Write> writes, Consumer<Set<Write>> onComplete) {
    Check check = new Check(onComplete);
    for (Write write : writes) {
      // Without a vote, a transaction commits only after this write's acknowledgement.
      if (write.commitPart != null && write.sendCount > 0) {
        check.uncertainWrites.add(write);
        check.pendingCount++;
        TransactionId id = write.transaction.id;
        long requestId = nextRequestId++;
        requests.addRequest(
            requestId,
            GroupIds.getShardGroupId(id.shard()),
            new GetNumberedStatus(requestId, id),
            new Query(write, check));
      }
    }
    if (check.pendingCount == 0) {
      onComplete.accept(Set.of());
      return;
    }
    // One unavailable shard must not stop the other shards' transactions on the partition.
    loop.schedule(
        view.getTiming().getMaxResendNanos(),
        () ->
            requests
                .removeRequests(query -> query.check() == check)
                .forEach(query -> completeQuery(check)));
  }

  void receiveStatus(NumberedStatus response) {
    ErrorCode error = response.status().error();
    RequestTable.Request<Query> request = requests.completeRequest(response.requestId(), error);
    if (request != null) {
      Check check = request.state.check();
      if (error == ErrorCode.NONE && response.status().decision() == null) {
        check.uncertainWrites.remove(request.state.write());
      }
      completeQuery(check);
    }
  }

  /** Abandons the running checks without completing them. */
  void close() {
    requests.removeRequests(query -> true);
  }

  private static void completeQuery(Check check) {
    if (--check.pendingCount == 0) {
      check.onComplete.accept(check.uncertainWrites);
    }
  }
}
