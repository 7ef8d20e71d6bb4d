package io.verdict.server.partition.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractSequentialIterator;
import io.verdict.protocol.transaction.TransactionId;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * A partition's transactions without a marker, by id, and the list of those that block readers.
 *
 * <p>The links are fields of the transactions. A partition is rarely in the processor's cache when
 * a write arrives, so each further object of a {@code LinkedHashMap} would cost a cache miss; see
 * journal/experiments/cache-misses.md.
 */
public final class TransactionTable {
  private static final int MIN_CAPACITY = 16;

  /** The chains, by the hash of the id. At most half are in use. */
  private @Nullable PartitionTransaction[] buckets = new PartitionTransaction[MIN_CAPACITY];

  private int size;
  private int openCount;
  private int openNativeCount;
  private @Nullable PartitionTransaction firstOpen;
  private @Nullable PartitionTransaction lastOpen;

  public int getSize() {
    return size;
  }

  public @Nullable PartitionTransaction findTransaction(TransactionId id) {
    int hash = computeHash(id);
    PartitionTransaction transaction = buckets[getBucket(hash)];
    while (transaction != null && (transaction.hash != hash || !transaction.id.equals(id))) {
      transaction = transaction.nextInChain;
    }
    return transaction;
  }

  /** Prefetches the head of the chain of {@code id}, which is usually its transaction, if any. */
  long prefetchTransaction(TransactionId id) {
    PartitionTransaction head = buckets[getBucket(computeHash(id))];
    return head == null
        ? 0
        : head.hash + head.openNanos + head.id.sequence() + head.getFirstOffset();
  }

  long prefetchEnd() {
    return (long) buckets.length + (lastOpen == null || lastOpen.nextOpen == null ? 0 : 1);
  }

  /** Adds a transaction whose id is absent. */
  public void addTransaction(PartitionTransaction transaction) {
    if (++size > buckets.length / 2) {
      resizeBuckets(buckets.length * 2);
    }
    transaction.hash = computeHash(transaction.id);
    linkChain(transaction);
  }

  /** Removes a transaction of this table that is not in the open list. */
  public void removeTransaction(PartitionTransaction transaction) {
    int bucket = getBucket(transaction.hash);
    PartitionTransaction previous = requireNonNull(buckets[bucket]);
    if (previous == transaction) {
      buckets[bucket] = transaction.nextInChain;
    } else {
      while (previous.nextInChain != transaction) {
        previous = requireNonNull(previous.nextInChain);
      }
      previous.nextInChain = transaction.nextInChain;
    }
    transaction.nextInChain = null;
    // Each marker entry removes most transactions, so only a much too large array shrinks.
    if (--size < buckets.length / 256) {
      resizeBuckets(buckets.length / 2);
    }
  }

  /** Returns a copy, sorted by first offset. */
  public List<PartitionTransaction> listTransactions() {
    List<PartitionTransaction> transactions = new ArrayList<>(size);
    for (PartitionTransaction head : buckets) {
      for (PartitionTransaction member = head; member != null; member = member.nextInChain) {
        transactions.add(member);
      }
    }
    transactions.sort(Comparator.comparingLong(PartitionTransaction::getFirstOffset));
    return transactions;
  }

  /** Appends a transaction to the open list, which must not contain it. */
  public void appendOpen(PartitionTransaction transaction) {
    linkOpen(lastOpen, transaction);
    linkOpen(transaction, null);
    openCount++;
    openNativeCount += transaction.isNative ? 1 : 0;
  }

  /** Removes a transaction from the open list, and returns whether it was there. */
  public boolean removeOpen(PartitionTransaction transaction) {
    if (transaction != firstOpen && transaction.previousOpen == null) {
      return false;
    }
    linkOpen(transaction.previousOpen, transaction.nextOpen);
    transaction.previousOpen = null;
    transaction.nextOpen = null;
    openCount--;
    openNativeCount -= transaction.isNative ? 1 : 0;
    return true;
  }

  public boolean hasOpenNativeTransaction() {
    return openNativeCount > 0;
  }

  public @Nullable PartitionTransaction getFirstOpen() {
    return firstOpen;
  }

  /** Returns a view of the open list, which must not change during an iteration. */
  public Collection<PartitionTransaction> getOpenTransactions() {
    return new AbstractCollection<>() {
      @Override
      public int size() {
        return openCount;
      }

      @Override
      public Iterator<PartitionTransaction> iterator() {
        return new AbstractSequentialIterator<>(firstOpen) {
          @Override
          protected @Nullable PartitionTransaction computeNext(PartitionTransaction previous) {
            return previous.nextOpen;
          }
        };
      }
    };
  }

  private static int computeHash(TransactionId id) {
    return Hashing.hash(id.hashCode());
  }

  private int getBucket(int hash) {
    return hash & (buckets.length - 1);
  }

  private void linkChain(PartitionTransaction transaction) {
    int bucket = getBucket(transaction.hash);
    transaction.nextInChain = buckets[bucket];
    buckets[bucket] = transaction;
  }

  private void resizeBuckets(int capacity) {
    @Nullable PartitionTransaction[] previousBuckets = buckets;
    buckets = new PartitionTransaction[capacity];
    for (PartitionTransaction head : previousBuckets) {
      PartitionTransaction member = head;
      while (member != null) {
        PartitionTransaction next = member.nextInChain;
        linkChain(member);
        member = next;
      }
    }
  }

  private void linkOpen(
      @Nullable PartitionTransaction previous, @Nullable PartitionTransaction next) {
    if (previous == null) {
      firstOpen = next;
    } else {
      previous.nextOpen = next;
    }
    if (next == null) {
      lastOpen = previous;
    } else {
      next.previousOpen = previous;
    }
  }
}
