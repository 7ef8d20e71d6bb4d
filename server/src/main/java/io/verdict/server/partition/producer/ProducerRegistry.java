package io.verdict.server.partition.producer;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.cluster.RequestTable;
import io.verdict.protocol.cluster.RetryScheduler;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.CheckProducer;
import io.verdict.protocol.message.CoordinatorMessage.OpenEpochs;
import io.verdict.protocol.message.CoordinatorMessage.PrincipalEpochs;
import io.verdict.protocol.message.CoordinatorMessage.ProducerStatus;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.TransactionTiming;
import io.verdict.protocol.transaction.Shards;
import io.verdict.server.partition.BrokerConfig;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryUse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's cache of the state log's answers about producer epochs, and the connections on
 * which each producer was seen.
 */
public final class ProducerRegistry {

  /** A map entry with its key, principal and connection list, or a running check. */
  static final int PRODUCER_BYTES = 320;

  private static final int WAITER_BYTES = 200;
  private static final long NO_CHECK = -1;

  /** Above the number of paths that a producer can try within its silence timeout. */
  private static final int MAX_CONNECTIONS_PER_PRODUCER = 8;

  private final EventLoop loop;
  private final ClusterView cluster;
  private final MemoryBudget producerBudget;
  private final MemoryBudget writeBudget;
  private final long recheckNanos;

  /** The least recently used entry is first. */
  private final Map<ProducerEpoch, Producer> producers =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private final RequestTable<ProducerEpoch, Check> checks;
  private final Map<Integer, EpochListRequester> listRequestersByShard = new TreeMap<>();
  private long nextCheckId;
  private long nextEvictionNanos;

  /** The latest answer about an epoch. */
  private static final class Producer {
    String principal = "";
    boolean isFenced;
    long checkId = NO_CHECK;
    long checkNanos;

    /** In active time. */
    long lastUseNanos;

    /**
     * An abandoned connection may deliver old requests, and then its close, after its successor has
     * opened. So the latest request does not identify the connection in use.
     */
    final List<Connection> connections = new ArrayList<>(0);

    void recordAnswer(String owner, long answeredCheckId, long nowNanos) {
      principal = owner;
      checkId = Math.max(checkId, answeredCheckId);
      checkNanos = nowNanos;
    }

    void addConnection(Connection connection) {
      if (!connections.contains(connection)) {
        connections.removeIf(previous -> !previous.isOpen());
        if (connections.size() == MAX_CONNECTIONS_PER_PRODUCER) {
          connections.remove(
              Collections.min(
                  connections, Comparator.comparingLong(Connection::getLastReceiveNanos)));
        }
        connections.add(connection);
      }
    }
  }

  /** An unanswered check, and the requests that wait for it in arrival order. */
  private static final class Check {

    final long id;
    final long startNanos;
    final List<Consumer<ErrorCode>> waiters = new ArrayList<>();

    Check(long id, long startNanos) {
      this.id = id;
      this.startNanos = startNanos;
    }
  }

  /** {@code sendToLeader} takes a group id, and returns false if it has no connection. */
  public ProducerRegistry(
      LoopContext context, BrokerConfig config, BiPredicate<Integer, Message> sendToLeader) {
    this.loop = context.loop();
    this.cluster = context.cluster();
    this.producerBudget =
        new MemoryBudget(
            context.getBudget(MemoryUse.PRODUCER_CHECKS).getLimitBytes() / context.loopCount(),
            context.getBudget(MemoryUse.PRODUCER_CHECKS));
    this.writeBudget = context.getBudget(MemoryUse.WRITES);
    this.checks =
        new RequestTable<>(
            RetryScheduler.followCluster(loop, cluster, RetryScheduler.Backoff.DEFAULT),
            (request, cause) -> sendToLeader.test(request.getGroupId(), request.message));
    this.recheckNanos = config.producerRecheckInterval().toNanos();
    context.dispatcher().register(OpenEpochs.class, (leader, list) -> handleList(list));
  }

  /** Returns a value that separates the checks started so far from all later ones. */
  public long getNextCheckId() {
    return nextCheckId;
  }

