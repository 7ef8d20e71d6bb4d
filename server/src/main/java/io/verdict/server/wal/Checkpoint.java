package io.verdict.server.wal;

import io.verdict.protocol.log.LogEntry;
import io.verdict.runtime.Disk;
import io.verdict.server.raft.Snapshot;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The state from which recovery replays the WAL. Its groups were captured one at a time, between
 * {@code start} and {@code endPosition}, all of which was synced before it was written.
 *
 * <p>The file is a sequence of blocks, each with a length and a checksum: the header, and for each
 * group its description followed by one block per entry.
 */
record Checkpoint(
    WalWriter.Location start, long endPosition, long nextSegmentId, List<GroupState> groups) {
  static final String DIRECTORY = "checkpoint";
  static final String PATH = DIRECTORY + "/current";

  private static final String TEMPORARY_PATH = DIRECTORY + "/next.tmp";
  private static final int MAGIC = 0x56434B50; // "VCKP"
  private static final int HEADER_BYTES = 3 * Integer.BYTES + 4 * Long.BYTES;
  private static final int GROUP_BYTES = 5 * Integer.BYTES + 3 * Long.BYTES;
  private static final int RUN_BYTES = 2 * Long.BYTES;
  private static final int SEGMENT_BYTES = 3 * Integer.BYTES + 3 * Long.BYTES + IndexPoint.BYTES;
  private static final int BUFFER_BYTES = 64 << 10;

  /** Atomically and durably replaces the current checkpoint. */
  void writeTo(Disk disk) throws IOException {
    writeFile(disk, TEMPORARY_PATH);
    disk.rename(TEMPORARY_PATH, PATH);
    disk.syncDirectory(DIRECTORY);
  }

  void writeFile(Disk disk, String path) throws IOException {
    try (Disk.File file = disk.openFile(path)) {
      file.truncate(0);
      BlockWriter writer = new BlockWriter(file);
      writer.writeBlock(HEADER_BYTES, this::encodeHeader);
      for (GroupState group : groups) {
        int sizeBytes =
            GROUP_BYTES
                + Encoding.getSize(group.snapshot())
                + group.terms().size() * RUN_BYTES
                + group.segments().size() * SEGMENT_BYTES;
        writer.writeBlock(sizeBytes, block -> encodeGroup(block, group));
        for (LogEntry entry : group.entries()) {
          writer.writeBlock(Encoding.getSize(entry), block -> Encoding.putEntry(block, entry));
        }
      }
      writer.flushBuffer();
      file.sync();
    }
  }

  static Checkpoint readFrom(Disk disk) throws IOException {
    if (!disk.exists(PATH)) {
      throw new CorruptStorageException(PATH + " is missing");
    }
    try (Disk.File file = disk.openFile(PATH)) {
      BlockReader reader = new BlockReader(new FileWindow(file, BUFFER_BYTES));
      ByteBuffer header = reader.readBlock();
      Encoding.checkFormat(header, MAGIC, PATH);
      WalWriter.Location start = new WalWriter.Location(header.getLong(), header.getLong());
      long endPosition = header.getLong();
      long nextSegmentId = header.getLong();
      List<GroupState> groups = new ArrayList<>();
      for (int count = header.getInt(); count > 0; count--) {
        groups.add(readGroup(reader));
      }
      return new Checkpoint(start, endPosition, nextSegmentId, groups);
    } catch (BufferUnderflowException e) {
      throw new CorruptStorageException("A block of " + PATH + " is too short", e);
    }
  }

  private void encodeHeader(ByteBuffer block) {
    block.putInt(MAGIC).putInt(Encoding.FORMAT_VERSION);
    block.putLong(start.generation()).putLong(start.position()).putLong(endPosition);
    block.putLong(nextSegmentId).putInt(groups.size());
  }

  private static void encodeGroup(ByteBuffer block, GroupState group) {
    block.putInt(group.groupId()).putLong(group.walPosition()).putLong(group.currentTerm());
    block.putInt(group.votedFor()).putLong(group.commitIndex());
    Encoding.putSnapshot(block, group.snapshot());
    block.putInt(group.terms().size());
    for (TermIndex.Run run : group.terms()) {
      block.putLong(run.firstIndex()).putLong(run.term());
    }
    block.putInt(group.segments().size());
    for (SegmentInfo segment : group.segments()) {
      block.putLong(segment.segmentId()).putLong(segment.baseIndex()).putInt(segment.headBytes());
      block.putInt(segment.slotCount()).putInt(segment.pointCount());
      segment.end().encodeTo(block);
      block.putLong(segment.lastAppendMillis());
    }
    block.putInt(group.entries().size());
  }

  private static GroupState readGroup(BlockReader reader) throws IOException {
    ByteBuffer block = reader.readBlock();
    int groupId = block.getInt();
    long walPosition = block.getLong();
    long currentTerm = block.getLong();
    int votedFor = block.getInt();
    long commitIndex = block.getLong();
    Snapshot snapshot = Encoding.getSnapshot(block);
    List<TermIndex.Run> terms = new ArrayList<>();
    for (int count = block.getInt(); count > 0; count--) {
      terms.add(new TermIndex.Run(block.getLong(), block.getLong()));
    }
    List<SegmentInfo> segments = new ArrayList<>();
    for (int count = block.getInt(); count > 0; count--) {
      segments.add(
          new SegmentInfo(
              groupId,
              /* segmentId= */ block.getLong(),
              /* baseIndex= */ block.getLong(),
              /* headBytes= */ block.getInt(),
              /* slotCount= */ block.getInt(),
              /* pointCount= */ block.getInt(),
              IndexPoint.decodeFrom(block),
              /* lastAppendMillis= */ block.getLong()));
    }
    List<LogEntry> entries = new ArrayList<>();
    for (int count = block.getInt(); count > 0; count--) {
      entries.add(Encoding.getEntry(reader.readBlock()));
    }
    return new GroupState(
        groupId,
        walPosition,
        currentTerm,
        votedFor,
        commitIndex,
        snapshot,
        terms,
        segments,
        entries);
  }

  private static final class BlockWriter {
    private final Disk.File file;
    private ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private long bufferOffset;

    BlockWriter(Disk.File file) {
      this.file = file;
    }

    void writeBlock(int contentBytes, Consumer<ByteBuffer> encoder) throws IOException {
      int blockBytes = Integer.BYTES + contentBytes + Encoding.CHECKSUM_BYTES;
      if (blockBytes > buffer.remaining()) {
        flushBuffer();
        if (blockBytes > buffer.capacity()) {
          buffer = ByteBuffer.allocate(blockBytes);
        }
      }
      int start = buffer.position();
      encoder.accept(buffer.putInt(contentBytes));
      Encoding.putChecksum(buffer, start, bufferOffset + start);
    }

    void flushBuffer() throws IOException {
      int length = buffer.position();
      file.write(buffer.flip(), bufferOffset);
      bufferOffset += length;
      buffer.clear();
    }
  }

  private static final class BlockReader {
    private final FileWindow window;
    private long offset;

    BlockReader(FileWindow window) {
      this.window = window;
    }

    /** Returns the next block's contents, valid until the next call. */
    ByteBuffer readBlock() throws IOException {
      ByteBuffer length = window.readRange(offset, Integer.BYTES);
      int contentBytes = length == null ? -1 : length.getInt();
      long blockBytes = (long) Integer.BYTES + contentBytes + Encoding.CHECKSUM_BYTES;
      ByteBuffer block = contentBytes < 0 ? null : window.readRange(offset, blockBytes);
      if (block == null || !Encoding.hasValidChecksum(block, offset)) {
        throw new CorruptStorageException(PATH + " fails its checksum at offset " + offset);
      }
      offset += blockBytes;
      return block.slice(Integer.BYTES, contentBytes);
    }
  }
}
