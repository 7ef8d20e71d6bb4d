package io.verdict.client;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.CoordinatorMessage.RelayAdvice;
import io.verdict.protocol.message.CoordinatorMessage.RelayCommit;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.TransactionId;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;

/**
 * Sends a commit's first request through a participant's leader while its shard advises that. Every
 * resend goes to the shard itself. Confined to the event loop.
 */
final class CommitRouter {
  private static final long NO_ADVICE = Long.MIN_VALUE;

  private final EventLoop loop;
  private final ClusterView view;
  private final RequestTable<TransactionId, Transaction> requests;
  private final Long2LongHashMap adviceDeadlinesByShard = new Long2LongHashMap(NO_ADVICE);

  CommitRouter(
      EventLoop loop, ClusterView view, RequestTable<TransactionId, Transaction> requests) {
    this.loop = loop;
    this.view = view;
    this.requests = requests;
  }

  void receiveAdvice(RelayAdvice advice) {
    long durationNanos = TimeUnit.MILLISECONDS.toNanos(advice.durationMillis());
    adviceDeadlinesByShard.put(advice.shard(), loop.getMonotonicNanos() + durationNanos);
  }

  void sendCommit(Transaction transaction) {
    int[] participants = transaction.progress.getParticipantGroupIds();
    var message = transaction.registry.createCommitRequest(transaction, participants);
    int shard = transaction.id.shard();
    var request = new RequestTable.Request<>(GroupIds.getShardGroupId(shard), message, transaction);
    if (message instanceof CommitTransaction commit
        && participants.length > 0
        && loop.getMonotonicNanos() < adviceDeadlinesByShard.get(shard)) {
      int groupId = participants[loop.getRandom().nextInt(participants.length)];
      Connection relay = view.getConnection(view.getLeaderId(groupId), groupId);
      if (relay != null && relay.isWritable()) {
        relay.send(new RelayCommit(commit));
        transaction.progress.relayGroupId = groupId;
        requests.addSentRequest(transaction.id, request);
        return;
      }
    }
    requests.addRequest(transaction.id, request);
  }

  /** Resends the commits that the former leader of partition {@code groupId} may have lost. */
  void resendRelayedCommits(int groupId) {
    if (!adviceDeadlinesByShard.isEmpty()) {
      requests.resendRequests(request -> request.state.progress.relayGroupId == groupId);
    }
  }
}
