package io.verdict.server.wal;

import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.log.LogEntry;
import java.util.List;

/**
 * An offline change to one stored log. Applying it twice has the same result as applying it once.
 */
public sealed interface LogEdit {
  int groupId();

  /** Replaces the entries after {@code keptIndex} by {@code entries}, and commits the whole log. */
  @Tag(1)
  record Continue(int groupId, long keptIndex, List<LogEntry> entries) implements LogEdit {}

  /** Creates a log of committed {@code entries}, for the member of {@code generation}. */
  @Tag(2)
  record Create(int groupId, long generation, List<LogEntry> entries) implements LogEdit {}

  /** Keeps the entries under a new member {@code generation}, which no membership counts. */
  @Tag(3)
  record Demote(int groupId, long generation) implements LogEdit {}

  /** Moves the log to {@code directory}, and leaves an empty one of a new {@code generation}. */
  @Tag(4)
  record Archive(int groupId, long generation, String directory) implements LogEdit {}

  /**
   * Gives the log the unused {@code newGroupId}, and leaves an empty one of a new {@code
   * generation}.
   */
  @Tag(5)
  record Move(int groupId, long generation, int newGroupId) implements LogEdit {}
}
