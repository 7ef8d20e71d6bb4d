package io.verdict.bench;

import com.sun.management.UnixOperatingSystemMXBean;
import io.verdict.bench.load.ControlMessage.Hello;
import io.verdict.bench.load.LoadProcess;
import io.verdict.bench.load.LoadProcess.Launch;
import io.verdict.bench.workload.Workload;
import io.verdict.protocol.net.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The load processes of one agent. */
final class LocalProcesses implements AutoCloseable {
  /** Leaves descriptors for consumers, files and reconnections. */
  private static final double DESCRIPTOR_UTILIZATION = 0.7;

  private static final int CHECKOUTS_PER_THREAD_SECOND = 2_000;

  private final List<Process> processes = new ArrayList<>();

  /** Starts enough processes for producers that need {@code socketsPerProducer} each. */
  void startProcesses(
      Workload workload, BenchmarkOptions options, Address leaderAddress, int socketsPerProducer)
      throws IOException {
    double producerCount = (double) workload.producers().count() / options.agentCount();
    int processCount = options.processCount();
    if (processCount == BenchmarkOptions.AUTOMATIC) {
      double socketsPerProcess = DESCRIPTOR_UTILIZATION * getDescriptorLimit();
      processCount = (int) Math.ceil(producerCount * socketsPerProducer / socketsPerProcess);
    }
    int threadCount = options.threadCount();
    if (threadCount == BenchmarkOptions.AUTOMATIC) {
      double rate = workload.rate().getPeakRate() / options.agentCount();
      // Each further thread makes all of them cost more, which a local cluster would lack.
      boolean hasLocalCluster = options.bootstrapServers().matches("(127\\.|localhost:).*");
      double coreLimit = Runtime.getRuntime().availableProcessors() / (hasLocalCluster ? 3.2 : 2);
      double agentThreadCount = Math.min(coreLimit, rate / CHECKOUTS_PER_THREAD_SECOND);
      threadCount = (int) Math.ceil(agentThreadCount / processCount);
    }
    for (int index = 0; index < processCount; index++) {
      Hello hello =
          new Hello(
              options.agentIndex(),
              options.agentCount(),
              index,
              processCount,
              threadCount,
              options.driverType(),
              workload.computeDigest());
      Path directory = options.outputDirectory().resolve("process-" + index);
      startProcess(
          options.javaOptions(),
          new Launch(
              leaderAddress,
              options.bootstrapServers(),
              directory.toString(),
              workload.entries(),
              hello));
    }
  }

  private void startProcess(List<String> javaOptions, Launch launch) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    if (javaOptions.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      // Pauses and page faults of the load process would count as latency of the cluster.
      int threadCount = launch.hello().threadCount();
      int youngMib = Math.min(192 * threadCount, 2048);
      command.addAll(
          List.of(
              "-XX:+UseParallelGC",
              "-XX:ParallelGCThreads=" + Math.min(threadCount, 8),
              "-Xmn" + youngMib + "m",
              "-Xms" + (youngMib + 256 * threadCount) + "m",
              "-XX:+AlwaysPreTouch",
              "-XX:+IgnoreUnrecognizedVMOptions", // Only Linux has the next one.
              "-XX:+UseTransparentHugePages"));
    }
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("-Dio.netty.leakDetection.level=disabled");
    command.add("-XX:+ExitOnOutOfMemoryError");
    command.addAll(CompilerOptions.listOptions());
    command.addAll(javaOptions);
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), LoadProcess.class.getName()));
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    processes.add(process);
    try (OutputStream input = process.getOutputStream()) {
      input.write(LoadProcess.LAUNCH_CODEC.encode(launch));
    }
  }

  void throwIfFailed() throws IOException {
    for (Process process : processes) {
      if (!process.isAlive() && process.exitValue() != 0) {
        throw new IOException(
            "Load process %d exited with code %d".formatted(process.pid(), process.exitValue()));
      }
    }
  }

  void awaitExit() throws IOException, InterruptedException {
    for (Process process : processes) {
      process.waitFor();
    }
    throwIfFailed();
  }

  /** Gives the processes a moment to remove their files, and then kills them. */
  @Override
  public void close() {
    for (Process process : processes) {
      process.onExit().completeOnTimeout(process, 2, TimeUnit.SECONDS).join().destroyForcibly();
    }
  }

  private static long getDescriptorLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }
}
