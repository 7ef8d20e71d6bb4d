package io.verdict.server.raft.core;

import static io.verdict.protocol.net.NodeIdentity.NO_NODE;

import io.verdict.protocol.log.LogEntry;
import io.verdict.server.raft.Snapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The state of a node that outlives its process, with exact control over what is durable. */
final class MemoryDisk {
  final long directoryId;
  final Map<Integer, StoredLog> durableLogs = new TreeMap<>();
  final Map<Integer, TreeSet<Long>> durableExternalStates = new TreeMap<>();
  private final ArrayDeque<Consumer<Map<Integer, StoredLog>>> unsyncedChanges = new ArrayDeque<>();
  private long syncedChangeCount;
  long stallEndNanos;
  boolean full;
  long reserveBytes = Long.MAX_VALUE;
  boolean backlogged;

  /** One group's log. */
  static final class StoredLog {
    /** The snapshots at the heads of the segments, oldest first. */
    final List<Snapshot> heads = new ArrayList<>();

    final List<LogEntry> entries = new ArrayList<>();
    long term;
    int votedFor = NO_NODE;

    StoredLog(Snapshot base) {
      heads.add(base);
    }

    StoredLog createCopy() {
      StoredLog copy = new StoredLog(heads.get(0));
      copy.heads.addAll(heads.subList(1, heads.size()));
      copy.entries.addAll(entries);
      copy.term = term;
      copy.votedFor = votedFor;
      return copy;
    }

    int getListIndex(long index) {
      return Math.toIntExact(index - heads.get(0).index() - 1);
    }
  }

  MemoryDisk(long directoryId) {
    this.directoryId = directoryId;
  }

  void addChange(Consumer<Map<Integer, StoredLog>> change) {
    unsyncedChanges.add(change);
  }

  long getChangeCount() {
    return syncedChangeCount + unsyncedChanges.size();
  }

  long getSyncedChangeCount() {
    return syncedChangeCount;
  }

  void syncChanges(long changeCount) {
    for (; syncedChangeCount < changeCount; syncedChangeCount++) {
      unsyncedChanges.remove().accept(durableLogs);
    }
  }

  /** Keeps the first {@code keptCount} unsynced changes and loses the others. */
  void crash(int keptCount) {
    syncChanges(syncedChangeCount + Math.min(keptCount, unsyncedChanges.size()));
    unsyncedChanges.clear();
  }
}
