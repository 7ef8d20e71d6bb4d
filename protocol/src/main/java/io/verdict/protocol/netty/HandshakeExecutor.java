package io.verdict.protocol.netty;

import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Keeps public-key operations off the loops, where a burst of reconnects would delay heartbeats. An
 * open channel has at most one task in the queue, so the limit on handshakes bounds it.
 */
final class HandshakeExecutor {
  private final ThreadPoolExecutor threads;

  HandshakeExecutor(String threadName, int threadCount) {
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(threadName, true),
            new ThreadPoolExecutor.DiscardPolicy());
    threads.allowCoreThreadTimeOut(true);
  }

  /** Returns an executor that drops its waiting task when {@code channel} closes. */
  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
  Executor bindChannel(Channel channel) {
    AtomicReference<Runnable> latestTask = new AtomicReference<>();
    channel.closeFuture().addListener(closed -> threads.remove(latestTask.get()));
    return task -> {
      latestTask.set(task);
      threads.execute(task);
    };
  }

  void stopThreads() {
    threads.shutdownNow();
  }
}
