package io.verdict.server.raft;

import io.verdict.runtime.Disk;
import java.util.List;

/** Copies of one replica's log from before it installed snapshots. They share its segment files. */
public interface FormerLogs {
  boolean isEmpty();

  /**
   * Durably adds the current log.
   *
   * @param snapshotTerm the term of the snapshot that will replace it
   */
  void addCurrentLog(long snapshotTerm, Runnable onDurable);

  /** Returns the newest first. Each has the layout of a data directory with a single log. */
  List<Disk> listDirectories();

  void deleteLogs();
}
