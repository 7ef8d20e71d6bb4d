package io.verdict.protocol.message;

import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The path of a native producer, which reaches all leaders through one node: its gateway. Nested
 * messages stay encoded, so a gateway forwards types that it does not know.
 */
public sealed interface GatewayMessage extends Message {
  /**
   * Makes the receiver a gateway of this connection. It sends the cluster's description, every
   * metadata version after {@code metadataVersion}, and {@link RoutesChanged}.
   */
  @Tag(1)
  record AttachProducer(long metadataVersion) implements GatewayMessage {}

  /** Precedes the close of a connection by a producer that continues through another gateway. */
  @Tag(15)
  record DetachProducer() implements GatewayMessage {}

  /** Asks for a {@link GatewayStatus}. {@code requestNanos} is the sender's monotonic time. */
  @Tag(2)
  record ProbeGateway(long requestNanos) implements GatewayMessage {}

  /**
   * Answers {@link ProbeGateway}, and is repeated when a shard has a new leader or credit falls.
   *
   * @param requestNanos that of the latest probe that preceded this message
   * @param clientId names this connection in a {@link ReturnAddress}
   * @param grants those of the event loops that have reduced their credit
   * @param poolShareBytes the producer's credit beyond what its own throughput has earned
   * @param hasScarceSlots whether the producer must open no further connection to a leader
   */
  @Tag(3)
  record GatewayStatus(
      long requestNanos,
      long clientId,
      List<QuorumLease> shards,
      @TaggedField(0) List<CreditGrant> grants,
      @TaggedField(1) long poolShareBytes,
      @TaggedField(2) boolean hasScarceSlots)
      implements GatewayMessage {}

  /**
   * Follows a probe, with the bytes of the batches that the producer has sent since its last
   * report. Wire version 4.
   *
   * @param clientId null unless the application has set {@code client.id}
   */
  @Tag(70)
  record ReportTraffic(@Nullable String clientId, int writtenBytes) implements GatewayMessage {}

  /** Answers {@link ReportTraffic} if a quota applies. The producer pauses for the given time. */
  @Tag(71)
  record QuotaStatus(long bytesPerSecond, int throttleMillis) implements GatewayMessage {}

  /** The credit time of one event loop; see {@link io.verdict.protocol.timing.CreditTiming}. */
  record CreditGrant(int nodeId, int loopIndex, int loopCount, int creditMillis) {
    public static long computeLoopKey(int nodeId, int loopIndex) {
      return (long) nodeId << Integer.SIZE | loopIndex;
    }

    public long getLoopKey() {
      return computeLoopKey(nodeId, loopIndex);
    }
  }

  /**
   * What a gateway knows about a shard whose leader has answered it.
   *
   * @param quorumAgeMillis an upper bound on the time since a majority confirmed that leader
   * @param creditMillis the leader's credit time, or 0 unless load has reduced it
   */
  record QuorumLease(
      int shard, long quorumAgeMillis, boolean diskFull, @TaggedField(0) int creditMillis) {}

  /** Tells a producer that its earlier messages to these groups may have been lost. */
  @Tag(4)
  record RoutesChanged(int[] groupIds) implements GatewayMessage {}

  /** Asks the gateway to pass {@code message} to the leader of a group, at most once. */
  @Tag(5)
  record Forward(int groupId, byte[] message) implements GatewayMessage {}

  /** Like {@link Forward}, with one copy for each event loop that leads any of the groups. */
  @Tag(6)
  record ForwardToLeaders(int[] groupIds, byte[] message) implements GatewayMessage {}

  /** Carries a leader's message from the gateway to the producer. */
  @Tag(7)
  record LeaderResponse(byte[] message) implements GatewayMessage {}

  /** Tests the path to a group's leader, which sends this message back. */
  @Tag(8)
  record ProbeLeader(int groupId, long requestNanos) implements GatewayMessage {}

  /**
   * A producer's connection to its gateway.
   *
   * @param clientId random, so that no other gateway or later process uses it
   */
  record ClientIdentity(long clientId, String principal, int wireVersion) {}

  /** Carries a producer's message from the gateway to a leader, which must authorize it. */
  @Tag(9)
  record ClientRequest(ClientIdentity client, byte[] message) implements GatewayMessage, NodeOnly {}

  /** Asks a relay to pass {@code request} to each event loop that leads any of the partitions. */
  @Tag(30)
  record RelayRequest(int[] groupIds, ClientRequest request) implements GatewayMessage, NodeOnly {}

  /** Tells a gateway that a relay may have lost its earlier requests to these partitions. */
  @Tag(31)
  record RelayRoutesChanged(int[] groupIds) implements GatewayMessage, NodeOnly {}

  /** Carries a message for a producer from a leader to the gateway. */
  @Tag(10)
  record ClientResponse(long clientId, byte[] message) implements GatewayMessage, NodeOnly {}

