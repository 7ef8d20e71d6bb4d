package io.verdict.bench;

import io.verdict.bench.driver.DriverType;
import io.verdict.protocol.net.Address;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a workload runs. An <em>agent</em> is one machine's share of the load; agent 0, the leader,
 * also directs the run and collects the history.
 *
 * @param outputDirectory receives the history and the latency data; it must be empty or absent
 * @param leaderAddress where the leader listens; with one agent, null selects a loopback port
 * @param processCount this agent's load processes, or {@link #AUTOMATIC}
 * @param threadCount the event loops of each load process, or {@link #AUTOMATIC}
 * @param javaOptions additional JVM options of the load processes
 * @param serverPids the local processes whose CPU time counts, for Apache Kafka
 */
public record BenchmarkOptions(
    String bootstrapServers,
    Path outputDirectory,
    DriverType driverType,
    int agentIndex,
    int agentCount,
    @Nullable Address leaderAddress,
    int processCount,
    int threadCount,
    List<String> javaOptions,
    List<Long> serverPids) {
  public static final int AUTOMATIC = 0;

  private static final int MAX_COUNT = 256;

  public BenchmarkOptions {
    if (agentIndex < 0 || agentIndex >= agentCount) {
      throw new IllegalArgumentException(
          "Agent index %d is not from 0 to below the agent count %d"
              .formatted(agentIndex, agentCount));
    }
    if (agentCount > 1 && leaderAddress == null) {
      throw new IllegalArgumentException("More than one agent needs a leader address");
    }
    if (Math.min(processCount, threadCount) < 0
        || Math.max(processCount, threadCount) > MAX_COUNT) {
      throw new IllegalArgumentException(
          "Process count %d and thread count %d must be from 0 (automatic) to %d"
              .formatted(processCount, threadCount, MAX_COUNT));
    }
  }

  /** Returns the options for native producers on this machine alone. */
  public static BenchmarkOptions createLocal(String bootstrapServers, Path outputDirectory) {
    return new BenchmarkOptions(
        bootstrapServers,
        outputDirectory,
        DriverType.NATIVE,
        0,
        1,
        null,
        AUTOMATIC,
        AUTOMATIC,
        List.of(),
        List.of());
  }
}
