package io.verdict.server.wal;

import java.nio.ByteBuffer;

/**
 * The boundary after one entry of a segment.
 *
 * @param entryBytes the stored size of the segment's entries up to {@code lastIndex}
 * @param nextOffset the state machine's next offset after that entry
 * @param maxTimestamp the highest record timestamp up to that entry
 */
record IndexPoint(long lastIndex, long entryBytes, long nextOffset, long maxTimestamp) {
  static final int BYTES = 4 * Long.BYTES;

  void encodeTo(ByteBuffer target) {
    target.putLong(lastIndex).putLong(entryBytes).putLong(nextOffset).putLong(maxTimestamp);
  }

  static IndexPoint decodeFrom(ByteBuffer source) {
    return new IndexPoint(source.getLong(), source.getLong(), source.getLong(), source.getLong());
  }
}
