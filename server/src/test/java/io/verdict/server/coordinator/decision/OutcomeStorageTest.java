package io.verdict.server.coordinator.decision;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.coordinator.Decisions;
import io.verdict.server.coordinator.format.OutcomePage;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.ShardMemory;
import io.verdict.server.coordinator.store.ShardStore;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.NodeMemory;
import io.verdict.testkit.simulator.SimulatedKeyValueStores;
import io.verdict.testkit.simulator.SimulatedProcess;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a shard's outcomes with a map, across snapshots, crashes and copies of the store. */
class OutcomeStorageTest {
  private static final int PRODUCER_COUNT = 3;
  private static final int STEP_COUNT = 20_000;

  private final Map<TransactionId, Decision> model = new LinkedHashMap<>();
  private final List<StateLogEntry> entries = new ArrayList<>();
  private Simulator simulator;

  /** One replica's state, without Raft. */
  private final class TestReplica {
    final SimulatedProcess process =
        simulator.startProcess("replica" + simulator.getRandom().nextLong(), 1);
    final EventLoop loop = process.getLoops().get(0);
    final SimulatedKeyValueStores stores;
    final ShardStore store;
    ShardState state;
    int appliedIndex;

    TestReplica(SimulatedKeyValueStores stores) {
      this.stores = stores;
      store =
          new ShardStore(
              0,
              loop,
              process,
              stores,
              CoordinatorConfig.DEFAULT,
              ShardMemory.divideHeap(
                  new NodeMemory(MemoryConfig.DEFAULT), CoordinatorConfig.DEFAULT, 1));
      restoreSnapshot(0, new byte[0]);
    }

    void restoreSnapshot(int index, byte[] snapshot) {
      state = new ShardState(0, 1, store, snapshot);
      appliedIndex = index;
    }

    void applyEntries() {
      while (appliedIndex < entries.size()) {
        byte[] payload = entries.get(appliedIndex++).encodePayload();
        state.applyEntry(appliedIndex, StateLogEntry.decodePayload(payload));
      }
    }

    <T> T waitForCallback(Consumer<Consumer<T>> operation) {
      CompletableFuture<T> result = new CompletableFuture<>();
      loop.execute(() -> operation.accept(result::complete));
      simulator.runUntil(result::isDone, Duration.ofSeconds(10));
      return result.join();
    }

