package io.verdict.server.wal;

import io.verdict.protocol.log.LogEntry;
import io.verdict.server.raft.Snapshot;
import java.util.List;

/**
 * Everything that is stored about one group outside the WAL and its segment files.
 *
 * @param walPosition the group's WAL records before this position are included
 * @param commitIndex an index that is known to be committed
 * @param terms the terms from the base index to the snapshot's index
 * @param segments the segments, which end at the snapshot's index; none if the log starts there and
 *     its first segment is still to be created
 * @param entries the entries after the snapshot
 */
record GroupState(
    int groupId,
    long walPosition,
    long currentTerm,
    int votedFor,
    long commitIndex,
    Snapshot snapshot,
    List<TermIndex.Run> terms,
    List<SegmentInfo> segments,
    List<LogEntry> entries) {
  static GroupState createEmpty(int groupId, long currentTerm, int votedFor, Snapshot base) {
    List<TermIndex.Run> terms = List.of(new TermIndex.Run(base.index(), base.term()));
    return new GroupState(
        groupId, 0, currentTerm, votedFor, base.index(), base, terms, List.of(), List.of());
  }

  GroupState withCommitIndex(long index) {
    return new GroupState(
        groupId, walPosition, currentTerm, votedFor, index, snapshot, terms, segments, entries);
  }
}
