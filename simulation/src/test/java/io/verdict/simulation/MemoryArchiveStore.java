package io.verdict.simulation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import io.verdict.server.backup.archive.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An object store on the heap, whose calls a test can make fail. */
final class MemoryArchiveStore implements ObjectStore {
  final NavigableMap<String, byte[]> objects = new TreeMap<>();
  final Multiset<String> readCounts = HashMultiset.create();
  long rangeBytes;
  Runnable beforeRangeRead = () -> {};

  /** Selects the writes that fail without an effect, by name. */
  Predicate<String> failsBeforeWrite = name -> false;

  /** Selects the writes that take effect and fail, by name. */
  Predicate<String> failsAfterWrite = name -> false;

  /** Runs before a call of the store, which fails without an effect if it throws. */
  interface Interceptor {
    void interceptCall(String methodName, String objectName) throws IOException;
  }

  /** Returns one process's view of {@code store}. */
  static ObjectStore interceptCalls(ObjectStore store, Interceptor interceptor) {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          if (arguments != null) {
            interceptor.interceptCall(method.getName(), (String) arguments[0]);
          }
          try {
            return method.invoke(store, arguments);
          } catch (InvocationTargetException failure) {
            throw failure.getCause();
          }
        });
  }

  @Override
  public String getUrl() {
    return "memory";
  }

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
    readCounts.add(name);
    return objects.get(name);
  }

  @Override
  public byte @Nullable [] getRange(String name, int offset, int length) {
    beforeRangeRead.run();
    byte[] contents = getObject(name);
    if (contents == null) {
      return null;
    }
    rangeBytes += length;
    return Arrays.copyOfRange(
        contents, Math.min(offset, contents.length), Math.min(offset + length, contents.length));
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
