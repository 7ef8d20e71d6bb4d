package io.verdict.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.ControllerMessage;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.GatewayMessage;
import io.verdict.protocol.message.GatewayMessage.AttachProducer;
import io.verdict.protocol.message.GatewayMessage.CommitPart;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.protocol.message.GatewayMessage.ForwardToLeaders;
import io.verdict.protocol.message.GatewayMessage.GatewayStatus;
import io.verdict.protocol.message.GatewayMessage.LeaderResponse;
import io.verdict.protocol.message.GatewayMessage.ProbeGateway;
import io.verdict.protocol.message.GatewayMessage.QuorumLease;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.GatewayMessage.RoutesChanged;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.message.GatewayMessage.WritesAcknowledged;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.Network;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.Timing;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.TransactionId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * One node that models a whole cluster in memory, for one transactional id. Tests choose which
 * requests it delays or rejects.
 */
public final class ScriptedCluster implements ConnectionHandler {
  public static final UUID CLUSTER_ID = new UUID(1, 2);
  static final int SHARD_COUNT = 2;
  public static final int PARTITION_COUNT = 4;
  static final long LOG_TIME_MILLIS = 7_000;

  private static final int NODE_ID = 1;

  /** Matching requests are kept until {@link #deliverHeldRequests}. */
  public volatile Predicate<Message> holdFilter = message -> false;

  public Function<Message, ErrorCode> errorInjector = message -> ErrorCode.NONE;
  public boolean hasQuorum = true;
  public long quorumAgeMillis;
  public long term = 1;
  int shardCreditMillis;
  List<GatewayMessage.CreditGrant> grants = List.of();
  long poolShareBytes;

  /** Set to close the current epoch as idle. */
  boolean epochClosed;

  public final Map<TransactionId, Decision> decisions = new HashMap<>();

  private final Address address;
  private final ConcurrentLinkedQueue<Message> requests = new ConcurrentLinkedQueue<>();
  private final List<Runnable> heldRequests = new ArrayList<>();
  private final Set<Connection> subscribers = new LinkedHashSet<>();
  private final List<MetadataDelta.Change> metadata = new ArrayList<>();
  private final Map<Long, Integer> epochByOpenRequest = new HashMap<>();
  private final List<Long> openRequestIds = new ArrayList<>();
  private final Map<String, TransactionId> keyWinners = new HashMap<>();
  private final Set<String> closedKeys = new HashSet<>();
  private final Map<Integer, List<StoredRecord>> logs = new HashMap<>();
  private final Map<WriteStream, Long> nextSequences = new HashMap<>();
  private final Map<TransactionId, CommitPart[]> votes = new HashMap<>();
  private final Map<WriteId, Long> baseOffsets = new HashMap<>();
  private final Map<TransactionId, long[]> votedOffsets = new HashMap<>();
  private final Set<Connection> producers = new LinkedHashSet<>();

  /** As the brokers do, it repeats the votes of unanswered commits after an election. */
  private final Map<TransactionId, Runnable> retainedVotes = new LinkedHashMap<>();

  private long announcedTerm = 1;
  private int epoch = -1;
  private int nextGroupId = GroupIds.FIRST_PARTITION;

  private record WriteId(WriteStream stream, long sequence) {}

  private record StoredRecord(TransactionId transactionId, String value) {}

  private interface Requester {
    void send(Message response);
  }

  private record WriteStream(long producerId, int epoch, int groupId) {}

