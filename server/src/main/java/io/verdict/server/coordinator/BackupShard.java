package io.verdict.server.coordinator;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.net.EventLoop;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.Worker;
import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.ShardMemory;
import io.verdict.server.coordinator.store.ShardStore;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.NodeMemory;
import org.jspecify.annotations.Nullable;

/** The state of a shard while a restore writes its log and its key store. */
public final class BackupShard implements StateMachine {
  private final int shard;
  private final int shardCount;
  private final ShardStore store;
  private @Nullable ShardState state;

  public BackupShard(
      int shard,
      int shardCount,
      EventLoop loop,
      Worker.Factory workers,
      KeyValueStore.Factory stores) {
    this.shard = shard;
    this.shardCount = shardCount;
    CoordinatorConfig config = CoordinatorConfig.DEFAULT;
    store =
        new ShardStore(
            shard,
            loop,
            workers,
            stores,
            config,
            ShardMemory.divideHeap(new NodeMemory(MemoryConfig.DEFAULT), config, shardCount));
  }

  public void setLogBaseIndex(long baseIndex) {
    store.setLogBaseIndex(baseIndex);
    store.submitBatchIfIdle();
  }

  /** Returns whether the next entries must wait for the key store. */
  public boolean pollBacklog() {
    if (store.isBacklogged()) {
      store.submitBatchIfIdle();
    }
    return store.isBacklogged();
  }

  @Override
  public void applyEntry(long index, long term, byte[] payload) {
    requireNonNull(state).applyEntry(index, StateLogEntry.decodePayload(payload));
  }

  @Override
  public byte[] createSnapshot() {
    return requireNonNull(state).createSnapshot();
  }

  @Override
  public void restoreSnapshot(long index, byte[] snapshot) {
    state = new ShardState(shard, shardCount, store, snapshot);
  }

  @Override
  public ExternalState getExternalState() {
    return store;
  }
}
