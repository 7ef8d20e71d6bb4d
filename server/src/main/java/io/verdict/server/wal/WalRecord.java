package io.verdict.server.wal;

import io.verdict.protocol.log.LogEntry;
import io.verdict.server.raft.Snapshot;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** One change to one group's log. */
sealed interface WalRecord {
  int HEADER_BYTES = 1 + Integer.BYTES;

  int groupId();

  int getSize();

  void encodeTo(ByteBuffer target);

  static WalRecord decodeFrom(ByteBuffer source) throws CorruptStorageException {
    try {
      byte type = source.get();
      int groupId = source.getInt();
      return switch (type) {
        case Create.TYPE -> new Create(groupId, Encoding.getSnapshot(source));
        case Delete.TYPE -> new Delete(groupId);
        case Vote.TYPE -> new Vote(groupId, source.getLong(), source.getInt());
        case Install.TYPE -> new Install(groupId, Encoding.getSnapshot(source));
        case Append.TYPE ->
            new Append(groupId, source.getLong(), source.getLong(), Encoding.getEntry(source));
        default -> throw new CorruptStorageException("Unknown WAL record type " + type);
      };
    } catch (BufferUnderflowException e) {
      throw new CorruptStorageException("A WAL record extends past the end of its frame", e);
    }
  }

  /** Creates a log that starts after {@code base}. */
  record Create(int groupId, Snapshot base) implements WalRecord {
    static final byte TYPE = 1;

    @Override
    public int getSize() {
      return HEADER_BYTES + Encoding.getSize(base);
    }

    @Override
    public void encodeTo(ByteBuffer target) {
      Encoding.putSnapshot(target.put(TYPE).putInt(groupId), base);
    }
  }

  /** Deletes a log. */
  record Delete(int groupId) implements WalRecord {
    static final byte TYPE = 2;

    @Override
    public int getSize() {
      return HEADER_BYTES;
    }

    @Override
    public void encodeTo(ByteBuffer target) {
      target.put(TYPE).putInt(groupId);
    }
  }

  /** Sets the current term and vote. */
  record Vote(int groupId, long term, int votedFor) implements WalRecord {
    static final byte TYPE = 3;

    @Override
    public int getSize() {
      return HEADER_BYTES + Long.BYTES + Integer.BYTES;
    }

    @Override
    public void encodeTo(ByteBuffer target) {
      target.put(TYPE).putInt(groupId).putLong(term).putInt(votedFor);
    }
  }

  /** Replaces all entries with {@code snapshot}. */
  record Install(int groupId, Snapshot snapshot) implements WalRecord {
    static final byte TYPE = 4;

    @Override
    public int getSize() {
      return HEADER_BYTES + Encoding.getSize(snapshot);
    }

    @Override
    public void encodeTo(ByteBuffer target) {
      Encoding.putSnapshot(target.put(TYPE).putInt(groupId), snapshot);
    }
  }

  /** Replaces the entries from {@code index} on. It also carries a committed index. */
  record Append(int groupId, long index, long commitIndex, LogEntry entry) implements WalRecord {
    static final byte TYPE = 5;

    @Override
    public int getSize() {
      return HEADER_BYTES + 2 * Long.BYTES + Encoding.getSize(entry);
    }

    @Override
    public void encodeTo(ByteBuffer target) {
      target.put(TYPE).putInt(groupId).putLong(index).putLong(commitIndex);
      Encoding.putEntry(target, entry);
    }
  }
}
