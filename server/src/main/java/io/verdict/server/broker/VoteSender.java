package io.verdict.server.broker;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BrokerMessage.WriteResponse;
import io.verdict.protocol.message.CoordinatorMessage.RelayCommit;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.message.GatewayMessage.CommitPart;
import io.verdict.protocol.message.GatewayMessage.ReturnAddress;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.message.GatewayMessage.WriteVote;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.timing.PromiseLimits;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MessageDispatcher;
import io.verdict.server.runtime.PacedSender;
import io.verdict.server.runtime.ShardPacketBudget;
import java.util.ArrayDeque;
import java.util.function.IntFunction;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends the acknowledgements of voting writes to their shards, in shared packets. A lost vote costs
 * only time, since the producer resends the write.
 */
final class VoteSender implements ClusterView.Listener {
  private static final int MAX_RETAINED_VOTES = 250_000;

  private static final long UNDECIDED = Long.MAX_VALUE;

  /** Has all that a periodic scan reads, since by then each further object is a cache miss. */
  private static final class SentVote {
    final int groupId;
    final int shard;
    final @Nullable PartitionTransaction transaction;
    final WriteVote vote;
    final long sendTick;

    /** Whether the shard cannot have committed the transaction before it gets this vote. */
    final boolean isFirst;

    /** The tick at which the partition was first seen to have the outcome. */
    long decisionTick = UNDECIDED;

    SentVote(
        int groupId, @Nullable PartitionTransaction transaction, WriteVote vote, long sendTick) {
      this.groupId = groupId;
      this.shard = vote.transactionId().shard();
      this.transaction = transaction;
      this.vote = vote;
      this.sendTick = sendTick;
      this.isFirst = transaction != null && transaction.isOpen() && !transaction.hasVoted;
    }
  }

  private final LoopContext context;
  private final IntFunction<@Nullable Partition> getPartition;
  private final PacedSender sender;
  private final ShardPacketBudget budget;

  /** Repeated to a shard's new leader. Producers rely on that, and resend only after a timeout. */
  private final ArrayDeque<SentVote> sentVotes = new ArrayDeque<>();

  /** By shard, the latest tick in which a vote was sent whose transaction is decided. */
  private final Long2LongHashMap progressTickByShard = new Long2LongHashMap(-1);

  private long tickCount;

  VoteSender(LoopContext context, IntFunction<@Nullable Partition> getPartition) {
    this.context = context;
    this.getPartition = getPartition;
    budget = new ShardPacketBudget(context.cluster());
    sender = new PacedSender(context.loop(), connectionCount -> computeIntervalNanos());
  }

  void registerHandlers() {
    MessageDispatcher dispatcher = context.dispatcher();
    // The dispatcher authorizes the nested write.
    dispatcher.register(
        VotingWrite.class,
        (connection, request) ->
            dispatcher.onMessage(
                new VotingConnection(
                    this,
                    connection,
                    request.write().transactionId(),
                    request.part(),
                    request.returnAddress()),
                request.write()));
    // A producer of wire version 1 then sends its commit request to the shard itself.
    dispatcher.register(
        RelayCommit.class,
        (connection, request) ->
            connection.send(
                new TransactionStatus(
                    request.commit().transactionId(), ErrorCode.NOT_LEADER, null, 0)));
    context.cluster().addListener(this);
    context
        .loop()
        .scheduleRepeating(
            context.cluster().getTiming().getRoundTripNanos(), this::removeDecidedVotes);
  }

  @Override
  public void onRouteChange(int groupId) {
    if (!GroupIds.isPartition(groupId)) {
      for (SentVote sent : sentVotes) {
        if (getShardGroupId(sent.vote) == groupId) {
          sendVote(sent.vote);
        }
      }
    }
  }

  private void castVote(int groupId, WriteVote vote) {
    sendVote(vote);
    if (sentVotes.size() == MAX_RETAINED_VOTES) {
      sentVotes.removeFirst();
    }
    PartitionTransaction transaction = findTransaction(groupId, vote);
    sentVotes.add(new SentVote(groupId, transaction, vote, tickCount));
    if (transaction != null) {
      transaction.hasVoted = true;
    }
  }

  private void sendVote(WriteVote vote) {
    ClusterView cluster = context.cluster();
    int groupId = getShardGroupId(vote);
    Connection leader = cluster.getConnection(cluster.getLeaderId(groupId), groupId);
    if (leader != null && leader.isWritable()) {
      sender.sendMessage(leader, vote);
    }
  }

  /**
   * A leader can fail between pushing an outcome and answering the producer. So a decided vote
   * stays until its call has ended, or its shard has decided on a vote that was sent afterwards.
   * Other outcomes prove nothing, since evidence reads find them without a leader.
   */
  private void removeDecidedVotes() {
    for (SentVote sent : sentVotes) {
      if (sent.decisionTick == UNDECIDED && !isUndecided(sent)) {
        sent.decisionTick = tickCount;
        if (sent.isFirst) {
          progressTickByShard.put(
              sent.shard, Math.max(progressTickByShard.get(sent.shard), sent.sendTick));
        }
      }
    }
    long expiredTick =
        tickCount - PromiseLimits.COMMIT_NANOS / context.cluster().getTiming().getRoundTripNanos();
    sentVotes.removeIf(
        sent ->
            sent.sendTick < expiredTick || sent.decisionTick < progressTickByShard.get(sent.shard));
    tickCount++;
  }

  private boolean isUndecided(SentVote sent) {
    if (sent.transaction != null && !sent.transaction.isOpen()) {
      return false;
    }
    // A snapshot may have replaced the partition's state.
    PartitionTransaction current = findTransaction(sent.groupId, sent.vote);
    return current != null && current.isOpen();
  }

  private @Nullable PartitionTransaction findTransaction(int groupId, WriteVote vote) {
    Partition partition = getPartition.apply(groupId);
    return partition == null ? null : partition.getState().findTransaction(vote.transactionId());
  }

  /** Gives every loop of every broker an equal share of a shard's packet rate. */
  private long computeIntervalNanos() {
    return budget.getPacketIntervalNanos()
        * context.cluster().getMetadata().getBrokers().size()
        * context.loopCount();
  }

  private static int getShardGroupId(WriteVote vote) {
    return GroupIds.getShardGroupId(vote.transactionId().shard());
  }

  /** The connection of one voting write. It turns an acknowledgement into a vote. */
  record VotingConnection(
      VoteSender votes,
      Connection producer,
      TransactionId transactionId,
      CommitPart part,
      ReturnAddress returnAddress)
      implements Connection {
    @Override
    public void send(Message message) {
      if (message instanceof WriteResponse response && response.error() == ErrorCode.NONE) {
        Peer peer = producer.getPeer();
        votes.castVote(
            response.groupId(),
            new WriteVote(
                transactionId,
                part,
                response.baseOffset(),
                returnAddress,
                peer.principal(),
                peer.wireVersion()));
      } else {
        producer.send(message);
      }
    }

    @Override
    public boolean isOpen() {
      return producer.isOpen();
    }

    @Override
    public boolean isWritable() {
      return producer.isWritable();
    }

    @Override
    public Peer getPeer() {
      return producer.getPeer();
    }

    @Override
    public long getLastReceiveNanos() {
      return producer.getLastReceiveNanos();
    }

    @Override
    public void close() {
      producer.close();
    }
  }
}
