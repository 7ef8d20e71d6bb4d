package io.verdict.server.wal;

import io.verdict.protocol.log.LogEntry;
import java.nio.ByteBuffer;
import java.util.List;

/** Consecutive entries, which can be encoded without an object for each. */
interface EntrySource {
  long getFirstIndex();

  long getLastIndex();

  int getPayloadSize(long index);

  /** Appends an entry to {@code target} as {@link Encoding#putEntry} does. */
  void encodeEntry(long index, ByteBuffer target);

  static EntrySource fromList(long firstIndex, List<LogEntry> entries) {
    return new EntrySource() {
      @Override
      public long getFirstIndex() {
        return firstIndex;
      }

      @Override
      public long getLastIndex() {
        return firstIndex + entries.size() - 1;
      }

      @Override
      public int getPayloadSize(long index) {
        return entries.get((int) (index - firstIndex)).payload().length;
      }

      @Override
      public void encodeEntry(long index, ByteBuffer target) {
        Encoding.putEntry(target, entries.get((int) (index - firstIndex)));
      }
    };
  }
}
