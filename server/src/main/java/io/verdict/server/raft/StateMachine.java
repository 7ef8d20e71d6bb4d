package io.verdict.server.raft;

import io.verdict.protocol.net.Connection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state that a group replicates. Its replica calls it on the event loop, and never from within
 * a call that the state machine made.
 */
public interface StateMachine {
  /** Applies a committed command, in index order, on leaders, followers and during recovery. */
  void applyEntry(long index, long term, byte[] payload);

  byte[] createSnapshot();

  /** Returns the form in which another replica receives {@code state}, the oldest snapshot. */
  default byte[] exportSnapshot(byte[] state) {
    return state;
  }

  /** Returns false while no other replica may copy this one, because it could then lead. */
  default boolean canExportSnapshot() {
    return true;
  }

  /** Runs {@code onReady} once the exported {@code snapshot} may replace the log. */
  default void prepareImport(Snapshot snapshot, Runnable onReady) {
    onReady.run();
  }

  /** Returns the form in which this replica stores an exported snapshot, which replaces its log. */
  default byte[] importSnapshot(byte[] state) {
    return state;
  }

  /** Replaces the state; called first, and on catch-up. An empty array is the initial state. */
  void restoreSnapshot(long index, byte[] state);

  /** Called when this replica requests votes, a round trip before it may be elected. */
  default void onCandidacy() {}

  /** Called when this replica has won an election, a round trip before it may gain leadership. */
  default void onElected() {}

  /** Called once this replica leads and has applied an entry of its own term. */
  default void onLeadershipGained() {}

  /** Called when it stops leading. Entries that it appended may still commit. */
  default void onLeadershipLost() {}

  /**
   * Called on a follower before it acknowledges on {@code connection}, which replaces any other.
   */
  default void onLeaderConnection(Connection connection) {}

  /** Called on a follower for each append that it cannot accept because its disk is full. */
  default void onAppendWithoutSpace(Connection leaderConnection) {}

  /** Called when a membership is applied, in its order among the commands. */
  default void onMembershipCommitted() {}

  /**
   * Returns the command that starts a term of this leader, or null. The entries that it has
   * inherited are not committed without it.
   */
  default byte @Nullable [] createFirstCommand() {
    return null;
  }

  /**
   * Returns the first offset whose record is neither in this log nor deleted, or -1. A snapshot
   * precedes the entries with its compacted records, so a replica lacks them while it catches up.
   */
  default long findMissingOffset() {
    return -1;
  }

  /**
   * Returns the offset below which all records are deleted, and not merely compacted. Only a
   * follower that needs space asks for it.
   */
  default long getStartOffset() {
    return 0;
  }

  /** Returns the offset of the next record, for logs that consumers read by offset. */
  default long getNextOffset() {
    return 0;
  }

  default long getMaxTimestamp() {
    return -1;
  }

  /** Returns a copy of {@code state} that a partition can advance, to recompute a snapshot. */
  default Replayer createReplayer(byte[] state) {
    throw new UnsupportedOperationException("Only a partition recomputes its snapshots");
  }

  /** A past state, which has no effect on the replica's own. */
  interface Replayer {
    void applyEntry(long term, byte[] payload);

    byte[] createSnapshot();
  }

  default @Nullable ExternalState getExternalState() {
    return null;
  }

  /**
   * State too large for a snapshot. It may be ahead of the snapshot that it accompanies, so entries
   * only write to it, idempotently, and applying them never depends on its contents. Callbacks run
   * later on the event loop.
   */
  interface ExternalState {
    /** Makes durable the effects of all entries applied and chunks written so far. */
    void flush(Runnable onDurable);

    /** Reads the chunk at {@code cursor}; an empty cursor is the start. */
    void readChunk(byte[] cursor, int maxBytes, Consumer<Chunk> callback);

    /**
     * Reports the cursor at which a copy that has reached {@code cursor} continues from a new
     * export, to accompany the snapshot at {@code snapshotIndex}. If {@code cursor} is empty, it
     * may continue the copy of an earlier run.
     */
    void findResumeCursor(byte[] cursor, long snapshotIndex, Consumer<byte[]> callback);

    /** Returns whether a copy that has reached {@code cursor} would restart with another source. */
    default boolean needsSameSource(byte[] cursor) {
      return false;
    }

    /**
     * Stores another replica's chunk, and reports the cursor to read next, or null at the end. An
     * empty cursor means that the disk is full, and that the copy must find its resume cursor
     * again.
     */
    void writeChunk(Chunk chunk, Consumer<byte @Nullable []> callback);

    /** Returns whether so many writes are waiting that a follower must refuse new entries. */
    default boolean isBacklogged() {
      return false;
    }

    /** Returns for how long the oldest incomplete operation has been waiting, or 0. */
    default long getStallNanos() {
      return 0;
    }
  }

  /** A part of the external state; {@code nextCursor} is null for the last. */
  record Chunk(byte[] data, byte @Nullable [] nextCursor) {}
}
