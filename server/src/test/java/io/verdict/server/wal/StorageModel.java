package io.verdict.server.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.net.EventLoop;
import io.verdict.runtime.Worker;
import io.verdict.server.raft.GroupLog;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.Snapshot;
import io.verdict.testkit.simulator.SimulatedDisk;
import io.verdict.testkit.simulator.SimulatedProcess;
import io.verdict.testkit.simulator.Simulator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * A node whose storage is compared with a reference. After every restart, each loop's groups must
 * be as they were after some prefix of its changes that includes all changes reported as synced.
 */
final class StorageModel {
  private static final int GROUP_COUNT = 6;

  private final Simulator simulator;
  private final SimulatedDisk disk;
  private final Map<String, Long> eventCounts;
  private List<ModelLoop> loops = List.of();
  private SimulatedProcess process;
  private NodeStorage storage;
  private StorageConfig config;
  private boolean loadEnabled;
  private boolean corruptSegments;
  private int pendingReadCount;

  /** What can be compared between a recovered log and the reference. */
  private record Fingerprint(long currentTerm, int votedFor, long lastIndex, long hash) {}

  StorageModel(Simulator simulator, SimulatedDisk disk, Map<String, Long> eventCounts) {
    this.simulator = simulator;
    this.disk = disk;
    this.eventCounts = eventCounts;
  }

  SimulatedProcess getProcess() {
    return process;
  }

  NodeStorage getStorage() {
    return storage;
  }

  StorageConfig getConfig() {
    return config;
  }

  boolean hasCorruptSegments() {
    return corruptSegments;
  }

  void allowCorruptSegments() {
    corruptSegments = true;
  }

  void countEvent(String name) {
    eventCounts.merge(name, 1L, Long::sum);
  }

  /** Returns the action that completes a read. */
  Runnable startRead() {
    pendingReadCount++;
    boolean[] completed = {false};
    return () -> {
      assertThat(completed[0]).isFalse();
      completed[0] = true;
      pendingReadCount--;
    };
  }

