package io.verdict.server.coordinator.store;

import com.google.common.collect.Iterators;
import io.verdict.runtime.KeyValueStore.Entry;
import io.verdict.server.coordinator.format.StoreSchema;
import java.nio.ByteBuffer;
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
 * A sorted map of one table's unflushed entries. Digests are uniformly distributed, so hashing them
 * by their leading bits keeps their order, and an insert costs about two cache misses where a skip
 * list costs twenty. They share one array, which the collector need not trace. All other entries
 * are in a tree.
 */
final class WriteBuffer {
  static final Comparator<Entry> KEY_ORDER =
      Comparator.comparing(Entry::key, Arrays::compareUnsigned);

  /** Further entries go to the tree, so keys chosen to collide cannot slow lookups down. */
  private static final int MAX_CHAIN_LENGTH = 16;

  // A node is the offset of the next one, the key, the length of the value, and the value.
  private static final int KEY_OFFSET = Integer.BYTES;
  private static final int LENGTH_OFFSET = KEY_OFFSET + StoreSchema.DIGEST_KEY_BYTES;
  private static final int VALUE_OFFSET = LENGTH_OFFSET + 1;
  private static final int NO_NODE = 0;

  private final NavigableMap<byte[], byte[]> tree = new TreeMap<>(Arrays::compareUnsigned);
  private byte[] nodes = new byte[1 << 10];
  private int endOffset = NO_NODE + 1;
  private int nodeCount;
  private int[] chainHeads = new int[1 << 4];

  int getEntryCount() {
    return nodeCount + tree.size();
  }

  /** A key that already has a node gets its new value in the tree, which takes precedence. */
  void putEntry(Entry entry) {
    byte[] key = entry.key();
    byte[] value = entry.value();
    if (!StoreSchema.isDigestKey(key)
        || value.length > Byte.MAX_VALUE
        || !acceptsNode(key)
        || tree.containsKey(key)) {
      tree.put(key, value);
      return;
    }
    int node = endOffset;
    endOffset += VALUE_OFFSET + value.length;
    if (endOffset > nodes.length) {
      nodes = Arrays.copyOf(nodes, Math.multiplyExact(nodes.length, 2));
    }
    System.arraycopy(key, 0, nodes, node + KEY_OFFSET, key.length);
    nodes[node + LENGTH_OFFSET] = (byte) value.length;
    System.arraycopy(value, 0, nodes, node + VALUE_OFFSET, value.length);
    linkNode(node);
    if (++nodeCount > chainHeads.length) {
      doubleChainCount();
    }
  }

  byte @Nullable [] getValue(byte[] key) {
    byte[] value = tree.get(key);
    if (value != null || !StoreSchema.isDigestKey(key)) {
      return value;
    }
    for (int node = chainHeads[getChainIndex(key, 0)]; node != NO_NODE; node = getNextNode(node)) {
      if (hasKey(node, key)) {
        return readEntry(node).value();
      }
    }
    return null;
  }

  /** Returns the entries from {@code firstKey} on, in order. It is valid until the next write. */
  Iterator<Entry> iterateEntries(byte[] firstKey) {
    Iterator<Entry> nodeEntries =
        Iterators.concat(
            Iterators.transform(
                IntStream.range(findFirstChain(firstKey), chainHeads.length).iterator(),
                chainIndex -> sortChain(chainIndex, firstKey).iterator()));
    Iterator<Entry> treeEntries =
        Iterators.transform(
            tree.tailMap(firstKey).entrySet().iterator(),
            entry -> new Entry(entry.getKey(), entry.getValue()));
    return Iterators.mergeSorted(List.of(nodeEntries, treeEntries), KEY_ORDER);
  }

  private int findFirstChain(byte[] firstKey) {
    byte[] paddedKey = Arrays.copyOf(firstKey, StoreSchema.DIGEST_KEY_BYTES);
    int order = Byte.compareUnsigned(paddedKey[0], StoreSchema.IDEMPOTENCY_KEY);
    if (order == 0) {
      return getChainIndex(paddedKey, 0);
    }
    return order < 0 ? 0 : chainHeads.length;
  }

  private List<Entry> sortChain(int chainIndex, byte[] firstKey) {
    List<Entry> entries = new ArrayList<>(2);
    for (int node = chainHeads[chainIndex]; node != NO_NODE; node = getNextNode(node)) {
      Entry entry = readEntry(node);
      if (Arrays.compareUnsigned(entry.key(), firstKey) >= 0 && !tree.containsKey(entry.key())) {
        entries.add(entry);
      }
    }
    entries.sort(KEY_ORDER);
    return entries;
  }

  private boolean acceptsNode(byte[] key) {
    int length = 0;
    for (int node = chainHeads[getChainIndex(key, 0)]; node != NO_NODE; node = getNextNode(node)) {
      if (hasKey(node, key) || ++length == MAX_CHAIN_LENGTH) {
        return false;
      }
    }
    return true;
  }

  private void doubleChainCount() {
    chainHeads = new int[2 * chainHeads.length];
    for (int node = NO_NODE + 1; node < endOffset; node = getValueEnd(node)) {
      linkNode(node);
    }
  }

  private void linkNode(int node) {
    int chainIndex = getChainIndex(nodes, node + KEY_OFFSET);
    ByteBuffer.wrap(nodes).putInt(node, chainHeads[chainIndex]);
    chainHeads[chainIndex] = node;
  }

  /** Returns the leading bits of the digest, which follows the key's type. */
  private int getChainIndex(byte[] bytes, int keyOffset) {
    return ByteBuffer.wrap(bytes).getInt(keyOffset + 1)
        >>> (Integer.numberOfLeadingZeros(chainHeads.length) + 1);
  }

  private int getNextNode(int node) {
    return ByteBuffer.wrap(nodes).getInt(node);
  }

  private int getValueEnd(int node) {
    return node + VALUE_OFFSET + nodes[node + LENGTH_OFFSET];
  }

  private boolean hasKey(int node, byte[] key) {
    return Arrays.equals(nodes, node + KEY_OFFSET, node + LENGTH_OFFSET, key, 0, key.length);
  }

  private Entry readEntry(int node) {
    return new Entry(
        Arrays.copyOfRange(nodes, node + KEY_OFFSET, node + LENGTH_OFFSET),
        Arrays.copyOfRange(nodes, node + VALUE_OFFSET, getValueEnd(node)));
  }
}
