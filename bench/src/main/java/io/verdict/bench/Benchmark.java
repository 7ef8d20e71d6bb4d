package io.verdict.bench;

import io.verdict.bench.driver.ClusterAdmin;
import io.verdict.bench.driver.DriverType;
import io.verdict.bench.driver.VerdictClusterAdmin;
import io.verdict.bench.fault.FaultOccurrence;
import io.verdict.bench.fault.FaultRunner;
import io.verdict.bench.fault.FaultSchedule;
import io.verdict.bench.fault.FaultStatistics;
import io.verdict.bench.fault.ImpactStatistics;
import io.verdict.bench.load.ConsumerPlanner;
import io.verdict.bench.load.ControlMessage.Done;
import io.verdict.bench.load.ControlMessage.Drain;
import io.verdict.bench.report.BenchmarkReport;
import io.verdict.bench.report.BenchmarkReport.Cpu;
import io.verdict.bench.report.FaultReport;
import io.verdict.bench.report.LatencyStatistics;
import io.verdict.bench.report.Progress;
import io.verdict.bench.report.TimelineStatistics;
import io.verdict.bench.workload.Workload;
import io.verdict.bench.workload.Workload.Topic;
import io.verdict.protocol.message.TraceMessage.TraceEvent;
import io.verdict.protocol.net.Address;
import io.verdict.testkit.history.CheckResult;
import io.verdict.testkit.history.ClockMapping;
import io.verdict.testkit.history.Event.Subscription;
import io.verdict.testkit.history.FileHistory;
import io.verdict.testkit.history.HistoryChecker;
import io.verdict.testkit.history.HistoryWriter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a workload against a cluster, and checks and measures the history that it records. */
public final class Benchmark {
  private static final Duration START_DELAY = Duration.ofMillis(200);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  /** Taken while the machines are idle, before and after the load; the best one counts. */
  private static final int IDLE_CLOCK_SAMPLES = 100;

  private final Workload workload;
  private final BenchmarkOptions options;
  private final List<FileHistory.Stream> streams = new ArrayList<>();
  private final Map<String, Long> answerCounts = new TreeMap<>();
  private final List<TraceEvent> traceEvents = new ArrayList<>();
  private List<List<Integer>> groupIdsByTopic = List.of();
  private List<String> nodeExits = List.of();

  /** Null if the workload has no faults. */
  private @Nullable FaultRunner faultRunner;

  private Benchmark(Workload workload, BenchmarkOptions options) throws IOException {
    this.workload = workload;
    this.options = options;
    options.driverType().checkWorkload(workload);
    try (var files = Files.list(Files.createDirectories(options.outputDirectory()))) {
      if (files.findAny().isPresent()) {
        throw new IllegalArgumentException(
            "Output directory " + options.outputDirectory() + " is not empty");
      }
    }
  }

  /** Runs as the leader, which is agent 0. */
  public static BenchmarkReport runLeader(
      Workload workload,
      BenchmarkOptions options,
      FaultSchedule faults,
      Consumer<Progress> progressHandler)
      throws IOException, InterruptedException, ExecutionException {
    Workload.require(
        workload.faults().isEmpty() || faults.equals(FaultSchedule.NONE),
        "it has faults, but this run has its own fault schedule");
    Benchmark benchmark = new Benchmark(workload, options);
    return benchmark.createReport(benchmark.recordHistory(faults, progressHandler));
  }

  /** Runs another agent's share of the load, and returns when the leader has its history. */
  public static void runAgent(Workload workload, BenchmarkOptions options)
      throws IOException, InterruptedException, ExecutionException {
    Benchmark benchmark = new Benchmark(workload, options);
    try (LocalProcesses local = new LocalProcesses()) {
      try (ClusterAdmin cluster = benchmark.openCluster()) {
        Address leaderAddress = Objects.requireNonNull(options.leaderAddress());
        local.startProcesses(workload, options, leaderAddress, cluster.countSocketsPerProducer());
      }
      local.awaitExit();
    }
  }

