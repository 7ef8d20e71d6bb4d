package io.verdict.cli;

import com.google.common.collect.ObjectArrays;
import io.verdict.protocol.net.Versions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs the programs that .ci/build-previous-release has built. */
final class PreviousRelease {
  static final String DIRECTORY_VARIABLE = "VERDICT_PREVIOUS_RELEASE";

  /** A release from which a rolling upgrade is possible. */
  enum Version {
    RELEASE_0_3("0.3.0", Versions.V3),
    RELEASE_0_4("0.4.0", Versions.V4);

    final String directoryName;
    final int clusterVersion;

    Version(String directoryName, int clusterVersion) {
      this.directoryName = directoryName;
      this.clusterVersion = clusterVersion;
    }

    /** Returns the line of a configuration file that keeps a downgrade possible. */
    String formatVersionLimit() {
      return "cluster.version.max=" + clusterVersion + "\n";
    }
  }

  private final Path homeDirectory;
  private final Path logDirectory;

  PreviousRelease(Version version, Path logDirectory) {
    homeDirectory = Path.of(System.getenv(DIRECTORY_VARIABLE), version.directoryName);
    this.logDirectory = logDirectory;
  }

  /** Starts three controllers and three brokers, with further options of {@code cluster start}. */
  TestCluster startCluster(String... options) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("verdict-test-");
    int basePort = FreePorts.reserveRange(LocalCluster.Layout.getPortCount(3, 3));
    String[] command = {
      "cluster", "start", "--data-dir=" + directory, "--brokers=3", "--base-port=" + basePort
    };
    runCommand(ObjectArrays.concat(command, options, String.class));
    return new TestCluster(directory, LocalCluster.readCluster(directory));
  }

  /** Runs {@code verdict}, and returns its output if it succeeds. */
  String runCommand(String... arguments) throws IOException, InterruptedException {
    return runProgram("bin/verdict", arguments);
  }

  String runProgram(String path, String... arguments) throws IOException, InterruptedException {
    try (JavaProcess process = startProgram(path, arguments)) {
      process.waitForSuccess();
      return process.readOutput();
    }
  }

  JavaProcess startProgram(String path, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(homeDirectory.resolve(path).toString()));
    command.addAll(List.of(arguments));
    Path logFile = Files.createTempFile(logDirectory, arguments[0], ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(logFile.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    // These JVMs are short-lived and share few cores, so optimizing compilation only delays them.
    builder.environment().put("JDK_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
    return new JavaProcess(builder.start(), logFile);
  }
}
