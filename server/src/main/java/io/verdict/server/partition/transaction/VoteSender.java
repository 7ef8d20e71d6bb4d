package io.verdict.server.partition.transaction;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BrokerMessage.WriteResponse;
import io.verdict.protocol.message.GatewayMessage.CommitPart;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.GatewayMessage.ReturnAddress;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.message.GatewayMessage.WriteVote;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.PromiseLimits;
import io.verdict.protocol.timing.Timing;
import io.verdict.protocol.timing.TransactionTiming;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.log.PartitionTransaction;
import io.verdict.server.runtime.LoopBudget;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.MessageDispatcher;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.IntFunction;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends the acknowledgements of voting writes to their shards, in shared packets. A lost vote costs
 * only time, since the producer resends the write.
 */
public final class VoteSender implements ClusterView.Listener {
  /** A vote and its parts, without the commit request. */
  private static final int VOTE_OVERHEAD_BYTES = 256;

  private static final long UNDECIDED = Long.MAX_VALUE;

  /** A lookup costs several cache misses, and only finds that an obsolete vote may be dropped. */
  private static final int TICKS_PER_LOOKUP = 10;

  /** Has all that a periodic scan reads, since by then each further object is a cache miss. */
  private final class SentVote implements ShardSender.Request {
    final int groupId;
    final int shard;
    final @Nullable PartitionTransaction transaction;
    final WriteVote vote;
    final int sizeBytes;

    final long castTick = tickCount;

    /** The tick of the first transmission, or else {@link #castTick}. */
    long sendTick = castTick;

    boolean isSent;

    /** Whether the shard cannot have committed the transaction before it gets this vote. */
    final boolean isFirst;

    /** The tick at which the partition was first seen to have the outcome. */
    long decisionTick = UNDECIDED;

    SentVote(int groupId, @Nullable PartitionTransaction transaction, WriteVote vote) {
      this.groupId = groupId;
      this.shard = vote.transactionId().shard();
      this.transaction = transaction;
      this.vote = vote;
      this.sizeBytes = VOTE_OVERHEAD_BYTES + vote.part().commitRequest().length;

      this.isFirst = transaction != null && transaction.isOpen() && !transaction.hasVoted;
    }

    @Override
    public Message getMessage() {
      return vote;
    }

    @Override
    public Object getKey() {
      return new VoteKey(
          vote.transactionId(), vote.part().index(), vote.returnAddress().clientId());
    }

    @Override
    public int getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public boolean isNeeded() {
      return castTick >= expiredTick;
    }

    @Override
    public void onSent() {
      if (!isSent) {
        isSent = true;
        sendTick = tickCount;
      }
    }
  }

  private record VoteKey(TransactionId transactionId, int partIndex, long clientId) {}

  private final LoopContext context;
  private final IntFunction<@Nullable Partition> getPartition;
  private final ShardSender sender;
  private final LoopBudget budget;

  /** Repeated to a shard's new leader. Producers rely on that, and resend only after a timeout. */
  private final ArrayDeque<SentVote> sentVotes = new ArrayDeque<>();

  /** By shard, the latest tick in which a vote was sent whose transaction is decided. */
  private final Long2LongHashMap progressTickByShard = new Long2LongHashMap(-1);

  private long tickCount;

  /** The calls of the votes that were cast before this tick have ended. */
  private long expiredTick;

  public VoteSender(
      LoopContext context, ShardSender sender, IntFunction<@Nullable Partition> getPartition) {
    this.context = context;
    this.getPartition = getPartition;
    this.sender = sender;
    this.budget = new LoopBudget(context.loop(), context.getBudget(MemoryUse.SENT_VOTES));
  }

  public void registerHandlers() {
    MessageDispatcher dispatcher = context.dispatcher();
    dispatcher.register(
        VotingWrite.class,
        (connection, request) ->
            dispatchWrite(
                connection, request, /* isRetriable= */ false, RetriableWrite.NOT_RETRIABLE));
    dispatcher.register(
        RetriableWrite.class,
        (connection, request) ->
            dispatchWrite(
                connection, request.voting(), /* isRetriable= */ true, request.firstGroupId()));
    context.cluster().addListener(this);
    context
        .loop()
        .scheduleRepeating(
            context.cluster().getTiming().getRoundTripNanos(), this::removeDecidedVotes);
  }

