package io.verdict.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.runtime.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThreadWorkerFactoryTest {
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
