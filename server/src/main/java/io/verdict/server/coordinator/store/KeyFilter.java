package io.verdict.server.coordinator.store;

import static io.verdict.server.coordinator.store.FilterSegments.SEGMENT_COUNT;

import java.util.Arrays;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of all keys in a shard's store, with which the event loop recognizes a new key
 * without a read. It is confined to that loop.
 *
 * <p>A segment exists only while it covers every key of its range that is stored or queued. It is
 * built from a scan of the store and the keys that were added during that scan. A <em>pass</em>
 * replaces the segments one after another: after a start or a copy, to enlarge them, and to remove
 * expired keys. See journal/decisions/key-filter.md.
 */
final class KeyFilter {
  /** Runs {@link FilterSegments#scanSegments} after every write that is queued so far. */
  @FunctionalInterface
  interface Scanner {
    void startScan(int firstIndex, int maxWordCount, Consumer<FilterSegments.Scan> callback);
  }

  private final Scanner scanner;
  private final int maxSegmentWordCount;
  private final long[] @Nullable [] segments = new long[SEGMENT_COUNT][];

  /** Null unless a scan is running whose result is valid. */
  private @Nullable LongArrayList hashesDuringScan;

  /** The segment with which the pass continues, or SEGMENT_COUNT after its end. */
  private int nextSegmentIndex;

  // Since the start of the latest pass.
  private long scannedKeyCount;
  private long addedKeyCount;
  private long builtWordCount;

  KeyFilter(Scanner scanner, long maxBytes) {
    this.scanner = scanner;
    maxSegmentWordCount =
        (int) Math.max(1, Math.min(maxBytes / Long.BYTES / SEGMENT_COUNT, 1 << 26));
  }

  /** Returns false only if the store has no record of {@code key}, and none is queued. */
  boolean mayContainKey(byte[] key) {
    long hash = FilterSegments.getHash(key);
    long[] segment = segments[FilterSegments.getSegmentIndex(hash)];
    return segment == null || FilterSegments.matchesHash(segment, hash);
  }

  /** Must accompany every write of a key that is queued. */
  void addKey(byte[] key) {
    long hash = FilterSegments.getHash(key);
    addHash(hash);
    addedKeyCount++;
    if (hashesDuringScan != null) {
      hashesDuringScan.addLong(hash);
    }
  }

  private void addHash(long hash) {
    long[] segment = segments[FilterSegments.getSegmentIndex(hash)];
    if (segment != null) {
      FilterSegments.addHash(segment, hash);
    }
  }

  /** Must precede every other change that may add keys to the store. */
  void discardSegments() {
    Arrays.fill(segments, null);
    hashesDuringScan = null;
    startPass();
  }

  /**
   * Starts a pass if one is due. {@code keysExpire} says whether the store may have dropped keys.
   */
  void maintainSegments(boolean keysExpire) {
    if (nextSegmentIndex == SEGMENT_COUNT
        && scannedKeyCount + addedKeyCount > builtWordCount * FilterSegments.TARGET_KEYS_PER_WORD
        // So the scans cost at most two reads per added key.
        && addedKeyCount >= scannedKeyCount
        && (keysExpire || builtWordCount < (long) maxSegmentWordCount * SEGMENT_COUNT)) {
      startPass();
    }
    continuePass();
  }

  long getSizeBytes() {
    return Arrays.stream(segments).mapToLong(segment -> segment == null ? 0 : segment.length).sum()
        * Long.BYTES;
  }

  private void startPass() {
    nextSegmentIndex = 0;
    scannedKeyCount = 0;
    addedKeyCount = 0;
    builtWordCount = 0;
  }

  @SuppressWarnings("ReferenceEquality") // The list's identity names its scan.
  private void continuePass() {
    if (hashesDuringScan == null && nextSegmentIndex < SEGMENT_COUNT) {
      LongArrayList addedHashes = new LongArrayList();
      hashesDuringScan = addedHashes;
      scanner.startScan(
          nextSegmentIndex,
          maxSegmentWordCount,
          scan -> {
            if (hashesDuringScan == addedHashes) {
              completeScan(scan, addedHashes);
            }
          });
    }
  }

  private void completeScan(FilterSegments.Scan scan, LongArrayList addedHashes) {
    hashesDuringScan = null;
    scannedKeyCount += scan.keyCount();
    if (scan.segments().isEmpty()) {
      // Digests are uniform, so the remaining segments would be saturated too.
      builtWordCount += (long) maxSegmentWordCount * (SEGMENT_COUNT - nextSegmentIndex);
      nextSegmentIndex = SEGMENT_COUNT;
    }
    for (long[] segment : scan.segments()) {
      segments[nextSegmentIndex++] = segment;
      builtWordCount += segment.length;
    }
    addedHashes.forEachOrderedLong(this::addHash);
    continuePass();
  }
}
