package io.verdict.server.partition.transaction;

import com.google.common.collect.AbstractSequentialIterator;
import io.verdict.protocol.transaction.TransactionId;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A partition's transactions without a marker, by id, and the list of those that block readers.
 *
 * <p>The links are fields of the transactions. A partition is rarely in the processor's cache when
 * a write arrives, so each further object of a {@code LinkedHashMap} would cost a cache miss; see
 * journal/experiments/cache-misses.md.
 */
public final class TransactionTable {
  private static final int MAX_SPARSE_CAPACITY = 256;

  /** By the hash code of the id, so that a lookup of an absent id reads no transaction. */
  private final Int2ObjectHashMap<PartitionTransaction> chains = new Int2ObjectHashMap<>();

  private int size;
  private int openCount;
  private @Nullable PartitionTransaction firstOpen;
  private @Nullable PartitionTransaction lastOpen;

  public int getSize() {
    return size;
  }

  public @Nullable PartitionTransaction findTransaction(TransactionId id) {
    PartitionTransaction transaction = chains.get(id.hashCode());
    while (transaction != null && !transaction.id.equals(id)) {
      transaction = transaction.nextInChain;
    }
    return transaction;
  }

  /** Adds a transaction whose id is absent. */
  public void addTransaction(PartitionTransaction transaction) {
    transaction.nextInChain = chains.put(transaction.id.hashCode(), transaction);
    size++;
  }

  /** Removes a transaction of this table that is not in the open list. */
  public void removeTransaction(PartitionTransaction transaction) {
    int hash = transaction.id.hashCode();
    PartitionTransaction member = chains.remove(hash);
    while (member != null) {
      PartitionTransaction next = member.nextInChain;
      member.nextInChain = member == transaction ? null : chains.put(hash, member);
      member = next;
    }
    size--;
    if (chains.capacity() > MAX_SPARSE_CAPACITY && size < chains.capacity() / 64) {
      chains.compact();
    }
  }

  /** Returns a copy, sorted by first offset. */
  public List<PartitionTransaction> listTransactions() {
    List<PartitionTransaction> transactions = new ArrayList<>(size);
    for (PartitionTransaction head : chains.values()) {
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
    return true;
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
