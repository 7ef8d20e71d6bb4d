package io.verdict.server.backup.archive;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Immutable objects, whose names are paths with '/'. Every method blocks, and any thread may call
 * it.
 */
public interface ObjectStore {
  /** Returns the location that messages name. */
  String getUrl();

  /**
   * Durably and atomically creates an object, unless one has that name. After a failure it may
   * exist.
   */
  void putIfAbsent(String name, byte[] contents) throws IOException;

  /** Returns null if there is no such object. */
  byte @Nullable [] getObject(String name) throws IOException;

  /**
   * As {@link #getObject}, for a positive {@code length}. The result is shorter if the object ends
   * earlier.
   */
  byte @Nullable [] getRange(String name, int offset, int length) throws IOException;

  /**
   * Returns the objects and subdirectories directly in {@code directory}, sorted, without its path.
   */
  List<String> listDirectory(String directory) throws IOException;

  /** Deletes every object below {@code directory}. */
  void deleteDirectory(String directory) throws IOException;
}
