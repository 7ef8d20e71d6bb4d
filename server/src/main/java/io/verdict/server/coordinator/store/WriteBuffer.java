package io.verdict.server.coordinator.store;

import com.google.common.collect.Iterators;
import com.google.common.primitives.Ints;
import io.verdict.runtime.KeyValueStore.Entry;
import io.verdict.server.coordinator.format.StoreSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map of one table's unflushed entries. Few of them are ever read, so a digest is only
 * appended to the bucket of its first byte, which misses no cache. A bucket is searched linearly,
 * and sorted within the processor's cache when it is iterated. All other entries are in a tree.
 */
final class WriteBuffer {
  static final Comparator<Entry> KEY_ORDER =
      (left, right) -> Arrays.compareUnsigned(left.key(), right.key());

  private static final int BUCKET_COUNT = 256;

  /** Further entries go to the tree, so keys chosen to collide cannot slow lookups down. */
  private static final int MAX_BUCKET_SIZE = 4_096;

  /** It takes precedence over the buckets. */
  private final NavigableMap<byte[], byte[]> tree = new TreeMap<>(Arrays::compareUnsigned);

  private final @Nullable Bucket[] buckets = new Bucket[BUCKET_COUNT];
  private boolean hasDigestInTree;
  private int bucketEntryCount;

  /** Entries in the order of their writes, each as its key, its value's length and its value. */
  private static final class Bucket {
    private static final int OFFSET_BITS = 24;
    private static final long OFFSET_MASK = (1 << OFFSET_BITS) - 1;
    private static final int VALUE_OFFSET = StoreSchema.DIGEST_KEY_BYTES + 1;

    /** For each entry, the next 32 bits of its digest, and below them its offset in the data. */
    private long[] references = new long[4];

    private byte[] data = new byte[256];
    private int size;
    private int endOffset;

    void addEntry(byte[] key, byte[] value) {
      int offset = endOffset;
      endOffset += VALUE_OFFSET + value.length;
      if (endOffset > data.length) {
        data = Arrays.copyOf(data, 2 * data.length);
      }
      if (size == references.length) {
        references = Arrays.copyOf(references, 2 * size);
      }
      System.arraycopy(key, 0, data, offset, key.length);
      data[offset + key.length] = (byte) value.length;
      System.arraycopy(value, 0, data, offset + VALUE_OFFSET, value.length);
      references[size++] = getPrefix(key) << OFFSET_BITS | offset;
    }

    byte @Nullable [] getValue(byte[] key) {
      long prefix = getPrefix(key);
      for (int index = size - 1; index >= 0; index--) {
        if (references[index] >>> OFFSET_BITS == prefix) {
          Entry entry = readEntry(references[index]);
          if (Arrays.equals(entry.key(), key)) {
            return entry.value();
          }
        }
      }
      return null;
    }

    /** Returns the latest entry of each key, in order. */
    List<Entry> sortEntries() {
      long[] sorted = Arrays.copyOf(references, size);
      Arrays.sort(sorted);
      List<Entry> entries = new ArrayList<>(size);
      for (int start = 0, end; start < size; start = end) {
        for (end = start + 1;
            end < size && sorted[end] >>> OFFSET_BITS == sorted[start] >>> OFFSET_BITS; ) {
          end++;
        }
        if (end == start + 1) {
          entries.add(readEntry(sorted[start]));
        } else {
          NavigableMap<byte[], Entry> latest = new TreeMap<>(Arrays::compareUnsigned);
          Arrays.stream(sorted, start, end)
              .mapToObj(this::readEntry)
              .forEach(entry -> latest.put(entry.key(), entry));
          entries.addAll(latest.values());
        }
      }
      return entries;
    }

    private Entry readEntry(long reference) {
      int offset = (int) (reference & OFFSET_MASK);
      int valueOffset = offset + VALUE_OFFSET;
      return new Entry(
          Arrays.copyOfRange(data, offset, offset + StoreSchema.DIGEST_KEY_BYTES),
          Arrays.copyOfRange(data, valueOffset, valueOffset + data[valueOffset - 1]));
    }

    private static long getPrefix(byte[] key) {
      return Integer.toUnsignedLong(Ints.fromBytes(key[2], key[3], key[4], key[5]));
    }
  }

  /** Counts a key once for each value that it retains. */
  int getEntryCount() {
    return bucketEntryCount + tree.size();
  }

  void putEntry(Entry entry) {
    byte[] key = entry.key();
    if (StoreSchema.isDigestKey(key)) {
      Bucket bucket = buckets[getBucketIndex(key)];
      if (bucket == null) {
        bucket = new Bucket();
        buckets[getBucketIndex(key)] = bucket;
      }
      if (entry.value().length <= Byte.MAX_VALUE
          && bucket.size < MAX_BUCKET_SIZE
          && !isDigestInTree(key)) {
        bucket.addEntry(key, entry.value());
        bucketEntryCount++;
        return;
      }
      hasDigestInTree = true;
    }
    tree.put(key, entry.value());
  }

  byte @Nullable [] getValue(byte[] key) {
    if (!StoreSchema.isDigestKey(key) || isDigestInTree(key)) {
      return tree.get(key);
    }
    Bucket bucket = buckets[getBucketIndex(key)];
    return bucket == null ? null : bucket.getValue(key);
  }

  /** Returns the entries from {@code firstKey} on, in order. It is valid until the next write. */
  Iterator<Entry> iterateEntries(byte[] firstKey) {
    Iterator<Entry> bucketEntries =
        Iterators.concat(
            Iterators.transform(
                IntStream.range(findFirstBucket(firstKey), BUCKET_COUNT).iterator(),
                index -> sortBucket(index, firstKey).iterator()));
    Iterator<Entry> treeEntries =
        Iterators.transform(
            tree.tailMap(firstKey).entrySet().iterator(),
            entry -> new Entry(entry.getKey(), entry.getValue()));
    return Iterators.mergeSorted(List.of(bucketEntries, treeEntries), KEY_ORDER);
  }

  private static int findFirstBucket(byte[] firstKey) {
    byte[] paddedKey = Arrays.copyOf(firstKey, 2);
    int order = Byte.compareUnsigned(paddedKey[0], StoreSchema.IDEMPOTENCY_KEY);
    if (order == 0) {
      return getBucketIndex(paddedKey);
    }
    return order < 0 ? 0 : BUCKET_COUNT;
  }

  private List<Entry> sortBucket(int index, byte[] firstKey) {
    Bucket bucket = buckets[index];
    if (bucket == null) {
      return List.of();
    }
    List<Entry> entries = bucket.sortEntries();
    entries.removeIf(
        entry -> Arrays.compareUnsigned(entry.key(), firstKey) < 0 || isDigestInTree(entry.key()));
    return entries;
  }

  private boolean isDigestInTree(byte[] key) {
    return hasDigestInTree && tree.containsKey(key);
  }

  /** Returns the digest's first byte, which follows the key's type. */
  private static int getBucketIndex(byte[] key) {
    return Byte.toUnsignedInt(key[1]);
  }
}
