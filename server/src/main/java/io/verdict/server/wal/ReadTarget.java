package io.verdict.server.wal;

/** The entry at which a read starts: the first that reaches {@code value}. */
record ReadTarget(Kind kind, long value) {
  enum Kind {
    INDEX,
    OFFSET,
    TIMESTAMP
  }

  /** Returns whether the target follows the entry with these values. */
  boolean isAfter(long index, long nextOffset, long maxTimestamp) {
    return switch (kind) {
      case INDEX -> index < value;
      case OFFSET -> nextOffset <= value;
      case TIMESTAMP -> maxTimestamp < value;
    };
  }

  boolean isAfter(IndexPoint point) {
    return isAfter(point.lastIndex(), point.nextOffset(), point.maxTimestamp());
  }
}
