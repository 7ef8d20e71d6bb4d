package io.verdict.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultSpecTest {
  @Test
  void acceptsAnyCaseAndSpacing() {
    FaultSpec spec = FaultSpec.parse(" KILL | Pause  Target = 1, 2 | brokers For=5S at=-1s ");

    assertThat(spec.actions()).hasSize(2);
    assertThat(spec.targets().get(0).selectors()).containsExactly("1", "2");
    assertThat(spec.duration()).isEqualTo(Duration.ofSeconds(5));
    assertThat(spec.start()).isEqualTo(Duration.ofSeconds(-1));
  }

  @ParameterizedTest
  @CsvSource({
    "crash target=1, action 'crash'",
    "depose target=leader, target 'leader'",
    "depose target=1 max=5s, Unknown fault options: [max]",
    "depose target=1 target=2, target=2",
    "delay target=all min=9ms max=5ms, delay=5ms",
    "kill target=1 for=1s disk=erase, lose-unsynced",
    "kill target=1, needs the option 'for'"
  })
  void namesTheCauseOfAnError(String fault, String expectedMessage) {
    assertThatThrownBy(() -> Workload.parse(Map.of("topics", "a", "fault.x", fault)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void inheritsAndRemovesFaults() throws IOException {
    Workload workload =
        Workload.readFile(Path.of("../workloads/failures"), Map.of("fault.clocks", ""));

    assertThat(workload.producers().count()).isEqualTo(600);
    assertThat(workload.faults()).containsOnlyKeys("failure", "jitter", "stalls");
  }

  @Test
  void scalesScheduleAndDuration() throws IOException {
    Workload workload =
        Workload.readFile(Path.of("../workloads/degraded-controller"), Map.of("time.scale", "0.1"));

    assertThat(workload.duration()).isEqualTo(Duration.ofSeconds(26));
    assertThat(workload.faults().get("loss").start()).isEqualTo(Duration.ofSeconds(6));
    assertThat(workload.faults().get("loss").duration()).isEqualTo(Duration.ofSeconds(3));
  }

  @Test
  void rejectsCycleOfExtends(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("cycle"), "extends = cycle");

    assertThatThrownBy(() -> Workload.readFile(file, Map.of())).hasMessageContaining("cycle");
  }
}
