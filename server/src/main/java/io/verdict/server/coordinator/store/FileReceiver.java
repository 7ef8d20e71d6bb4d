package io.verdict.server.coordinator.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toSet;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.verdict.runtime.KeyValueStore.CorruptStoreException;
import io.verdict.runtime.KeyValueStore.StoreFiles;
import io.verdict.server.coordinator.store.FileListing.StoredFile;
import io.verdict.server.coordinator.store.FileRequest.ReadFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the files of another replica's checkpoint, and then replaces the store with them. A
 * complete file is durable under its unique name, so a copy that either side interrupts continues
 * with the missing ones. It is confined to a worker.
 */
final class FileReceiver {
  /** Spreads writeback, which would otherwise delay the fsyncs of the node's WAL. */
  private static final long SYNC_INTERVAL_BYTES = 2 << 20;

  private static final FileListing EMPTY_LISTING = new FileListing(0, List.of());

  private final StoreFiles store;
  private final Path directory;
  private FileListing listing = EMPTY_LISTING;

  FileReceiver(StoreFiles store) {
    this.store = store;
    directory = Path.of(store.getDirectory() + ".incoming");
  }

  /**
   * Returns the next request, or null once the store is replaced.
   *
   * @throws CorruptStoreException if a received file is damaged
   */
  @Nullable FileRequest receiveAnswer(FileRequest request, byte[] data) throws IOException {
    if (!(request instanceof ReadFile read)) {
      adoptListing(FileListing.CODEC.decode(data));
      return requestMissingFile(0);
    }
    if (listing.files().isEmpty()) {
      return new FileRequest.ListFiles(); // The earlier chunks were discarded.
    }
    StoredFile file = listing.files().get(read.fileIndex());
    Path partialPath = directory.resolve("partial-" + file.name());
    long endOffset = read.offset() + data.length;
    try (FileChannel channel = FileChannel.open(partialPath, CREATE, WRITE)) {
      channel.position(read.offset());
      for (ByteBuffer buffer = ByteBuffer.wrap(data); buffer.hasRemaining(); ) {
        channel.write(buffer);
      }
      if (endOffset == file.sizeBytes() || endOffset % SYNC_INTERVAL_BYTES < data.length) {
        channel.force(false);
      }
    }
    if (endOffset < file.sizeBytes()) {
      return new ReadFile(read.checkpointId(), read.fileIndex(), endOffset);
    }
    store.verifyFile(partialPath);
    Files.move(partialPath, directory.resolve(file.getUniqueName()));
    return requestMissingFile(read.fileIndex() + 1);
  }

  void discardFiles() throws IOException {
    listing = EMPTY_LISTING;
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void adoptListing(FileListing newListing) throws IOException {
    listing = newListing;
    Set<String> names = listing.files().stream().map(StoredFile::getUniqueName).collect(toSet());
    for (Path path : MoreFiles.listFiles(Files.createDirectories(directory))) {
      if (!names.contains(path.getFileName().toString())) {
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }

  private @Nullable FileRequest requestMissingFile(int firstIndex) throws IOException {
    for (int index = firstIndex; index < listing.files().size(); index++) {
      if (!Files.exists(directory.resolve(listing.files().get(index).getUniqueName()))) {
        return new ReadFile(listing.checkpointId(), index, 0);
      }
    }
    Path complete = Files.createDirectory(directory.resolve("complete"));
    for (StoredFile file : listing.files()) {
      Files.createLink(complete.resolve(file.name()), directory.resolve(file.getUniqueName()));
    }
    store.replaceFiles(complete);
    return null;
  }
}
