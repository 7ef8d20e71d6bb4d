package io.verdict.server.coordinator.store;

import static java.util.Objects.requireNonNull;

import io.verdict.runtime.Disk.DiskFullException;
import io.verdict.runtime.DiskSpace;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.KeyValueStore.CorruptStoreException;
import io.verdict.runtime.KeyValueStore.StoreFiles;
import io.verdict.server.coordinator.format.StoreSchema;
import io.verdict.server.coordinator.store.StoreScanner.AppliedEntry;
import io.verdict.server.raft.StateMachine.Chunk;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Both ends of the copying of a shard's store. A replica that has applied nothing copies the
 * source's files, which takes almost no processor time. Any other one merges the records that it
 * lacks, as do nodes of version 1. See journal/decisions/key-store.md.
 */
final class StoreCopier {
  private static final Logger LOG = LoggerFactory.getLogger(StoreCopier.class);

  /** One chunk is in flight at a time, so the size of a chunk limits the rate. */
  private static final int FILE_CHUNK_FACTOR = 2;

  private final KeyValueStore store;
  private final StoreSchema schema;

  // Confined to the worker that reads chunks.
  private final @Nullable FileSender fileSender;
  private @Nullable PrefetchedChunk prefetched;

  // Confined to the worker that owns the schema.
  private final @Nullable FileReceiver fileReceiver;
  private byte[] savedCursor;
  private boolean hasReceivedDamagedFile;
  private long appliedIndexAtLastChunk = -1;

  /** The log replays every copied key that is newer than this index. */
  private long maxStartIndex;

  /** A log time no earlier than that index and the last received file, if one is known. */
  private long copyEndMillis = Long.MAX_VALUE;

  private record PrefetchedChunk(byte[] cursor, Chunk chunk) {}

  StoreCopier(KeyValueStore store, StoreSchema schema) throws IOException {
    this.store = store;
    this.schema = schema;
    StoreFiles files = store.getFiles();
    fileSender = files == null ? null : new FileSender(files);
    fileReceiver = files == null ? null : new FileReceiver(files);
    savedCursor = schema.getCopyCursor();
    maxStartIndex = savedCursor.length > 0 ? StoreScanner.getStartIndex(savedCursor) : 0;
  }

  byte[] getResumeCursor(byte[] cursor, long snapshotIndex, AppliedEntry applied) {
    return fileReceiver != null && applied.index() == 0 && !hasReceivedDamagedFile
        ? FileRequest.CODEC.encode(new FileRequest.ListFiles())
        : StoreScanner.getResumeCursor(
            cursor.length > 0 ? cursor : savedCursor, snapshotIndex, applied);
  }

  /** Requires a flush of {@code appliedIndex} if {@code cursor} starts a copy of the files. */
  Chunk readChunk(byte[] cursor, int maxBytes, long appliedIndex, long randomId)
      throws IOException {
    FileRequest request = FileRequest.decodeCursor(cursor);
    if (request != null && fileSender != null) {
      try {
        return fileSender.answerRequest(request, FILE_CHUNK_FACTOR * maxBytes, randomId);
      } catch (DiskFullException full) {
        LOG.warn("Sending records instead of files: {}", full.getMessage());
      }
    }
    return prefetched != null && Arrays.equals(prefetched.cursor(), cursor)
        ? prefetched.chunk()
        : StoreScanner.scanChunk(store, appliedIndex, cursor, maxBytes);
  }

  /** Scans the records that follow {@code chunk}, while it travels and is written. */
  void prefetchRecords(Chunk chunk, int maxBytes, long appliedIndex) throws IOException {
    byte[] cursor = chunk.nextCursor();
    prefetched =
        cursor == null || FileRequest.decodeCursor(cursor) != null
            ? null
            : new PrefetchedChunk(
                cursor, StoreScanner.scanChunk(store, appliedIndex, cursor, maxBytes));
  }