  /**
   * Decides whether {@code principal} may write under an epoch, and if so records the connection.
   *
   * @param minCheckId an answer to an earlier check than this is too old
   * @return NONE, a permanent error, or null if the caller must {@link #awaitCheck} first
   */
  public @Nullable ErrorCode admitProducer(
      ProducerEpoch key, String principal, @Nullable Connection connection, long minCheckId) {
    Producer producer = accessProducer(key);
    if (producer != null && producer.isFenced) {
      // A Kafka EndTxn goes on to read the outcome of a fenced epoch, which only its owner may.
      return producer.principal.equals(principal)
          ? ErrorCode.PRODUCER_FENCED
          : ErrorCode.NOT_AUTHORIZED;
    }
    if (producer == null || producer.checkId < minCheckId) {
      return null;
    }
    if (!producer.principal.equals(principal)) {
      return ErrorCode.NOT_AUTHORIZED;
    }
    // A request that waited for a check may come from a connection that has since been replaced.
    if (connection != null && (producer.connections.isEmpty() || connection.isOpen())) {
      producer.addConnection(connection);
    }
    return ErrorCode.NONE;
  }

  /** Gives {@code waiter} NONE once there is a new answer about the epoch, or else an error. */
  public void awaitCheck(ProducerEpoch key, Consumer<ErrorCode> waiter) {
    Check check = startCheck(key);
    // While a shard has no leader, the other half remains for the producers that need no check.
    if (check == null || writeBudget.isHalfUsed()) {
      waiter.accept(ErrorCode.OVERLOADED);
      return;
    }
    check.waiters.add(waiter);
    writeBudget.reserveBytes(WAITER_BYTES);
  }

  public boolean isKnownFenced(ProducerEpoch key) {
    Producer producer = accessProducer(key);
    return producer != null && producer.isFenced;
  }

  /** Returns whether the epoch is known to be fenced, and starts a check if the answer is old. */
  public boolean pollFenced(ProducerEpoch key) {
    Producer producer = accessProducer(key);
    if (producer != null && producer.isFenced) {
      return true;
    }
    if (producer == null || loop.getMonotonicNanos() - producer.checkNanos >= recheckNanos) {
      startCheck(key);
    }
    return false;
  }

  /**
   * Returns whether a native producer has disconnected or fallen silent on every connection.
   *
   * @param leaderSinceNanos the active time at which the partition's leadership began. The producer
   *     has one silence timeout from then to reach the new leader
   */
  public boolean isProducerLost(ProducerEpoch key, long leaderSinceNanos) {
    Producer producer = accessProducer(key);
    long silenceStartNanos = loop.getActiveNanos() - getTiming().getProducerSilenceNanos();
    boolean hasDisconnected = false;
    if (producer != null) {
      for (Connection connection : producer.connections) {
        if (!connection.isOpen()) {
          hasDisconnected |= connection.getLastReceiveNanos() >= leaderSinceNanos;
        } else if (connection.getLastReceiveNanos() > silenceStartNanos) {
          return false;
        }
      }
    }
    return hasDisconnected || leaderSinceNanos <= silenceStartNanos;
  }

  /** Returns whether a native producer asks for the final offsets of a deferred transaction. */
  public boolean canLocateWrites(ProducerEpoch key) {
    Producer producer = accessProducer(key);
    return producer != null && !producer.connections.isEmpty();
  }

  public void handleStatus(ProducerStatus status) {
    ProducerEpoch key = new ProducerEpoch(status.producerId(), status.epoch());
    RequestTable.Request<Check> request = checks.getRequest(key);
    if (request == null
        || request.state.id != status.requestId()
        || checks.completeRequest(key, status.error()) == null) {
      return;
    }
    Check check = request.state;
    switch (status.error()) {
      case NONE, PRODUCER_FENCED -> {
        Producer producer = producers.computeIfAbsent(key, unused -> createProducer());
        producer.recordAnswer(status.principal(), check.id, loop.getMonotonicNanos());
        producer.isFenced |= status.error() == ErrorCode.PRODUCER_FENCED;
        producer.lastUseNanos = loop.getActiveNanos();
        finishCheck(check, ErrorCode.NONE);
      }
      default -> finishCheck(check, status.error());
    }
  }

  /** Treats each listed epoch as checked. Epochs that nobody has used get half of the memory. */
  private void handleList(OpenEpochs list) {
    EpochListRequester requester = listRequestersByShard.get(list.shard());
    if (requester == null || !requester.acceptList(list)) {
      return;
    }
    Map<ProducerEpoch, String> principals = new LinkedHashMap<>();
    for (PrincipalEpochs epochs : list.principals()) {
      for (int index = 0; index < epochs.producerIds().length; index++) {
        principals.put(
            new ProducerEpoch(epochs.producerIds()[index], epochs.epochs()[index]),
            epochs.principal());
      }
    }
    long nowNanos = loop.getMonotonicNanos();
    // A lookup would change the order of use.
    producers.forEach(
        (key, producer) -> {
          String principal = principals.remove(key);
          if (principal != null) {
            producer.recordAnswer(principal, list.requestId(), nowNanos);
          }
        });
    principals.forEach(
        (key, principal) -> {
          if (!producerBudget.isHalfUsed()) {
            Producer producer = createProducer();
            producer.recordAnswer(principal, list.requestId(), nowNanos);
            producer.lastUseNanos = loop.getActiveNanos();
            producers.put(key, producer);
          }
        });
  }

