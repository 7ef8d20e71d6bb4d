package io.verdict.server.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.AdminResponse;
import io.verdict.protocol.message.ControllerMessage.BrokerHeartbeat;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.message.CoordinatorMessage.StableCommit;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.message.GatewayMessage.ClientResponse;
import io.verdict.protocol.message.GatewayMessage.CommitPart;
import io.verdict.protocol.message.GatewayMessage.OutcomeBatch;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.GatewayMessage.ReturnAddress;
import io.verdict.protocol.message.GatewayMessage.WriteVote;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.message.OutcomeRows;
import io.verdict.protocol.message.VoteRows;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.netty.NettyNetwork;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.protocol.timing.Timing;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.runtime.PacedSender;
import io.verdict.server.runtime.ShardPacketBudget;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.slf4j.LoggerFactory;

/**
 * A registered broker that stores nothing. It sends its part of a {@link CheckoutSchedule} as
 * votes, and counts the outcomes. As a gateway, it resends all votes of an unanswered checkout.
 */
final class SyntheticBroker {
  private static final int FIRST_NODE_ID = 100;
  private static final long RESEND_NANOS = SECONDS.toNanos(1);
  private static final int MAX_RESEND_COUNT = 2_000;
  private static final String TOPIC = "checkouts";

  private final int index;
  private final EventLoop loop;
  private final ClusterClient cluster;
  private final Histogram latencyMicros = new Histogram(2);

  /** By part index, the next checkout in which this broker has that part. */
  private final long[] nextNumbers = new long[CheckoutSchedule.PART_COUNT];

  /** By checkout number divided by the broker count, this gateway's answered checkouts. */
  private final BitSet answered = new BitSet();

  private final Multiset<String> events = TreeMultiset.create();
  private CheckoutSchedule schedule;
  private long pushCount;

  SyntheticBroker(ClusterDescription description, int index, int port) throws IOException {
    this.index = index;
    NettyNetwork network = new NettyNetwork("broker-" + index, 1, SyntheticBroker::haltProcess);
    network.setLocalIdentity(
        new NodeIdentity(description.clusterId(), FIRST_NODE_ID + index, 1, 1));
    Address address = new Address("127.0.0.1", port);
    network.listen(address, loopIndex -> this::handleMessage);
    loop = network.getLoops().get(0);
    cluster = callOnLoop(() -> startCluster(description, address));
  }

  private ClusterClient startCluster(ClusterDescription description, Address address) {
    ClusterClient view =
        ClusterClient.startNodeView(loop, description, this::handleMessage, Timing.DEFAULT);
    loop.scheduleRepeating(
        new ReplicationTiming(Timing.DEFAULT).getHeartbeatIntervalNanos(),
        () -> {
          for (ClusterDescription.Controller controller : description.controllers()) {
            Connection connection = view.getConnection(controller.nodeId(), GroupIds.METADATA);
            if (connection != null) {
              connection.send(new BrokerHeartbeat(address, null, false, false));
            }
          }
        });
    return view;
  }

  /** Returns a partition of each broker. */
  static int[] createPartitions(List<SyntheticBroker> brokers) throws InterruptedException {
    SyntheticBroker first = brokers.get(0);
    while (first.callOnLoop(
            () ->
                first.cluster.getMetadata().getBrokers().stream()
                    .filter(broker -> broker.alive())
                    .count())
        < brokers.size()) {
      MILLISECONDS.sleep(100);
    }
    CompletableFuture<AdminResponse> response = new CompletableFuture<>();
    var creation = new AdminOperation.CreateTopic(TOPIC, brokers.size(), 1, Map.of());
    first.loop.execute(
        () ->
            first.cluster.sendAdminRequest(
                creation, false, SECONDS.toNanos(30), response::complete));
    if (response.join().error() != ErrorCode.NONE) {
      throw new IllegalStateException("Cannot create the topic: " + response.join());
    }
    SECONDS.sleep(2);
    return first.callOnLoop(
        () -> {
          int[] groupIds = new int[brokers.size()];
          for (int groupId : first.cluster.getMetadata().getTopic(TOPIC).groupIds()) {
            groupIds[first.cluster.getLeaderId(groupId) - FIRST_NODE_ID] = groupId;
          }
          return groupIds;
        });
  }

  void startLoad(CheckoutSchedule checkouts) {
    loop.execute(
        () -> {
          schedule = checkouts;
          int brokerCount = schedule.groupIds().length;
          Arrays.setAll(
              nextNumbers,
              part -> Math.floorMod(index - schedule.getBrokerIndex(0, part), brokerCount));
          ShardPacketBudget budget = new ShardPacketBudget(cluster);
          budget.onRouteChange(GroupIds.getShardGroupId(0));
          long intervalNanos = budget.getPacketIntervalNanos() * brokerCount;
          PacedSender<VoteRows> sender =
              new PacedSender<>(loop, VoteRows::new, connectionCount -> intervalNanos);
          loop.scheduleRepeating(Math.max(intervalNanos / 2, 250_000), () -> sendVotes(sender));
          loop.scheduleRepeating(RESEND_NANOS, () -> resendVotes(sender));
        });
  }

