package io.verdict.cli;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.verdict.protocol.net.Address;
import io.verdict.server.fault.ProcessFaults;
import io.verdict.server.node.HttpSettings;
import io.verdict.server.node.NodeConfig;
import io.verdict.server.node.SecuritySettings;
import io.verdict.server.node.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One node process of a {@link LocalCluster}. Its directory holds its configuration, JVM options,
 * log, pid and data.
 */
record LocalNode(Path directory, NodeConfig config) {
  static final String CONFIG_FILE = "server.properties";
  static final String JVM_OPTIONS_FILE = "jvm.options";

  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  static LocalNode readNode(Path directory) throws IOException {
    Settings settings = Settings.readFile(directory.resolve(CONFIG_FILE), Map.of());
    return new LocalNode(directory, NodeConfig.parseSettings(settings));
  }

  /**
   * Returns modifiable client properties that authenticate with this node's certificate, if any.
   */
  Map<String, String> createClientProperties() throws IOException {
    Settings settings = Settings.readFile(directory.resolve(CONFIG_FILE), System.getenv());
    return new SecuritySettings(settings, directory).createClientProperties();
  }

  @Nullable Address readHttpListener() throws IOException {
    return HttpSettings.parseListener(Settings.readFile(directory.resolve(CONFIG_FILE), Map.of()));
  }

  /** Returns the URL of the status page, or null if this node has none. */
  @Nullable String readHttpUrl() throws IOException {
    Address listener = readHttpListener();
    return listener == null
        ? null
        : (createClientProperties().isEmpty() ? "http://" : "https://") + listener;
  }

  Path getDataDirectory() {
    return directory.resolve("data");
  }

  Path getLogFile() {
    return directory.resolve("server.log");
  }

  /** Returns the running process. A reused pid is recognized by its different arguments. */
  Optional<ProcessHandle> findProcess() {
    Path pidFile = directory.resolve("pid");
    if (!Files.exists(pidFile)) {
      return Optional.empty();
    }
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
          .filter(
              process -> process.info().commandLine().orElse("").contains(getOptionsArgument()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Starts the process unless it is running, and does not wait for it to serve. */
  void startProcess() throws IOException {
    if (findProcess().isPresent()) {
      return;
    }
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(getOptionsArgument());
    command.add("-D" + ProcessFaults.PID_FILE_PROPERTY + "=" + directory.resolve("pid"));
    Splitter.on(' ')
        .omitEmptyStrings()
        .split(System.getenv().getOrDefault("VERDICT_SERVER_JAVA_OPTS", ""))
        .forEach(command::add);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Verdict.class.getName()));
    command.addAll(List.of("server", "--config", directory.resolve(CONFIG_FILE).toString()));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
            .start();
    process.getOutputStream().close();
    Files.writeString(directory.resolve("pid"), process.pid() + "\n");
  }

  void waitUntilListening() throws IOException {
    while (true) {
      checkRunning();
      try {
        new Socket(config.listener().host(), config.listener().port()).close();
        return;
      } catch (ConnectException notListeningYet) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  /** Throws the last line of the log if the process has exited. */
  void checkRunning() throws IOException {
    if (findProcess().isEmpty()) {
      throw new IOException(
          "Node %d exited; %s ends with: %s"
              .formatted(
                  config.nodeId(),
                  getLogFile(),
                  Iterables.getLast(Files.readAllLines(getLogFile()), "")));
    }
  }

  /** Ends the process with SIGKILL. */
  void killProcess() {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
    waitForExit();
  }

  /** Waits for the process to exit, and kills it after the shutdown timeout. */
  void waitForExit() {
    long deadlineNanos = System.nanoTime() + SHUTDOWN_TIMEOUT.toNanos();
    findProcess()
        .ifPresent(
            process -> {
              while (process.isAlive()) {
                if (System.nanoTime() - deadlineNanos > 0) {
                  process.destroyForcibly();
                }
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
              }
            });
  }

  private String getOptionsArgument() {
    return "@" + directory.resolve(JVM_OPTIONS_FILE);
  }
}
