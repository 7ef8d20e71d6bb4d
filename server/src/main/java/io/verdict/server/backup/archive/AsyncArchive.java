package io.verdict.server.backup.archive;

import io.verdict.protocol.net.EventLoop;
import io.verdict.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Gives an event loop access to an archive, through a pool of workers. It is confined to that loop.
 */
public final class AsyncArchive {
  private static final int WORKER_COUNT = 16;

  private final EventLoop loop;
  private final Queue<Worker> idleWorkers = new ArrayDeque<>();
  private final Queue<Consumer<Worker>> waitingCalls = new ArrayDeque<>();
  private volatile Archive archive;

  /** Blocking work. */
  @FunctionalInterface
  public interface Call<T> {
    T runCall(Archive archive) throws IOException;
  }

  public AsyncArchive(EventLoop loop, Worker.Factory workers, ObjectStore store) {
    this.loop = loop;
    archive = new Archive(store);
    for (int index = 0; index < WORKER_COUNT; index++) {
      idleWorkers.add(workers.createWorker("archive-" + index));
    }
  }

  public String getUrl() {
    return archive.store().getUrl();
  }

  /** Makes the later calls refuse every backup except that with {@code backupId}. */
  public void requireBackup(long backupId) {
    archive = new Archive(archive.store(), backupId);
  }

  public <T> CompletableFuture<T> submitCall(Call<T> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    waitingCalls.add(
        worker ->
            worker.submit(
                () -> {
                  Runnable completion = runCall(call, result);
                  loop.execute(
                      () -> {
                        idleWorkers.add(worker);
                        startNextCall();
                        completion.run();
                      });
                }));
    startNextCall();
    return result;
  }

  private <T> Runnable runCall(Call<T> call, CompletableFuture<T> result) {
    try {
      T value = call.runCall(archive);
      return () -> result.complete(value);
    } catch (IOException failure) {
      return () -> result.completeExceptionally(failure);
    }
  }

  private void startNextCall() {
    if (!idleWorkers.isEmpty() && !waitingCalls.isEmpty()) {
      waitingCalls.remove().accept(idleWorkers.remove());
    }
  }
}
