package io.verdict.cli;

import io.verdict.server.backup.archive.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Passes the calls of a store through {@link #runCall}, except a deletion, which can take hours.
 */
abstract class ForwardingStore implements ObjectStore {
  private final ObjectStore store;

  @FunctionalInterface
  interface Call<T> {
    T callStore() throws IOException;
  }

  ForwardingStore(ObjectStore store) {
    this.store = store;
  }

  abstract <T> T runCall(Call<T> call) throws IOException;

  @Override
  public final String getUrl() {
    return store.getUrl();
  }

  @Override
  public final void putIfAbsent(String name, byte[] contents) throws IOException {
    runCall(
        () -> {
          store.putIfAbsent(name, contents);
          return name;
        });
  }

  @Override
  public final byte @Nullable [] getObject(String name) throws IOException {
    return runCall(() -> Optional.ofNullable(store.getObject(name))).orElse(null);
  }

  @Override
  public final byte @Nullable [] getRange(String name, int offset, int length) throws IOException {
    return runCall(() -> Optional.ofNullable(store.getRange(name, offset, length))).orElse(null);
  }

  @Override
  public final List<String> listDirectory(String directory) throws IOException {
    return runCall(() -> store.listDirectory(directory));
  }

  @Override
  public final void deleteDirectory(String directory) throws IOException {
    store.deleteDirectory(directory);
  }
}
