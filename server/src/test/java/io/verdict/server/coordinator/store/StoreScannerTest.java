package io.verdict.server.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.runtime.KeyValueStore;
import io.verdict.server.coordinator.format.KeyRecord;
import io.verdict.server.coordinator.format.StoreSchema;
import io.verdict.server.raft.StateMachine;
import io.verdict.testkit.simulator.SimulatedKeyValueStores;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreScannerTest {
  private static final int CHUNK_BYTES = 200;
  private static final long MILLIS_PER_KEY = 1_000;
  private static final List<byte[]> KEYS =
      IntStream.range(0, 1_000)
          .mapToObj(number -> "order-" + number)
          .map(StoreSchema::encodeKey)
          .toList();

  @ParameterizedTest
  @ValueSource(ints = {1, 15, 16, 17, 60, 61, 100})
  void copyResumesFromAReplicaWithOtherTables(int firstSourceChunkCount) throws IOException {
    KeyValueStore firstSource = createSource(1_000);
    KeyValueStore secondSource = createSource(Long.MAX_VALUE);
    assertThat(firstSource.getTableIds()).hasSizeGreaterThan(secondSource.getTableIds().size());
    KeyValueStore target = createStore();

    byte[] cursor = {};
    for (int count = 0; count < firstSourceChunkCount; count++) {
      cursor = copyChunk(firstSource, target, cursor);
    }
    int copiedRangeCount = StoreScanner.countCopiedRanges(cursor);
    cursor = StoreScanner.getResumeCursor(cursor, 1, StoreScanner.AppliedEntry.NONE);
    assertThat(StoreScanner.countCopiedRanges(cursor)).isEqualTo(copiedRangeCount);
    while (cursor != null) {
      cursor = copyChunk(secondSource, target, cursor);
    }

    StoreSchema schema = new StoreSchema(target, Long.MAX_VALUE);
    assertThat(schema.getKeys(KEYS)).doesNotContainNull();
    // With only the first source's timestamps, this would drop the second source's recent keys.
    schema.completeWrites(500 * MILLIS_PER_KEY, 0);
    assertThat(schema.getKeys(KEYS.subList(500, KEYS.size()))).doesNotContainNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 10, 11, 500, 999})
  void copyOmitsExactlyTheKeysThatTheTargetHasApplied(int appliedKeyCount) throws IOException {
    KeyValueStore source = createSource(1_000);
    KeyValueStore target = createStore();
    var applied =
        new StoreScanner.AppliedEntry(appliedKeyCount, (appliedKeyCount - 1) * MILLIS_PER_KEY);
    byte[] cursor = StoreScanner.getResumeCursor(new byte[0], 1, applied);
    while (cursor != null) {
      cursor = copyChunk(source, target, cursor);
    }

    StoreSchema schema = new StoreSchema(target, Long.MAX_VALUE);
    // The copied keys' timestamps must keep their tables from expiring.
    schema.completeWrites(appliedKeyCount * MILLIS_PER_KEY, 0);
    assertThat(schema.getKeys(KEYS.subList(0, appliedKeyCount))).containsOnlyNulls();
    assertThat(schema.getKeys(KEYS.subList(appliedKeyCount, KEYS.size()))).doesNotContainNull();
  }

  private static byte[] copyChunk(KeyValueStore source, KeyValueStore target, byte[] cursor)
      throws IOException {
    StateMachine.Chunk chunk = StoreScanner.scanChunk(source, 1, cursor, CHUNK_BYTES);
    StoreScanner.ChunkData data = StoreScanner.CHUNK_CODEC.decode(chunk.data());
    target.putEntries(data.tableId(), data.entries());
    return chunk.nextCursor();
  }

  private static KeyValueStore createSource(long minTableBytes) throws IOException {
    KeyValueStore store = createStore();
    StoreSchema schema = new StoreSchema(store, minTableBytes);
    for (int index = 0; index < KEYS.size(); index++) {
      schema.putOpenEndedKeys(
          List.of(KEYS.get(index)),
          List.of(new KeyRecord.Closed(0, index + 1)),
          index * MILLIS_PER_KEY);
      schema.completeWrites(0, 0);
      store.flushWrites();
    }
    return store;
  }

  private static KeyValueStore createStore() {
    return new SimulatedKeyValueStores(new Random(1)).openStore(0);
  }
}
