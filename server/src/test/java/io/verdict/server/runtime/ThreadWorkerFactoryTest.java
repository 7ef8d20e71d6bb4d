package io.verdict.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.runtime.Disk.DiskFullException;
import io.verdict.runtime.DiskSpace;
import io.verdict.runtime.Worker;
import java.io.IOException;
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
