package io.verdict.server.broker;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.RelayCommit;
import io.verdict.protocol.message.CoordinatorMessage.RelayedCommit;
import io.verdict.protocol.message.CoordinatorMessage.RelayedStatus;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.PacedSender;
import org.jspecify.annotations.Nullable;

/**
 * Merges the commit requests of many producers into few packets for a busy shard. It stores nothing
 * per request: a producer that gets no answer resends to the shard itself.
 */
final class CommitRelay {
  private final LoopContext context;
  private final PacedSender sender;
  private final BiMap<Connection, Long> requesterIds = HashBiMap.create();
  private long nextRequesterId;

  CommitRelay(LoopContext context) {
    this.context = context;
    sender = new PacedSender(context.loop(), connectionCount -> computeIntervalNanos());
    // An answer for an earlier process of this broker must not reach another client.
    nextRequesterId = context.loop().getRandom().nextLong(1L << 48);
  }

  void registerHandlers() {
    context.dispatcher().register(RelayCommit.class, this::relayCommit);
    context.dispatcher().register(RelayedStatus.class, (leader, status) -> relayStatus(status));
    context.dispatcher().addCloseListener((connection, reason) -> requesterIds.remove(connection));
  }

  private void relayCommit(Connection producer, RelayCommit request) {
    TransactionId id = request.commit().transactionId();
    Connection leader = getLeaderConnection(id.shard());
    if (leader == null || !leader.isWritable() || !producer.isOpen()) {
      producer.send(new TransactionStatus(id, ErrorCode.NOT_LEADER, null, 0));
      return;
    }
    long requesterId = requesterIds.computeIfAbsent(producer, unused -> nextRequesterId++);
    sender.sendMessage(
        leader, new RelayedCommit(requesterId, producer.getPeer().principal(), request.commit()));
  }

  private void relayStatus(RelayedStatus response) {
    Connection producer = requesterIds.inverse().get(response.requesterId());
    if (producer != null) {
      producer.send(response.status());
    }
  }

  private @Nullable Connection getLeaderConnection(int shard) {
    ClusterView cluster = context.cluster();
    ClusterDescription description = cluster.getDescription();
    if (description == null || shard < 0 || shard >= description.shardCount()) {
      return null;
    }
    int groupId = GroupIds.getShardGroupId(shard);
    return cluster.getConnection(cluster.getLeaderId(groupId), groupId);
  }

  /** Gives every loop of every broker an equal share of a shard's packet rate. */
  private long computeIntervalNanos() {
    return PacedSender.PACKET_INTERVAL_NANOS
        * context.cluster().getMetadata().getBrokers().size()
        * context.loopCount();
  }
}
