package io.verdict.server.wal;

import io.verdict.protocol.log.LogEntry;
import io.verdict.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Reads the checkpoint and replays the WAL over it. It never writes. */
final class Recovery {
  /**
   * The stored state of a node.
   *
   * @param position the WAL position after the last record
   * @param tail the last valid frame, after which writing continues
   */
  record Result(Checkpoint checkpoint, List<GroupState> groups, long position, Tail tail) {}

  /** The extent of a frame within its file. It is empty if the WAL has no frames. */
  record Tail(long generation, long startOffset, long endOffset) {}

  private final Checkpoint checkpoint;
  private final SortedMap<Integer, ReplayedGroup> groups = new TreeMap<>();
  private long position;
  private Tail tail;

  private Recovery(Checkpoint checkpoint) {
    this.checkpoint = checkpoint;
    this.position = checkpoint.start().position();
    this.tail =
        new Tail(
            checkpoint.start().generation(),
            WalFile.FIRST_FRAME_OFFSET,
            WalFile.FIRST_FRAME_OFFSET);
    checkpoint.groups().forEach(group -> groups.put(group.groupId(), new ReplayedGroup(group)));
  }

  static Result readState(Disk disk) throws IOException {
    return new Recovery(Checkpoint.readFrom(disk)).replayWal(disk);
  }

  private Result replayWal(Disk disk) throws IOException {
    long firstGeneration = checkpoint.start().generation();
    long lastGeneration = WalFile.listGenerations(disk).stream().reduce(firstGeneration, Math::max);
    for (long generation = firstGeneration; generation <= lastGeneration; generation++) {
      try (WalFile file = WalFile.openFile(disk, generation)) {
        file.scanFrames(frame -> replayFrame(file.getGeneration(), frame));
      }
    }
    if (position < checkpoint.endPosition()) {
      throw new CorruptStorageException(
          "The WAL ends at position %s, but %s shows that position %s was synced"
              .formatted(position, Checkpoint.PATH, checkpoint.endPosition()));
    }
    List<GroupState> states = groups.values().stream().map(ReplayedGroup::createState).toList();
    return new Result(checkpoint, states, position, tail);
  }

  private void replayFrame(long generation, WalFile.Frame frame) throws CorruptStorageException {
    ByteBuffer records = frame.records();
    long endOffset = frame.offset() + WalFile.getFrameSize(records.remaining());
    tail = new Tail(generation, frame.offset(), endOffset);
    if (frame.position() < checkpoint.start().position()) {
      return;
    }
    if (frame.position() != position) {
      throw new CorruptStorageException(
          "The WAL is valid up to position %s, but offset %s of %s shows that position %s was synced"
              .formatted(position, frame.offset(), WalFile.getPath(generation), frame.position()));
    }
    while (records.hasRemaining()) {
      WalRecord walRecord = WalRecord.decodeFrom(records);
      replayRecord(walRecord);
      position += walRecord.getSize();
    }
  }

  private void replayRecord(WalRecord walRecord) throws CorruptStorageException {
    int groupId = walRecord.groupId();
    ReplayedGroup group = groups.get(groupId);
    if (group != null && position < group.base.walPosition()) {
      return;
    }
    if (walRecord instanceof WalRecord.Create create) {
      groups.put(groupId, new ReplayedGroup(GroupState.createEmpty(groupId, 0, -1, create.base())));
    } else if (group == null) {
      // Only a group that was deleted while the checkpoint was captured can be absent from it.
      if (position >= checkpoint.endPosition()) {
        throw new CorruptStorageException(
            "The WAL record at position " + position + " is for unknown group " + groupId);
      }
    } else if (walRecord instanceof WalRecord.Append append) {
      group.replayAppend(append);
    } else if (walRecord instanceof WalRecord.Vote vote) {
      group.currentTerm = vote.term();
      group.votedFor = vote.votedFor();
    } else if (walRecord instanceof WalRecord.Install install) {
      GroupState state =
          GroupState.createEmpty(groupId, group.currentTerm, group.votedFor, install.snapshot());
      groups.put(groupId, new ReplayedGroup(state));
    } else if (walRecord instanceof WalRecord.Delete) {
      groups.remove(groupId);
    }
  }

  private static final class ReplayedGroup {
    final GroupState base;
    final List<LogEntry> entries;
    long currentTerm;
    int votedFor;
    long commitIndex;

    ReplayedGroup(GroupState base) {
      this.base = base;
      this.entries = new ArrayList<>(base.entries());
      this.currentTerm = base.currentTerm();
      this.votedFor = base.votedFor();
      this.commitIndex = base.commitIndex();
    }

    void replayAppend(WalRecord.Append append) throws CorruptStorageException {
      long keptCount = append.index() - base.snapshot().index() - 1;
      if (keptCount < 0 || keptCount > entries.size() || append.commitIndex() >= append.index()) {
        throw new CorruptStorageException(
            "The WAL appends index %s to group %s, which has %s entries after index %s"
                .formatted(
                    append.index(), base.groupId(), entries.size(), base.snapshot().index()));
      }
      entries.subList((int) keptCount, entries.size()).clear();
      entries.add(append.entry());
      commitIndex = Math.min(Math.max(commitIndex, append.commitIndex()), append.index());
    }

    GroupState createState() {
      return new GroupState(
          base.groupId(),
          base.walPosition(),
          currentTerm,
          votedFor,
          commitIndex,
          base.snapshot(),
          base.terms(),
          base.segments(),
          entries);
    }
  }
}