  public ScriptedCluster(Network network, Address address) {
    this.address = address;
    metadata.add(new MetadataDelta.SetClusterSettings(Versions.LATEST, Timing.DEFAULT));
    setBrokerAlive(true);
    createTopic("orders");
    network.setLocalIdentity(new NodeIdentity(CLUSTER_ID, NODE_ID, 1, 1));
    try {
      network.listen(address, loopIndex -> this);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    var loop = network.getLoops().get(0);
    loop.execute(
        () -> loop.scheduleRepeating(TimeUnit.MILLISECONDS.toNanos(100), this::sendUpdates));
  }

  void setBrokerAlive(boolean alive) {
    metadata.add(
        new MetadataDelta.SetBroker(
            new BrokerMetadata(NODE_ID, 1, 1, address, null, alive, false)));
  }

  public void createTopic(String name) {
    int[] groupIds = IntStream.range(nextGroupId, nextGroupId + PARTITION_COUNT).toArray();
    nextGroupId += PARTITION_COUNT;
    int[] nodeIds = {NODE_ID};
    metadata.add(
        new MetadataDelta.SetTopic(
            new TopicMetadata(new UUID(0, name.hashCode()), name, groupIds, Map.of())));
    metadata.add(new MetadataDelta.SetReplicas(groupIds, nodeIds, nodeIds, List.of()));
    metadata.add(
        new MetadataDelta.SetLeader(
            groupIds, IntStream.of(groupIds).map(groupId -> 1).toArray(), NODE_ID, 1));
    // For the admission of calls, another broker leads partition 0.
    metadata.add(
        new MetadataDelta.SetLeader(new int[] {groupIds[0]}, new int[] {2}, NODE_ID + 1, 1));
  }

  public void deleteTopic(String name) {
    metadata.add(new MetadataDelta.RemoveTopic(new UUID(0, name.hashCode())));
  }

  /** Returns to the metadata before the latest topic, as a restore from a backup does. */
  public void forgetLatestTopic() {
    while (!(metadata.remove(metadata.size() - 1) instanceof MetadataDelta.SetTopic)) {}
    nextGroupId -= PARTITION_COUNT;
  }

  public void deliverHeldRequests() {
    holdFilter = message -> false;
    heldRequests.forEach(Runnable::run);
    heldRequests.clear();
  }

  /** Answers the oldest held request, if there is one, and keeps holding later ones. */
  public void deliverOldestHeldRequest() {
    if (!heldRequests.isEmpty()) {
      heldRequests.remove(0).run();
    }
  }

  /** Returns every request of {@code type} that has arrived, including held ones. */
  public <T> List<T> getRequests(Class<T> type) {
    return requests.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns what a consumer of a partition of {@code orders} would read. */
  public List<String> getCommittedValues(int partition) {
    return logs.getOrDefault(GroupIds.FIRST_PARTITION + partition, List.of()).stream()
        .filter(record -> decisions.containsKey(record.transactionId()))
        .filter(record -> decisions.get(record.transactionId()).isCommitted())
        .map(StoredRecord::value)
        .toList();
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    if (message instanceof Forward forward) {
      receiveForwardedRequest(connection, forward.message());
    } else if (message instanceof ForwardToLeaders forward) {
      receiveForwardedRequest(connection, forward.message());
    } else if (message instanceof AttachProducer) {
      producers.add(connection);
      receiveRequest(connection::send, new ControllerMessage.GetDescription());
      sendUpdates();
    } else if (message instanceof ControllerMessage.Subscribe) {
      subscribers.add(connection);
      sendUpdates();
    } else {
      receiveLeaderRequest(connection::send, message);
    }
  }

  private void receiveForwardedRequest(Connection connection, byte[] encoded) {
    Requester producer =
        response -> connection.send(new LeaderResponse(MessageCodec.INSTANCE.encode(response)));
    receiveLeaderRequest(producer, MessageCodec.INSTANCE.decode(encoded));
  }

  private void receiveLeaderRequest(Requester producer, Message message) {
    if (message instanceof RetriableWrite retriable) {
      receiveLeaderRequest(producer, retriable.voting());
    } else if (message instanceof VotingWrite voting) {
      receiveRequest(
          response -> countVote(producer, voting, (BrokerMessage.WriteResponse) response),
          voting.write());
    } else {
      receiveRequest(producer, message);
    }
  }

  private void countVote(
      Requester producer, VotingWrite voting, BrokerMessage.WriteResponse response) {
    if (response.error() != ErrorCode.NONE) {
      producer.send(response);
      return;
    }
    TransactionId id = voting.write().transactionId();
    CommitPart part = voting.part();
    CommitPart[] parts = votes.computeIfAbsent(id, unused -> new CommitPart[part.count()]);
    long[] offsets = votedOffsets.computeIfAbsent(id, unused -> new long[part.count()]);
    parts[part.index()] = part;
    offsets[part.index()] = response.baseOffset();
    if (Arrays.stream(parts).allMatch(Objects::nonNull)) {
      votes.remove(id);
      Runnable requestCommit =
          () ->
              receiveRequest(
                  status -> {
                    retainedVotes.remove(id);
                    producer.send(new WritesAcknowledged(id, offsets));
                    producer.send(status);
                  },
                  MessageCodec.INSTANCE.decode(parts[0].commitRequest()));
      retainedVotes.put(id, requestCommit);
      requestCommit.run();
    }
  }

  private void receiveRequest(Requester connection, Message request) {
    Message message =
        request instanceof CoordinatorMessage.CommitWithDeadline wrapper
            ? wrapper.commit()
            : request;
    requests.add(message);
    if (holdFilter.test(message)) {
      heldRequests.add(() -> answerRequest(connection, message));
    } else {
      answerRequest(connection, message);
    }
  }

  private void answerRequest(Requester connection, Message message) {
    ErrorCode error = errorInjector.apply(message);
    if (message instanceof ControllerMessage.GetDescription) {
      var controllers = List.of(new ClusterDescription.Controller(NODE_ID, address));
      connection.send(
          new ControllerMessage.Description(
              new ClusterDescription(CLUSTER_ID, SHARD_COUNT, controllers)));
    } else if (message instanceof ProbeGateway probe) {
      List<QuorumLease> evidence =
          IntStream.range(0, hasQuorum ? SHARD_COUNT : 0)
              .mapToObj(shard -> new QuorumLease(shard, quorumAgeMillis, false, shardCreditMillis))
              .toList();
      connection.send(
          new GatewayStatus(probe.requestNanos(), 0, evidence, grants, poolShareBytes, false));
    } else if (message instanceof CoordinatorMessage.OpenProducer open) {
      connection.send(openProducer(open));
    } else if (message instanceof BrokerMessage.Write write) {
      connection.send(appendWrite(write, error));
    } else if (message instanceof BrokerMessage.WriteOffsets offsets) {
      connection.send(new BrokerMessage.WriteOffsetsResponse(offsets.requestId(), error, ""));
    } else if (message instanceof CoordinatorMessage.CommitTransaction commit) {
      if (error == ErrorCode.NONE) {
        decisions.computeIfAbsent(commit.transactionId(), id -> decideCommit(commit));
      }
      if (error == ErrorCode.NONE && decisions.get(commit.transactionId()).isCommitted()) {
        connection.send(
            new CoordinatorMessage.StableCommit(commit.transactionId(), 1, LOG_TIME_MILLIS, 0));
      } else {
        sendStatus(connection, commit.transactionId(), error);
      }
    } else if (message instanceof CoordinatorMessage.AbortTransaction abort) {
      if (error == ErrorCode.NONE) {
        decisions.putIfAbsent(abort.transactionId(), new Decision.Abort(abort.reason(), 1));
      }
      sendStatus(connection, abort.transactionId(), error);
    } else if (message instanceof CoordinatorMessage.GetTransactionStatus status) {
      sendStatus(connection, status.transactionId(), error);
    } else if (message instanceof CoordinatorMessage.GetNumberedStatus numbered) {
      receiveRequest(
          status ->
              connection.send(
                  new CoordinatorMessage.NumberedStatus(
                      numbered.requestId(), (CoordinatorMessage.TransactionStatus) status)),
          new CoordinatorMessage.GetTransactionStatus(numbered.transactionId()));
    } else if (message instanceof CoordinatorMessage.GetKeyCoverage coverage) {
      connection.send(
          new CoordinatorMessage.KeyCoverageReport(
              coverage.requestId(), error, Long.MAX_VALUE, List.of()));
    } else if (message instanceof CoordinatorMessage.LookupKey lookup) {
      sendKeyStatus(connection, lookup.requestId(), lookup.key(), error);
    } else if (message instanceof CoordinatorMessage.ResolveKey resolve) {
      closedKeys.add(resolve.key());
      sendKeyStatus(connection, resolve.requestId(), resolve.key(), error);
    }
  }

  private void sendUpdates() {
    List<ControllerMessage.Leadership> leaderships =
        IntStream.rangeClosed(0, hasQuorum ? SHARD_COUNT : -1)
            .mapToObj(groupId -> new ControllerMessage.Leadership(groupId, term, 0, false))
            .toList();
    byte[] snapshot = MetadataDelta.CODEC.encode(new MetadataDelta(metadata));
    for (Connection subscriber : subscribers) {
      subscriber.send(new ControllerMessage.Announcement(metadata.size(), leaderships, List.of()));
      subscriber.send(new ControllerMessage.MetadataUpdate(0, metadata.size(), snapshot));
    }
    for (Connection producer : producers) {
      producer.send(new ControllerMessage.MetadataUpdate(0, metadata.size(), snapshot));
      if (announcedTerm != term) {
        producer.send(new RoutesChanged(IntStream.rangeClosed(1, SHARD_COUNT).toArray()));
      }
    }
    if (announcedTerm != term) {
      List.copyOf(retainedVotes.values()).forEach(Runnable::run);
    }
    announcedTerm = term;
  }

  private Message openProducer(CoordinatorMessage.OpenProducer open) {
    if (!epochByOpenRequest.containsKey(open.requestId())) {
      if (open.previousEpoch() >= 0 && open.previousEpoch() != epoch) {
        return new CoordinatorMessage.OpenProducerResponse(
            open.requestId(), ErrorCode.PRODUCER_FENCED, -1, -1, new long[0]);
      }
      epochClosed = false;
      epochByOpenRequest.put(open.requestId(), open.transactionalId() == null ? 0 : ++epoch);
      openRequestIds.add(open.requestId());
    }
    return new CoordinatorMessage.OpenProducerResponse(
        open.requestId(),
        ErrorCode.NONE,
        open.transactionalId() == null ? 1 + openRequestIds.indexOf(open.requestId()) : 0,
        epochByOpenRequest.get(open.requestId()),
        new long[] {LOG_TIME_MILLIS, LOG_TIME_MILLIS});
  }

  private Message appendWrite(BrokerMessage.Write write, ErrorCode injectedError) {
    WriteStream stream =
        new WriteStream(
            write.transactionId().producerId(), write.transactionId().epoch(), write.groupId());
    long expectedSequence =
        Math.max(nextSequences.getOrDefault(stream, 0L), write.lowestPendingSequence());
    ErrorCode error =
        injectedError == ErrorCode.NONE && write.writeSequence() > expectedSequence
            ? ErrorCode.OUT_OF_ORDER_WRITE
            : injectedError;
    WriteId writeId = new WriteId(stream, write.writeSequence());
    if (error == ErrorCode.NONE && write.writeSequence() == expectedSequence) {
      List<StoredRecord> log = logs.computeIfAbsent(write.groupId(), unused -> new ArrayList<>());
      baseOffsets.put(writeId, (long) log.size());
      nextSequences.put(stream, expectedSequence + 1);
      for (var record : MemoryRecords.readableRecords(ByteBuffer.wrap(write.batch())).records()) {
        log.add(new StoredRecord(write.transactionId(), UTF_8.decode(record.value()).toString()));
      }
    }
    return new BrokerMessage.WriteResponse(
        write.groupId(), write.writeSequence(), error, baseOffsets.getOrDefault(writeId, -1L));
  }

  private Decision decideCommit(CoordinatorMessage.CommitTransaction commit) {
    if (epochClosed || commit.transactionId().epoch() < epoch) {
      return new Decision.Abort(AbortReason.FENCED, 1);
    }
    String key = commit.idempotencyKey();
    if (keyWinners.containsKey(key)) {
      return new Decision.Abort(AbortReason.DUPLICATE_KEY, keyWinners.get(key), 1);
    }
    if (closedKeys.contains(key)) {
      return new Decision.Abort(AbortReason.KEY_CLOSED, 1);
    }
    if (key != null) {
      keyWinners.put(key, commit.transactionId());
    }
    return new Decision.Commit(1);
  }

  private void sendStatus(Requester connection, TransactionId id, ErrorCode error) {
    Decision decision = error == ErrorCode.NONE ? decisions.get(id) : null;
    connection.send(new CoordinatorMessage.TransactionStatus(id, error, decision, LOG_TIME_MILLIS));
  }

  private void sendKeyStatus(Requester connection, long requestId, String key, ErrorCode error) {
    KeyState unusedState = closedKeys.contains(key) ? KeyState.CLOSED : KeyState.NOT_FOUND;
    KeyState state = keyWinners.containsKey(key) ? KeyState.COMMITTED : unusedState;
    connection.send(
        new CoordinatorMessage.KeyStatus(
            requestId, error, state, keyWinners.get(key), 1, Long.MAX_VALUE));
  }
}
