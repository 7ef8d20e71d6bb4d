package io.verdict.server.wal;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.runtime.Disk;
import io.verdict.server.raft.Membership;
import io.verdict.server.raft.ProvenPrefix.LogEnd;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.raft.SnapshotContent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Changes the logs of a stopped node. Each call atomically replaces the checkpoint. */
public final class OfflineLogEditor {
  private final Disk disk;
  private final Recovery.Result state;
  private final Map<Integer, GroupState> storedGroups = new TreeMap<>();
  private final Map<Integer, GroupState> checkpointGroups = new TreeMap<>();

  private OfflineLogEditor(Disk disk) throws IOException {
    this.disk = disk;
    state = Recovery.readState(disk);
    state.groups().forEach(group -> storedGroups.put(group.groupId(), group));
    state.checkpoint().groups().forEach(group -> checkpointGroups.put(group.groupId(), group));
  }

  public static void setLogEnds(Disk disk, Map<Integer, LogEnd> endsByGroupId) throws IOException {
    OfflineLogEditor editor = new OfflineLogEditor(disk);
    endsByGroupId.forEach(
        (groupId, end) -> {
          GroupState group = editor.getGroup(groupId);
          editor.replaceGroup(
              group, end.commitIndex(), group.snapshot(), copyEntries(group, end.lastIndex()));
        });
    editor.writeCheckpoint();
  }

  public static void applyEdits(Disk disk, List<LogEdit> edits) throws IOException {
    OfflineLogEditor editor = new OfflineLogEditor(disk);
    for (LogEdit edit : edits) {
      editor.applyEdit(edit);
    }
    editor.writeCheckpoint();
  }

  private void applyEdit(LogEdit edit) throws IOException {
    if (edit instanceof LogEdit.Continue continuation) {
      continueLog(getGroup(edit.groupId()), continuation.keptIndex(), continuation.entries());
    } else if (edit instanceof LogEdit.Create creation) {
      continueLog(createEmptyGroup(edit.groupId(), creation.generation()), 0, creation.entries());
    } else if (edit instanceof LogEdit.Demote demotion) {
      demoteReplica(getGroup(edit.groupId()), demotion.generation());
    } else if (edit instanceof LogEdit.Move move) {
      moveLog(getGroup(edit.groupId()), move);
    } else {
      archiveLog(getGroup(edit.groupId()), (LogEdit.Archive) edit);
    }
  }

  private void continueLog(GroupState group, long keptIndex, List<LogEntry> newEntries) {
    List<LogEntry> entries = copyEntries(group, keptIndex);
    entries.addAll(newEntries);
    replaceGroup(group, keptIndex + newEntries.size(), group.snapshot(), entries);
  }

  private void demoteReplica(GroupState group, long generation) {
    Snapshot snapshot = group.snapshot();
    SnapshotContent content = SnapshotContent.decode(snapshot);
    byte[] data = SnapshotContent.encode(generation, content.membership(), content.state());
    replaceGroup(
        group,
        group.commitIndex(),
        new Snapshot(snapshot.index(), snapshot.term(), data),
        group.entries());
  }

  private void archiveLog(GroupState group, LogEdit.Archive archive) throws IOException {
    // A repetition must not replace the archive by the empty log.
    if (SnapshotContent.decode(group.snapshot()).generation() != archive.generation()) {
      LogArchive.writeArchive(disk, archive.directory(), group);
      continueLog(createEmptyGroup(group.groupId(), archive.generation()), 0, List.of());
    }
  }

  /** The former names of the segments stay valid until the checkpoint is replaced. */
  private void moveLog(GroupState group, LogEdit.Move move) throws IOException {
    if (storedGroups.containsKey(move.newGroupId())) {
      return;
    }

    List<SegmentInfo> segments = new ArrayList<>();
    for (SegmentInfo former : group.segments()) {
      SegmentInfo segment = former.withGroupId(move.newGroupId());
      // The storage reports a missing file when it reads the segment.
      if (disk.exists(former.getPath()) && !disk.exists(segment.getPath())) {
        disk.createLink(former.getPath(), segment.getPath());
      }
      segments.add(segment);
    }
    if (!segments.isEmpty()) {
      disk.syncDirectory(SegmentInfo.DIRECTORY);
    }

    StoredFormerLogs.moveLogs(disk, group.groupId(), move.newGroupId());

    GroupState moved =
        new GroupState(
            move.newGroupId(),
            state.position(),
            group.currentTerm(),
            group.votedFor(),
            group.commitIndex(),
            group.snapshot(),
            group.terms(),
            segments,
            group.entries());
    storedGroups.put(moved.groupId(), moved);
    checkpointGroups.put(moved.groupId(), moved);
    continueLog(createEmptyGroup(group.groupId(), move.generation()), 0, List.of());
  }

  private GroupState getGroup(int groupId) {
    return requireNonNull(
        storedGroups.get(groupId), () -> "No log is stored for groupId=" + groupId);
  }

  private static GroupState createEmptyGroup(int groupId, long generation) {
    byte[] data =
        SnapshotContent.encode(generation, new Membership(List.of(), List.of()), new byte[0]);
    return GroupState.createEmpty(groupId, 0, NodeIdentity.NO_NODE, new Snapshot(0, 0, data));
  }

  private static List<LogEntry> copyEntries(GroupState group, long lastIndex) {
    return new ArrayList<>(
        group.entries().subList(0, Math.toIntExact(lastIndex - group.snapshot().index())));
  }

  /** The result supersedes the group's records in the WAL. */
  private void replaceGroup(
      GroupState group, long commitIndex, Snapshot snapshot, List<LogEntry> entries) {
    long lastTerm = entries.isEmpty() ? 0 : entries.get(entries.size() - 1).term();
    checkpointGroups.put(
        group.groupId(),
        new GroupState(
            group.groupId(),
            state.position(),
            Math.max(group.currentTerm(), lastTerm),
            lastTerm > group.currentTerm() ? NodeIdentity.NO_NODE : group.votedFor(),
            commitIndex,
            snapshot,
            group.terms(),
            group.segments(),
            entries));
  }

  private void writeCheckpoint() throws IOException {
    Checkpoint checkpoint = state.checkpoint();
    new Checkpoint(
            checkpoint.start(),
            state.position(),
            checkpoint.nextSegmentId(),
            List.copyOf(checkpointGroups.values()))
        .writeTo(disk);
  }
}
