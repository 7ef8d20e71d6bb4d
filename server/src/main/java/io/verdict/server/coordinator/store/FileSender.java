package io.verdict.server.coordinator.store;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.verdict.runtime.KeyValueStore.StoreFiles;
import io.verdict.server.coordinator.store.FileListing.StoredFile;
import io.verdict.server.raft.StateMachine.Chunk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves a checkpoint of a store to {@link FileReceiver}s. The checkpoint consists of hard links,
 * so it takes space only as compactions replace its files. It is confined to a worker.
 */
final class FileSender {
  private final StoreFiles store;
  private final Path directory;
  private @Nullable FileListing listing;

  FileSender(StoreFiles store) throws IOException {
    this.store = store;
    directory = Path.of(store.getDirectory() + ".outgoing");
    deleteCheckpoint();
  }

  /** A new checkpoint has all that the store has flushed, and gets {@code newCheckpointId}. */
  Chunk answerRequest(FileRequest request, int maxBytes, long newCheckpointId) throws IOException {
    FileListing current =
        listing == null || request instanceof FileRequest.ListFiles
            ? createCheckpoint(newCheckpointId)
            : listing;
    if (!(request instanceof FileRequest.ReadFile read)
        || read.checkpointId() != current.checkpointId()) {
      return new Chunk(
          FileListing.CODEC.encode(current), FileRequest.CODEC.encode(new FileRequest.ListFiles()));
    }
    StoredFile file = current.files().get(read.fileIndex());
    byte[] data = new byte[(int) Math.min(maxBytes, file.sizeBytes() - read.offset())];
    try (var input = new RandomAccessFile(directory.resolve(file.name()).toFile(), "r")) {
      input.seek(read.offset());
      input.readFully(data);
    }
    return new Chunk(data, FileRequest.CODEC.encode(read));
  }

  void deleteCheckpoint() throws IOException {
    listing = null;
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private FileListing createCheckpoint(long checkpointId) throws IOException {
    deleteCheckpoint();
    store.createCheckpoint(directory);
    List<StoredFile> files = new ArrayList<>();
    for (Path path : MoreFiles.listFiles(directory)) {
      files.add(StoredFile.describeFile(path));
    }
    // The largest files are the least likely to be compacted before a copy resumes.
    files.sort(
        Comparator.comparingLong(StoredFile::sizeBytes).reversed().thenComparing(StoredFile::name));
    listing = new FileListing(checkpointId, files);
    return listing;
  }
}
