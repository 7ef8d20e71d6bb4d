package io.verdict.server.raft.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.raft.Replica;
import io.verdict.server.raft.StateMachine;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts and hashes its commands. In elected groups it also keeps the ordinal of each command in an
 * external state, which loses whatever was not flushed when the process dies.
 */
final class HashingStateMachine implements StateMachine, StateMachine.ExternalState {
  private static final int SNAPSHOT_BYTES = 1000;

  final Replica replica;
  private final RaftTestNode node;
  private final EventLoop loop;
  private final SafetyChecker checker;
  private final TreeSet<Long> durableOrdinals;
  private final TreeSet<Long> ordinals;
  private long commandCount;
  private long hash;
  private boolean leading;

  HashingStateMachine(RaftTestNode node, Replica replica, SafetyChecker checker) {
    this.node = node;
    this.replica = replica;
    this.checker = checker;
    loop = node.getLoop();
    durableOrdinals =
        node.disk.durableExternalStates.computeIfAbsent(
            replica.getGroupId(), id -> new TreeSet<>());
    ordinals = new TreeSet<>(durableOrdinals);
  }

  long getCommandCount() {
    return commandCount;
  }

  @Override
  public void applyEntry(long index, long term, byte[] payload) {
    assertEqualLeadership();
    hash = hash * 1_000_003 + Arrays.hashCode(payload);
    ordinals.add(++commandCount);
    checker.checkStateHash(replica.getGroupId(), index, hash);
  }

  private void assertEqualLeadership() {
    InvariantViolation.check(leading == replica.isLeader(), "A leadership callback is missing");
  }

  @Override
  public byte[] createSnapshot() {
    return ByteBuffer.allocate(SNAPSHOT_BYTES).putLong(hash).putLong(commandCount).array();
  }

  @Override
  public void restoreSnapshot(long index, byte[] state) {
    ByteBuffer buffer = ByteBuffer.wrap(state.length == 0 ? new byte[SNAPSHOT_BYTES] : state);
    hash = buffer.getLong();
    commandCount = buffer.getLong();
    if (getExternalState() != null) {
      assertThat((long) durableOrdinals.headSet(commandCount, true).size())
          .as("durable external state of the snapshot at index %d", index)
          .isEqualTo(commandCount);
    }
  }

  @Override
  public void onLeadershipGained() {
    leading = !leading;
    assertEqualLeadership();
    checker.checkLeader(replica.getGroupId(), replica.getTerm(), node.process);
  }

  @Override
  public void onLeadershipLost() {
    leading = !leading;
    assertEqualLeadership();
  }

  @Override
  public ExternalState getExternalState() {
    return GroupIds.isPartition(replica.getGroupId()) ? null : this;
  }

  @Override
  public void flush(Runnable onDurable) {
    List<Long> flushedOrdinals = List.copyOf(ordinals);
    loop.schedule(
        MILLISECONDS.toNanos(5),
        () -> {
          durableOrdinals.addAll(flushedOrdinals);
          onDurable.run();
        });
  }

  @Override
  public void readChunk(byte[] cursor, int maxBytes, Consumer<Chunk> callback) {
    long lastOrdinal = cursor.length == 0 ? 0 : ByteBuffer.wrap(cursor).getLong();
    List<Long> chunkOrdinals =
        ordinals.tailSet(lastOrdinal, false).stream().limit(maxBytes / Long.BYTES).toList();
    ByteBuffer buffer = ByteBuffer.allocate(chunkOrdinals.size() * Long.BYTES);
    chunkOrdinals.forEach(buffer::putLong);
    byte[] data = buffer.array();
    byte[] nextCursor =
        chunkOrdinals.size() < maxBytes / Long.BYTES
            ? null
            : Arrays.copyOfRange(data, data.length - Long.BYTES, data.length);
    loop.execute(() -> callback.accept(new Chunk(data, nextCursor)));
  }

  @Override
  public void findResumeCursor(byte[] cursor, long snapshotIndex, Consumer<byte[]> callback) {
    loop.execute(() -> callback.accept(new byte[0]));
  }

  @Override
  public void writeChunk(Chunk chunk, Consumer<byte @Nullable []> callback) {
    for (ByteBuffer buffer = ByteBuffer.wrap(chunk.data()); buffer.hasRemaining(); ) {
      ordinals.add(buffer.getLong());
    }
    loop.execute(() -> callback.accept(chunk.nextCursor()));
  }
}
