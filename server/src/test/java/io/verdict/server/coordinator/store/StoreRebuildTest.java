package io.verdict.server.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.RaftMessage.RetainLog;
import io.verdict.protocol.message.RaftMessage.SnapshotChunk;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.CoordinatorFixture;
import io.verdict.server.coordinator.SimulatedControllers;
import io.verdict.server.coordinator.SimulatedControllers.ControllerHost;
import io.verdict.server.coordinator.format.StoreSchema;
import io.verdict.server.wal.StorageConfig;
import io.verdict.testkit.simulator.SimulatedNetwork.Interceptor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A controller with an empty disk copies a shard's keys, and its source fails meanwhile. */
class StoreRebuildTest extends CoordinatorFixture {
  private static final int KEY_COUNT = 3_000;
  private static final Duration CHUNK_DELAY = Duration.ofMillis(20);

  private final List<String> keys = new ArrayList<>();
  private long nextKeyNumber;
  private ControllerHost source;
  private ControllerHost target;
  private int copiedEntryCount;
  private boolean isSourceBlocked;
  private boolean areLogsRetained = true;

  @BeforeEach
  @Override
  public void startCluster() {
    startCluster(StorageConfig.TINY, PERMANENT_CONFIG);
    commitKeys(KEY_COUNT);
    source = cluster.waitForLeader(KEY_SHARD);
    target = cluster.hosts.get((source.controller.nodeId() + 1) % cluster.hosts.size());
    simulator
        .getNetwork()
        .setInterceptor(
            (sourceHost, targetHost, message) -> {
              if (message instanceof SnapshotChunk chunk
                  && chunk.groupId() == GroupIds.getShardGroupId(KEY_SHARD)) {
                return isSourceBlocked && sourceHost.equals(source.getName())
                    ? Interceptor.DROP
                    : countEntries(chunk);
              }
              return message instanceof RetainLog && !areLogsRetained ? Interceptor.DROP : 0;
            });
    target.process.kill();
    target.eraseData();
    target.startNode();
  }

  @Test
  void copyResumesFromAnotherReplica() throws IOException {
    interruptCopy();

    // Starting again would copy all keys once more.
    assertThat(finishCopy()).isLessThan(keys.size() / 2);
    assertTargetHasAllKeys();
  }

  @Test
  void copyStartsAgainIfTheLogNoLongerCoversIt() throws IOException {
    areLogsRetained = false;
    interruptCopy();

    int entryCount = finishCopy();

    assertTargetHasAllKeys();
    assertThat(entryCount).isGreaterThan(keys.size());
  }

  @Test
  void copyResumesAfterTheTargetLosesPower() throws IOException {
    simulator.runUntil(() -> copiedEntryCount > KEY_COUNT * 0.8, SimulatedControllers.TIMEOUT);
    isSourceBlocked = true;
    commitKeys(KEY_COUNT);
    target.process.losePower();
    simulator.runFor(Duration.ofSeconds(20));
    copiedEntryCount = 0;
    isSourceBlocked = false;
    target.startNode();
    simulator.runFor(Duration.ofSeconds(3));

    assertThat(finishCopy()).isLessThan(keys.size() / 2);
    assertTargetHasAllKeys();
  }

  @Test
  void replicaThatIsBehindTheLogCopiesOnlyTheKeysThatItLacks() throws IOException {
    simulator.runFor(Duration.ofSeconds(30));
    finishCopy();
    target.process.kill();
    commitKeys(KEY_COUNT);
    copiedEntryCount = 0;
    target.startNode();
    simulator.runFor(Duration.ofSeconds(3));

    assertThat(finishCopy()).isBetween(KEY_COUNT, KEY_COUNT * 11 / 10);
    assertTargetHasAllKeys();
  }

  /** Its filter was complete before the copy, whose keys the log does not replay. */
  @Test
  void rebuiltReplicaLeadsWithoutCommittingACopiedKeyAgain() {
    simulator.runFor(Duration.ofSeconds(30));
    finishCopy();
    cluster
        .waitForLeader(KEY_SHARD)
        .getReplica(KEY_SHARD)
        .transferLeadership(target.controller.nodeId());
    simulator.runUntil(() -> target.getReplica(KEY_SHARD).isLeader(), SimulatedControllers.TIMEOUT);

    List<TransactionId> ids =
        IntStream.range(KEY_COUNT, 2 * KEY_COUNT)
            .mapToObj(sequence -> createId(KEY_SHARD, sequence))
            .toList();
    assertThat(
            runConcurrently(
                ids,
                id ->
                    client
                        .client()
                        .commitTransaction(id, keys.get((int) id.sequence() - KEY_COUNT))))
        .allMatch(decision -> decision.isAbortedFor(AbortReason.DUPLICATE_KEY));
  }

  /** Copies most keys, commits more than a log retains by itself, and restarts the source. */
  private void interruptCopy() {
    simulator.runUntil(() -> copiedEntryCount > KEY_COUNT * 0.8, SimulatedControllers.TIMEOUT);
    isSourceBlocked = true;
    copiedEntryCount = 0;
    commitKeys(KEY_COUNT);
    source.process.kill();
    source.startNode();
    simulator.runFor(Duration.ofSeconds(1));
    ControllerHost third =
        cluster.hosts.get((target.controller.nodeId() + 1) % cluster.hosts.size());
    cluster
        .waitForLeader(KEY_SHARD)
        .getReplica(KEY_SHARD)
        .transferLeadership(third.controller.nodeId());
  }

  /** Returns the number of entries that the rest of the copy takes. */
  private int finishCopy() {

    long lastIndex = cluster.waitForLeader(KEY_SHARD).getReplica(KEY_SHARD).getLastIndex();
    simulator.runUntil(
        () -> target.getReplica(KEY_SHARD).getAppliedIndex() >= lastIndex,
        SimulatedControllers.TIMEOUT);
    return copiedEntryCount;
  }

  private void assertTargetHasAllKeys() throws IOException {
    simulator.runFor(StorageConfig.TINY.checkpointInterval().multipliedBy(2));
    var schema = new StoreSchema(target.stores.createCopy().openStore(KEY_SHARD), Long.MAX_VALUE);
    assertThat(schema.getKeys(keys.stream().map(StoreSchema::encodeKey).toList()))
        .doesNotContainNull();
  }

  private long countEntries(SnapshotChunk chunk) {
    if (chunk.nextCursor().length > 0) {
      copiedEntryCount += StoreScanner.CHUNK_CODEC.decode(chunk.data()).entries().size();
    }
    return CHUNK_DELAY.toNanos();
  }

  private void commitKeys(int count) {
    for (int batch = 0; batch < count / 100; batch++) {
      List<TransactionId> ids = new ArrayList<>();
      while (ids.size() < 100) {
        String key = "order-" + nextKeyNumber++;
        if (Shards.getKeyShard(key, SHARD_COUNT) == KEY_SHARD) {
          ids.add(createId(KEY_SHARD, keys.size()));
          keys.add(key);
        }
      }
      runConcurrently(
          ids, id -> client.client().commitTransaction(id, keys.get((int) id.sequence())));
      simulator.runFor(Duration.ofSeconds(1));
    }
  }
}
