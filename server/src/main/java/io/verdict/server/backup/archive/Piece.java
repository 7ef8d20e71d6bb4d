package io.verdict.server.backup.archive;

import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.log.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of one group's copy. */
public sealed interface Piece {
  int groupId();

  /** Returns the {@link GroupCopy#headIndex} of its copy. */
  long headIndex();

  /** The snapshot at which a copy starts. */
  @Tag(1)
  record Head(int groupId, long headIndex, long term, byte[] data) implements Piece {}

  /** Consecutive committed entries. */
  @Tag(2)
  record Entries(int groupId, long headIndex, long firstIndex, List<LogEntry> entries)
      implements Piece {}

  /** A chunk of a shard's key store; {@code nextCursor} is null for the last. */
  @Tag(3)
  record Keys(int groupId, long headIndex, byte[] data, byte @Nullable [] nextCursor)
      implements Piece {}
}
