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
public abstract class CoordinatorFixture {
  public static final int SHARD_COUNT = SimulatedControllers.SHARD_COUNT;
  public static final Duration KEY_RETENTION = Duration.ofSeconds(40);
  public static final Duration RESOLVE_WINDOW = Duration.ofSeconds(20);
  public static final Duration IDLE_TIMEOUT = Duration.ofSeconds(200);
  public static final CoordinatorConfig CONFIG =
      new CoordinatorConfig(KEY_RETENTION, RESOLVE_WINDOW, IDLE_TIMEOUT, 1_000, 200_000, 16 << 10);
  public static final CoordinatorConfig PERMANENT_CONFIG =
      new CoordinatorConfig(
          CoordinatorConfig.DEFAULT.keyRetention(),
          RESOLVE_WINDOW,
          IDLE_TIMEOUT,
          1_000,
          200_000,
          16 << 10);
  public static final String TRANSACTIONAL_ID = "checkout-1";
  public static final int HOME_SHARD = Shards.getHomeShard(TRANSACTIONAL_ID, SHARD_COUNT);
  public static final int OTHER_SHARD = (HOME_SHARD + 1) % SHARD_COUNT;
  public static final String KEY = "order-1842";
  public static final int KEY_SHARD = Shards.getKeyShard(KEY, SHARD_COUNT);

  public SimulatedControllers cluster;
  public Simulator simulator;
  public ClientHost client;
  public OpenProducerResponse producer;

  @BeforeEach
  public void startCluster() {
    startCluster(StorageConfig.TINY, CONFIG);
  }

  public void startCluster(StorageConfig storage, CoordinatorConfig config) {
    cluster = new SimulatedControllers(1, storage, config);
    simulator = cluster.simulator;
    client = cluster.startClient();
    producer = openProducer(TRANSACTIONAL_ID);
    simulator.runFor(Duration.ofSeconds(1));
    client.received().clear();
  }

  public OpenProducerResponse openProducer(String transactionalId) {
    OpenProducerResponse response =
        cluster.runCall(client, caller -> caller.openProducer(transactionalId));
    assertThat(response.error()).isEqualTo(ErrorCode.NONE);
    return response;
  }

  public TransactionId createId(int shard, long sequence) {
    return createId(producer, shard, sequence);
  }

  public static TransactionId createId(OpenProducerResponse owner, int shard, long sequence) {
    return new TransactionId(owner.producerId(), owner.epoch(), shard, sequence);
  }

  public static CommitTransaction createCommit(TransactionId id, @Nullable String key) {
    return new CommitTransaction(id, CoordinatorClient.NO_PARTICIPANTS, key);
  }

  public static AbortTransaction createAbort(TransactionId id, AbortReason reason) {
    return new AbortTransaction(id, CoordinatorClient.NO_PARTICIPANTS, reason);
  }

  public Decision commitTransaction(TransactionId id, @Nullable String key) {
    return cluster.runCall(client, caller -> caller.commitTransaction(id, key)).decision();
  }

  public Decision resolveTransaction(TransactionId id) {
    return cluster.runCall(client, caller -> caller.resolveTransaction(id)).decision();
  }

  public TransactionStatus getStatus(TransactionId id) {
    return cluster.runCall(client, caller -> caller.getStatus(id));
  }

  /** Runs a request for each id concurrently, and returns the decisions in order. */
  public List<Decision> runConcurrently(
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
  public <T> List<T> exchangeMessages(int shard, Class<T> responseType, Message... messages) {
    client.received().clear();
    cluster.sendMessages(client, cluster.waitForLeader(shard), shard, messages);
    simulator.runFor(Duration.ofSeconds(1));
    return client.getReceived(responseType);
  }

  /** Holds back the commit requests that {@code sender} sends from now on. */
  public void delayCommits(ClientHost sender, Duration delay) {
    simulator
        .getNetwork()
        .setInterceptor(
            (source, target, message) ->
                source.equals(sender.process().getHost()) && message instanceof CommitTransaction
                    ? delay.toNanos()
                    : 0);
  }
}
