package io.verdict.independent.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A file with one JSON event per line. It is thread-safe. */
public final class HistoryFile implements Closeable {
  public static final String LOAD_FILE_NAME = "load.jsonl";
  public static final String REREAD_FILE_NAME = "reread.jsonl";

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Writer writer;

  public HistoryFile(Path path) throws IOException {
    writer = Files.newBufferedWriter(path);
  }

  public static List<Event> readEvents(Path path) throws IOException {
    try (MappingIterator<Event> events = MAPPER.readerFor(Event.class).readValues(path.toFile())) {
      return events.readAll();
    }
  }

  public void appendEvent(Event event) {
    try {
      writer.write(MAPPER.writeValueAsString(event) + "\n");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
