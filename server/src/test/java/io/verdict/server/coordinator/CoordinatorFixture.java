package io.verdict.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.AbortTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducerResponse;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.SimulatedControllers.ClientHost;
import io.verdict.server.wal.StorageConfig;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;

/** A running cluster with short retention periods, a client and an open producer. */
abstract class CoordinatorFixture {
  static final int SHARD_COUNT = SimulatedControllers.SHARD_COUNT;
  static final Duration KEY_RETENTION = Duration.ofSeconds(40);
  static final Duration RESOLVE_WINDOW = Duration.ofSeconds(20);
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(200);
  static final CoordinatorConfig CONFIG =
      new CoordinatorConfig(KEY_RETENTION, RESOLVE_WINDOW, IDLE_TIMEOUT, 1_000, 200_000, 16 << 10);
  static final CoordinatorConfig PERMANENT_CONFIG =
      new CoordinatorConfig(
          CoordinatorConfig.DEFAULT.keyRetention(),
          RESOLVE_WINDOW,
          IDLE_TIMEOUT,
          1_000,
          200_000,
          16 << 10);
  static final String TRANSACTIONAL_ID = "checkout-1";
  static final int HOME_SHARD = Shards.getHomeShard(TRANSACTIONAL_ID, SHARD_COUNT);
  static final int OTHER_SHARD = (HOME_SHARD + 1) % SHARD_COUNT;
  static final String KEY = "order-1842";
  static final int KEY_SHARD = Shards.getKeyShard(KEY, SHARD_COUNT);

  SimulatedControllers cluster;
  Simulator simulator;
  ClientHost client;
  OpenProducerResponse producer;

  @BeforeEach
  void startCluster() {
    startCluster(StorageConfig.TINY, CONFIG);
  }

  void startCluster(StorageConfig storage, CoordinatorConfig config) {
    cluster = new SimulatedControllers(1, storage, config);
    simulator = cluster.simulator;
    client = cluster.startClient();
    producer = openProducer(TRANSACTIONAL_ID);
    simulator.runFor(Duration.ofSeconds(1));
    client.received().clear();
  }

  OpenProducerResponse openProducer(String transactionalId) {
    OpenProducerResponse response =
        cluster.runCall(client, caller -> caller.openProducer(transactionalId));
    assertThat(response.error()).isEqualTo(ErrorCode.NONE);
    return response;
  }

  TransactionId createId(int shard, long sequence) {
    return createId(producer, shard, sequence);
  }

  static TransactionId createId(OpenProducerResponse owner, int shard, long sequence) {
    return new TransactionId(owner.producerId(), owner.epoch(), shard, sequence);
  }

  static CommitTransaction createCommit(TransactionId id, @Nullable String key) {
    return new CommitTransaction(id, CoordinatorClient.NO_PARTICIPANTS, key);
  }

  static AbortTransaction createAbort(TransactionId id, AbortReason reason) {
    return new AbortTransaction(id, CoordinatorClient.NO_PARTICIPANTS, reason);
  }

  Decision commitTransaction(TransactionId id, @Nullable String key) {
    return cluster.runCall(client, caller -> caller.commitTransaction(id, key)).decision();
  }

  Decision resolveTransaction(TransactionId id) {
    return cluster.runCall(client, caller -> caller.resolveTransaction(id)).decision();
  }

  TransactionStatus getStatus(TransactionId id) {
    return cluster.runCall(client, caller -> caller.getStatus(id));
  }

  /** Runs a request for each id concurrently, and returns the decisions in order. */
  List<Decision> runConcurrently(
      List<TransactionId> ids,
      Function<TransactionId, CompletableFuture<TransactionStatus>> request) {
    return cluster.runCall(
        client,
        caller -> {
          List<CompletableFuture<TransactionStatus>> responses = ids.stream().map(request).toList();
          return CompletableFuture.allOf(responses.toArray(CompletableFuture[]::new))
              .thenApply(
                  unused ->
                      responses.stream().map(response -> response.join().decision()).toList());
        });
  }

  /** Sends {@code messages} once to the shard's leader, and returns the responses of one second. */
  <T> List<T> exchangeMessages(int shard, Class<T> responseType, Message... messages) {
    client.received().clear();
    cluster.sendMessages(client, cluster.waitForLeader(shard), shard, messages);
    simulator.runFor(Duration.ofSeconds(1));
    return client.getReceived(responseType);
  }

  /** Holds back the commit requests that {@code sender} sends from now on. */
  void delayCommits(ClientHost sender, Duration delay) {
    simulator
        .getNetwork()
        .setInterceptor(
            (source, target, message) ->
                source.equals(sender.process().getHost()) && message instanceof CommitTransaction
                    ? delay.toNanos()
                    : 0);
  }
}
