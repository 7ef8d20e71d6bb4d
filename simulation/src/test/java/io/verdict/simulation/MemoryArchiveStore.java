package io.verdict.simulation;

import io.verdict.server.backup.archive.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An object store on the heap, whose calls a test can make fail. */
final class MemoryArchiveStore implements ObjectStore {
  final NavigableMap<String, byte[]> objects = new TreeMap<>();

  /** Selects the writes that fail without an effect, by name. */
  Predicate<String> failsBeforeWrite = name -> false;

  /** Selects the writes that take effect and fail, by name. */
  Predicate<String> failsAfterWrite = name -> false;

  @Override
  public void putIfAbsent(String name, byte[] contents) throws IOException {
    if (failsBeforeWrite.test(name)) {
      throw new IOException("The request was lost");
    }
    objects.putIfAbsent(name, contents);
    if (failsAfterWrite.test(name)) {
      throw new IOException("The response was lost");
    }
  }

  @Override
  public byte @Nullable [] getObject(String name) {
    return objects.get(name);
  }

  @Override
  public List<String> listDirectory(String directory) {
    return selectObjects(directory).keySet().stream()
        .map(name -> name.substring(directory.length() + 1).split("/", 2)[0])
        .distinct()
        .toList();
  }

  @Override
  public void deleteDirectory(String directory) {
    selectObjects(directory).clear();
  }

  private Map<String, byte[]> selectObjects(String directory) {
    return objects.subMap(directory + "/", directory + "0");
  }
}