  /** Tells a leader that a producer's connection to the gateway has closed. */
  @Tag(11)
  record ClientClosed(long clientId, boolean hasMoved) implements GatewayMessage, NodeOnly {}

  /**
   * One of a transaction's last writes. A refusal goes to the producer as usual, but the
   * acknowledgement goes to the shard, as a {@link WriteVote}.
   */
  @Tag(12)
  record VotingWrite(BrokerMessage.Write write, CommitPart part, ReturnAddress returnAddress)
      implements GatewayMessage {}

  /**
   * A voting write of an attempt that its producer repeats after an abort, so a partition may abort
   * it when it blocks readers, and the shard when a broker fails. Wire version 4. Clients below
   * wire version 5 use it only for a first attempt.
   *
   * @param firstGroupId the partition of part 0, whose commit request names the other partitions
   */
  @Tag(16)
  record RetriableWrite(VotingWrite voting, int firstGroupId) implements GatewayMessage {
    /** In place of a {@code firstGroupId}: the shard must not abort the attempt. */
    public static final int NOT_RETRIABLE = 0;
  }

  /** Where a shard sends its answer. Only the producer knows its {@code clientId}. */
  record ReturnAddress(int gatewayId, int loopIndex, long clientId) {}

  /**
   * One of the {@code count} conditions of a commit request.
   *
   * @param commitRequest the encoded request if {@code index} is 0, and otherwise empty
   */
  record CommitPart(int index, int count, byte[] commitRequest) {
    public static final int MAX_COUNT = Long.SIZE;

    public static final int MAX_REQUEST_BYTES = 1_024;

    public CommitPart {
      if (index < 0
          || index >= count
          || count > MAX_COUNT
          || commitRequest.length > MAX_REQUEST_BYTES) {
        throw new IllegalArgumentException(
            "Invalid commit part: index=%d, count=%d, request of %d bytes"
                .formatted(index, count, commitRequest.length));
      }
    }
  }

  /**
   * Tells a shard that a {@link VotingWrite} is fsynced on a majority of its partition. From wire
   * version 4 on it travels in a {@link VoteBatch}.
   */
  @Tag(13)
  record WriteVote(
      TransactionId transactionId,
      CommitPart part,
      long baseOffset,
      ReturnAddress returnAddress,
      String principal,
      int wireVersion,
      @TaggedField(0) int groupId,
      @TaggedField(1) int firstGroupId)
      implements GatewayMessage, NodeOnly {}

  /**
   * The votes of one event loop for the shards of another. Wire version 4.
   *
   * @param rows in the layout of {@link VoteRows}
   * @param requests one for each vote with part index 0, in their order
   */
  @Tag(60)
  record VoteBatch(long[] rows, List<VotedRequest> requests)
      implements GatewayMessage, NodeOnly, MessageBatch {
    public VoteBatch {
      VoteRows.checkRows(rows, requests.size());
    }

    @Override
    public List<Message> listMessages() {
      return VoteRows.listVotes(this);
    }
  }

  /** An encoded commit request, with its sender. */
  record VotedRequest(byte[] request, String principal, int wireVersion) {}

  /**
   * A shard leader's outcomes for one event loop of a broker, in the layouts of {@link
   * OutcomeRows}. Wire version 4.
   *
   * @param pushRows the outcomes for its partitions
   * @param commitRows the answers for its producers
   */
  @Tag(61)
  record OutcomeBatch(long[] pushRows, long[] commitRows)
      implements GatewayMessage, NodeOnly, MessageBatch {
    @Override
    public List<Message> listMessages() {
      List<Message> messages = new ArrayList<>();
      OutcomeRows.expandBatch(this, messages::add);
      return messages;
    }
  }

  /**
   * Follows the first {@code messageCount} votes and inquiries of a connection. Only release 0.3.0
   * sends it.
   */
  @Tag(40)
  record ProbeBacklog(long messageCount) implements GatewayMessage, NodeOnly {}

  /**
   * Answers {@link ProbeBacklog}.
   *
   * @param congested whether the controller's event loop needs fewer messages per iteration
   */
  @Tag(41)
  record BacklogReport(long messageCount, boolean congested) implements GatewayMessage, NodeOnly {}

  /**
   * Tells the sender of a {@link VotingWrite} that its vote is behind a backlog, and that it should
   * refuse new transactions of {@code shard} for {@code pauseMillis}. Only release 0.3.0 sends it.
   */
  @Tag(42)
  record ShardOverloaded(int shard, int pauseMillis) implements GatewayMessage {}

  /**
   * Acknowledges all voting writes of a transaction, before the answer to its commit request.
   *
   * @param baseOffsets as in {@code WriteResponse}, by part index
   */
  @Tag(14)
  record WritesAcknowledged(TransactionId transactionId, long[] baseOffsets)
      implements GatewayMessage {}
}
