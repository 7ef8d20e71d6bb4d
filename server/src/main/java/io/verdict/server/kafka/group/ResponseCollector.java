package io.verdict.server.kafka.group;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.requests.ApiError;

/** Collects the parts of a response in request order. It is confined to the request's loop. */
public final class ResponseCollector<T> {
  private final Map<Integer, T> parts = new TreeMap<>();
  private final int partCount;
  private final Consumer<List<T>> sink;
  private int nextIndex;

  /** Calls {@code sink} when {@code partCount} parts are complete, at once if there are none. */
  public ResponseCollector(int partCount, Consumer<List<T>> sink) {
    this.partCount = partCount;
    this.sink = sink;
    sendIfComplete();
  }

  public Reply<T> addPart(Function<ApiError, T> errorFactory) {
    int index = nextIndex++;
    return new Reply<>(
        part -> {
          parts.put(index, part);
          sendIfComplete();
        },
        errorFactory);
  }

  private void sendIfComplete() {
    if (parts.size() == partCount) {
      sink.accept(List.copyOf(parts.values()));
    }
  }
}
