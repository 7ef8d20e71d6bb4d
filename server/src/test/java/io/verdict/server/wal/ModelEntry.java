package io.verdict.server.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.LogEntry;
import io.verdict.server.raft.Snapshot;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * An entry of the reference log, linked to its predecessors, with the state after applying it.
 *
 * @param previous null, as is {@code entry}, for the snapshot at which the log starts
 * @param hash covers that snapshot and all entries up to this one
 */
record ModelEntry(
    ModelEntry previous,
    LogEntry entry,
    long index,
    long term,
    long hash,
    long nextOffset,
    long maxTimestamp) {
  static ModelEntry createBase(RandomGenerator random) {
    long index = random.nextInt(3) * random.nextLong(1L << 33);
    return new ModelEntry(null, null, index, random.nextInt(3), random.nextLong(), index, -1);
  }

  static long extendHash(long hash, LogEntry entry) {
    long entryHash = Arrays.hashCode(entry.payload()) * 31L + entry.type().name().hashCode();
    return (hash + entryHash + (entry.term() << 40)) * 0x9E3779B97F4A7C15L;
  }

  ModelEntry createNext(RandomGenerator random) {
    byte[] payload = new byte[random.nextInt(random.nextInt(200) == 0 ? 20_000 : 300)];
    random.nextBytes(payload);
    LogEntry.Type[] types = LogEntry.Type.values();
    long nextTerm = term + (random.nextInt(20) == 0 ? 1 : 0);
    LogEntry next = new LogEntry(nextTerm, types[random.nextInt(types.length)], payload);
    return new ModelEntry(
        this,
        next,
        index + 1,
        nextTerm,
        extendHash(hash, next),
        nextOffset + random.nextInt(3),
        maxTimestamp + random.nextInt(3));
  }

  ModelEntry getEntryAt(long targetIndex) {
    ModelEntry result = this;
    while (result.index > targetIndex) {
      result = result.previous;
    }
    assertThat(result.index).isEqualTo(targetIndex);
    return result;
  }

  Snapshot createSnapshot() {
    int paddingBytes = Math.floorMod(hash, 100);
    return new Snapshot(
        index, term, ByteBuffer.allocate(Long.BYTES + paddingBytes).putLong(hash).array());
  }

  @Override
  public String toString() {
    return "ModelEntry[index=" + index + ", term=" + term + "]";
  }
}
