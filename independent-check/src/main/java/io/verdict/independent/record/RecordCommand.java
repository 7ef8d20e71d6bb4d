package io.verdict.independent.record;

import io.verdict.client.VerdictAdmin;
import io.verdict.independent.history.Event.Reader;
import io.verdict.independent.history.Event.Run;
import io.verdict.independent.history.HistoryFile;
import io.verdict.independent.history.Interval;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs the load and its readers. Faults are injected from outside. */
@Command(name = "record", showDefaultValues = true, description = "Record a history under load.")
public final class RecordCommand implements Callable<Integer> {
  private static final long TRANSACTION_TIMEOUT_MICROS = 5_000_000;

  /** Promise 6 gives the readers this long to receive the last commit. */
  private static final long DRAIN_MICROS = TRANSACTION_TIMEOUT_MICROS + 15_000_000;

  private static final int COPIER_COUNT = 2;
  private static final int STOCK_PRODUCER_COUNT = 4;

  @Parameters(description = "The directory for the history.")
  private Path historyDirectory;

  @Option(names = "--bootstrap-server", required = true)
  private String bootstrapServers;

  @Option(names = "--topic", description = "The topics' prefix. Several recorders may share it.")
  private String topic = "independent-check";

  @Option(names = "--partitions", description = "The total of the three topics.")
  private int partitionCount = 36;

  @Option(names = "--seconds", description = "End the faults at least 30 s earlier.")
  private int durationSeconds = 120;

  @Option(names = "--rate", description = "The limit on scenarios per second.")
  private int scenarioRate = 1000;

  @Option(names = "--threads", description = "Each runs one scenario at a time.")
  private int threadCount = 400;

  @Option(names = "--processes", description = "They share the rate, some keys and two ids.")
  private int processCount = 2;

  @Option(names = "--http-url", split = ",", description = "The nodes that get HTTP commits.")
  private List<URI> httpUrls = new ArrayList<>();

  @Option(names = "--compact", description = "Compact the first topic continually.")
  private boolean isCompacted;

  @Option(names = "--run-id", hidden = true)
  private String runId = UUID.randomUUID().toString().substring(0, 8);

  @Option(names = "--process-index", hidden = true)
  private int processIndex;

  @Option(names = "--end-micros", hidden = true)
  private long loadEndMicros;

  @Spec private CommandSpec spec;

