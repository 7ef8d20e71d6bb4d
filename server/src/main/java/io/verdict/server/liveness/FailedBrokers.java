package io.verdict.server.liveness;

import io.verdict.protocol.net.EventLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;

/**
 * Tells all event loops of a controller when its own detector finds that a broker has failed. The
 * metadata shows that three hops later. Thread-safe.
 */
public final class FailedBrokers {
  private final List<IntConsumer> listeners = new CopyOnWriteArrayList<>();

  /** Makes {@code listener} run on {@code loop} with the node id of each broker that fails. */
  public void addListener(EventLoop loop, IntConsumer listener) {
    listeners.add(brokerId -> loop.execute(() -> listener.accept(brokerId)));
  }

  public void reportFailure(int brokerId) {
    listeners.forEach(listener -> listener.accept(brokerId));
  }
}
