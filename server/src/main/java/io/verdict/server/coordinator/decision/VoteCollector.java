package io.verdict.server.coordinator.decision;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.CoordinatorMessage.AbortTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CommitWithDeadline;
import io.verdict.protocol.message.CoordinatorMessage.InquireOutcome;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.GatewayMessage.ReturnAddress;
import io.verdict.protocol.message.GatewayMessage.VoteBatch;
import io.verdict.protocol.message.GatewayMessage.VotedRequest;
import io.verdict.protocol.message.GatewayMessage.WriteVote;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.VoteRows;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.PromiseLimits;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.format.LoggedCommit;
import io.verdict.server.gateway.RemoteClient;
import io.verdict.server.liveness.FailedBrokers;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryUse;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Holds a commit request until each of its writes has a vote, and then dispatches it as if the
 * producer had sent it. Until then the request has no effect, so any of this state may be lost.
 */
public final class VoteCollector implements ClusterView.Listener {
  /** Each gateway has its own tally, because the producer may no longer hear an earlier one. */
  private record TallyKey(long producerId, int epoch, int shard, long sequence, long clientId) {
    /** Copies the components of {@code id}, which saves each comparison a cache miss. */
    TallyKey(TransactionId id, long clientId) {
      this(id.producerId(), id.epoch(), id.shard(), id.sequence(), clientId);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof TallyKey key
          && sequence == key.sequence
          && producerId == key.producerId
          && clientId == key.clientId
          && shard == key.shard
          && epoch == key.epoch;
    }

    @Override
    public int hashCode() {
      return Long.hashCode((producerId * 31 + clientId + sequence) * 31 + shard);
    }
  }

  /** A tally with its key, its request and its map entry, without its arrays. */
  private static final int TALLY_OVERHEAD_BYTES = 384;

  private final LoopContext context;
  private final BrokerLinks brokers;
  private final MemoryBudget budget;

  /** Oldest first. */
  private final Map<TallyKey, Tally> tallies = new LinkedHashMap<>();

  // The brokers that have failed since the latest change of the metadata, and their partitions.
  private final IntHashSet failedBrokerIds = new IntHashSet();
  private final IntHashSet leaderlessGroupIds = new IntHashSet();

  /** The connection of the latest batch. */
  private @Nullable Connection batchSource;

  /** The change in the tallies' size during a batch. The budget is shared between threads. */
  private long unreservedBytes;

  public VoteCollector(LoopContext context, BrokerLinks brokers) {
    this.context = context;
    this.brokers = brokers;
    this.budget = context.getBudget(MemoryUse.VOTE_TALLIES);
  }

  public void registerHandlers(FailedBrokers failedBrokers) {
    failedBrokers.addListener(context.loop(), this::onBrokerFailure);
    context.cluster().addListener(this);
    context.dispatcher().register(VoteBatch.class, this::countVotes);
    context
        .dispatcher()
        .register(
            WriteVote.class,
            (partitionLeader, vote) -> {
              VoteRows rows = new VoteRows();
              rows.addVote(vote);
              countVotes(partitionLeader, requireNonNull(rows.takeMessage()));
            });
    // Under overload, the votes of one transaction can be seconds apart.
    context.loop().scheduleRepeating(PromiseLimits.COMMIT_NANOS / 2, this::expireTallies);
  }

  private void countVotes(Connection partitionLeader, VoteBatch batch) {
    brokers.recordRelay(partitionLeader);
    batchSource = partitionLeader;
    VoteRows.readVotes(batch, this::countVote);
    budget.reserveBytes(unreservedBytes);
    unreservedBytes = 0;
    // The producer of an evicted tally resends its writes.
    while (budget.isExhausted() && tallies.size() > 1) {
      budget.releaseBytes(removeTally(tallies.keySet().iterator().next()));
    }
  }

  private void countVote(
      TransactionId id,
      ReturnAddress returnAddress,
      int partIndex,
      int partCount,
      int firstGroupId,
      int groupId,
      long baseOffset,
      @Nullable VotedRequest request) {
    TallyKey key = new TallyKey(id, returnAddress.clientId());
    Tally tally = tallies.get(key);
    if (tally == null) {
      tally = new Tally(id, returnAddress, partCount, firstGroupId);
      tallies.put(key, tally);
    } else if (tally.baseOffsets.length == partCount) {
      unreservedBytes -= tally.getSizeBytes();
    } else {
      return;
    }
    tally.addVote(partIndex, groupId, baseOffset, request);
    unreservedBytes += tally.getSizeBytes();
    if (tally.isComplete()) {
      unreservedBytes -= removeTally(key);
      tally.dispatchRequest();
    } else if (tally.isWithdrawn) {
      // The abort may have been pushed before this write, or not to this partition.
      context
          .dispatcher()
          .onMessage(requireNonNull(batchSource), new InquireOutcome(groupId, id, null));
    }
  }

  /** Returns the tally's size. */
  private int removeTally(TallyKey key) {
    return requireNonNull(tallies.remove(key)).getSizeBytes();
  }

  private void onBrokerFailure(int brokerId) {
    failedBrokerIds.add(brokerId);
    for (PartitionMetadata partition : context.cluster().getMetadata().getPartitions()) {
      if (partition.leaderId() == brokerId) {
        leaderlessGroupIds.add(partition.groupId());
      }
    }
    withdrawCommits();
  }

  /** No producer knows the successors yet, so the attempts that have begun meanwhile wait too. */
  @Override
  public void onMetadataChange(int[] changedGroupIds) {
    if (!failedBrokerIds.isEmpty()) {
      withdrawCommits();
      failedBrokerIds.clear();
      leaderlessGroupIds.clear();
    }
  }