  private ClusterAdmin openCluster() {
    return options.driverType() == DriverType.APACHE_KAFKA
        ? new KafkaClusterAdmin(workload, options)
        : new VerdictClusterAdmin(workload, options.bootstrapServers());
  }

  private LoadMonitor recordHistory(FaultSchedule faults, Consumer<Progress> progressHandler)
      throws IOException, InterruptedException, ExecutionException {
    try (ClusterAdmin cluster = openCluster();
        LocalProcesses local = new LocalProcesses();
        ProcessGroup processes = new ProcessGroup();
        TraceCollector traces = openTraceCollector(cluster)) {
      NodeExitDetector exitDetector = new NodeExitDetector(cluster);
      createTopics(cluster);
      long runId = new SecureRandom().nextLong();
      if (!workload.faults().isEmpty()) {
        faultRunner = new FaultRunner(workload, options.bootstrapServers(), runId);
      }
      var consumers = ConsumerPlanner.planConsumers(workload, options.bootstrapServers(), runId);
      groupIdsByTopic = workload.topics().stream().map(cluster::getGroupIds).toList();
      joinProcesses(cluster, local, processes);
      processes.prepareProcesses(workload, runId, consumers);

      processes.sendToAll(link -> link.sampleClock(IDLE_CLOCK_SAMPLES));
      long originNanos = System.nanoTime() + getStartDelay().toNanos();
      processes.sendToAll(link -> link.startLoad(originNanos));
      var monitor = new LoadMonitor(workload, processes, cluster, progressHandler, originNanos);
      followLoad(monitor, faultRunner == null ? faults : faultRunner, originNanos);
      monitor.awaitOutcomes();
      monitor.awaitDeliveries();
      traceEvents.addAll(traces.getEvents(originNanos));
      collectHistory(processes, originNanos);
      // Another schedule does not tell which nodes it has stopped.
      if (faults.equals(FaultSchedule.NONE)) {
        nodeExits =
            exitDetector.findExits(
                faultRunner == null ? Set.of() : faultRunner.getStoppedNodeIds());
      }
      return monitor;
    } finally {
      if (faultRunner != null) {
        faultRunner.close();
      }
    }
  }

  private Duration getStartDelay() {
    Instant startTime = workload.startTime();
    Duration delay = startTime == null ? START_DELAY : Duration.between(Instant.now(), startTime);
    Workload.require(!delay.isNegative(), "start.time passed before the clients were open");
    return delay;
  }

  private TraceCollector openTraceCollector(ClusterAdmin cluster) {
    boolean isTraced = workload.timelinePeriod() > 0 && options.driverType() == DriverType.NATIVE;
    return new TraceCollector(
        workload, options.bootstrapServers(), isTraced ? cluster.getTracedAddresses() : Set.of());
  }

  private void createTopics(ClusterAdmin cluster) throws ExecutionException, InterruptedException {
    Map<String, Integer> partitionCounts = cluster.listTopics();
    for (Topic topic : workload.topics()) {
      Integer partitionCount = partitionCounts.get(topic.name());
      if (partitionCount == null) {
        cluster.createTopic(topic, workload.topicProperties());
      } else if (partitionCount != topic.partitionCount()) {
        throw new IllegalArgumentException(
            "Topic '%s' exists with %d partitions, but the workload has %d"
                .formatted(topic.name(), partitionCount, topic.partitionCount()));
      }
    }
  }

