package io.verdict.server.wal;

import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.runtime.Disk;
import io.verdict.server.raft.ProvenPrefix.StoppedReplica;
import io.verdict.server.raft.Snapshot;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reads the logs of a stopped node without changing its files. */
public final class OfflineLogReader {
  private static final int READ_BYTES = 1 << 20;

  private final Disk disk;
  private final long walPosition;
  private final SortedMap<Integer, GroupState> groups = new TreeMap<>();

  /**
   * One stored log.
   *
   * @param baseIndex the index before its first entry
   * @param commitIndex an index that is known to be committed; later entries may be too
   * @param snapshot its latest snapshot
   */
  public record LogSummary(
      int groupId,
      long currentTerm,
      int votedFor,
      long baseIndex,
      long commitIndex,
      long lastIndex,
      long lastTerm,
      Snapshot snapshot) {}

  /** Receives entries in index order. */
  @FunctionalInterface
  public interface EntryVisitor {
    /** Returns whether to continue. */
    boolean visitEntry(long index, LogEntry entry);
  }

  private OfflineLogReader(Disk disk, Recovery.Result state) {
    this.disk = disk;
    this.walPosition = state.position();
    state.groups().forEach(group -> groups.put(group.groupId(), group));
  }

  /** Loads the checkpoint and the WAL, and fails as {@link NodeStorage#open} would. */
  public static OfflineLogReader open(Disk disk) throws IOException {
    return new OfflineLogReader(disk, Recovery.readState(disk));
  }

  /** Returns the WAL position that the next start would recover. */
  public long getWalPosition() {
    return walPosition;
  }

  /** Returns the logs in the order of their group ids. */
  public List<LogSummary> getLogs() {
    return groups.values().stream().map(OfflineLogReader::summarizeLog).toList();
  }

  /** Returns the paths of the segment files that hold entries. */
  public List<String> getSegmentPaths() {
    return groups.values().stream()
        .flatMap(group -> group.segments().stream())
        .filter(segment -> segment.getLastIndex() > segment.baseIndex())
        .map(SegmentInfo::getPath)
        .toList();
  }

  /** Returns a group's replica in this directory, whose id is {@code id}. */
  public StoppedReplica getReplica(ReplicaId id, int groupId) {
    GroupState group = getGroup(groupId);
    return new StoppedReplica(
        id,
        group.currentTerm(),
        group.commitIndex(),
        group.snapshot(),
        group.entries(),
        index -> getTerm(group, index));
  }

  /**
   * Returns the term of each run of a group's entries by its first index, from the base index on.
   */
  public Map<Long, Long> listTermRuns(int groupId) {
    GroupState group = getGroup(groupId);
    TermIndex terms = new TermIndex(group.terms());
    long index = group.snapshot().index();
    for (LogEntry entry : group.entries()) {
      terms.setLastTerm(++index, entry.term());
    }
    long baseIndex = summarizeLog(group).baseIndex();
    Map<Long, Long> termsByFirstIndex = new TreeMap<>();
    terms
        .copyRunsThrough(index)
        .forEach(run -> termsByFirstIndex.put(Math.max(baseIndex, run.firstIndex()), run.term()));
    return termsByFirstIndex;
  }

  /** Returns the snapshot that precedes a group's first retained entry. */
  public Snapshot readBaseSnapshot(int groupId) throws IOException {
    GroupState group = getGroup(groupId);
    if (group.segments().isEmpty()
        || group.segments().get(0).baseIndex() == group.snapshot().index()) {
      return group.snapshot();
    }
    try (SegmentFile file = openSegment(group.segments().get(0))) {
      return file.readHeadWithoutRepair();
    }
  }

  private SegmentFile openSegment(SegmentInfo segment) throws IOException {
    if (!disk.exists(segment.getPath())) {
      throw new CorruptStorageException(segment.getPath() + " is missing");
    }
    return new SegmentFile(disk, segment);
  }

  private static long getTerm(GroupState group, long index) {
    long entryIndex = index - group.snapshot().index() - 1;
    if (entryIndex >= group.entries().size() || index < group.terms().get(0).firstIndex()) {
      return -1;
    }
    return entryIndex >= 0
        ? group.entries().get((int) entryIndex).term()
        : new TermIndex(group.terms()).getTerm(index);
  }

  private GroupState getGroup(int groupId) {
    GroupState stored = groups.get(groupId);
    if (stored == null) {
      throw new IllegalArgumentException("This node stores no log for group " + groupId);
    }
    return stored;
  }

  /**
   * Visits a group's entries from {@code firstIndex}, or from its first retained entry if later.
   *
   * @throws CorruptStorageException on reaching a corrupt entry
   */
  public void readEntries(int groupId, long firstIndex, EntryVisitor visitor) throws IOException {
    GroupState group = getGroup(groupId);
    for (SegmentInfo segment : group.segments()) {
      long index = Math.max(firstIndex, segment.baseIndex() + 1);
      while (index <= segment.getLastIndex()) {
        for (LogEntry entry : readFromSegment(segment, index)) {
          if (!visitor.visitEntry(index++, entry)) {
            return;
          }
        }
      }
    }
    long index = group.snapshot().index();
    for (LogEntry entry : group.entries()) {
      if (++index >= firstIndex && !visitor.visitEntry(index, entry)) {
        return;
      }
    }
  }

  /**
   * Visits all of a group's readable entries, and describes each other range to {@code onDefect}.
   */
  public void readIntactEntries(int groupId, EntryVisitor visitor, Consumer<String> onDefect)
      throws IOException {
    long firstIndex = 0;
    while (true) {
      long[] nextIndex = {firstIndex};
      try {
        readEntries(
            groupId,
            firstIndex,
            (index, entry) -> {
              nextIndex[0] = index + 1;
              return visitor.visitEntry(index, entry);
            });
        return;
      } catch (CorruptStorageException exception) {
        onDefect.accept(String.valueOf(exception.getMessage()));
        long lastCorruptIndex =
            exception.getCause() instanceof SegmentFile.CorruptRangeException range
                ? range.lastIndex
                : findSegmentEnd(groupId, nextIndex[0]);
        firstIndex = Math.max(nextIndex[0], lastCorruptIndex) + 1;
      }
    }
  }

  private long findSegmentEnd(int groupId, long index) {
    return getGroup(groupId).segments().stream()
        .mapToLong(SegmentInfo::getLastIndex)
        .filter(lastIndex -> lastIndex >= index)
        .findFirst()
        .orElseThrow();
  }

  private List<LogEntry> readFromSegment(SegmentInfo segment, long firstIndex) throws IOException {
    try (SegmentFile file = openSegment(segment)) {
      return file.readEntries(new ReadTarget(ReadTarget.Kind.INDEX, firstIndex), READ_BYTES, 0)
          .entries();
    } catch (SegmentFile.CorruptRangeException e) {
      throw new CorruptStorageException(String.valueOf(e.getMessage()), e);
    }
  }

  private static LogSummary summarizeLog(GroupState group) {
    long snapshotIndex = group.snapshot().index();
    return new LogSummary(
        group.groupId(),
        group.currentTerm(),
        group.votedFor(),
        group.segments().isEmpty() ? snapshotIndex : group.segments().get(0).baseIndex(),
        group.commitIndex(),
        snapshotIndex + group.entries().size(),
        group.entries().isEmpty()
            ? group.snapshot().term()
            : group.entries().get(group.entries().size() - 1).term(),
        group.snapshot());
  }
}
