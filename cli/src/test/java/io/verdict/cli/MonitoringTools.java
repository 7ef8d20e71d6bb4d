package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Runs the programs that {@code .ci/install-monitoring-tools} installs. */
final class MonitoringTools {
  static final String DIRECTORY_VARIABLE = "VERDICT_MONITORING_TOOLS";

  private MonitoringTools() {}

  static Process startBrowser(String scenario, String url, String... arguments) throws IOException {
    ProcessBuilder command =
        new ProcessBuilder("node", "src/test/resources/status_page.js", scenario, url);
    command.command().addAll(List.of(arguments));
    command.environment().put("NODE_PATH", System.getenv(DIRECTORY_VARIABLE) + "/node_modules");
    return command.redirectErrorStream(true).start();
  }

  static void checkSuccess(Process process) throws Exception {
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
