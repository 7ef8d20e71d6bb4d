package io.verdict.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.verdict.client.VerdictAdmin;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A cluster of real processes on free ports, which is killed and deleted when it is closed. */
record TestCluster(Path directory, LocalCluster processes) implements AutoCloseable {
  record CommandResult(int exitCode, String output, String error) {}

  static TestCluster startCluster(int controllerCount, int brokerCount) throws IOException {
    return startCluster(controllerCount, brokerCount, Map.of());
  }

  static TestCluster startCluster(
      int controllerCount, int brokerCount, Map<String, String> settings) throws IOException {
    int basePort =
        FreePorts.reserveRange(LocalCluster.Layout.getPortCount(controllerCount, brokerCount));
    TestCluster cluster = createCluster(controllerCount, brokerCount, basePort, settings);
    cluster.processes.startCluster();
    return cluster;
  }

  /** Writes the nodes' configuration, and starts no process. */
  static TestCluster createCluster(
      int controllerCount, int brokerCount, int basePort, Map<String, String> settings)
      throws IOException {
    Path directory = Files.createTempDirectory("verdict-test-");
    LocalCluster.Layout layout =
        new LocalCluster.Layout(controllerCount, brokerCount, basePort, settings);
    return new TestCluster(directory, LocalCluster.createNodes(directory, layout));
  }

  /** Runs a command line in this JVM. */
  static CommandResult runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter error = new StringWriter();
    int exitCode =
        Verdict.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(error))
            .execute(arguments);
    return new CommandResult(exitCode, output.toString(), error.toString());
  }

  /** Acknowledges the loss of a restore or a recovery, as an operator does. */
  CommandResult acknowledgeLoss() throws IOException {
    String report = runClientCommand("loss", "show", "--json").output();
    CommandResult result =
        runClientCommand(
            "loss", "acknowledge", new ObjectMapper().readTree(report).path("id").asText());
    if (result.exitCode() != ExitCode.SUCCESS) {
      throw new AssertionError(result);
    }
    return result;
  }

  /** Runs a client command against this cluster. */
  CommandResult runClientCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addAll(List.of("--bootstrap-server", processes.getBootstrapServers()));
    return runCommand(command.toArray(String[]::new));
  }

  /** Returns a modifiable map with {@code bootstrap.servers}, for native and Kafka clients. */
  Map<String, Object> createClientProperties() {
    return new HashMap<>(Map.of("bootstrap.servers", processes.getBootstrapServers()));
  }

  VerdictAdmin openAdmin() {
    return VerdictAdmin.open(createClientProperties());
  }

  @Override
  public void close() throws IOException {
    processes.killCluster();
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