  private final Executor executor = Executors.newCachedThreadPool();
  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    if (partitionCount < 1 || partitionCount % Run.TOPIC_COUNT != 0 || processCount < 1) {
      throw new ParameterException(
          spec.commandLine(),
          "--processes must be positive, and --partitions a positive multiple of "
              + Run.TOPIC_COUNT);
    }
    Run run = new Run(runId, topic, partitionCount, TRANSACTION_TIMEOUT_MICROS);
    IdAllocator ids = new IdAllocator(processIndex, processCount);
    Files.createDirectories(historyDirectory);
    try (HistoryFile history = new HistoryFile(getHistoryPath(processIndex));
        VerdictAdmin admin = VerdictAdmin.open(Map.of("bootstrap.servers", bootstrapServers));
        ProducerPool producers = new ProducerPool(bootstrapServers, run, history, ids)) {
      if (processIndex == 0) {
        createTopics(admin, run);
        loadEndMicros = Interval.getNowMicros() + durationSeconds * 1_000_000L;
        startReaders(run, history, loadEndMicros + DRAIN_MICROS);
        for (int index = 1; index < processCount; index++) {
          startProcess(index, history);
        }
      }
      startScenarios(run, producers, new AnswerRecorder(admin, history), ids);
      tasks.forEach(CompletableFuture::join);
      if (processIndex == 0) {
        history.appendEvent(run);
      }
    }
    return 0;
  }

  private Path getHistoryPath(int index) {
    return historyDirectory.resolve(HistoryFile.LOAD_FILE_NAME + (index == 0 ? "" : "." + index));
  }

  private void createTopics(VerdictAdmin admin, Run run) {
    for (int index = 0; index < Run.TOPIC_COUNT; index++) {
      String name = run.getPartition(index).topic();
      if (!admin.listTopics().contains(name)) {
        // Open transactions then span segments, and the reread uses closed ones.
        admin.createTopic(
            name,
            partitionCount / Run.TOPIC_COUNT,
            index == 0 && isCompacted
                ? Map.of(
                    "segment.ms",
                    "2000",
                    "cleanup.policy",
                    "compact",
                    "min.cleanable.dirty.ratio",
                    "0")
                : Map.of("segment.ms", "10000"));
      }
    }
    admin.createTopic(run.getCopyTopic(), partitionCount, Map.of());
  }

  /** Starts a recorder without readers, and adds its events to {@code history} when it exits. */
  private void startProcess(int index, HistoryFile history) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(Interval.formatClockOption(), "-cp", System.getProperty("java.class.path")));
    command.add(spec.root().userObject().getClass().getName());
    command.addAll(spec.root().commandLine().getParseResult().originalArgs());
    command.addAll(
        List.of("--run-id=" + runId, "--process-index=" + index, "--end-micros=" + loadEndMicros));
    Process process = new ProcessBuilder(command).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
    startTask(
        () -> {
          int exitCode = process.onExit().join().exitValue();
          if (exitCode != 0) {
            throw new IllegalStateException(
                "Recorder %d exited with %d".formatted(index, exitCode));
          }
          try {
            HistoryFile.readEvents(getHistoryPath(index)).forEach(history::appendEvent);
            Files.delete(getHistoryPath(index));
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        });
  }

  private void startScenarios(
      Run run, ProducerPool producers, AnswerRecorder answers, IdAllocator ids) {
    Scenarios scenarios = new Scenarios(run, producers, answers, executor, ids);
    double rate = (double) scenarioRate / processCount;
    startThreads(threadCount / processCount, rate, scenarios::runRandomScenario);
    startThreads(4, 2.0 / processCount, scenarios::commitOnZombie);
    startThreads(2, 0.2 / processCount, scenarios::exceedTimeout);
    startThreads(8, rate / 20, scenarios::commitSlowly);
    if (!httpUrls.isEmpty()) {
      HttpProducer httpProducer = new HttpProducer(httpUrls, run, answers.history(), ids);
      startThreads(16, rate / 20, () -> scenarios.commitOverHttp(httpProducer));
    }
    for (int index = 0; index < STOCK_PRODUCER_COUNT; index++) {
      StockProducer producer = new StockProducer(bootstrapServers, run, answers.history(), ids);
      startThreads(1, rate / 20, index == 0 ? producer::sendRecord : producer::runTransaction);
    }
  }

  private void startReaders(Run run, HistoryFile history, long endMicros) {
    TopicReader reader = new TopicReader(bootstrapServers, run, Reader.LIVE, history);
    startTask(() -> reader.readUntilTime(endMicros));
    startTask(() -> reader.queryEndOffsetsUntilTime(loadEndMicros));
    for (int index = 0; index < COPIER_COUNT; index++) {
      startTask(() -> new TopicCopier(bootstrapServers, run).copyUntilTime(endMicros));
    }
  }

  /** Starts {@code count} threads that together run {@code scenario} up to {@code rate} times/s. */
  private void startThreads(int count, double rate, Runnable scenario) {
    double meanDelayNanos = 1e9 * count / rate;
    for (int index = 0; index < count; index++) {
      startTask(
          () -> {
            while (true) {
              long delayNanos = (long) ThreadLocalRandom.current().nextDouble(2 * meanDelayNanos);
              if (Interval.getNowMicros() + delayNanos / 1000 > loadEndMicros) {
                return;
              }
              LockSupport.parkNanos(delayNanos);
              scenario.run();
            }
          });
    }
  }

  private void startTask(Runnable task) {
    tasks.add(CompletableFuture.runAsync(task, executor));
  }
}
