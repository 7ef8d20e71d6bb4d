package io.verdict.server.http;

import com.google.common.util.concurrent.Uninterruptibles;
import io.verdict.client.VerdictAdmin;
import io.verdict.server.health.ClusterSurvey;
import io.verdict.server.health.Diagnosis;
import io.verdict.server.health.Problem;
import io.verdict.server.health.SurveyCollector;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shares one survey of the cluster between all viewers, scrapes and the log. */
final class HealthMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(1_500);
  private static final Duration MAX_SAMPLE_AGE = Duration.ofMillis(900);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);

  private final Supplier<VerdictAdmin> admin;
  private @Nullable CompletableFuture<Sample> latestSample;
  private long latestStartNanos;

  record Sample(ClusterSurvey survey, Diagnosis diagnosis) {}

  /** What stays the same while a problem lasts. */
  record ProblemKey(Problem.Kind kind, @Nullable Integer nodeId, @Nullable Integer peerId) {
    ProblemKey(Problem problem) {
      this(problem.kind(), problem.nodeId(), problem.peerId());
    }
  }

  HealthMonitor(Supplier<VerdictAdmin> admin) {
    this.admin = admin;
  }

  synchronized CompletableFuture<Sample> getSample() {
    long nowNanos = System.nanoTime();
    if (latestSample == null
        || (latestSample.isDone() && nowNanos - latestStartNanos > MAX_SAMPLE_AGE.toNanos())) {
      latestStartNanos = nowNanos;
      latestSample =
          new SurveyCollector(admin.get(), RESPONSE_TIMEOUT)
              .collectSurvey()
              .thenApply(survey -> new Sample(survey, new Diagnosis(survey)));
    }
    return latestSample;
  }

  /** Logs each problem once when it appears, until the process exits. */
  void startLogging() {
    Set<ProblemKey> loggedKeys = new HashSet<>();
    Thread thread =
        new Thread(
            () -> {
              while (true) {
                Uninterruptibles.sleepUninterruptibly(LOG_INTERVAL);
                try {
                  logChanges(getSample().join().diagnosis(), loggedKeys);
                } catch (CompletionException failure) {
                  LOG.warn("The health check failed: {}", failure.getMessage());
                }
              }
            },
            "health-log");
    thread.setDaemon(true);
    thread.start();
  }

  private static void logChanges(Diagnosis diagnosis, Set<ProblemKey> loggedKeys) {
    Set<ProblemKey> previousKeys = Set.copyOf(loggedKeys);
    loggedKeys.clear();
    for (Problem problem : diagnosis.getProblems()) {
      ProblemKey key = new ProblemKey(problem);
      loggedKeys.add(key);
      if (!previousKeys.contains(key)) {
        LOG.warn("{}: {}", problem.kind(), problem.message());
      }
    }
    if (loggedKeys.isEmpty() && !previousKeys.isEmpty()) {
      LOG.info("The cluster has no problems any more");
    }
  }
}
