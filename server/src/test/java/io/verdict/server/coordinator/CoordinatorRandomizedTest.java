package io.verdict.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.KeyStatus;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducerResponse;
import io.verdict.protocol.message.CoordinatorMessage.ResolveKey;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.SimulatedControllers.ClientHost;
import io.verdict.server.coordinator.SimulatedControllers.ControllerHost;
import io.verdict.server.wal.StorageConfig;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Competing clients and random faults, with every response checked against all earlier ones. The
 * system properties {@code firstSeed} and {@code seedCount} select the runs.
 */
class CoordinatorRandomizedTest {
  private static final int SHARD_COUNT = SimulatedControllers.SHARD_COUNT;
  private static final int STEP_COUNT = 3_000;
  private static final CoordinatorConfig CONFIG =
      new CoordinatorConfig(
          Duration.ofHours(1), Duration.ofHours(1), Duration.ofSeconds(8), 1_000, 10_000, 8 << 10);

  private final List<ClientHost> clients = new ArrayList<>();
  private final List<Session> sessions = new ArrayList<>();
  private final List<TransactionId> transactionIds = new ArrayList<>();
  private final Map<TransactionId, String> keysByTransaction = new HashMap<>();
  private final Set<TransactionId> committableIds = new HashSet<>();
  private final Map<TransactionId, Decision> decisions = new HashMap<>();
  private final Map<String, Optional<TransactionId>> keyWinners = new TreeMap<>();
  private final Map<Long, Integer> latestEpochs = new HashMap<>();
  private final Set<List<Long>> issuedEpochs = new HashSet<>();
  private final Set<TransactionId> busyIds = new HashSet<>();
  private final Set<TransactionId> statusReadIds = new HashSet<>();
  private final List<CompletableFuture<?>> calls = new ArrayList<>();
  private SimulatedControllers cluster;
  private RandomGenerator random;

