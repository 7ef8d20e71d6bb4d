package io.verdict.server.coordinator.decision;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.GatewayMessage.ClientResponse;
import io.verdict.protocol.message.GatewayMessage.CommitPart;
import io.verdict.protocol.message.GatewayMessage.ReturnAddress;
import io.verdict.protocol.message.GatewayMessage.WriteVote;
import io.verdict.protocol.message.GatewayMessage.WritesAcknowledged;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.timing.PromiseLimits;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.gateway.Gateway;
import io.verdict.server.gateway.RemoteClient;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryUse;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds a commit request until each of its writes has a vote, and then dispatches it as if the
 * producer had sent it. Until then the request has no effect, so any of this state may be lost.
 */
public final class VoteCollector {
  /** Each gateway has its own tally, because the producer may no longer hear an earlier one. */
  private record TallyKey(TransactionId transactionId, long clientId) {}

  /** A tally with its first vote and its map entry, without its arrays. */
  private static final int TALLY_OVERHEAD_BYTES = 384;

  private final LoopContext context;
  private final BrokerLinks brokers;
  private final MemoryBudget budget;

  /** Oldest first. */
  private final Map<TallyKey, Tally> tallies = new LinkedHashMap<>();

  public VoteCollector(LoopContext context, BrokerLinks brokers) {
    this.context = context;
    this.brokers = brokers;
    this.budget = context.getBudget(MemoryUse.VOTE_TALLIES);
  }

  public void registerHandlers() {
    context.dispatcher().register(WriteVote.class, this::countVote);
    // Under overload, the votes of one transaction can be seconds apart.
    context.loop().scheduleRepeating(PromiseLimits.COMMIT_NANOS / 2, this::expireTallies);
  }

  private void countVote(Connection partitionLeader, WriteVote vote) {
    brokers.recordRelay(partitionLeader);
    TallyKey key = new TallyKey(vote.transactionId(), vote.returnAddress().clientId());
    Tally tally = tallies.get(key);
    if (tally == null) {
      // The producer of an evicted tally resends its writes.
      while (budget.isExhausted() && !tallies.isEmpty()) {
        removeTally(tallies.keySet().iterator().next());
      }
      tally = new Tally(vote);
      tallies.put(key, tally);
    }
    tally.addVote(vote);
    if (tally.isComplete()) {
      removeTally(key);
      if (RemoteClient.decodeRequest(tally.commitRequest) instanceof CoordinatorMessage request) {
        context.dispatcher().onMessage(tally, request);
      }
    }
  }

  private void removeTally(TallyKey key) {
    budget.releaseBytes(requireNonNull(tallies.remove(key)).reservedBytes);
  }

  private void expireTallies() {
    List.copyOf(Maps.filterValues(tallies, tally -> tally.isIdle).keySet())
        .forEach(this::removeTally);
    tallies.values().forEach(tally -> tally.isIdle = true);
  }

  /** The votes of one transaction and, once they are complete, the path to its producer. */
  private final class Tally implements Connection {
    private final WriteVote firstVote;
    private final Peer peer;
    private final long[] baseOffsets;
    private byte[] commitRequest;

    /** Has a bit for each part index with a vote. */
    private long votedParts;

    private boolean isIdle;
    private int reservedBytes;

    Tally(WriteVote firstVote) {
      this.firstVote = firstVote;
      peer = RemoteClient.createPeer(firstVote.principal(), firstVote.wireVersion());
      baseOffsets = new long[firstVote.part().count()];
      commitRequest = firstVote.part().commitRequest();
    }

    void addVote(WriteVote vote) {
      CommitPart part = vote.part();
      if (part.count() == baseOffsets.length) {
        isIdle = false;
        votedParts |= 1L << part.index();
        baseOffsets[part.index()] = vote.baseOffset();
        if (part.index() == 0) {
          commitRequest = part.commitRequest();
        }
      }
      int sizeBytes = TALLY_OVERHEAD_BYTES + Long.BYTES * baseOffsets.length + commitRequest.length;
      if (sizeBytes > reservedBytes) {
        budget.reserveBytes(sizeBytes - reservedBytes);
        reservedBytes = sizeBytes;
      }
    }

    boolean isComplete() {
      return Long.bitCount(votedParts) == baseOffsets.length;
    }

    /** The acknowledgement waits for an answer, with which it shares its packets. */
    @Override
    public void send(Message message) {
      sendToGateway(new WritesAcknowledged(firstVote.transactionId(), baseOffsets));
      sendToGateway(message);
    }

    private void sendToGateway(Message message) {
      byte[] encoded = MessageCodec.INSTANCE.encode(message, peer.wireVersion());
      if (encoded.length <= Gateway.MAX_NESTED_BYTES) {
        ReturnAddress address = firstVote.returnAddress();
        brokers.sendToLoop(
            address.gatewayId(),
            address.loopIndex(),
            new ClientResponse(address.clientId(), encoded));
      }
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
      return peer;
    }

    @Override
    public long getLastReceiveNanos() {
      return context.loop().getActiveNanos();
    }

    @Override
    public void close() {}
  }
}
