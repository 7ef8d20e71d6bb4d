package io.verdict.server.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.coordinator.format.KeyRecord;
import io.verdict.server.coordinator.format.StoreSchema;
import io.verdict.server.raft.StateMachine.Chunk;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.NodeMemory;
import io.verdict.testkit.simulator.SimulatedProcess;
import io.verdict.testkit.simulator.Simulator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An empty replica copies the RocksDB files of another one. */
class StoreFileCopyTest {
  private static final int KEYS_PER_FILE = 10_000;
  private static final int FILE_COUNT = 5;
  private static final int CHUNK_BYTES = 25_000;

  private final Simulator simulator = new Simulator(1);
  @TempDir Path directory;
  private TestReplica source;
  private TestReplica target;
  private int keyCount;

  enum Interruption {
    SOURCE_RESTARTS,
    TARGET_RESTARTS,
    CHECKPOINT_EXPIRES
  }

  private final class TestReplica {
    final SimulatedProcess process;
    final RocksDbStoreFactory stores;
    final ShardStore store;

    TestReplica(String name) {
      process = simulator.startProcess(name, 1);
      stores = new RocksDbStoreFactory(directory.resolve(name), 16 << 20);
      store =
          new ShardStore(
              0,
              process.getLoops().get(0),
              process,
              stores,
              CoordinatorConfig.DEFAULT,
              ShardMemory.divideHeap(
                  new NodeMemory(MemoryConfig.DEFAULT), CoordinatorConfig.DEFAULT, 1));
    }

    <T> T waitForCallback(Consumer<Consumer<T>> call) {
      CompletableFuture<T> result = new CompletableFuture<>();
      process.getLoops().get(0).execute(() -> call.accept(result::complete));
      simulator.runUntil(result::isDone, Duration.ofSeconds(10));
      return result.join();
    }

    void stopReplica() {
      process.kill();
      stores.close();
    }
  }

  @BeforeEach
  void fillSource() {
    source = new TestReplica("source");
    target = new TestReplica("target");
    for (int count = 0; count < FILE_COUNT; count++) {
      commitKeys(KEYS_PER_FILE);
      source.<Boolean>waitForCallback(callback -> source.store.flush(() -> callback.accept(true)));
    }
  }

  @AfterEach
  void closeStores() {
    source.stopReplica();
    target.stopReplica();
  }

  @Test
  void copiesUnflushedKeysTooAndLeavesNoTemporaryFiles() throws IOException {
    commitKeys(10);
    copyChunks(findResumeCursor(), Integer.MAX_VALUE);
    target.stopReplica();
    target = new TestReplica("target");
    assertTargetHasAllKeys();

    simulator.runFor(Duration.ofSeconds(31));
    for (String name : List.of("source", "target")) {
      assertThat(MoreFiles.listFiles(directory.resolve(name)))
          .containsExactly(directory.resolve(name).resolve("shard-0"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void continuesWithTheFirstIncompleteFile(Interruption interruption) {
    byte[] cursor = findResumeCursor();
    while (getFileIndex(cursor) < 3) {
      cursor = copyChunks(cursor, 2);
    }
    if (interruption == Interruption.CHECKPOINT_EXPIRES) {
      simulator.runFor(Duration.ofSeconds(31));
    } else {
      if (interruption == Interruption.SOURCE_RESTARTS) {
        source.stopReplica();
        source = new TestReplica("source");
      } else {
        target.stopReplica();
        target = new TestReplica("target");
      }
      commitKeys(10);
      cursor = findResumeCursor();
    }

    cursor = copyChunks(cursor, 1);
    assertThat(getFileIndex(cursor)).isEqualTo(3);
    copyChunks(cursor, Integer.MAX_VALUE);
    assertTargetHasAllKeys();
  }

  @Test
  void asksForRecordsInsteadOfInstallingADamagedFile() throws IOException {
    Path file =
        MoreFiles.listFiles(directory.resolve("source/shard-0")).stream()
            .filter(path -> path.toFile().length() > 4 * CHUNK_BYTES)
            .findAny()
            .orElseThrow();
    byte[] intact = Files.readAllBytes(file);
    byte[] damaged = intact.clone();
    damaged[2 * CHUNK_BYTES] ^= 1;
    Files.write(file, damaged);
    byte[] cursor = findResumeCursor();
    while (FileRequest.decodeCursor(cursor) != null) {
      cursor = copyChunks(cursor, 1);
    }
    assertThat(cursor).isNotNull();

    Files.write(file, intact);
    copyChunks(cursor, Integer.MAX_VALUE);
    assertTargetHasAllKeys();
  }

  /** Offset 5 is in the length of a record, and 10 in its payload. */
  @ParameterizedTest
  @ValueSource(ints = {5, 10})
  void copiesRecordsIfTheManifestIsDamaged(int offset) throws IOException {
    Path store = directory.resolve("source/shard-0");
    Path manifest = store.resolve(Files.readString(store.resolve("CURRENT")).strip());
    byte[] bytes = Files.readAllBytes(manifest);
    bytes[offset] ^= 0x40;
    Files.write(manifest, bytes);

    copyChunks(findResumeCursor(), Integer.MAX_VALUE);

    assertTargetHasAllKeys();
  }

  private static int getFileIndex(byte[] cursor) {
    return FileRequest.decodeCursor(cursor) instanceof FileRequest.ReadFile read
        ? read.fileIndex()
        : -1;
  }

  private byte[] findResumeCursor() {
    return target.waitForCallback(
        callback -> target.store.findResumeCursor(new byte[0], keyCount, callback));
  }

  private byte[] copyChunks(byte[] firstCursor, int maxCount) {
    byte[] nextCursor = firstCursor;
    for (int count = 0; count < maxCount && nextCursor != null; count++) {
      byte[] cursor = nextCursor;
      Chunk chunk =
          source.waitForCallback(callback -> source.store.readChunk(cursor, CHUNK_BYTES, callback));
      nextCursor = target.waitForCallback(callback -> target.store.writeChunk(chunk, callback));
    }
    return nextCursor;
  }

  private void commitKeys(int count) {
    source.<Boolean>waitForCallback(
        callback -> {
          for (int endCount = keyCount + count; keyCount < endCount; keyCount++) {
            source.store.putCommittedKeys(
                List.of(StoreSchema.encodeKey("order-" + keyCount)),
                List.of(createRecord(keyCount)),
                0);
          }
          source.store.setApplied(keyCount, 0, 0);
          callback.accept(true);
        });
  }

  private void assertTargetHasAllKeys() {
    List<KeyRecord> records = new ArrayList<>();
    target.<KeyRecord>waitForCallback(
        callback -> {
          target.store.checkComplete(keyCount);
          target.store.setApplied(keyCount, 0, 0);
          for (int number = 0; number < keyCount; number++) {
            target.store.readKey("order-" + number, records::add);
          }
          target.store.readKey("unused", callback);
        });
    assertThat(records)
        .isEqualTo(IntStream.range(0, keyCount).mapToObj(StoreFileCopyTest::createRecord).toList());
  }

  private static KeyRecord createRecord(int number) {
    return new KeyRecord.Committed(new TransactionId(1, 0, 0, number), number + 1, false);
  }
}
