package io.verdict.server.coordinator.store;

import com.google.common.primitives.Longs;
import io.verdict.runtime.KeyValueStore;
import io.verdict.server.coordinator.format.StoreSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * The segments of a {@link KeyFilter}. Each is a Bloom filter for the digests with one first byte,
 * which are contiguous in every table. A key sets five bits of one word, so it costs one cache
 * miss.
 */
final class FilterSegments {
  static final int SEGMENT_COUNT = 256;

  /** Up to this load, at most 0.5% of the absent keys match. */
  static final int TARGET_KEYS_PER_WORD = 4;

  /** At this load, two thirds of the absent keys match. */
  private static final int SATURATED_KEYS_PER_WORD = 32;

  /** A new segment has room for 16 times its keys, so that few keys are scanned twice. */
  private static final int INITIAL_WORDS_PER_KEY = 4;

  /**
   * A scan delays the store's next flush, so it covers only about this many keys, or one segment.
   */
  private static final long KEYS_PER_SCAN = 100_000;

  private static final int STORED_KEY_BYTES = 40;
  private static final int CHUNK_BYTES = 256 << 10;

  // A hash is the segment's index, the bits that select a word, and five bit indexes.
  private static final int WORD_SELECTOR_BITS = 26;
  private static final int BIT_INDEX_BITS = 6;
  private static final int BITS_PER_KEY = 5;

  /**
   * The result of a scan.
   *
   * @param segments consecutive segments, or none if the keys would saturate them
   */
  record Scan(List<long[]> segments, long keyCount) {}

  private FilterSegments() {}

  /** Returns the first 64 bits of the digest in a result of {@link StoreSchema#encodeKey}. */
  static long getHash(byte[] key) {
    return Longs.fromBytes(key[1], key[2], key[3], key[4], key[5], key[6], key[7], key[8]);
  }

  static int getSegmentIndex(long hash) {
    return (int) (hash >>> (Long.SIZE - Byte.SIZE));
  }

  static void addHash(long[] segment, long hash) {
    segment[getWordIndex(segment, hash)] |= getMask(hash);
  }

  static boolean matchesHash(long[] segment, long hash) {
    return (getMask(hash) & ~segment[getWordIndex(segment, hash)]) == 0;
  }

  private static int getWordIndex(long[] segment, long hash) {
    long selector = (hash << Byte.SIZE) >>> (Long.SIZE - WORD_SELECTOR_BITS);
    return (int) ((selector * segment.length) >>> WORD_SELECTOR_BITS);
  }

  private static long getMask(long hash) {
    long mask = 0;
    for (int index = 0; index < BITS_PER_KEY; index++) {
      mask |=
          1L << (hash >>> (BIT_INDEX_BITS * index)); // A shift uses only six bits of its distance.
    }
    return mask;
  }

  /** Builds the next segments from {@code firstIndex} on. It blocks, so a worker calls it. */
  static Scan scanSegments(KeyValueStore store, int firstIndex, int maxWordCount)
      throws IOException {
    List<Long> tableIds =
        store.getTableIds().stream().filter(id -> !StoreSchema.holdsLogIndexes(id)).toList();
    long estimatedKeyCount = 1L + store.getBufferedEntryCount();
    for (long tableId : tableIds) {
      estimatedKeyCount += store.getTableBytes(tableId) / STORED_KEY_BYTES;
    }
    long preferredCount = Math.max(1, SEGMENT_COUNT * KEYS_PER_SCAN / estimatedKeyCount);
    LongArrayList[] hashes =
        new LongArrayList[(int) Math.min(preferredCount, SEGMENT_COUNT - firstIndex)];
    Arrays.setAll(hashes, unused -> new LongArrayList());
    for (long tableId : tableIds) {
      if (!collectHashes(
          store, tableId, firstIndex, hashes, (long) maxWordCount * SATURATED_KEYS_PER_WORD)) {
        long keyCount =
            (long) maxWordCount * SATURATED_KEYS_PER_WORD * (SEGMENT_COUNT - firstIndex);
        return new Scan(List.of(), keyCount);
      }
    }
    List<long[]> segments = new ArrayList<>();
    long keyCount = 0;
    for (LongArrayList segmentHashes : hashes) {
      long[] segment =
          new long
              [(int)
                  Math.min(maxWordCount, 1 + (long) segmentHashes.size() * INITIAL_WORDS_PER_KEY)];
      segmentHashes.forEachOrderedLong(hash -> addHash(segment, hash));
      segments.add(segment);
      keyCount += segmentHashes.size();
    }
    return new Scan(segments, keyCount);
  }

  /**
   * Adds a table's keys to {@code hashes}. Returns false if a segment exceeds {@code maxKeyCount}.
   */
  private static boolean collectHashes(
      KeyValueStore store, long tableId, int firstIndex, LongArrayList[] hashes, long maxKeyCount)
      throws IOException {
    byte[] nextKey = {StoreSchema.IDEMPOTENCY_KEY, (byte) firstIndex};
    while (true) {
      List<KeyValueStore.Entry> entries = store.scanEntries(tableId, nextKey, CHUNK_BYTES);
      for (KeyValueStore.Entry entry : entries) {
        byte[] key = entry.key();
        if (key[0] != StoreSchema.IDEMPOTENCY_KEY
            || Byte.toUnsignedInt(key[1]) >= firstIndex + hashes.length) {
          return true;
        }
        if (StoreSchema.isDigestKey(key)) {
          LongArrayList segmentHashes = hashes[Byte.toUnsignedInt(key[1]) - firstIndex];
          segmentHashes.addLong(getHash(key));
          if (segmentHashes.size() > maxKeyCount) {
            return false;
          }
        }
      }
      if (entries.isEmpty()) {
        return true;
      }
      byte[] lastKey = entries.get(entries.size() - 1).key();
      nextKey = Arrays.copyOf(lastKey, lastKey.length + 1);
    }
  }
}
