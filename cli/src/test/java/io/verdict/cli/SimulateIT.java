package io.verdict.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulateIT {
  /** The JVMs differ in heap size, core count, identity hashes and the order of {@code Set.of}. */
  @Test
  void replaysSeedsExactlyInAnotherJvm() throws IOException, InterruptedException {
    JsonNode first = runSimulation("--seeds 6", "-Xmx512m", "-XX:ActiveProcessorCount=1");
    JsonNode second = runSimulation("--seeds 6", "-Xmx1g", "-XX:ActiveProcessorCount=2");

    assertThat(first.get("seed_count").asInt()).isEqualTo(6);
    assertThat(first.get("trace_hash").asText()).isNotEqualTo("0");
    assertThat(second.get("trace_hash")).isEqualTo(first.get("trace_hash"));
    assertThat(second.get("counters")).isEqualTo(first.get("counters"));
  }

  /** Instruction counts must not depend on those differences either. */
  @Test
  void replaysALoadExactlyInAnotherJvm() throws IOException, InterruptedException {
    String arguments = "--load peak --setup small --scale 100 --phases peak:2,ramp:1:0.3x";
    JsonNode first = runSimulation(arguments, "-Xmx512m", "-XX:TieredStopAtLevel=1");
    JsonNode second = runSimulation(arguments, "-Xmx1g", "-XX:TieredStopAtLevel=1");

    assertThat(first.get("peak_rate").asLong()).isPositive();
    assertThat(first.get("seconds")).hasSize(3);
    assertThat(second.get("trace_hash")).isEqualTo(first.get("trace_hash"));
  }

  private static JsonNode runSimulation(String arguments, String... jvmOptions)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(jvmOptions));
    command.addAll(
        List.of("-Dverdict.log.level=OFF", "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(Verdict.class.getName(), "simulate", "--json"));
    command.addAll(List.of(arguments.split(" ")));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(ExitCode.SUCCESS);
    return new ObjectMapper().readTree(output);
  }
}
