package io.verdict.testkit.history;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * A history in a directory: one file per stream, and a manifest. The manifest is written last and
 * gives each stream's event count, so no interrupted run or truncated copy looks complete.
 */
public final class FileHistory implements History {
  public static final String MANIFEST_FILE = "manifest.json";

  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  /** One file of {@link HistoryWriter}. */
  public record Stream(String fileName, long eventCount, ClockMapping clock) {}

  private record Manifest(int formatVersion, List<Stream> streams) {}

  private final Path directory;
  private final List<Stream> streams;

  private FileHistory(Path directory, List<Stream> streams) {
    this.directory = directory;
    this.streams = List.copyOf(streams);
  }

  /** Completes a history, all of whose writers are closed. */
  public static FileHistory writeManifest(Path directory, List<Stream> streams) throws IOException {
    JSON.writerWithDefaultPrettyPrinter()
        .writeValue(
            directory.resolve(MANIFEST_FILE).toFile(),
            new Manifest(HistoryWriter.FORMAT_VERSION, streams));
    return new FileHistory(directory, streams);
  }

  public static FileHistory openDirectory(Path directory) throws IOException {
    Path file = directory.resolve(MANIFEST_FILE);
    if (!Files.isRegularFile(file)) {
      throw new DamagedHistoryException(
          file + " does not exist: this is not a history directory, or its run did not finish");
    }
    try {
      var tree = JSON.readTree(file.toFile());
      checkVersion(file, tree.path("formatVersion").asInt());
      return new FileHistory(directory, JSON.treeToValue(tree, Manifest.class).streams());
    } catch (JacksonException e) {
      throw new DamagedHistoryException(file + " is malformed: " + e.getOriginalMessage());
    }
  }

  @Override
  public int getStreamCount() {
    return streams.size();
  }

  @Override
  public long getEventCount() {
    return streams.stream().mapToLong(Stream::eventCount).sum();
  }

  @Override
  public long getClockUncertaintyNanos() {
    return 2
        * streams.stream().mapToLong(stream -> stream.clock().uncertaintyNanos()).max().orElse(0);
  }

  @Override
  public void readStream(int streamIndex, Consumer<Event> consumer) throws IOException {
    Stream stream = streams.get(streamIndex);
    Path file = directory.resolve(stream.fileName());
    long eventCount = 0;
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      if (input.readInt() != HistoryWriter.MAGIC) {
        throw new DamagedHistoryException(file + " is not a history stream");
      }
      checkVersion(file, input.readInt());
      while (eventCount < stream.eventCount()) {
        var decoder = new BlockDecoder(readBlock(input, file, eventCount), stream.clock());
        for (; decoder.hasRemaining(); eventCount++) {
          consumer.accept(EventCodec.INSTANCE.decodeRow(decoder));
        }
      }
      if (eventCount > stream.eventCount() || input.read() >= 0) {
        throw new DamagedHistoryException(
            "%s has more than the %d events in the manifest".formatted(file, stream.eventCount()));
      }
    } catch (NoSuchFileException e) {
      throw new DamagedHistoryException(file + " is in the manifest but does not exist");
    } catch (EOFException e) {
      throw new DamagedHistoryException(
          "%s is truncated after %d of %d events".formatted(file, eventCount, stream.eventCount()));
    }
  }

  private static ByteBuffer readBlock(DataInputStream input, Path file, long eventCount)
      throws IOException {
    int length = input.readInt();
    int checksum = input.readInt();
    if (length > 0 && length <= 2 * HistoryWriter.BLOCK_BYTES) {
      byte[] block = new byte[length];
      input.readFully(block);
      if (HistoryWriter.computeChecksum(block) == checksum) {
        return ByteBuffer.wrap(block);
      }
    }
    throw new DamagedHistoryException(
        "%s has a corrupt block after %d events".formatted(file, eventCount));
  }

  private static void checkVersion(Path file, int version) throws DamagedHistoryException {
    if (version != HistoryWriter.FORMAT_VERSION) {
      throw new DamagedHistoryException(
          "%s has format version %d; the supported version is %d"
              .formatted(file, version, HistoryWriter.FORMAT_VERSION));
    }
  }
}
