package io.verdict.server.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.runtime.FileDisk;
import io.verdict.runtime.Worker;
import io.verdict.testkit.simulator.Simulator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentSyncerTest {
  private final ArrayDeque<Worker.Task> tasks = new ArrayDeque<>();
  private boolean isUrgent;
  private int completionCount;

  @Test
  void syncsInParallelOnlyWhileUrgentAndCompletesAfterTheSlowestFile(@TempDir Path directory)
      throws IOException {
    List<String> paths = List.of("a", "b", "c", "d", "e", "f");
    List<Worker> workers = Collections.nCopies(3, tasks::add);
    try (FileDisk disk = FileDisk.open(directory)) {
      var schedule =
          new SyncSchedule(
              new Simulator(1).startProcess("node", 1).getLoops().get(0),
              Map.of(),
              /* maxDurationNanos= */ 0,
              () -> false,
              byteCount -> {});
      new SegmentSyncer(disk, workers, paths, () -> isUrgent, schedule, () -> completionCount++)
          .startSyncs();
      tasks.removeFirst().run();
      assertThat(tasks).hasSize(1);

      isUrgent = true;
      tasks.removeFirst().run();
      assertThat(tasks).hasSize(3);

      while (tasks.size() > 1) {
        tasks.removeLast().run();
      }
      assertThat(completionCount).isZero();
      tasks.removeLast().run();

      assertThat(completionCount).isEqualTo(1);
      assertThat(tasks).isEmpty();
      assertThat(disk.listDirectory("")).isEqualTo(paths);
    }
  }
}
