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
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MessageDispatcher;
import io.verdict.server.runtime.PacedSender;
import io.verdict.server.runtime.ShardPacketBudget;
import java.util.ArrayDeque;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends the acknowledgements of voting writes to their shards, in shared packets. A lost vote costs
 * only time, since the producer resends the write.
 */
final class VoteSender implements ClusterView.Listener {
  private static final int MAX_RETAINED_VOTES = 100_000;

  private record SentVote(int groupId, WriteVote vote, long tick) {}

  private final LoopContext context;
  private final IntFunction<@Nullable Partition> getPartition;
  private final PacedSender sender;
  private final ShardPacketBudget budget;

  /** Kept until they are decided, so that a shard's new leader need not wait for producers. */
  private final ArrayDeque<SentVote> sentVotes = new ArrayDeque<>();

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
        if (getShardGroupId(sent.vote()) == groupId) {
          sendVote(sent.vote());
        }
      }
    }
  }

  private void castVote(int groupId, WriteVote vote) {
    sendVote(vote);
    if (sentVotes.size() == MAX_RETAINED_VOTES) {
      sentVotes.removeFirst();
    }
    sentVotes.add(new SentVote(groupId, vote, tickCount));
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
   * A decided vote stays for one more tick: a producer whose answer was lost may resend its write
   * before this node has heard of the shard's new leader.
   */
  private void removeDecidedVotes() {
    sentVotes.removeIf(sent -> sent.tick() < tickCount && !isUndecided(sent));
    tickCount++;
  }

  private boolean isUndecided(SentVote sent) {
    Partition partition = getPartition.apply(sent.groupId());
    PartitionTransaction transaction =
        partition == null
            ? null
            : partition.getState().findTransaction(sent.vote().transactionId());
    return transaction != null && transaction.status == PartitionTransaction.Status.OPEN;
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