  /** The dispatcher authorizes the nested write. */
  private void dispatchWrite(
      Connection connection, VotingWrite request, boolean isRetriable, int firstGroupId) {
    var voting =
        new VotingConnection(
            this,
            connection,
            request.write().transactionId(),
            request.part(),
            request.returnAddress(),
            isRetriable,
            firstGroupId);
    context.dispatcher().onMessage(voting, request.write());
  }

  @Override
  public void onRouteChange(int groupId) {
    if (!GroupIds.isPartition(groupId) && groupId != GroupIds.METADATA) {
      // A commit needs the votes of several brokers, so all must send in the order of casting.
      int shard = GroupIds.getShard(groupId);
      List<SentVote> votes = sentVotes.stream().filter(sent -> sent.shard == shard).toList();
      Timing timing = context.cluster().getTiming();
      long recentTick =
          tickCount
              - new TransactionTiming(timing).getVoteBurstNanos() / timing.getRoundTripNanos();
      sender.restartVotes(
          shard, (int) votes.stream().filter(sent -> sent.castTick >= recentTick).count());
      votes.forEach(this::sendVote);
    }
  }

  private void castVote(int groupId, WriteVote vote, boolean isRetriable) {
    if (budget.getAvailableBytes() <= 0 && !sentVotes.isEmpty()) {
      budget.releaseBytes(sentVotes.removeFirst().getSizeBytes());
    }
    PartitionTransaction transaction = findTransaction(groupId, vote);
    SentVote sent = new SentVote(groupId, transaction, vote);
    if (budget.getAvailableBytes() > 0) {
      budget.reserveBytes(sent.sizeBytes);
      sentVotes.add(sent);
    }
    sendVote(sent);
    if (transaction != null) {
      transaction.hasVoted = true;
      transaction.isCommitAttempt =
          isRetriable || (!marksEveryAttempt(vote) && transaction.hasShortTimeout());
    }
  }

  /** Returns whether the vote's producer sends every attempt as a {@link RetriableWrite}. */
  private boolean marksEveryAttempt(WriteVote vote) {
    return vote.wireVersion() >= Versions.V5
        && context.cluster().getMetadata().getClusterVersion() >= Versions.V4;
  }

  private void sendVote(SentVote sent) {
    sender.sendMessage(ShardSender.Kind.VOTE, sent.shard, sent);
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
    expiredTick =
        tickCount - PromiseLimits.COMMIT_NANOS / context.cluster().getTiming().getRoundTripNanos();
    for (int count = sentVotes.size(); count > 0; count--) {
      SentVote sent = sentVotes.removeFirst();
      if (!sent.isNeeded() || sent.decisionTick < progressTickByShard.get(sent.shard)) {
        budget.releaseBytes(sent.sizeBytes);
      } else {
        sentVotes.addLast(sent);
      }
    }
    tickCount++;
  }

  private boolean isUndecided(SentVote sent) {
    if (sent.transaction != null) {
      boolean isLookupDue = (tickCount - sent.castTick + 1) % TICKS_PER_LOOKUP == 0;
      if (!isLookupDue || !sent.transaction.isOpen()) {
        return sent.transaction.isOpen();
      }
    }
    // A snapshot may have replaced the partition's state.
    PartitionTransaction current = findTransaction(sent.groupId, sent.vote);
    return current != null && current.isOpen();
  }

  private @Nullable PartitionTransaction findTransaction(int groupId, WriteVote vote) {
    Partition partition = getPartition.apply(groupId);
    return partition == null ? null : partition.getState().findTransaction(vote.transactionId());
  }

  /** The connection of one voting write. It turns an acknowledgement into a vote. */
  public record VotingConnection(
      VoteSender votes,
      Connection producer,
      TransactionId transactionId,
      CommitPart part,
      ReturnAddress returnAddress,
      boolean isRetriable,
      int firstGroupId)
      implements Connection {
    public long prefetchVote() {
      return part.commitRequest().length
          + returnAddress.clientId()
          + producer.getPeer().wireVersion();
    }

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
                peer.wireVersion(),
                response.groupId(),
                firstGroupId),
            isRetriable);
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
