package io.verdict.independent.record;

import io.verdict.client.VerdictAdmin;
import io.verdict.independent.history.Event.Reader;
import io.verdict.independent.history.Event.Run;
import io.verdict.independent.history.HistoryFile;
import io.verdict.independent.history.Interval;
import java.io.IOException;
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
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs the load and its readers. Faults are injected from outside. */
@Command(name = "record", showDefaultValues = true, description = "Record a history under load.")
public final class RecordCommand implements Callable<Integer> {
  private static final long TRANSACTION_TIMEOUT_MICROS = 5_000_000;

  /** Promise 6 gives the readers this long to receive the last commit. */
  private static final long DRAIN_MICROS = TRANSACTION_TIMEOUT_MICROS + 15_000_000;

  private static final int COPIER_COUNT = 2;

  @Parameters(description = "The directory for the history.")
  private Path historyDirectory;

  @Option(names = "--bootstrap-server", required = true)
  private String bootstrapServers;

  @Option(names = "--topic", description = "Several recorders may share it.")
  private String topic = "independent-check";

  @Option(names = "--partitions")
  private int partitionCount = 36;

  @Option(names = "--seconds", description = "End the faults at least 30 s earlier.")
  private int durationSeconds = 120;

  @Option(names = "--rate", description = "The limit on scenarios per second.")
  private int scenarioRate = 1000;

  @Option(names = "--threads", description = "Each runs one scenario at a time.")
  private int threadCount = 400;

  private final Executor executor = Executors.newCachedThreadPool();
  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    String runId = UUID.randomUUID().toString().substring(0, 8);
    Run run = new Run(runId, topic, partitionCount, TRANSACTION_TIMEOUT_MICROS);
    Files.createDirectories(historyDirectory);
    try (HistoryFile history =
            new HistoryFile(historyDirectory.resolve(HistoryFile.LOAD_FILE_NAME));
        VerdictAdmin admin = VerdictAdmin.open(Map.of("bootstrap.servers", bootstrapServers));
        ProducerPool producers = new ProducerPool(bootstrapServers, run, history)) {
      if (!admin.listTopics().contains(topic)) {
        admin.createTopic(topic, partitionCount, Map.of());
      }
      admin.createTopic(run.getCopyTopic(), partitionCount, Map.of());
      long endMicros = Interval.getNowMicros() + durationSeconds * 1_000_000L;
      startReaders(run, history, endMicros + DRAIN_MICROS);
      Scenarios scenarios =
          new Scenarios(run, producers, new AnswerRecorder(admin, history), executor);
      startThreads(threadCount, scenarioRate, endMicros, scenarios::runRandomScenario);
      startThreads(4, 2, endMicros, scenarios::commitOnZombie);
      startThreads(2, 0.2, endMicros, scenarios::exceedTimeout);
      tasks.forEach(CompletableFuture::join);
      history.appendEvent(run);
    }
    return 0;
  }

  private void startReaders(Run run, HistoryFile history, long endMicros) {
    TopicReader reader = new TopicReader(bootstrapServers, run, Reader.LIVE, history);
    startTask(() -> reader.readUntilTime(endMicros));
    for (int index = 0; index < COPIER_COUNT; index++) {
      startTask(() -> new TopicCopier(bootstrapServers, run).copyUntilTime(endMicros));
    }
  }

  /** Starts {@code count} threads that together run {@code scenario} up to {@code rate} times/s. */
  private void startThreads(int count, double rate, long endMicros, Runnable scenario) {
    double meanDelayNanos = 1e9 * count / rate;
    for (int index = 0; index < count; index++) {
      startTask(
          () -> {
            while (true) {
              long delayNanos = (long) ThreadLocalRandom.current().nextDouble(2 * meanDelayNanos);
              if (Interval.getNowMicros() + delayNanos / 1000 > endMicros) {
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
