package io.verdict.server.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import io.verdict.runtime.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Gives each worker a daemon thread. Submitters bound the number of tasks that they queue. */
public final class ThreadWorkerFactory implements Worker.Factory, AutoCloseable {
  private static final Worker.Task STOP = () -> {};

  private final String namePrefix;
  private final Consumer<Throwable> fatalErrorHandler;
  private final List<ThreadWorker> workers = new ArrayList<>();

  /**
   * Creates a factory.
   *
   * @param fatalErrorHandler receives an exception that escaped a task; that worker runs no further
   *     task, because a later fsync could report success for writes that were lost
   */
  public ThreadWorkerFactory(String namePrefix, Consumer<Throwable> fatalErrorHandler) {
    this.namePrefix = namePrefix;
    this.fatalErrorHandler = fatalErrorHandler;
  }

  @Override
  public synchronized Worker createWorker(String name) {
    ThreadWorker worker = new ThreadWorker(namePrefix + "-" + name);
    workers.add(worker);
    worker.thread.start();
    return worker;
  }

  /** Waits for the tasks submitted so far; later ones never run. */
  @Override
  public void close() {
    List<ThreadWorker> stoppingWorkers;
    synchronized (this) {
      stoppingWorkers = List.copyOf(workers);
    }
    // An interrupt would close the FileChannel that the task is using.
    stoppingWorkers.forEach(worker -> worker.submit(STOP));
    for (ThreadWorker worker : stoppingWorkers) {
      if (worker.thread != Thread.currentThread()) {
        Uninterruptibles.joinUninterruptibly(worker.thread);
      }
    }
  }

  /**
   * Interrupts the running tasks, and waits for them. That ends a wait for disk space, but may
   * close the tasks' files, so it suits only data that is about to be deleted.
   */
  public void abortWorkers() {
    synchronized (this) {
      workers.forEach(worker -> worker.thread.interrupt());
    }
    close();
  }

  private final class ThreadWorker implements Worker {
    private final BlockingQueue<Task> tasks = new LinkedBlockingQueue<>();
    private final Thread thread;

    ThreadWorker(String threadName) {
      thread = new Thread(this::runTasks, threadName);
      thread.setDaemon(true);
    }

    @Override
    public void submit(Task task) {
      tasks.add(task);
    }

    @Override
    public void pauseFor(long nanos) {
      LockSupport.parkNanos(nanos);
    }

    private void runTasks() {
      try {
        while (runNextTask()) {}
      } catch (Throwable failure) {
        fatalErrorHandler.accept(failure);
      }
    }

    /** A variable of the caller's loop would keep an idle worker's last task on the heap. */
    private boolean runNextTask() throws InterruptedException, IOException {
      Task task = tasks.take();
      task.run();
      return task != STOP;
    }
  }
}
