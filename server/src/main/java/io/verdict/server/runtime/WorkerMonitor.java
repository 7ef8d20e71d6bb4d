package io.verdict.server.runtime;

import io.verdict.protocol.net.Clock;
import io.verdict.runtime.Worker;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** Creates workers, and tells how long they have made no progress. It is thread-safe. */
public final class WorkerMonitor implements Worker.Factory {
  private final Worker.Factory factory;
  private final Clock clock;
  private final List<MonitoredWorker> workers = new CopyOnWriteArrayList<>();

  public WorkerMonitor(Worker.Factory factory, Clock clock) {
    this.factory = factory;
    this.clock = clock;
  }

  @Override
  public Worker createWorker(String name) {
    MonitoredWorker worker = new MonitoredWorker(name, factory.createWorker(name));
    workers.add(worker);
    return worker;
  }

  /**
   * Returns the longest active time for which a worker whose name matches {@code nameFilter} has
   * had tasks and completed none.
   */
  public long getStallNanos(Predicate<String> nameFilter) {
    return workers.stream()
        .filter(worker -> nameFilter.test(worker.name))
        .mapToLong(MonitoredWorker::getStallNanos)
        .max()
        .orElse(0);
  }

  private final class MonitoredWorker implements Worker {
    private final String name;
    private final Worker worker;
    private int pendingTaskCount;
    private long progressNanos;

    MonitoredWorker(String name, Worker worker) {
      this.name = name;
      this.worker = worker;
    }

    @Override
    public void submit(Task task) {
      recordSubmission();
      worker.submit(
          () -> {
            task.run();
            recordCompletion();
          });
    }

    @Override
    public void pauseFor(long nanos) {
      worker.pauseFor(nanos);
    }

    private synchronized void recordSubmission() {
      if (pendingTaskCount++ == 0) {
        progressNanos = clock.getActiveNanos();
      }
    }

    private synchronized void recordCompletion() {
      pendingTaskCount--;
      progressNanos = clock.getActiveNanos();
    }

    synchronized long getStallNanos() {
      return pendingTaskCount == 0 ? 0 : clock.getActiveNanos() - progressNanos;
    }
  }
}
