package io.verdict.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.verdict.runtime.Disk.DiskFullException;
import io.verdict.runtime.DiskSpace;
import io.verdict.runtime.Worker;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ThreadWorkerFactoryTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void abortEndsATaskThatWaitsForDiskSpace() throws InterruptedException {
    List<Throwable> failures = new ArrayList<>();
    CountDownLatch attempts = new CountDownLatch(1);
    ThreadWorkerFactory factory = new ThreadWorkerFactory("test", failures::add);
    Worker.Task write =
        () -> {
          attempts.countDown();
          throw new DiskFullException("Expected failure");
        };
    factory.createWorker("disk").submit(() -> DiskSpace.retryUntilWritten(write));
    attempts.await();

    factory.abortWorkers();

    assertThat(failures).singleElement().isInstanceOf(DiskFullException.class);
  }

  @Test
  void releasesTheLastTaskOfAnIdleWorker() {
    try (ThreadWorkerFactory factory = new ThreadWorkerFactory("test", failure -> {})) {
      WeakReference<Worker.Task> task = submitTask(factory.createWorker("disk"));

      for (int count = 0; count < 100 && task.get() != null; count++) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        System.gc();
      }

      assertThat(task.get()).isNull();
    }
  }

  private static WeakReference<Worker.Task> submitTask(Worker worker) {
    Worker.Task task = new CountDownLatch(1)::countDown;
    worker.submit(task);
    return new WeakReference<>(task);
  }

  @Test
  void runsTasksInOrderUntilOneFails() {
    List<Object> events = new ArrayList<>();
    IOException failure = new IOException("Expected failure");
    try (ThreadWorkerFactory factory = new ThreadWorkerFactory("test", events::add)) {
      Worker worker = factory.createWorker("disk");
      worker.submit(() -> events.add("first"));
      worker.submit(() -> events.add("second"));
      worker.submit(
          () -> {
            throw failure;
          });
      worker.submit(() -> events.add("after failure"));
    }
    assertThat(events).containsExactly("first", "second", failure);
  }
}
