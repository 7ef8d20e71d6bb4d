package io.verdict.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.server.health.ClusterSurvey;
import io.verdict.server.health.Diagnosis;
import io.verdict.server.health.Problem;
import io.verdict.server.health.Problem.Status;
import io.verdict.server.health.SurveyCollector;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "health",
    description =
        "Exit with 0 if every node is up and every replica has caught up, so that one node may be"
            + " stopped.")
final class HealthCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Includes the time that a new process needs to connect to every node. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Option(names = "--wait", paramLabel = "SECONDS", description = "Wait this long for health.")
  int waitSeconds;

  /** {@code backupAgeSeconds} is null unless an archiver has reported a restore point. */
  record Report(
      boolean healthy,
      Status status,
      List<String> problems,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long backupAgeSeconds) {
    Report(Status status, List<String> problems, @Nullable Long backupAgeSeconds) {
      this(status == Status.HEALTHY, status, problems, backupAgeSeconds);
    }

    String formatText() {
      String heading =
          switch (status) {
            case HEALTHY -> "Healthy.";
            case DEGRADED -> "Degraded.";
            case OUTAGE -> "Outage.";
          };
      Stream<String> backup =
          Stream.ofNullable(backupAgeSeconds)
              .map("The newest restore point is %d s old."::formatted);
      return Streams.concat(Stream.of(heading), problems.stream(), backup)
          .collect(Collectors.joining("\n"));
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(waitSeconds).toNanos();
    int bootstrapCount =
        (int)
            Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToStream(client.readProperties().getOrDefault("bootstrap.servers", ""))
                .distinct()
                .count();
    try (VerdictAdmin admin = client.openAdmin()) {
      while (true) {
        Report report = checkHealth(admin, bootstrapCount);
        if (report.healthy || System.nanoTime() - deadlineNanos >= 0) {
          output.printReport(report, report::formatText);
          return report.healthy ? ExitCode.SUCCESS : ExitCode.ERROR;
        }
        Thread.sleep(POLL_INTERVAL.toMillis());
      }
    }
  }

  private static Report checkHealth(VerdictAdmin admin, int bootstrapCount) {
    try {
      ClusterSurvey survey = new SurveyCollector(admin, RESPONSE_TIMEOUT).collectSurvey().join();
      Diagnosis diagnosis = new Diagnosis(survey, bootstrapCount);
      return new Report(
          diagnosis.getStatus(),
          diagnosis.getProblems().stream().map(Problem::message).toList(),
          survey.findBackupAge().map(age -> age.ageMillis() / 1_000).orElse(null));
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof VerdictException cause) {
        return new Report(Status.OUTAGE, List.of(String.valueOf(cause.getMessage())), null);
      }
      throw failure;
    }
  }
}
