package io.verdict.server.partition.write;

import io.verdict.protocol.ErrorCode;
import io.verdict.server.partition.BrokerContext;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.PartitionLeader;
import io.verdict.server.partition.batch.BatchSequence;
import io.verdict.server.partition.batch.RecordBatches;
import io.verdict.server.partition.log.ControlEntry;
import io.verdict.server.partition.producer.SequenceOwner;
import io.verdict.server.partition.producer.SequenceState;
import io.verdict.server.partition.producer.SequenceTable;
import io.verdict.server.raft.LogReader;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Moves the sequence states of idle idempotent producers from the heap to a linked list of log
 * entries, and searches that list, during one leader epoch. A state's entry follows its producer's
 * writes, so it is stored for as long as any of them. One pass serves all waiting searches.
 */
public final class ExpiredProducers {
  /** Half the time after which a producer can expire, which allows for a skewed clock. */
  private static final long MAX_TIMESTAMP_SKEW_MILLIS =
      TimeUnit.NANOSECONDS.toMillis(IdempotentExpiration.SHORT_IDLE_NANOS) / 2;

  /** Each search holds a Produce request. */
  private static final int MAX_SEARCH_COUNT = 128;

  private final BrokerContext context;
  private final Partition partition;
  private final PartitionLeader leader;
  private final Set<Long> searchedKeys = new HashSet<>();
  private Map<Long, Callback> waitingSearches = new LinkedHashMap<>();
  private boolean isPassQueued;

  /** The index of the latest entry of the list, which may be unapplied. */
  private long lastIndex;

  /** Receives the result of a search. {@code state} is null after an error, or without a match. */
  @FunctionalInterface
  interface Callback {
    void onResult(ErrorCode error, @Nullable SequenceState state);
  }

  public ExpiredProducers(BrokerContext context, Partition partition, PartitionLeader leader) {
    this.context = context;
    this.partition = partition;
    this.leader = leader;
    this.lastIndex = partition.getState().getLastExpirationIndex();
  }

  /** Requires cluster version 3. */
  public void appendExpiration(SequenceTable states) {
    long previousIndex = lastIndex;
    lastIndex = partition.getReplica().getLastIndex() + 1;
    leader.appendControlEntry(
        new ControlEntry.ExpireProducers(lastIndex, previousIndex, states.encodeTable()));
  }

  /**
   * Reports the state with which the producer of {@code batch} last expired. It reports none,
   * during the call, if the producer is known, or if the batch is too recent to have outlasted it.
   */
  void findState(byte[] batch, Callback callback) {
    BatchSequence header = lastIndex == 0 ? null : BatchSequence.fromBatch(batch);
    if (header == null || hasCurrentTimestamp(batch)) {
      callback.onResult(ErrorCode.NONE, null);
      return;
    }
    long key = new SequenceOwner.Idempotent(header.producerId()).getKey();
    if (leader.getSequenceState(key) != null) {
      callback.onResult(ErrorCode.NONE, null);
    } else if (searchedKeys.size() >= MAX_SEARCH_COUNT || !searchedKeys.add(key)) {
      // A pipelined batch's retry needs no search once the first batch is appended.
      callback.onResult(ErrorCode.OVERLOADED, null);
    } else {
      waitingSearches.put(key, callback);
      queuePass();
    }
  }

  private boolean hasCurrentTimestamp(byte[] batch) {
    long timestamp = ByteBuffer.wrap(batch).getLong(RecordBatches.MAX_TIMESTAMP);
    long nowMillis = context.loop().getWallClockMillis();
    return timestamp > nowMillis - MAX_TIMESTAMP_SKEW_MILLIS
        && timestamp < nowMillis + MAX_TIMESTAMP_SKEW_MILLIS;
  }

  private void queuePass() {
    if (!isPassQueued && !waitingSearches.isEmpty()) {
      isPassQueued = true;
      context.searches().addSearch(this::startPass);
    }
  }

  private void startPass(Runnable onEnd) {
    SearchPass pass = new SearchPass(waitingSearches, onEnd);
    waitingSearches = new LinkedHashMap<>();
    pass.searchEntry(partition.getState().getLastExpirationIndex());
  }

  /** Reads the list from its latest entry, until every search has a result. */
  private final class SearchPass {
    private final Map<Long, Callback> searches;
    private final Runnable onEnd;

    SearchPass(Map<Long, Callback> searches, Runnable onEnd) {
      this.searches = searches;
      this.onEnd = onEnd;
    }

    void searchEntry(long index) {
      if (!leader.isActive()) {
        endPass(ErrorCode.NOT_LEADER);
        return;
      }
      LogReader log = partition.getReplica().getLogReader();
      if (searches.isEmpty() || index <= log.getBaseIndex()) {
        endPass(ErrorCode.NONE);
        return;
      }
      log.readEntries(
          index,
          /* maxBytes= */ 1,
          range -> {
            if (range == null) {
              endPass(ErrorCode.OVERLOADED);
            } else {
              reportMatches(range.entries().get(0).payload());
            }
          });
    }

    private void reportMatches(byte[] payload) {
      var entry = (ControlEntry.ExpireProducers) ControlEntry.decodeEntry(payload);
      SequenceTable.decodeTable(entry.sequenceTable())
          .visitProducers((key, state) -> completeSearch(key, ErrorCode.NONE, state));
      searchEntry(entry.previousIndex());
    }

    private void completeSearch(long key, ErrorCode error, @Nullable SequenceState state) {
      Callback callback = searches.remove(key);
      if (callback != null) {
        searchedKeys.remove(key);
        callback.onResult(error, state);
      }
    }

    private void endPass(ErrorCode error) {
      List.copyOf(searches.keySet()).forEach(key -> completeSearch(key, error, null));
      onEnd.run();
      isPassQueued = false;
      queuePass();
    }
  }
}
