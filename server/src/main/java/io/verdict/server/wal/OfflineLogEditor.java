package io.verdict.server.wal;

import io.verdict.runtime.Disk;
import io.verdict.server.raft.ProvenPrefix.LogEnd;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Changes where the logs of a stopped node end. */
public final class OfflineLogEditor {

  private OfflineLogEditor() {}

  /** Atomically replaces the checkpoint by one that supersedes these groups' records in the WAL. */
  public static void setLogEnds(Disk disk, Map<Integer, LogEnd> endsByGroupId) throws IOException {
    Recovery.Result state = Recovery.readState(disk);
    Checkpoint checkpoint = state.checkpoint();
    Map<Integer, GroupState> groups = new TreeMap<>();
    checkpoint.groups().forEach(group -> groups.put(group.groupId(), group));
    for (GroupState group : state.groups()) {
      LogEnd end = endsByGroupId.get(group.groupId());
      if (end != null) {
        int entryCount = Math.toIntExact(end.lastIndex() - group.snapshot().index());
        groups.put(
            group.groupId(),
            new GroupState(
                group.groupId(),
                state.position(),
                group.currentTerm(),
                group.votedFor(),
                end.commitIndex(),
                group.snapshot(),
                group.terms(),
                group.segments(),
                group.entries().subList(0, entryCount)));
      }
    }
    new Checkpoint(
            checkpoint.start(),
            state.position(),
            checkpoint.nextSegmentId(),
            List.copyOf(groups.values()))
        .writeTo(disk);
  }
}