  private void joinProcesses(ClusterAdmin cluster, LocalProcesses local, ProcessGroup processes)
      throws IOException, InterruptedException, ExecutionException {
    Address address =
        Objects.requireNonNullElse(options.leaderAddress(), new Address("127.0.0.1", 0));
    try (ServerSocket listener = new ServerSocket()) {
      try {
        listener.bind(new InetSocketAddress(address.host(), address.port()), 1024);
      } catch (IOException e) {
        throw new IOException("Cannot listen at the leader address " + address, e);
      }
      Address boundAddress = new Address(address.host(), listener.getLocalPort());
      local.startProcesses(workload, options, boundAddress, cluster.countSocketsPerProducer());
      processes.acceptProcesses(listener, workload, options, local);
    }
  }

  private void followLoad(LoadMonitor monitor, FaultSchedule faults, long originNanos)
      throws IOException, InterruptedException, ExecutionException {
    var faultThread = Executors.newSingleThreadExecutor();
    try (var writer = new HistoryWriter(options.outputDirectory().resolve("leader.history"))) {
      for (int reader = 0; reader < workload.consumers().readerCount(); reader++) {
        writer.accept(new Subscription(0, reader));
      }
      monitor.followLoad(
          faultThread.submit(
              () -> {
                TimeUnit.NANOSECONDS.sleep(originNanos - System.nanoTime());
                faults.injectFaults(
                    () -> System.nanoTime() - originNanos,
                    event -> {
                      synchronized (writer) {
                        writer.accept(event);
                      }
                    });
                return null;
              }));
      streams.add(writer.describeStream(ClockMapping.IDENTITY));
    } finally {
      faultThread.shutdownNow();
    }
  }

  private void collectHistory(ProcessGroup processes, long originNanos)
      throws IOException, InterruptedException {
    processes.sendToAll(link -> link.sendRequest(new Drain(DRAIN_TIMEOUT.toMillis()), Done.class));
    processes.sendToAll(link -> link.sampleClock(IDLE_CLOCK_SAMPLES));
    for (ProcessLink.Results results :
        processes.sendToAll(link -> link.collectResults(options.outputDirectory(), originNanos))) {
      streams.addAll(results.streams());
      traceEvents.addAll(results.traceEvents());
      results.reasonCounts().forEach((key, count) -> answerCounts.merge(key, count, Long::sum));
    }
  }

  private BenchmarkReport createReport(LoadMonitor monitor) throws IOException {
    Path directory = options.outputDirectory();
    LatencyStatistics statistics = new LatencyStatistics(workload);
    List<FaultOccurrence> occurrences =
        faultRunner == null ? List.of() : faultRunner.getOccurrences();
    FaultStatistics faultStatistics = new FaultStatistics(occurrences);
    ImpactStatistics impacts = new ImpactStatistics(workload, occurrences);
    TimelineStatistics timeline =
        new TimelineStatistics(workload.warmup(), traceEvents, groupIdsByTopic);
    CheckResult check =
        HistoryChecker.checkHistory(
            FileHistory.writeManifest(directory, streams),
            directory,
            statistics.andThen(faultStatistics).andThen(impacts).andThen(timeline));
    FaultReport faults =
        faultRunner == null ? null : faultRunner.createReport(faultStatistics, impacts);
    statistics.writeFiles(directory);
    double commitRate = statistics.getCommitRate();
    return new BenchmarkReport(
        check.isPassed() && nodeExits.isEmpty() && (faults == null || faults.errors().isEmpty()),
        workload.duration().toSeconds(),
        statistics.getArrivalRate(),
        commitRate,
        statistics.getOutcomes(),
        statistics.getCheckoutLatency(),
        statistics.getCommitLatency(),
        summarizeCpu(monitor.serverCpu, commitRate),
        summarizeCpu(monitor.loadCpu, commitRate),
        answerCounts,
        timeline.getTimeline(faults == null ? List.of() : faults.impacts()),
        faults,
        nodeExits,
        check,
        directory.toString(),
        statistics.getTimeSeries());
  }

  private static Cpu summarizeCpu(CpuMeter meter, double commitRate) {
    return new Cpu(meter.getCoreCount(), meter.getCoreCount() * 1e6 / commitRate);
  }
}
