package io.verdict.server.raft.transfer;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.server.raft.FormerLogs;
import io.verdict.server.raft.LogReader;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.raft.context.HostContext;
import io.verdict.server.raft.context.ReplicaContext;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine's view of its log. It postpones the deletion of segments while another replica
 * catches up from them, unless the disk is full.
 */
public final class RetentionPin implements LogReader {
  private static final long DURATION_NANOS = SECONDS.toNanos(5);

  private static final long MAX_COPY_PIN_NANOS = MINUTES.toNanos(30);

  private final HostContext host;
  private final ReplicaContext replica;
  private final LogReader storage;
  private boolean pinned;
  private long expiryNanos;
  private long pinStartNanos;
  private long postponedDeletionIndex = -1;

  public RetentionPin(HostContext host, ReplicaContext replica, LogReader storage) {
    this.host = host;
    this.replica = replica;
    this.storage = storage;
    // A download that is in progress has not yet renewed its pin on this process.
    pinned = !GroupIds.isPartition(replica.getGroupId()) && storage.getBaseIndex() > 0;
    pinStartNanos = host.getNowNanos();
    expiryNanos = pinStartNanos + DURATION_NANOS;
  }

  public void renewPin() {
    long nowNanos = host.getNowNanos();
    if (!pinned) {
      pinned = true;
      pinStartNanos = nowNanos;
    }
    expiryNanos = nowNanos + DURATION_NANOS;
    if (replica.getReplicaLog().getStateMachine().getExternalState() != null) {
      // The copying node may restart. Its progress is kept for as long as it took to make.
      expiryNanos += Math.min(nowNanos - pinStartNanos, MAX_COPY_PIN_NANOS);
    }
    replica.schedulePoll();
  }

  /** Returns whether the log is still pinned. */
  boolean poll(long nowNanos) {
    pinned &= nowNanos < expiryNanos;
    if (postponedDeletionIndex >= 0) {
      deleteSegmentsThrough(postponedDeletionIndex);
    }
    return pinned;
  }

  @Override
  public void deleteSegmentsThrough(long index) {
    postponedDeletionIndex = Math.max(postponedDeletionIndex, index);
    if (!pinned || host.getStore().isDiskFull()) {
      storage.deleteSegmentsThrough(postponedDeletionIndex);
      postponedDeletionIndex = -1;
    }
  }

  @Override
  public long getBaseIndex() {
    return storage.getBaseIndex();
  }

  @Override
  public @Nullable LogEntry getCachedEntry(long index) {
    return storage.getCachedEntry(index);
  }

  @Override
  public long findCachedIndex(long offset) {
    return storage.findCachedIndex(offset);
  }

  @Override
  public void readEntries(long firstIndex, int maxBytes, Consumer<@Nullable EntryRange> callback) {
    storage.readEntries(firstIndex, maxBytes, callback);
  }

  @Override
  public void readEntriesFromOffset(
      long offset, int maxBytes, Consumer<@Nullable EntryRange> callback) {
    storage.readEntriesFromOffset(offset, maxBytes, callback);
  }

  @Override
  public void readEntriesFromTimestamp(
      long timestamp, int maxBytes, Consumer<@Nullable EntryRange> callback) {
    storage.readEntriesFromTimestamp(timestamp, maxBytes, callback);
  }

  @Override
  public List<Segment> getSegments() {
    return storage.getSegments();
  }

  @Override
  public void readSegmentSnapshot(long baseIndex, Consumer<@Nullable Snapshot> callback) {
    storage.readSegmentSnapshot(baseIndex, callback);
  }

  @Override
  public void rollSegment() {
    storage.rollSegment();
  }

  @Override
  public FormerLogs getFormerLogs() {
    return storage.getFormerLogs();
  }
}
