package io.verdict.cli;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.verdict.protocol.net.Address;
import io.verdict.runtime.FileDisk;
import io.verdict.runtime.ProcessFaults;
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
import java.util.function.BooleanSupplier;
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
          .filter(this::isNodeProcess);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Starts the process unless it is running, and does not wait for it to serve. */
  void startProcess() throws IOException {
    if (findProcess().isPresent()) {
      return;
    }
    waitForExit();
    // The node must outlive the terminal that started it.
    List<String> command = new ArrayList<>(List.of("nohup"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(getOptionsArgument());
    command.add("--enable-native-access=ALL-UNNAMED");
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
    // The command line, which identifies the process, is empty during each exec.
    waitUntil(
        () ->
            !process.isAlive()
                || (process.info().command().orElse("").endsWith("java")
                    && isNodeProcess(process.toHandle())));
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

  /**
   * Waits until the process has released its data directory, and kills it after the shutdown
   * timeout.
   */
  void waitForExit() {
    findProcess()
        .ifPresent(
            process -> {
              if (!waitUntil(() -> !isNodeProcess(process))) {
                process.destroyForcibly();
              }
            });
    // An exiting process loses its command line before its last thread closes its files.
    waitUntil(() -> !isDataDirectoryLocked());
  }

  private boolean isNodeProcess(ProcessHandle process) {
    return process.info().commandLine().orElse("").contains(getOptionsArgument());
  }

  private boolean isDataDirectoryLocked() {
    if (!Files.isDirectory(getDataDirectory())) {
      return false;
    }
    try {
      FileDisk.open(getDataDirectory()).close();
      return false;
    } catch (IOException inUse) {
      return true;
    }
  }

  /** Returns false if {@code condition} was not met within the shutdown timeout. */
  private static boolean waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + SHUTDOWN_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return true;
  }

  private String getOptionsArgument() {
    return "@" + directory.resolve(JVM_OPTIONS_FILE);
  }
}
