package io.verdict.server.raft;

import io.verdict.protocol.log.LogEntry;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The durable logs of the groups that one event loop owns. Changes take effect in memory at once,
 * and become durable in the order in which they were made, across all groups.
 */
public interface LogStore {
  /** The {@link #getQueueDelayNanos} at which the disk is saturated. */
  long TARGET_QUEUE_DELAY_NANOS = 25_000_000;

  /** Returns the existing logs. Each is attached or deleted before the loop handles a message. */
  List<GroupLog> getLogs();

  /** Creates a log that starts after {@code base}. A deleted group id may be created again. */
  GroupLog createLog(int groupId, Snapshot base);

  void deleteLog(int groupId);

  /**
   * Durably copies a log to {@code directory}, then deletes it and runs {@code onDeleted}. The log
   * must not change meanwhile.
   */
  void archiveLog(int groupId, String directory, Runnable onDeleted);

  /**
   * Makes an entry that follows a log's last one durable with the next sync, without touching that
   * log in memory. It must be passed to {@link GroupLog#addStagedEntry} before the log next changes
   * its entries, and at the latest in {@link GroupLog.Owner#addStagedEntries}.
   *
   * @param commitIndex an index below {@code index} that is known to be committed
   */
  void stageEntry(int groupId, long index, long commitIndex, LogEntry entry);

  /**
   * Starts a sync of all changes so far at the end of this iteration. Changes that nobody asks to
   * sync become durable with the next sync. Returns the sync number that will cover them.
   */
  long requestSync();

  /**
   * As {@link #requestSync}, for changes that another replica's sync can commit. While writes
   * arrive in ticks, they wait for at most half a tick, to share the sync of this node's followers.
   */
  default long requestLazySync() {
    return requestSync();
  }

  /** Sets the listener that is given, in increasing order, the highest completed sync number. */
  void setSyncListener(LongConsumer listener);

  /** Returns the node's durable WAL position. A restart never recovers a lower one. */
  long getSyncedWalPosition();

  /** Returns how long syncs have been waiting without the completion of any, or 0. */
  long getStallNanos();

  /**
   * Returns how long any disk work of the node that requests may wait for has made no progress, or
   * a backlog far less than usual. It samples the backlog, so it must be called periodically.
   */
  default long getServiceStallNanos() {
    return getStallNanos();
  }

  /**
   * Returns the least time that the node's recent writes have waited in the disk's queue. Neither a
   * single stall nor the latency of an unloaded disk raises it.
   */
  default long getQueueDelayNanos() {
    return 0;
  }

  /** As {@link #getQueueDelayNanos}, but the mean of the latest waits, which a burst raises too. */
  default long getMeanQueueDelayNanos() {
    return 0;
  }

  /** Returns the heap of the entries beyond the cache's size, and of a running checkpoint's. */
  default long getExcessHeapBytes() {
    return 0;
  }

  /** Returns whether so much is waiting for the disk that new entries must be refused. */
  boolean isBacklogged();

  /** Returns whether free space is below the reserve, so that new data must be refused. */
  boolean isDiskFull();

  /**
   * Returns whether the reserve admits the next append of a backlog of {@code backlogBytes}, after
   * all entries that the node has accepted.
   */
  boolean hasReserveFor(long backlogBytes);

  /** Returns whether the copy of a deferred batch leaves enough of the reserve for catch-up. */
  boolean hasReserveForCopy();
}
