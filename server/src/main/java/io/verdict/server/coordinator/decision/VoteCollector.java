package io.verdict.server.coordinator.decision;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.GatewayMessage.VoteBatch;
import io.verdict.protocol.message.GatewayMessage.VotedRequest;
import io.verdict.protocol.message.GatewayMessage.WriteVote;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.VoteRows;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.timing.PromiseLimits;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.format.LoggedCommit;
import io.verdict.server.gateway.RemoteClient;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryUse;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds a commit request until each of its writes has a vote, and then dispatches it as if the
 * producer had sent it. Until then the request has no effect, so any of this state may be lost.
 */
public final class VoteCollector {
  /** Each gateway has its own tally, because the producer may no longer hear an earlier one. */
  private record TallyKey(TransactionId transactionId, long clientId) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof TallyKey key
          && clientId == key.clientId
          && transactionId.equals(key.transactionId);
    }

    @Override
    public int hashCode() {
      return 31 * transactionId.hashCode() + Long.hashCode(clientId);
    }
  }

  /** A tally with its key, its request and its map entry, without its arrays. */
  private static final int TALLY_OVERHEAD_BYTES = 384;

  private final LoopContext context;
  private final BrokerLinks brokers;
  private final MemoryBudget budget;

  /** Oldest first. */
  private final Map<TallyKey, Tally> tallies = new LinkedHashMap<>();

  /** The change in the tallies' size during a batch. The budget is shared between threads. */
  private long unreservedBytes;

  public VoteCollector(LoopContext context, BrokerLinks brokers) {
    this.context = context;
    this.brokers = brokers;
    this.budget = context.getBudget(MemoryUse.VOTE_TALLIES);
  }

  public void registerHandlers() {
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
      long clientId,
      int partIndex,
      int partCount,
      int groupId,
      long baseOffset,
      @Nullable VotedRequest request) {
    TallyKey key = new TallyKey(id, clientId);
    Tally tally = tallies.get(key);
    if (tally == null) {
      tally = new Tally(key, partCount);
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
    }
  }

  /** Returns the tally's size. */
  private int removeTally(TallyKey key) {
    return requireNonNull(tallies.remove(key)).getSizeBytes();
  }

  private void expireTallies() {
    List.copyOf(Maps.filterValues(tallies, tally -> tally.isIdle).keySet())
        .forEach(key -> budget.releaseBytes(removeTally(key)));
    tallies.values().forEach(tally -> tally.isIdle = true);
  }

  /** The votes of one transaction and, once they are complete, the path to its producer. */
  final class Tally implements Connection {
    private final TallyKey key;

    // By part index. A vote of wire version 3 has no group id.
    private final int[] groupIds;
    private final long[] baseOffsets;

    // From the vote of part 0.
    private @Nullable VotedRequest request;
    private @Nullable Peer peer;

    /** Has a bit for each part index with a vote. */
    private long votedParts;

    private boolean isIdle;

    private Tally(TallyKey key, int partCount) {
      this.key = key;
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
          requireNonNull(request), key.clientId(), key.transactionId(), baseOffsets, message);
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
    public Peer getPeer() {
      return requireNonNull(peer);
    }

    @Override
    public long getLastReceiveNanos() {
      return context.loop().getActiveNanos();
    }

    @Override
    public void close() {}
  }
}
