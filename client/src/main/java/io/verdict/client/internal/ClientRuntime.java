package io.verdict.client.internal;

import io.verdict.client.VerdictException;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Network;
import io.verdict.protocol.netty.NettyLoop;
import io.verdict.protocol.netty.NettyNetwork;
import io.verdict.protocol.security.Credentials;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A client's event loop, which it either owns or borrows, and the waits of its blocking calls. */
public final class ClientRuntime {
  private static final long MAX_LOOP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  public static final String LOOP_STOPPED_DETAIL =
      "The client's event loop has stopped; open a new client";

  public final EventLoop loop;

  /** Completes if the loop stops while this client uses it. It then drops every task. */
  public final CompletableFuture<Void> loopFailed = new CompletableFuture<>();

  private final Set<CompletableFuture<?>> pendingFutures = ConcurrentHashMap.newKeySet();
  private final Runnable removeStopListener;
  private final @Nullable Network ownedNetwork;
  private volatile @Nullable Thread loopThread;

  private ClientRuntime(EventLoop loop, @Nullable Network ownedNetwork, ClientConfig config) {
    this.loop = applyCredentials(loop, config.getCredentials());
    this.ownedNetwork = ownedNetwork;
    loop.execute(() -> loopThread = Thread.currentThread());
    removeStopListener =
        loop instanceof NettyLoop nettyLoop
            ? nettyLoop.addStopListener(() -> getBackgroundExecutor().execute(this::failFutures))
            : () -> {};
  }

  public static ClientRuntime borrowLoop(EventLoop loop, ClientConfig config) {
    return new ClientRuntime(loop, null, config);
  }

  public static ClientRuntime startLoop(ClientConfig config) {
    Network network =
        new NettyNetwork(
            config.getString("client.id"),
            1,
            failure ->
                LoggerFactory.getLogger(ClientRuntime.class)
                    .error("The client's event loop has stopped", failure));
    return new ClientRuntime(network.getLoops().get(0), network, config);
  }

  private static EventLoop applyCredentials(EventLoop loop, @Nullable Credentials credentials) {
    if (loop instanceof NettyLoop nettyLoop) {
      return nettyLoop.withCredentials(credentials);
    }
    if (credentials != null) {
      throw new IllegalArgumentException("TLS needs an event loop of a NettyNetwork");
    }
    return loop;
  }

  /** Returns threads for work that must not depend on the event loop. */
  public static Executor getBackgroundExecutor() {
    return Background.EXECUTOR;
  }

  public boolean isOnLoop() {
    return Thread.currentThread().equals(loopThread);
  }

  /** Throws on the event loop, where a blocking call would wait for itself. */
  public void checkMayBlock() {
    if (isOnLoop()) {
      throw new IllegalStateException(
          "A blocking call was made on the client's event loop; use its asynchronous form");
    }
  }

  /** Returns a future for the event loop to complete, which fails if that loop stops first. */
  // The action only releases memory, and futures are compared by identity.
  @SuppressWarnings({"FutureReturnValueIgnored", "CollectionUndefinedEquality"})
  public <T> CompletableFuture<T> createFuture() {
    CompletableFuture<T> future = new CompletableFuture<>();
    pendingFutures.add(future);
    future.whenComplete((unused, failure) -> pendingFutures.remove(future));
    if (loopFailed.isDone()) {
      future.completeExceptionally(new IllegalStateException(LOOP_STOPPED_DETAIL));
    }
    return future;
  }

  /** Waits for a future that the event loop completes within {@code timeoutNanos}. */
  public <T> T awaitResult(CompletableFuture<T> future, long timeoutNanos) {
    try {
      return future.get(timeoutNanos + MAX_LOOP_DELAY_NANOS, TimeUnit.NANOSECONDS);
    } catch (InterruptedException exception) {
      throw new InterruptException(exception);
    } catch (TimeoutException exception) {
      throw new VerdictException(ErrorCode.TIMED_OUT, "The client's event loop is blocked");
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(exception.getCause());
    }
  }

  /** Stops the event loop if it is owned. */
  public CompletableFuture<Void> stopLoop() {
    removeStopListener.run();
    return ownedNetwork == null
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.runAsync(ownedNetwork::close, getBackgroundExecutor());
  }

  private void failFutures() {
    loopFailed.complete(null);
    for (CompletableFuture<?> future : pendingFutures) {
      future.completeExceptionally(new IllegalStateException(LOOP_STOPPED_DETAIL));
    }
  }

  /** Never initialized in the simulator. */
  private static final class Background {
    static final Executor EXECUTOR =
        Executors.newCachedThreadPool(
            task -> {
              Thread thread = new Thread(task, "verdict-client-background");
              thread.setDaemon(true);
              return thread;
            });
  }
}