    Optional<Decision> getDecision(TransactionId id) {
      ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
      if (epoch != null && !epoch.isStored(id.sequence())) {
        return Optional.ofNullable(epoch.getHeapDecision(id.sequence()));
      }
      return waitForCallback(
          callback ->
              store.runQuery(
                  schema ->
                      epoch != null
                          ? Optional.of(schema.getStoredDecision(id))
                          : schema.getClosedEpochDecision(id),
                  callback));
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void everyDecisionIsReturnedUnchanged(long seed) {
    simulator = new Simulator(seed);
    RandomGenerator random = simulator.getRandom();
    List<TransactionId> skippedIds = generateHistory(random);
    List<StateLogEntry> history = List.copyOf(entries);

    // Checkpoint at a third, run on to two thirds, crash, and replay from the checkpoint.
    int checkpointIndex = history.size() / 3;
    entries.subList(checkpointIndex, entries.size()).clear();
    TestReplica crashed = new TestReplica(new SimulatedKeyValueStores(random));
    crashed.applyEntries();
    byte[] snapshot = crashed.state.createSnapshot();
    crashed.<Boolean>waitForCallback(callback -> crashed.store.flush(() -> callback.accept(true)));
    entries.addAll(history.subList(checkpointIndex, 2 * checkpointIndex));
    crashed.applyEntries();
    crashed.store.submitBatch();
    simulator.runFor(Duration.ofSeconds(1));
    crashed.process.kill();
    entries.addAll(history.subList(entries.size(), history.size()));
    TestReplica recovered = new TestReplica(crashed.stores);
    recovered.restoreSnapshot(checkpointIndex, snapshot);
    recovered.applyEntries();

    // The copied store is ahead of the snapshot that accompanies it.
    TestReplica copy = new TestReplica(new SimulatedKeyValueStores(random));
    copyStore(recovered, copy);
    copy.restoreSnapshot(checkpointIndex, snapshot);
    copy.applyEntries();

    for (TestReplica replica : List.of(recovered, copy)) {
      model.forEach(
          (id, expected) ->
              assertThat(
                      replica
                          .getDecision(id)
                          .map(
                              decision ->
                                  decision.isCommitted()
                                      ? new Decision.Commit(Decision.UNKNOWN_INDEX)
                                      : decision))
                  .as("%s", id)
                  .contains(expected));
      for (TransactionId id : skippedIds) {
        boolean open = replica.state.getOpenEpoch(id.producerId(), id.epoch()) != null;
        assertThat(
                replica
                    .getDecision(id)
                    .map(decision -> Decisions.assertAborted(decision).reason())
                    .orElse(null))
            .as("%s", id)
            .isEqualTo(open ? null : AbortReason.FENCED);
      }
    }
  }

  @Test
  void snapshotAndStoreDoNotGrowPerCommit() {
    simulator = new Simulator(1);
    TestReplica replica = new TestReplica(new SimulatedKeyValueStores(simulator.getRandom()));
    appendEntry(new StateRecord.OpenEpoch(0, null, 1, 0, "User:test"));
    int pageCount = 200;
    for (long sequence = 0; sequence < (long) pageCount * OutcomePage.SIZE; sequence++) {
      appendEntry(new StateRecord.Commit(new TransactionId(1, 0, 0, sequence), null));
    }

    replica.applyEntries();
    replica.store.setLogBaseIndex(CoordinatorConfig.DEFAULT.getLogIndexesPerTable());
    replica.store.submitBatch();
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(replica.state.createSnapshot()).hasSizeLessThan(100);
    assertThat(replica.stores.getEntryCount()).isEqualTo(pageCount + 1);
  }

  /** Decides sequences out of order, leaves gaps and bumps epochs. Returns the undecided ids. */
  private List<TransactionId> generateHistory(RandomGenerator random) {
    List<TransactionId> skippedIds = new ArrayList<>();
    List<TransactionId> inFlightIds = new ArrayList<>();
    int[] epochs = new int[PRODUCER_COUNT];
    long[] nextSequences = new long[PRODUCER_COUNT];
    for (int producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
      appendEntry(new StateRecord.OpenEpoch(producerId, null, producerId, 0, "User:test"));
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      int producerId = random.nextInt(PRODUCER_COUNT);
      if (random.nextInt(5_000) == 0) {
        appendEntry(
            new StateRecord.OpenEpoch(step, null, producerId, ++epochs[producerId], "User:test"));
        nextSequences[producerId] = 0;
      } else if (random.nextInt(10_000) == 0) {
        nextSequences[producerId] += random.nextLong(1L << 50);
      }
      inFlightIds.add(
          new TransactionId(producerId, epochs[producerId], 0, nextSequences[producerId]++));
      if (inFlightIds.size() > 200) {
        TransactionId id = inFlightIds.remove(random.nextInt(inFlightIds.size()));
        if (id.epoch() != epochs[(int) id.producerId()] || random.nextInt(5_000) == 0) {
          skippedIds.add(id);
        } else {
          decideTransaction(id, random);
        }
      }
    }
    skippedIds.addAll(inFlightIds);
    return skippedIds;
  }

  private void decideTransaction(TransactionId id, RandomGenerator random) {
    long index = entries.size() + 1L;
    if (random.nextInt(20) > 0) {
      appendEntry(new StateRecord.Commit(id, null));
      model.put(id, new Decision.Commit(Decision.UNKNOWN_INDEX));
    } else {
      List<AbortReason> reasons = List.of(AbortReason.values());
      AbortReason reason = reasons.get(random.nextInt(reasons.size()));
      TransactionId winner =
          reason == AbortReason.DUPLICATE_KEY ? new TransactionId(9, 9, 0, index) : null;
      appendEntry(new StateRecord.Abort(id, reason, winner));
      model.put(id, new Decision.Abort(reason, winner, index));
    }
  }

  private void appendEntry(StateRecord record) {
    entries.add(new StateLogEntry(entries.size(), 0, 0, List.of(record)));
  }

  private static void copyStore(TestReplica source, TestReplica target) {
    for (byte[] next = new byte[0]; next != null; ) {
      byte[] cursor = next;
      StateMachine.Chunk chunk =
          source.waitForCallback(callback -> source.store.readChunk(cursor, 1_000, callback));
      target.<Boolean>waitForCallback(
          callback -> target.store.writeChunk(chunk, unused -> callback.accept(true)));
      next = chunk.nextCursor();
    }
  }
}
