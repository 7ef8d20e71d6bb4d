package io.verdict.server.backup.archive;

import com.google.common.hash.Hashing;
import io.verdict.protocol.log.LogEntry;

/** A checksum of a group's entries after {@code previousIndex}, up to {@code lastIndex}. */
public record LogDigest(
    int groupId,
    long previousIndex,
    long previousTerm,
    long lastIndex,
    long lastTerm,
    long checksum) {
  public static LogDigest createEmpty(int groupId, long previousIndex, long previousTerm) {
    return new LogDigest(groupId, previousIndex, previousTerm, previousIndex, previousTerm, 0);
  }

  public LogDigest addEntry(LogEntry entry) {
    return new LogDigest(
        groupId,
        previousIndex,
        previousTerm,
        lastIndex + 1,
        entry.term(),
        Hashing.murmur3_128()
            .newHasher()
            .putLong(checksum)
            .putLong(entry.term())
            .putBytes(entry.payload())
            .hash()
            .asLong());
  }
}