  /**
   * Aborts the retriable attempts that wait for a failed broker. They would otherwise hold back the
   * readers of their other partitions until the failover has ended. See
   * journal/decisions/withdrawn-attempts.md.
   */
  private void withdrawCommits() {
    long maxStartNanos =
        context.loop().getActiveNanos() - context.cluster().getTiming().getRoundTripNanos();
    for (Tally tally : List.copyOf(tallies.values())) {
      if (tally.firstGroupId == RetriableWrite.NOT_RETRIABLE || tally.isWithdrawn) {
        continue;
      }
      int[] groupIds = tally.listParticipants();
      // A failed gateway may have forwarded only some of the writes.
      tally.isWithdrawn =
          (failedBrokerIds.contains(tally.returnAddress.gatewayId())
                  && tally.startNanos < maxStartNanos)
              || Arrays.stream(groupIds)
                  .anyMatch(
                      id -> leaderlessGroupIds.contains(id) && !Ints.contains(tally.groupIds, id));
      if (tally.isWithdrawn) {
        var abort = new AbortTransaction(tally.id, groupIds, AbortReason.WRITE_FAILED);
        context.dispatcher().onMessage(new Withdrawal(tally.returnAddress), abort);
      }
    }
  }

  private void expireTallies() {
    List.copyOf(Maps.filterValues(tallies, tally -> tally.isIdle).keySet())
        .forEach(key -> budget.releaseBytes(removeTally(key)));
    tallies.values().forEach(tally -> tally.isIdle = true);
  }

  /** The path from this shard through a broker to a producer, as the source of a request. */
  private abstract class ReturnPath implements Connection {
    final ReturnAddress returnAddress;

    ReturnPath(ReturnAddress returnAddress) {
      this.returnAddress = returnAddress;
    }

    /** No close event follows, so nothing may keep state for this connection. */
    @Override
    public boolean isOpen() {
      return false;
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public long getLastReceiveNanos() {
      return context.loop().getActiveNanos();
    }

    @Override
    public void close() {}
  }

  /**
   * The requester of a withdrawal. It passes on only an abort: after any other answer the producer
   * must keep waiting for its votes.
   */
  private final class Withdrawal extends ReturnPath {
    Withdrawal(ReturnAddress returnAddress) {
      super(returnAddress);
    }

    @Override
    public void send(Message message) {
      if (message instanceof TransactionStatus status
          && status.decision() instanceof Decision.Abort) {
        brokers.sendToProducer(returnAddress, Versions.V4, status);
      }
    }

    /** A broker has admitted the voted writes, so the return address is that of their owner. */
    @Override
    public Peer getPeer() {
      return new Peer(
          context.identity(), "", context.loopIndex(), context.loopCount(), Versions.V4);
    }
  }

  /** The votes of one transaction and, once they are complete, the path to its producer. */
  final class Tally extends ReturnPath {
    private final TransactionId id;

    /** See {@link RetriableWrite}. */
    private final int firstGroupId;

    // By part index. A vote of wire version 3 has no group id.
    private final int[] groupIds;
    private final long[] baseOffsets;

    // From the vote of part 0.
    private @Nullable VotedRequest request;
    private @Nullable Peer peer;

    /** Has a bit for each part index with a vote. */
    private long votedParts;

    private final long startNanos = requireNonNull(batchSource).getLastReceiveNanos();
    private boolean isIdle;
    private boolean isWithdrawn;

    private Tally(TransactionId id, ReturnAddress returnAddress, int partCount, int firstGroupId) {
      super(returnAddress);
      this.id = id;
      this.firstGroupId = firstGroupId;
      groupIds = new int[partCount];
      baseOffsets = new long[partCount];
    }

    private void addVote(
        int partIndex, int groupId, long baseOffset, @Nullable VotedRequest votedRequest) {
      isIdle = false;
      votedParts |= 1L << partIndex;
      groupIds[partIndex] = groupId;
      baseOffsets[partIndex] = baseOffset;
      if (votedRequest != null) {
        request = votedRequest;
      }
    }

    private int getSizeBytes() {
      return TALLY_OVERHEAD_BYTES
          + (Integer.BYTES + Long.BYTES) * baseOffsets.length
          + (request == null ? 0 : request.request().length);
    }

    private boolean isComplete() {
      return Long.bitCount(votedParts) == baseOffsets.length;
    }

    /** Without the request, only the partitions of part 0 and of the votes are known. */
    private int[] listParticipants() {
      if (request != null
          && RemoteClient.decodeRequest(request.request()) instanceof CommitWithDeadline dated) {
        return dated.commit().participantGroupIds();
      }
      return IntStream.concat(IntStream.of(firstGroupId), Arrays.stream(groupIds))
          .filter(GroupIds::isPartition)
          .toArray();
    }

    private void dispatchRequest() {
      VotedRequest voted = requireNonNull(request);
      peer = RemoteClient.createPeer(voted.principal(), voted.wireVersion());
      if (RemoteClient.decodeRequest(voted.request()) instanceof CoordinatorMessage message) {
        context.dispatcher().onMessage(this, message);
      }
    }

    /** Returns the offset of the first voting write to a partition, or UNKNOWN_OFFSET. */
    long findOffset(int groupId) {
      int partIndex = Ints.indexOf(groupIds, groupId);
      return partIndex < 0 ? LoggedCommit.UNKNOWN_OFFSET : baseOffsets[partIndex];
    }

    /** The acknowledgement waits for an answer, with which it shares its packets. */
    @Override
    public void send(Message message) {
      brokers.sendAnswer(
          returnAddress, requireNonNull(request).wireVersion(), id, baseOffsets, message);
    }

    @Override
    public Peer getPeer() {
      return requireNonNull(peer);
    }
  }
}
