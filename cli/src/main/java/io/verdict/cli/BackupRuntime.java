package io.verdict.cli;

import com.google.common.base.Throwables;
import io.verdict.client.internal.ClientConfig;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.netty.NettyLoop;
import io.verdict.protocol.netty.NettyNetwork;
import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.ObjectStore;
import io.verdict.server.backup.call.Steps;
import io.verdict.server.backup.copy.SourceCluster;
import io.verdict.server.runtime.ThreadWorkerFactory;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** The event loop and the workers of one command on an online backup. */
final class BackupRuntime implements AutoCloseable {
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final NettyNetwork network =
      new NettyNetwork("backup", 1, failure::completeExceptionally);
  final ThreadWorkerFactory workers =
      new ThreadWorkerFactory("backup", failure::completeExceptionally);
  final EventLoop loop = network.getLoops().get(0);

  AsyncArchive openArchive(ObjectStore store) {
    return new AsyncArchive(loop, workers, store);
  }

  /** Must be called on the loop. */
  SourceCluster connectToCluster(ClientConfig config) {
    return new SourceCluster(
        ((NettyLoop) loop).withCredentials(config.getCredentials()),
        config.getBootstrapAddresses());
  }

  /** Starts {@code task} on the loop, and waits for its result or for the failure of a thread. */
  <T> T runTask(Supplier<CompletableFuture<T>> task) throws IOException {
    CompletableFuture<T> result = Steps.completeNow().thenComposeAsync(unused -> task.get(), loop);
    try {
      CompletableFuture.anyOf(result, failure).join();
      return result.join();
    } catch (CompletionException wrapper) {
      Throwable cause = Steps.getCause(wrapper);
      Throwables.throwIfUnchecked(cause);
      throw cause instanceof IOException ioFailure ? ioFailure : new IOException(cause);
    }
  }

  @Override
  public void close() {
    workers.close();
    network.close();
  }
}
