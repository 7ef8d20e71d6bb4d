package io.verdict.server.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.LogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares two logs that share a page pool with lists. Entry {@code i} holds offset {@code i - 1}.
 */
class AppliedEntriesTest {
  private static final int[] PAYLOAD_SIZES = {0, 1, 300, PagePool.PAGE_BYTES, 10_000};

  private static final List<LogEntry.Type> TYPES = List.of(LogEntry.Type.values());

  private final PagePool pool = new PagePool(1 << 20);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesListThroughGrowthAndEviction(long seed) throws CorruptStorageException {
    Random random = new Random(seed);
    List<ModelLog> logs = List.of(new ModelLog(), new ModelLog());
    for (int round = 0; round < 200; round++) {
      ModelLog log = logs.get(random.nextInt(logs.size()));
      int sharedIndex = log.expected.size() + 1;
      log.addEntries(random, 1 + random.nextInt(random.nextBoolean() ? 3 : 150));
      int lastSharedIndex = log.expected.size();
      EntrySource shared = log.actual.shareEntries(sharedIndex);
      log.actual.removeThrough(sharedIndex - 1 - random.nextInt(2) * 5L, pool::releasePage);
      log.addEntries(random, random.nextInt(3));

      assertThat(decodeEntries(shared).stream().map(AppliedEntriesTest::describeEntry).toList())
          .isEqualTo(
              log.expected.subList(sharedIndex - 1, lastSharedIndex).stream()
                  .map(AppliedEntriesTest::describeEntry)
                  .toList());
      logs.forEach(ModelLog::checkEntries);
      if (random.nextBoolean()) {
        log.actual.removeThrough(log.expected.size(), pool::releasePage);
        assertThat(log.actual.getPayloadBytes()).isZero();
      }
    }
  }

  private static List<LogEntry> decodeEntries(EntrySource source) throws CorruptStorageException {
    List<LogEntry> entries = new ArrayList<>();
    for (long index = source.getFirstIndex(); index <= source.getLastIndex(); index++) {
      ByteBuffer buffer =
          ByteBuffer.allocate(Encoding.ENTRY_HEADER_BYTES + source.getPayloadSize(index));
      source.encodeEntry(index, buffer);
      assertThat(buffer.remaining()).isZero();
      entries.add(Encoding.getEntry(buffer.flip()));
    }
    return entries;
  }

  private static List<Object> describeEntry(LogEntry entry) {
    return List.of(entry.term(), entry.type(), ByteBuffer.wrap(entry.payload()));
  }

  private final class ModelLog {
    final AppliedEntries actual = new AppliedEntries(new IndexPoint(0, 0, 0, -1));
    final List<LogEntry> expected = new ArrayList<>();

    void addEntries(Random random, int entryCount) {
      for (int count = 0; count < entryCount; count++) {
        byte[] payload = new byte[PAYLOAD_SIZES[random.nextInt(PAYLOAD_SIZES.length)]];
        random.nextBytes(payload);
        LogEntry entry =
            new LogEntry(random.nextInt(9), TYPES.get(random.nextInt(TYPES.size())), payload);
        expected.add(entry);
        actual.addEntry(entry, expected.size(), -1, pool);
      }
    }

    void checkEntries() {
      for (long index = actual.getFirstIndex(); index <= expected.size(); index++) {
        assertThat(actual.readEntry(index).payload())
            .isEqualTo(expected.get((int) index - 1).payload());
        assertThat(actual.findTarget(new ReadTarget(ReadTarget.Kind.OFFSET, index - 1)))
            .isEqualTo(index);
      }
    }
  }
}
