package io.verdict.protocol.log;

/** One entry of a replicated log. Its index is implicit, and its payload is never modified. */
public record LogEntry(long term, Type type, byte[] payload) {
  /** Who interprets the payload. */
  public enum Type {
    /** The group's state machine. */
    COMMAND,
    /** Nobody: a leader's first entry. */
    NO_OP,
    /** Raft. */
    MEMBERSHIP
  }
}
