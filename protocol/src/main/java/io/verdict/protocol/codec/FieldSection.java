package io.verdict.protocol.codec;

import org.jspecify.annotations.Nullable;

/**
 * Reads the tagged fields of one encoded value. Released records have neither a length nor a
 * terminator, so the fields of all nested records are in one section before the value: {@link
 * #MARKER}, the section's length, and for each field its record's index, its tag, its length and
 * its value. Records are indexed in the order in which they end, and fields are sorted by index and
 * tag. A value without tagged fields has no section. See journal/decisions/tagged-fields.md.
 */
final class FieldSection {
  /** A varint with a redundant zero byte, which no writer produces for a number. */
  static final byte[] MARKER = {(byte) 0xFF, 0};

  private static final long END_KEY = Long.MAX_VALUE;

  private final ByteReader entries;
  private long currentKey = -1;
  private @Nullable ByteReader currentValue;

  FieldSection(ByteReader entries) {
    this.entries = entries;
  }

  /** Returns the field's value, or null if it is absent. Skips the unknown fields before it. */
  @Nullable ByteReader findField(int recordIndex, int tag) {
    long key = createKey(recordIndex, tag);
    skipToKey(key);
    return currentKey == key ? currentValue : null;
  }

  /** Checks the framing and order of the fields that were not read. */
  void skipRemainingFields() {
    skipToKey(END_KEY);
  }

  private void skipToKey(long key) {
    while (currentKey < key) {
      if (entries.getRemainingBytes() == 0) {
        currentKey = END_KEY;
        return;
      }
      long nextKey =
          createKey(entries.readIndex(Integer.MAX_VALUE), entries.readIndex(Integer.MAX_VALUE));
      if (nextKey <= currentKey) {
        throw new MalformedDataException("Tagged fields are repeated or not in ascending order");
      }
      currentKey = nextKey;
      currentValue = entries.readSlice();
    }
  }

  private static long createKey(int recordIndex, int tag) {
    return (long) recordIndex << Integer.SIZE | tag;
  }
}
