package io.verdict.server.coordinator.decision;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.message.CoordinatorMessage.StableCommit;
import io.verdict.protocol.message.GatewayMessage.ClientResponse;
import io.verdict.protocol.message.GatewayMessage.ReturnAddress;
import io.verdict.protocol.message.GatewayMessage.WritesAcknowledged;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.message.OutcomeRows;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.gateway.Gateway;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.PacedSender;
import io.verdict.server.runtime.ShardPacketBudget;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Sends outcomes and the answers to voting commits to the brokers, in shared packets. */
public final class BrokerLinks {
  /** A connection that has been silent for longer may have failed without being closed. */
  private static final long MAX_RELAY_SILENCE_NANOS = 100_000_000;

  private static final long NO_TIME = Long.MIN_VALUE;

  private final ClusterView cluster;
  private final EventLoop loop;
  private final PacedSender<OutcomeRows> sender;

  /** By node id and loop index, the connections on which brokers send votes. */
  private final Int2ObjectHashMap<@Nullable Connection[]> relaysByNodeId =
      new Int2ObjectHashMap<>();

  /** The active time of this iteration, or NO_TIME. A commit would read the clock four times. */
  private long iterationNanos = NO_TIME;

  public BrokerLinks(LoopContext context) {
    cluster = context.cluster();
    loop = context.loop();
    ShardPacketBudget budget = new ShardPacketBudget(cluster);
    sender =
        new PacedSender<>(
            context.loop(),
            OutcomeRows::new,
            connectionCount -> connectionCount * budget.getPacketIntervalNanos());
  }

  /**
   * Messages to a broker are dropped until the first handshake with it, so a loop connects while
   * its shards still follow.
   */
  public void openConnections() {
    for (BrokerMetadata broker : cluster.getMetadata().getBrokers()) {
      if (broker.alive()) {
        cluster.getConnection(broker.nodeId(), GroupIds.FIRST_PARTITION);
      }
    }
  }

  /** A push may be dropped, because a partition inquires about whatever stays open. */
  void pushOutcome(int groupId, TransactionId id, boolean isCommitted) {
    Connection connection = findConnection(cluster.getLeaderId(groupId), groupId);
    if (connection == null) {
      return;
    }
    if (connection.supportsVersion(Versions.V4)) {
      sender.openBatch(connection).addPush(groupId, id, isCommitted);
    } else {
      sender.sendMessage(connection, new PushOutcome(groupId, id, isCommitted));
    }
  }

  /** Sends an answer to a broker's request in the packets of the outcomes. */
  public void sendMessage(Connection connection, Message message) {
    sender.sendMessage(connection, message);
  }

  /**
   * Sends or drops the acknowledgement of a transaction's voting writes, and then {@code answer}.
   */
  void sendAnswer(
      ReturnAddress address,
      int wireVersion,
      TransactionId id,
      long[] baseOffsets,
      Message answer) {
    Connection connection = findConnection(address.gatewayId(), address.loopIndex());
    if (connection == null) {
      return;
    }
    if (answer instanceof StableCommit commit
        && commit.transactionId().equals(id)
        && connection.supportsVersion(Versions.V4)) {
      sender.openBatch(connection).addCommit(address.clientId(), baseOffsets, commit);
      return;
    }
    sendToProducer(address, wireVersion, new WritesAcknowledged(id, baseOffsets));
    sendToProducer(address, wireVersion, answer);
  }

  void sendToProducer(ReturnAddress address, int wireVersion, Message message) {
    Connection connection = findConnection(address.gatewayId(), address.loopIndex());
    byte[] encoded = MessageCodec.INSTANCE.encode(message, wireVersion);
    if (connection != null && encoded.length <= Gateway.MAX_NESTED_BYTES) {
      sender.sendMessage(connection, new ClientResponse(address.clientId(), encoded));
    }
  }

  /** Returns null if messages must be dropped. {@code groupId} is a partition, or a loop index. */
  private @Nullable Connection findConnection(int nodeId, int groupId) {
    Connection connection = findRelay(nodeId, groupId);
    if (connection == null) {
      connection = cluster.getConnection(nodeId, groupId);
    }
    return connection != null && connection.isWritable() ? connection : null;
  }

  /**
   * Messages on a connection that the broker uses too need no TCP acknowledgements of their own.
   */
  void recordRelay(Connection relay) {
    Peer peer = relay.getPeer();
    int nodeId = requireNonNull(peer.node()).nodeId();
    @Nullable Connection[] relays = relaysByNodeId.get(nodeId);
    if (relays == null || relays.length != peer.loopCount()) {
      relays = new Connection[peer.loopCount()];
      relaysByNodeId.put(nodeId, relays);
    }
    if (!relay.equals(relays[peer.loopIndex()])) {
      relays[peer.loopIndex()] = relay;
      // Opens the fallback. Votes pause during a failover, when a handshake would delay the aborts.
      cluster.getConnection(nodeId, peer.loopIndex());
    }
  }

  private @Nullable Connection findRelay(int nodeId, int groupId) {
    @Nullable Connection[] relays = relaysByNodeId.get(nodeId);
    Connection relay =
        relays == null ? null : relays[GroupIds.getLoopIndex(groupId, relays.length)];
    boolean isUsable =
        relay != null
            && relay.isOpen()
            && getIterationNanos() - relay.getLastReceiveNanos() < MAX_RELAY_SILENCE_NANOS;
    return isUsable ? relay : null;
  }

  private long getIterationNanos() {
    if (iterationNanos == NO_TIME) {
      iterationNanos = loop.getActiveNanos();
      loop.runBeforeFlush(() -> iterationNanos = NO_TIME);
    }
    return iterationNanos;
  }
}
