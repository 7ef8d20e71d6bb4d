package io.verdict.server.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.raft.GroupLog;
import io.verdict.server.raft.LogReader;
import io.verdict.server.raft.LogReader.EntryRange;
import io.verdict.server.raft.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Drives one log with random operations, and checks every result against the reference log. */
final class ModelReplica implements GroupLog.Owner {
  /** The part of a log that the WAL makes durable. */
  record State(long currentTerm, int votedFor, Lineage lineage, ModelEntry last) {}

  /** What is known about the entries that follow one created or installed snapshot. */
  static final class Lineage {
    long maxAppliedIndex;
    long externalStateIndex;
    long maxDeletedIndex;

    Lineage(long baseIndex) {
      maxAppliedIndex = baseIndex;
      externalStateIndex = baseIndex;
      maxDeletedIndex = baseIndex;
    }
  }

  private final StorageModel model;
  private final GroupLog log;
  private final EventLoop loop;
  private final RandomGenerator random;
  private State state;
  private long appliedIndex;
  private boolean deleted;

  ModelReplica(StorageModel model, GroupLog log, EventLoop loop) {
    this.model = model;
    this.log = log;
    this.loop = loop;
    this.random = loop.getRandom();
  }

  State getState() {
    return state;
  }

  GroupLog getLog() {
    return log;
  }

  void markDeleted() {
    deleted = true;
  }

  /** Adopts {@code expected}, which must be what the log holds after {@code snapshot}. */
  void adoptState(State expected, Snapshot snapshot) {
    state = expected;
    appliedIndex = snapshot.index();
    assertSnapshot(snapshot, appliedIndex);
    assertThat(appliedIndex).isLessThanOrEqualTo(state.lineage().externalStateIndex);
    assertThat(log.getBaseIndex()).isLessThanOrEqualTo(state.lineage().maxDeletedIndex);
    long committedIndex = Math.min(state.lineage().maxAppliedIndex, state.last().index());
    assertThat(log.getRecoveredCommitIndex()).isBetween(appliedIndex, committedIndex);
    // An entry that was applied but lost may be replaced, since this log has no other replicas.
    state.lineage().maxAppliedIndex = log.getRecoveredCommitIndex();
    state.lineage().externalStateIndex = appliedIndex;
  }

  /** Runs one operation, which changes the durable state at most once. */
  void runOperation() {
    int choice = random.nextInt(1000);
    if (choice < 500) {
      appendEntry(state.last());
    } else if (choice < 520) {
      long keptIndex = random.nextLong(state.lineage().maxAppliedIndex, state.last().index() + 1);
      appendEntry(state.last().getEntryAt(keptIndex));
    } else if (choice < 750) {
      applyEntries(random.nextInt(8));
    } else if (choice < 770) {
      state =
          new State(state.currentTerm() + 1, random.nextInt(-1, 5), state.lineage(), state.last());
      log.setTermAndVote(state.currentTerm(), state.votedFor());
    } else if (choice < 771) {
      ModelEntry base = ModelEntry.createBase(random);
      state = new State(state.currentTerm(), state.votedFor(), new Lineage(base.index()), base);
      appliedIndex = base.index();
      log.installSnapshot(base.createSnapshot());
    } else if (choice < 775) {
      log.rollSegment();
    } else if (choice < 778) {
      long index = drawIndex(appliedIndex);
      state.lineage().maxDeletedIndex = Math.max(state.lineage().maxDeletedIndex, index);
      log.deleteSegmentsThrough(index);
      assertThat(log.getBaseIndex()).isLessThanOrEqualTo(index);
    } else if (choice < 800) {
      checkSegments();
    } else if (choice < 900) {
      readByIndex(drawIndex(state.last().index() + 1), random.nextInt(3000));
    } else {
      readByOffsetOrTimestamp();
    }
  }

  void applyEntries(int maxCount) {
    for (int count = 0; count < maxCount && appliedIndex < state.last().index(); count++) {
      ModelEntry next = state.last().getEntryAt(++appliedIndex);
      assertEntry(log.getCachedEntry(appliedIndex), next);
      log.markApplied(appliedIndex, next.nextOffset(), next.maxTimestamp());
    }
    state.lineage().maxAppliedIndex = Math.max(state.lineage().maxAppliedIndex, appliedIndex);
  }

  /** Reads the entries from {@code index} to the end, and retries while they are repaired. */
  void readToEnd(long index) {
    if (index <= state.last().index()) {
      readEntries(
          index, 2000, range -> readToEnd(range == null ? index : index + range.entries().size()));
    }
  }

  @Override
  public Snapshot createSnapshot() {
    assertThat(deleted).isFalse();
    return state.last().getEntryAt(appliedIndex).createSnapshot();
  }

  @Override
  public void flushExternalState(Runnable onDurable) {
    Lineage lineage = state.lineage();
    long flushedIndex = appliedIndex;
    Runnable completion =
        () -> {
          if (!deleted) {
            lineage.externalStateIndex = flushedIndex;
            onDurable.run();
          }
        };
    if (random.nextBoolean()) {
      completion.run();
    } else {
      loop.schedule(random.nextLong(50_000_000), completion);
    }
  }

