package io.verdict.server.kafka.transaction;

import io.verdict.protocol.net.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Keeps one request in flight for each key. A request serves the calls that preceded it, so its
 * answer is at least as recent as each of them, and pipelined calls complete in order.
 *
 * @param <K> what the calls of one request have in common
 * @param <C> a call
 */
final class RequestBatcher<K, C> {
  private final EventLoop loop;
  private final Sender<K, C> sender;

  /** The calls of the next request, for each key with a scheduled or running request. */
  private final Map<K, List<C>> queuedCalls = new HashMap<>();

  /** Sends one request, completes its calls, and then runs {@code onComplete}. */
  @FunctionalInterface
  interface Sender<K, C> {
    void sendRequest(K key, List<C> calls, Runnable onComplete);
  }

  RequestBatcher(EventLoop loop, Sender<K, C> sender) {
    this.loop = loop;
    this.sender = sender;
  }

  void addCall(K key, C call) {
    if (!queuedCalls.containsKey(key)) {
      loop.runBeforeFlush(() -> startRequest(key));
    }
    queuedCalls.computeIfAbsent(key, unused -> new ArrayList<>()).add(call);
  }

  private void startRequest(K key) {
    List<C> calls = Objects.requireNonNull(queuedCalls.remove(key));
    if (!calls.isEmpty()) {
      queuedCalls.put(key, new ArrayList<>());
      sender.sendRequest(key, calls, () -> startRequest(key));
    }
  }
}