  private void sendVotes(PacedSender<VoteRows> sender) {
    long endNumber = schedule.countCheckouts(System.nanoTime() - schedule.startNanos());
    for (int part = 0; part < nextNumbers.length; part++) {
      for (; nextNumbers[part] < endNumber; nextNumbers[part] += schedule.groupIds().length) {
        sendVote(sender, createVote(nextNumbers[part], part));
      }
    }
  }

  private void resendVotes(PacedSender<VoteRows> sender) {
    long endNumber =
        schedule.countCheckouts(
            Math.max(0, System.nanoTime() - schedule.startNanos() - RESEND_NANOS));
    int brokerCount = schedule.groupIds().length;
    int firstNumber =
        Math.floorMod(index - schedule.getBrokerIndex(0, CheckoutSchedule.PART_COUNT), brokerCount);
    int ordinal = -1;
    for (int count = 0; count < MAX_RESEND_COUNT; count++) {
      ordinal = answered.nextClearBit(ordinal + 1);
      long number = (long) ordinal * brokerCount + firstNumber;
      if (number >= endNumber) {
        return;
      }
      events.add("resent");
      for (int part = 0; part < CheckoutSchedule.PART_COUNT; part++) {
        sendVote(sender, createVote(number, part));
      }
    }
  }

  private void sendVote(PacedSender<VoteRows> sender, WriteVote vote) {
    int groupId = GroupIds.getShardGroupId(vote.transactionId().shard());
    Connection connection = cluster.getConnection(cluster.getLeaderId(groupId), groupId);
    if (connection != null && connection.supportsVersion(Versions.V4)) {
      sender.openBatch(connection).addVote(vote);
    } else if (connection != null) {
      sender.sendMessage(connection, vote);
    }
  }

  /** The client id is the checkout's number, which its answer so returns. */
  private WriteVote createVote(long number, int partIndex) {
    TransactionId id = schedule.getTransactionId(number);
    byte[] request = {};
    if (partIndex == 0) {
      int[] participants = new int[CheckoutSchedule.PART_COUNT];
      Arrays.setAll(
          participants, part -> schedule.groupIds()[schedule.getBrokerIndex(number, part)]);
      request =
          MessageCodec.INSTANCE.encode(
              new CommitTransaction(id, participants, schedule.createKey(number, id.shard())));
    }
    int gatewayId = FIRST_NODE_ID + schedule.getBrokerIndex(number, CheckoutSchedule.PART_COUNT);
    return new WriteVote(
        id,
        new CommitPart(partIndex, CheckoutSchedule.PART_COUNT, request),
        /* baseOffset= */ number / schedule.groupIds().length,
        new ReturnAddress(gatewayId, 0, number),
        Peer.ANONYMOUS,
        Versions.LATEST,
        schedule.groupIds()[schedule.getBrokerIndex(number, partIndex)],
        RetriableWrite.NOT_RETRIABLE);
  }

  private void handleMessage(Connection connection, Message message) {
    if (message instanceof OutcomeBatch batch) {
      OutcomeRows.readPushes(batch, push -> handleMessage(connection, push));
      OutcomeRows.readCommits(batch, (number, writes, commit) -> countCommit(number));
    } else if (message instanceof PushOutcome push && push.committed()) {
      pushCount++;
    } else if (message instanceof ClientResponse response) {
      Message answer = MessageCodec.INSTANCE.decode(response.message());
      if (answer instanceof StableCommit) {
        countCommit(response.clientId());
      } else if (answer instanceof TransactionStatus status) {
        if (status.decision() != null && status.decision().isCommitted()) {
          countCommit(response.clientId());
        } else {
          events.add(status.decision() == null ? status.error().name() : "aborted");
        }
      }
    }
  }

  private void countCommit(long number) {
    int ordinal = Math.toIntExact(number / schedule.groupIds().length);
    if (answered.get(ordinal)) {
      return;
    }
    answered.set(ordinal);
    long elapsedNanos = schedule.getElapsedNanos(number);
    if (elapsedNanos >= schedule.warmupNanos()) {
      latencyMicros.recordValue(
          Math.max(0, System.nanoTime() - schedule.startNanos() - elapsedNanos) / 1_000);
    }
  }

  long getCommitCount() {
    return callOnLoop(answered::cardinality);
  }

  /** Returns the resends, and the other answers than commits. */
  Multiset<String> getEvents() {
    return callOnLoop(() -> TreeMultiset.create(events));
  }

  long getPushCount() {
    return callOnLoop(() -> pushCount);
  }

  Histogram getLatencyMicros() {
    return callOnLoop(latencyMicros::copy);
  }

  private <T> T callOnLoop(Supplier<T> call) {
    return CompletableFuture.supplyAsync(call, loop).join();
  }

  static void haltProcess(Throwable failure) {
    LoggerFactory.getLogger(SyntheticBroker.class).error("Fatal error", failure);
    Runtime.getRuntime().halt(1);
  }
}
