package io.verdict.server.partition.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The write headers and markers that one event loop's followers have applied but not yet indexed.
 *
 * <p>Consecutive entries belong to different partitions, so indexing each at once would cost about
 * ten cache misses. Here an entry is one sequential copy, and a partition later indexes many
 * together; see journal/experiments/partition-path.md.
 */
@SuppressWarnings("ByteBufferBackingArray") // The buffer wraps a whole array.
public final class TailBuffer {
  /** It fits a core's cache, and takes about a millisecond to index. */
  private static final int MAX_BYTES = 512 << 10;

  private static final int MAX_MARKER_BYTES = 4 << 10;
  private static final int NONE = -1;

  // A record has these fields, and then a write's header or a whole marker entry.
  private static final int NEXT_POSITION = 0;
  private static final int PAYLOAD_LENGTH = 4;
  private static final int TERM = 8;
  private static final int APPLY_NANOS = 16;
  private static final int PAYLOAD = 24;

  private final List<Tail> tails = new ArrayList<>();
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private int sizeBytes;

  /** One partition's records, in log order. It is a superclass to save a cache miss per entry. */
  public abstract static class Tail {
    private final TailBuffer owner;
    private int firstPosition = NONE;
    private int lastPosition = NONE;
    private long nextOffset;
    private long maxTimestamp;

    protected Tail(TailBuffer owner) {
      this.owner = owner;
    }

    /** Returns the state that precedes this tail. */
    protected abstract PartitionState getIndexedState();

    /** Called after entries were added to that state. */
    protected abstract void onIndexed();

    /** Returns false if the entry must be indexed at once, after {@link #indexEntries}. */
    public final boolean tryAddEntry(long term, byte[] payload, long nowNanos) {
      if (ControlEntry.isControlEntry(payload)) {
        boolean isAdded = ControlEntry.isMarkers(payload) && payload.length <= MAX_MARKER_BYTES;
        if (isAdded) {
          addRecord(term, payload, payload.length, nowNanos);
        }
        return isAdded;
      }
      WriteEntry write = new WriteEntry(payload);
      if (write.getKind().isKeyed()) {
        return false;
      }
      addRecord(term, payload, WriteEntry.HEADER_BYTES, nowNanos);
      nextOffset = write.getEndOffset();
      maxTimestamp = Math.max(maxTimestamp, write.getMaxTimestamp());
      return true;
    }

    public final long getNextOffset() {
      return firstPosition == NONE ? getIndexedState().getNextOffset() : nextOffset;
    }

    public final long getMaxTimestamp() {
      return firstPosition == NONE ? getIndexedState().getMaxTimestamp() : maxTimestamp;
    }

    /** Moves the records into the state, each with the time at which it was applied. */
    public final void indexEntries() {
      if (firstPosition == NONE) {
        return;
      }
      PartitionState state = getIndexedState();
      ByteBuffer records = owner.buffer;
      byte[] bytes = records.array();
      for (int position = firstPosition;
          position != NONE;
          position = records.getInt(position + NEXT_POSITION)) {
        int length = records.getInt(position + PAYLOAD_LENGTH);
        long term = records.getLong(position + TERM);
        long applyNanos = records.getLong(position + APPLY_NANOS);
        int start = position + PAYLOAD;
        if (bytes[start] == ControlEntry.PREFIX) {
          state.applyControlEntry(ControlEntry.decodeEntry(bytes, start, length), term, applyNanos);
        } else {
          state.applyWrite(WriteEntry.wrapHeader(bytes, start, length), term, applyNanos);
        }
      }
      firstPosition = NONE;
      onIndexed();
    }

    private void addRecord(long term, byte[] payload, int copiedBytes, long nowNanos) {
      int position = owner.allocateRecord(PAYLOAD + copiedBytes);
      ByteBuffer records = owner.buffer;
      records
          .putInt(position + NEXT_POSITION, NONE)
          .putInt(position + PAYLOAD_LENGTH, payload.length)
          .putLong(position + TERM, term)
          .putLong(position + APPLY_NANOS, nowNanos)
          .put(position + PAYLOAD, payload, 0, copiedBytes);
      if (firstPosition == NONE) {
        nextOffset = getNextOffset();
        maxTimestamp = getMaxTimestamp();
        firstPosition = position;
        owner.tails.add(this);
      } else {
        records.putInt(lastPosition + NEXT_POSITION, position);
      }
      lastPosition = position;
    }
  }

  /** Indexes every tail, which empties the buffer. */
  public void indexTails() {
    tails.forEach(Tail::indexEntries);
    tails.clear();
    sizeBytes = 0;
  }

  private int allocateRecord(int recordBytes) {
    if (sizeBytes + recordBytes > MAX_BYTES) {
      indexTails();
    }
    int position = sizeBytes;
    sizeBytes += recordBytes;
    if (sizeBytes > buffer.capacity()) {
      buffer = ByteBuffer.wrap(Arrays.copyOf(buffer.array(), Math.min(MAX_BYTES, 2 * sizeBytes)));
    }
    return position;
  }
}
