package io.verdict.server.raft.core;

import io.verdict.protocol.log.LogEntry;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Checks Raft's safety properties across all replicas, as events happen. */
final class SafetyChecker {
  private final Map<Position, StoredEntry> storedEntries = new HashMap<>();
  private final Map<Position, Long> committedTerms = new HashMap<>();
  private final Map<Position, Long> stateHashes = new HashMap<>();
  private final Map<Position, Object> leaders = new HashMap<>();
  private final Map<Integer, Long> commitIndexes = new HashMap<>();

  private record Position(int groupId, long index, long term) {}

  private record StoredEntry(long previousTerm, LogEntry.Type type, int payloadHash) {}

  private static <T> void checkUnique(
      Map<Position, T> values, Position position, T value, String property) {
    T previous = values.putIfAbsent(position, value);
    if (previous != null && !previous.equals(value)) {
      throw new AssertionError(
          "%s is violated at %s: %s and %s".formatted(property, position, previous, value));
    }
  }

  /** Equal entries with equal previous terms imply equal prefixes, by induction. */
  void checkLogMatching(int groupId, long index, long previousTerm, LogEntry entry) {
    checkUnique(
        storedEntries,
        new Position(groupId, index, entry.term()),
        new StoredEntry(previousTerm, entry.type(), Arrays.hashCode(entry.payload())),
        "Log matching");
  }

  void checkCommittedTerm(int groupId, long index, long term) {
    checkUnique(committedTerms, new Position(groupId, index, 0), term, "State machine safety");
    commitIndexes.merge(groupId, index, Math::max);
  }

  void checkStateHash(int groupId, long index, long hash) {
    checkUnique(stateHashes, new Position(groupId, index, 0), hash, "State equality");
  }

  void checkLeader(int groupId, long term, Object leader) {
    checkUnique(leaders, new Position(groupId, 0, term), leader, "Election safety");
  }

  /** Returns the highest index that any replica has applied. */
  long getCommitIndex(int groupId) {
    return commitIndexes.getOrDefault(groupId, 0L);
  }
}