  /** Starts a process, checks what it recovers, and starts the load. Disk faults may stop it. */
  void startNode(int loopCount, StorageConfig newConfig) throws IOException {
    process = simulator.startProcess("node", loopCount);
    process.attachDisk(disk);
    process.setFatalErrorHandler(
        failure -> {
          assertThat(failure).hasMessage("Injected fsync error");
          countEvent("halt after fsync error");
        });
    NodeStorage recovered =
        NodeStorage.open(disk, this::createWorker, process.getLoops(), newConfig);
    recovered.enableCheckpoints();
    if (storage != null) {
      assertThat(recovered.getRecoveredWalPosition())
          .isGreaterThanOrEqualTo(storage.getSyncedWalPosition());
      eventCounts.merge("checkpoint", storage.getMetrics().checkpointCount(), Long::sum);
      eventCounts.merge("segment read", storage.getMetrics().segmentReadCount(), Long::sum);
    }
    storage = recovered;
    config = newConfig;
    pendingReadCount = 0;
    List<ModelLoop> previousLoops = loops;
    loops = new ArrayList<>();
    Map<Integer, Snapshot> snapshots = new TreeMap<>();
    Map<Integer, Fingerprint> fingerprints = new TreeMap<>();
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      ModelLoop loop = new ModelLoop(loopIndex, loopCount);
      loops.add(loop);
      for (GroupLog log : loop.store.getLogs()) {
        assertThat(loop.groupIds).contains(log.getGroupId());
        ModelReplica replica = new ModelReplica(this, log, loop.loop);
        loop.replicas.put(log.getGroupId(), replica);
        Snapshot snapshot = log.attach(replica);
        snapshots.put(log.getGroupId(), snapshot);
        fingerprints.put(log.getGroupId(), computeFingerprint(log, snapshot));
      }
    }
    Map<Integer, ModelReplica.State> states = new TreeMap<>();
    previousLoops.forEach(loop -> states.putAll(loop.findRecoveredStates(fingerprints)));
    for (ModelLoop loop : loops) {
      loop.replicas.forEach((id, replica) -> replica.adoptState(states.get(id), snapshots.get(id)));
      loop.recordHistory();
      loop.loop.execute(loop::runOperations);
    }
    loadEnabled = true;
  }

  /** Creates a worker that sometimes falls behind the others; each empty task takes time. */
  private Worker createWorker(String name) {
    Worker worker = process.createWorker(name);
    RandomGenerator random = simulator.getRandom();
    return task -> {
      for (int count = random.nextInt(20) == 0 ? random.nextInt(100) : 0; count > 0; count--) {
        worker.submit(() -> {});
      }
      worker.submit(task);
    };
  }

  /** Stops the load, and waits until every change is synced and every read has completed. */
  void stopLoad() {
    loadEnabled = false;
    loops.forEach(ModelLoop::requestSync);
    simulator.runUntil(
        () -> pendingReadCount == 0 && loops.stream().allMatch(loop -> loop.syncs.isEmpty()),
        Duration.ofSeconds(30));
  }

  /** Applies and reads every entry of every log. */
  void verifyAllEntries() {
    stopLoad();
    for (ModelLoop loop : loops) {
      for (ModelReplica replica : loop.replicas.values()) {
        replica.applyEntries(Integer.MAX_VALUE);
        replica.readToEnd(replica.getLog().getBaseIndex() + 1);
      }
    }
    simulator.runUntil(() -> pendingReadCount == 0, Duration.ofSeconds(60));
  }

  int getSegmentCount() {
    return loops.stream()
        .flatMap(loop -> loop.replicas.values().stream())
        .mapToInt(replica -> replica.getLog().getSegments().size())
        .sum();
  }

  private static Fingerprint computeFingerprint(GroupLog log, Snapshot snapshot) {
    long hash = ByteBuffer.wrap(snapshot.data()).getLong();
    for (long index = snapshot.index() + 1; index <= log.getLastIndex(); index++) {
      hash = ModelEntry.extendHash(hash, log.getCachedEntry(index));
    }
    return new Fingerprint(log.getCurrentTerm(), log.getVotedFor(), log.getLastIndex(), hash);
  }

  private static Fingerprint getFingerprint(ModelReplica.State state) {
    return state == null
        ? null
        : new Fingerprint(
            state.currentTerm(), state.votedFor(), state.last().index(), state.last().hash());
  }

  private final class ModelLoop {
    final EventLoop loop;
    final LogStore store;
    final List<Integer> groupIds = new ArrayList<>();
    final Map<Integer, ModelReplica> replicas = new TreeMap<>();

    /** The groups' states after each change. */
    final List<Map<Integer, ModelReplica.State>> history = new ArrayList<>();

    /** The last history index that each incomplete sync number covers. */
    final TreeMap<Long, Integer> syncs = new TreeMap<>();

    int syncedHistoryIndex;
    long lastSyncNumber = -1;

    ModelLoop(int loopIndex, int loopCount) {
      loop = process.getLoops().get(loopIndex);
      store = storage.getLogStore(loopIndex);
      for (int groupId = loopIndex; groupId < GROUP_COUNT; groupId += loopCount) {
        groupIds.add(groupId);
      }
      store.setSyncListener(this::onSynced);
    }

    void onSynced(long syncNumber) {
      assertThat(syncNumber).isGreaterThan(lastSyncNumber);
      lastSyncNumber = syncNumber;
      while (!syncs.isEmpty() && syncs.firstKey() <= syncNumber) {
        syncedHistoryIndex = syncs.pollFirstEntry().getValue();
      }
    }

    void requestSync() {
      syncs.put(store.requestSync(), history.size() - 1);
    }

    void recordHistory() {
      Map<Integer, ModelReplica.State> states = new TreeMap<>();
      replicas.forEach((groupId, replica) -> states.put(groupId, replica.getState()));
      history.add(states);
    }

    void runOperations() {
      if (!loadEnabled) {
        return;
      }
      RandomGenerator random = loop.getRandom();
      if (store.isBacklogged()) {
        countEvent("backlog");
      } else {
        for (int count = random.nextInt(12); count > 0; count--) {
          // The skew leaves the last groups idle across checkpoints.
          runOperation(groupIds.get(random.nextInt(1 + random.nextInt(groupIds.size()))), random);
          recordHistory();
        }
      }
      if (random.nextBoolean()) {
        requestSync();
      }
      loop.schedule(
          random.nextLong(random.nextInt(100) == 0 ? 1_000_000_000 : 3_000_000),
          this::runOperations);
    }

    void runOperation(int groupId, RandomGenerator random) {
      ModelReplica replica = replicas.get(groupId);
      if (replica == null) {
        ModelEntry base = ModelEntry.createBase(random);
        GroupLog log = store.createLog(groupId, base.createSnapshot());
        replica = new ModelReplica(StorageModel.this, log, loop);
        ModelReplica.Lineage lineage = new ModelReplica.Lineage(base.index());
        replica.adoptState(new ModelReplica.State(0, -1, lineage, base), log.attach(replica));
        replicas.put(groupId, replica);
      } else if (random.nextInt(700) == 0) {
        replica.markDeleted();
        replicas.remove(groupId);
        store.deleteLog(groupId);
      } else {
        replica.runOperation();
      }
    }

    Map<Integer, ModelReplica.State> findRecoveredStates(Map<Integer, Fingerprint> fingerprints) {
      for (int index = history.size() - 1; index >= syncedHistoryIndex; index--) {
        Map<Integer, ModelReplica.State> states = history.get(index);
        if (groupIds.stream()
            .allMatch(id -> Objects.equals(getFingerprint(states.get(id)), fingerprints.get(id)))) {
          if (index < history.size() - 1) {
            countEvent("unsynced changes lost");
          }
          return states;
        }
      }
      throw new AssertionError(
          "Groups %s recovered as %s, which is no state since the last sync, %s"
              .formatted(groupIds, fingerprints, history.get(syncedHistoryIndex)));
    }
  }
}