  private record Session(OpenProducerResponse producer, long[] nextSequences) {}

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 10));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void answersNeverContradictEachOther(long seed) {
    cluster = new SimulatedControllers(seed, StorageConfig.TINY, CONFIG);
    Simulator simulator = cluster.simulator;
    random = simulator.getRandom();
    simulator.getNetwork().setDelay(Duration.ZERO, Duration.ofMillis(1 + random.nextInt(40)));
    for (int index = 0; index < 4; index++) {
      clients.add(cluster.startClient());
    }
    cluster.waitFor(openProducer());

    for (int step = 0; step < STEP_COUNT; step++) {
      startRandomCall(step);
      if (random.nextInt(120) == 0) {
        injectFault();
      }
      simulator.runFor(Duration.ofMillis(random.nextInt(3) == 0 ? random.nextInt(80) : 0));
    }
    healFaults();
    calls.forEach(cluster::waitFor);

    cluster.restartAllAfterPowerLoss();
    transactionIds.forEach(this::resolveTransaction);
    new TreeSet<>(keysByTransaction.values()).forEach(this::resolveKey);
    calls.forEach(cluster::waitFor);
    assertThat(decisions.keySet()).containsAll(Set.copyOf(transactionIds));
    assertThat(decisions.values())
        .anyMatch(Decision::isCommitted)
        .anyMatch(decision -> !decision.isCommitted());
    keyWinners
        .values()
        .forEach(
            winner -> winner.ifPresent(id -> assertThat(decisions.get(id).isCommitted()).isTrue()));
  }

  private void startRandomCall(int step) {
    String key = "order-" + (step / 3 + random.nextInt(8));
    int choice = random.nextInt(100);
    if (choice < 2) {
      calls.add(openProducer());
    } else if (choice < 65 || transactionIds.isEmpty()) {
      beginTransaction(random.nextBoolean() ? key : null);
    } else if (choice < 77) {
      resolveTransaction(pickRecent(transactionIds));
    } else if (choice < 90) {
      readStatus(pickRecent(transactionIds));
    } else if (choice < 95) {
      resolveKey(key);
    } else {
      lookupKey(key);
    }
  }

  private CompletableFuture<Void> openProducer() {
    String transactionalId = "checkout-" + random.nextInt(5);
    return pickClient()
        .startCall(caller -> caller.openProducer(transactionalId))
        .thenAccept(
            response -> {
              assertThat(response.error()).isIn(ErrorCode.NONE, ErrorCode.PRODUCER_FENCED);
              if (response.error() == ErrorCode.NONE) {
                assertThat(
                        issuedEpochs.add(List.of(response.producerId(), (long) response.epoch())))
                    .isTrue();
                latestEpochs.merge(response.producerId(), response.epoch(), Math::max);
                sessions.add(new Session(response, new long[SHARD_COUNT]));
              }
            });
  }

  private void beginTransaction(@Nullable String key) {
    Session session = pickRecent(sessions);
    int shard = key == null ? random.nextInt(SHARD_COUNT) : Shards.getKeyShard(key, SHARD_COUNT);
    TransactionId id =
        CoordinatorFixture.createId(session.producer(), shard, session.nextSequences()[shard]++);
    transactionIds.add(id);
    if (key != null) {
      keysByTransaction.put(id, key);
    }
    if (random.nextInt(20) == 0) {
      return;
    }
    if (id.epoch() == latestEpochs.get(id.producerId())) {
      committableIds.add(id);
    }
    // Only client 0 commits, so that other requests for the transaction can be pending elsewhere.
    calls.add(
        clients
            .get(0)
            .startCall(caller -> caller.commitTransaction(id, key))
            .thenAccept(this::recordDecision));
  }

  private void resolveTransaction(TransactionId id) {
    if (busyIds.add(id)) {
      calls.add(
          clients
              .get(1 + random.nextInt(2))
              .startCall(caller -> caller.resolveTransaction(id))
              .thenAccept(
                  status -> {
                    busyIds.remove(id);
                    recordDecision(status);
                  }));
    }
  }

  /** Reads each status once, since the answer to an earlier read could be taken for this one's. */
  private void readStatus(TransactionId id) {
    if (statusReadIds.add(id)) {
      boolean decided = decisions.containsKey(id);
      calls.add(
          clients
              .get(3)
              .startCall(caller -> caller.getStatus(id))
              .thenAccept(
                  status -> {
                    assertThat(status.error()).isEqualTo(ErrorCode.NONE);
                    if (decided || status.decision() != null) {
                      recordDecision(status);
                    }
                  }));
    }
  }

  private void resolveKey(String key) {
    long handleTimeMillis = random.nextBoolean() ? 0 : ResolveKey.NO_HANDLE;
    calls.add(
        pickClient()
            .startCall(caller -> caller.resolveKey(key, handleTimeMillis))
            .thenAccept(status -> recordKeyStatus(key, status)));
  }

  private void lookupKey(String key) {
    boolean decided = keyWinners.containsKey(key);
    calls.add(
        pickClient()
            .startCall(caller -> caller.lookupKey(key))
            .thenAccept(
                status -> {
                  if (decided || status.state() != KeyState.NOT_FOUND) {
                    recordKeyStatus(key, status);
                  }
                }));
  }

  private void recordDecision(TransactionStatus status) {
    TransactionId id = status.transactionId();
    assertThat(status.decision()).as("%s", status).isNotNull();
    Decision decision = status.decision().withLogIndex(Decision.UNKNOWN_INDEX);
    assertThat(decisions.computeIfAbsent(id, unused -> decision)).as("%s", id).isEqualTo(decision);
    String key = keysByTransaction.get(id);
    if (decision.isCommitted()) {
      assertThat(committableIds.contains(id)).as("%s was sent before it was fenced", id).isTrue();
      if (key != null) {
        recordKeyWinner(key, id);
      }
    } else if (decision instanceof Decision.Abort abort
        && (abort.keyWinner() != null || abort.reason() == AbortReason.KEY_CLOSED)) {
      recordKeyWinner(key, abort.keyWinner());
    }
  }

  private void recordKeyStatus(String key, KeyStatus status) {
    assertThat(status.state()).as("%s: %s", key, status).isNotEqualTo(KeyState.NOT_FOUND);
    recordKeyWinner(key, status.winner());
  }

  private void recordKeyWinner(String key, @Nullable TransactionId winner) {
    Optional<TransactionId> expected = Optional.ofNullable(winner);
    assertThat(keyWinners.computeIfAbsent(key, unused -> expected)).as(key).isEqualTo(expected);
  }

  private void injectFault() {
    ControllerHost host = cluster.hosts.get(random.nextInt(cluster.hosts.size()));
    Duration duration = Duration.ofMillis(random.nextInt(3_000));
    switch (random.nextInt(8)) {
      case 0 -> host.process.kill();
      case 1 -> host.process.losePower();
      case 2 -> host.process.pauseFor(duration);
      case 3 -> host.disk.stallFor(duration);
      case 4 -> cluster.isolateFromControllers(host);
      case 5 -> cluster.simulator.getNetwork().resetConnections(host.getName());
      default -> healFaults();
    }
    cluster.simulator.schedule(duration, this::healFaults);
  }

  private void healFaults() {
    cluster.simulator.getNetwork().healLinks();
    cluster.hosts.stream()
        .filter(host -> !host.process.isAlive())
        .forEach(ControllerHost::startNode);
  }

  private ClientHost pickClient() {
    return clients.get(random.nextInt(clients.size()));
  }

  private <T> T pickRecent(List<T> values) {
    int range = random.nextInt(10) == 0 ? values.size() : Math.min(values.size(), 3);
    return values.get(values.size() - 1 - random.nextInt(range));
  }
}