  /** Frees what {@link #readChunk} keeps between calls. */
  void endReading() throws IOException {
    prefetched = null;
    if (fileSender != null) {
      fileSender.deleteCheckpoint();
    }
  }

  /**
   * Returns whether the store may hold unexpired copied keys of a snapshot that is not installed
   * yet.
   */
  boolean isCopyPending(long appliedIndex, long keyHorizonMillis) {
    if (keyHorizonMillis > copyEndMillis) {
      return false;
    }
    return appliedIndex <= appliedIndexAtLastChunk
        || (savedCursor.length > 0 && StoreScanner.isResumable(savedCursor, appliedIndex));
  }

  /**
   * Dates a copy that waits for disk space by {@code leaderEntry}. Once the horizon has passed that
   * time, its files are deleted, and its records no longer prevent the expiry of their tables.
   */
  void expireCopy(long keyHorizonMillis, AppliedEntry leaderEntry) throws IOException {
    if (leaderEntry.index() >= maxStartIndex) {
      copyEndMillis = Math.min(copyEndMillis, leaderEntry.logTimeMillis());
    }
    if (keyHorizonMillis > copyEndMillis) {
      discardReceivedFiles();
    }
  }

  /**
   * Returns the cursor at which the copy continues, null if it is complete, or an empty array if it
   * ran out of space and must resume from its durable progress.
   */
  byte @Nullable [] writeChunk(Chunk chunk, AppliedEntry applied) throws IOException {
    appliedIndexAtLastChunk = applied.index();
    try {
      return storeChunk(chunk, applied);
    } catch (IOException failure) {
      if (!DiskSpace.isNoSpaceError(failure)) {
        throw failure;
      }
      LOG.warn("The copy of a store waits for disk space: {}", failure.getMessage());
      return new byte[0];
    }
  }

  private byte @Nullable [] storeChunk(Chunk chunk, AppliedEntry applied) throws IOException {
    FileRequest request = FileRequest.decodeCursor(chunk.nextCursor());
    if (request == null) {
      mergeRecords(chunk);
      return chunk.nextCursor();
    }
    copyEndMillis = Long.MAX_VALUE;
    // A crash during the replacement leaves an empty store, which must be a valid one.
    if (applied.index() == 0) {
      try {
        FileRequest next = requireNonNull(fileReceiver).receiveAnswer(request, chunk.data());
        savedCursor = next == null ? new byte[0] : savedCursor;
        return next == null ? null : FileRequest.CODEC.encode(next);
      } catch (CorruptStoreException damage) {
        // A scan verifies the source's files, so the damage stops the node that has it.
        LOG.warn("Copying records instead of files: {}", damage.getMessage());
        hasReceivedDamagedFile = true;
      }
    }
    discardReceivedFiles();
    return StoreScanner.getResumeCursor(new byte[0], 0, applied);
  }

  /** They are kept until the snapshot is installed, so that a restart before that copies little. */
  void discardReceivedFiles() throws IOException {
    if (fileReceiver != null) {
      fileReceiver.discardFiles();
    }
  }

  private void mergeRecords(Chunk chunk) throws IOException {
    StoreScanner.ChunkData records = StoreScanner.CHUNK_CODEC.decode(chunk.data());
    byte[] cursor = chunk.nextCursor();
    long startIndex = cursor == null ? records.completeIndex() : StoreScanner.getStartIndex(cursor);
    if (startIndex > maxStartIndex) {
      maxStartIndex = startIndex;
      copyEndMillis = Long.MAX_VALUE;
    }
    if (!records.entries().isEmpty()) {
      store.importEntries(records.tableId(), records.entries());
    }
    if (cursor == null) {
      store.completeImport();
      schema.advanceCompleteIndex(records.completeIndex());
    } else if (StoreScanner.countCopiedRanges(cursor)
        != StoreScanner.countCopiedRanges(savedCursor)) {
      schema.saveCopyCursor(cursor);
      savedCursor = cursor;
    }
  }
}