  private Producer createProducer() {
    producerBudget.reserveBytes(PRODUCER_BYTES);
    return new Producer();
  }

  public void runTimers(long nowNanos) {
    long timeoutNanos = getTiming().getProducerCheckTimeoutNanos();
    checks
        .removeRequests(check -> nowNanos - check.startNanos >= timeoutNanos)
        .forEach(check -> finishCheck(check, ErrorCode.NO_QUORUM));
    listRequestersByShard.values().forEach(requester -> requester.renewList(recheckNanos));
    if (nowNanos >= nextEvictionNanos) {
      nextEvictionNanos = nowNanos + recheckNanos;
      expireAnswers(nowNanos);
    }
  }

  /**
   * An entry in use is renewed instead, since a producer without its connections counts as lost.
   */
  private void expireAnswers(long nowNanos) {
    long minUseNanos = loop.getActiveNanos() - getMinIdleNanos();
    Iterator<Map.Entry<ProducerEpoch, Producer>> entries = producers.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<ProducerEpoch, Producer> entry = entries.next();
      Producer producer = entry.getValue();
      // Partition leaders renew the answers that they need at least every second interval.
      if (nowNanos - producer.checkNanos <= 4 * recheckNanos) {
        continue;
      }
      if (producer.isFenced || producer.lastUseNanos < minUseNanos) {
        entries.remove();
        producerBudget.releaseBytes(PRODUCER_BYTES);
      } else {
        startCheck(entry.getKey());
      }
    }
  }

  /** Evicts the least recently used entry, or returns false if every entry is in use. */
  private boolean evictIdleProducer() {
    Iterator<Producer> entries = producers.values().iterator();
    if (!entries.hasNext()
        || loop.getActiveNanos() - entries.next().lastUseNanos <= getMinIdleNanos()) {
      return false;
    }
    entries.remove();
    producerBudget.releaseBytes(PRODUCER_BYTES);
    return true;
  }

  /** A producer with an open transaction pings sooner, and a sweep reads its answers sooner. */
  private long getMinIdleNanos() {
    return getTiming().getProducerSilenceNanos() + getTiming().getProducerCheckTimeoutNanos();
  }

  /** Returns the entry of an epoch, if any, and marks it as used. */
  private @Nullable Producer accessProducer(ProducerEpoch key) {
    Producer producer = producers.get(key);
    if (producer != null) {
      producer.lastUseNanos = loop.getActiveNanos();
    }
    return producer;
  }

  /** Returns the running check of the epoch, or null if there are too many producers. */
  private @Nullable Check startCheck(ProducerEpoch key) {
    RequestTable.Request<Check> running = checks.getRequest(key);
    if (running != null) {
      return running.state;
    }
    if (producerBudget.isExhausted() && !producers.containsKey(key) && !evictIdleProducer()) {
      return null;
    }
    producerBudget.reserveBytes(PRODUCER_BYTES);
    Check check = new Check(nextCheckId++, loop.getMonotonicNanos());
    int homeShard = getHomeShard(key);
    listRequestersByShard
        .computeIfAbsent(
            homeShard, shard -> new EpochListRequester(shard, loop, cluster, () -> nextCheckId++))
        .countCheck();
    checks.addRequest(
        key,
        GroupIds.getShardGroupId(homeShard),
        new CheckProducer(check.id, key.producerId(), key.epoch()),
        check);
    return check;
  }

  private void finishCheck(Check check, ErrorCode result) {
    producerBudget.releaseBytes(PRODUCER_BYTES);
    writeBudget.releaseBytes((long) WAITER_BYTES * check.waiters.size());
    check.waiters.forEach(waiter -> waiter.accept(result));
  }

  private TransactionTiming getTiming() {
    return new TransactionTiming(cluster.getTiming());
  }

  private int getHomeShard(ProducerEpoch key) {
    int shardCount = Objects.requireNonNull(cluster.getDescription()).shardCount();
    return Shards.getHomeShard(key.producerId(), shardCount);
  }
}