  @Override
  public void onCorruption(long firstIndex, long lastIndex) {
    assertThat(model.hasCorruptSegments()).isTrue();
    List<LogEntry> entries = new ArrayList<>();
    for (long index = firstIndex; index <= lastIndex; index++) {
      entries.add(state.last().getEntryAt(index).entry());
    }
    log.repairEntries(firstIndex, entries);
    model.countEvent("repair");
  }

  private long drawIndex(long maxIndex) {
    return random.nextLong(log.getBaseIndex(), maxIndex + 1);
  }

  private void appendEntry(ModelEntry previous) {
    ModelEntry next = previous.createNext(random);
    state = new State(state.currentTerm(), state.votedFor(), state.lineage(), next);
    log.append(next.index(), next.entry());
    assertThat(log.getLastIndex()).isEqualTo(next.index());
  }

  private void checkSegments() {
    long index = drawIndex(state.last().index());
    assertThat(log.getTerm(index)).isEqualTo(state.last().getEntryAt(index).term());
    List<LogReader.Segment> segments = log.getSegments();
    long expectedBaseIndex = log.getBaseIndex();
    for (LogReader.Segment segment : segments) {
      assertThat(segment.baseIndex()).isEqualTo(expectedBaseIndex);
      expectedBaseIndex = segment.lastIndex();
    }
    assertThat(expectedBaseIndex).isEqualTo(appliedIndex);
    long baseIndex = segments.get(random.nextInt(segments.size())).baseIndex();
    log.readSegmentSnapshot(
        baseIndex,
        trackRead(baseIndex + 1, snapshot -> assertSnapshot(snapshot, baseIndex), ignored -> {}));
  }

  private void readByIndex(long index, int maxBytes) {
    readEntries(index, maxBytes, range -> {});
  }

  private void readEntries(long index, int maxBytes, Consumer<EntryRange> continuation) {
    Consumer<EntryRange> verifier =
        range -> {
          assertThat(range.firstIndex()).isEqualTo(index);
          assertThat(range.entries()).isNotEmpty();
          assertRange(range, maxBytes);
        };
    log.readEntries(index, maxBytes, trackRead(index, verifier, continuation));
  }

  private void readByOffsetOrTimestamp() {
    ModelEntry target = state.last().getEntryAt(drawIndex(appliedIndex));
    if (target.index() == log.getBaseIndex()) {
      return;
    }
    int maxBytes = random.nextInt(3000);
    int intervalBytes = model.getConfig().indexIntervalBytes();
    Consumer<EntryRange> verifier =
        range -> {
          assertRange(range, maxBytes + intervalBytes);
          if (target.index() > log.getBaseIndex()) {
            assertThat(range.firstIndex()).isLessThanOrEqualTo(target.index());
            // A damaged index point makes the read start earlier.
            if (!model.hasCorruptSegments()) {
              assertThat(range.firstIndex() + range.entries().size()).isGreaterThan(target.index());
            }
          }
        };
    if (random.nextBoolean() && target.nextOffset() > target.previous().nextOffset()) {
      log.readEntriesFromOffset(
          target.nextOffset() - 1, maxBytes, trackRead(target.index(), verifier, ignored -> {}));
    } else if (target.maxTimestamp() > target.previous().maxTimestamp()) {
      log.readEntriesFromTimestamp(
          target.maxTimestamp(), maxBytes, trackRead(target.index(), verifier, ignored -> {}));
    }
  }

  /** Returns a callback that must run exactly once, and may be given null only for a reason. */
  private <T> Consumer<T> trackRead(long index, Consumer<T> verifier, Consumer<T> continuation) {
    Lineage lineage = state.lineage();
    boolean pastEnd = index > state.last().index();
    Runnable onComplete = model.startRead();
    return result -> {
      onComplete.run();
      if (deleted || lineage != state.lineage()) {
        return;
      }
      if (result != null) {
        verifier.accept(result);
      } else if (!model.hasCorruptSegments() && !pastEnd && index <= appliedIndex) {
        assertThat(index).isLessThanOrEqualTo(log.getBaseIndex());
      }
      continuation.accept(result);
    };
  }

  private void assertRange(EntryRange range, int maxBytes) {
    List<LogEntry> entries = range.entries();
    if (entries.isEmpty()) {
      return;
    }
    ModelEntry expected = state.last().getEntryAt(range.firstIndex() + entries.size() - 1);
    long bytesBeforeLast = -expected.entry().payload().length;
    for (int index = entries.size() - 1; index >= 0; index--) {
      assertEntry(entries.get(index), expected);
      bytesBeforeLast += expected.entry().payload().length;
      expected = expected.previous();
    }
    assertThat(bytesBeforeLast).isLessThanOrEqualTo(maxBytes + 1);
  }

  private static void assertEntry(LogEntry actual, ModelEntry expected) {
    assertThat(ModelEntry.extendHash(expected.previous().hash(), actual))
        .isEqualTo(expected.hash());
  }

  private void assertSnapshot(Snapshot actual, long index) {
    Snapshot expected = state.last().getEntryAt(index).createSnapshot();
    assertThat(actual.index()).isEqualTo(index);
    assertThat(actual.term()).isEqualTo(expected.term());
    assertThat(actual.data()).isEqualTo(expected.data());
  }
}
