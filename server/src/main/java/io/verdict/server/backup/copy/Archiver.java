package io.verdict.server.backup.copy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BackupMessage.ClusterFenced;
import io.verdict.protocol.message.BackupMessage.ReportPoint;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.backup.archive.ArchiveException;
import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.Origin;
import io.verdict.server.backup.call.BackupException;
import io.verdict.server.backup.call.Steps;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies a running cluster into an archive, once or continuously. It is confined to its event loop.
 */
public final class Archiver {
  public static final int DEFAULT_BACKLOG_MB_PER_SECOND = 50;

  private static final Duration MAX_SURVEY_INTERVAL = Duration.ofMinutes(1);
  private static final int SURVEYS_PER_RETENTION = 10;

  /**
   * A restore point is overdue after two intervals and this time, which exceeds a failover and the
   * usual skew of clocks.
   */
  private static final Duration MAX_POINT_DELAY = Duration.ofMinutes(1);

  private final EventLoop loop;
  private final SourceCluster source;
  private final AsyncArchive archive;
  private final double backlogBytesPerSecond;
  private final Listener listener;
  private @Nullable Origin origin;
  private @Nullable ChainWriter currentWriter;
  private @Nullable ChainWriter nextWriter;
  private CompletableFuture<Void> nextChainCopy = Steps.completeNow();
  private CompletableFuture<?> deletion = Steps.completeNow();
  private boolean hasFailedDeletion;
  private final ChainScrubber scrubber;
  private long nextSurveyNanos = Long.MIN_VALUE;
  private long progressNanos;
  private long backupId;

  /** The time of the last restore point of this run, and the start of the round that made it. */
  private long pointMillis;

  private long pointNanos;

  /** Zero unless it runs continuously. */
  private Duration maxPointAge = Duration.ZERO;

  private @Nullable Manifest lastPoint;

  /**
   * The result of one round.
   *
   * @param missingEntryCount it omits the key stores
   * @param stallCause null unless a failed read has kept the round from approaching a restore point
   */
  public record Progress(
      Manifest manifest, long missingEntryCount, @Nullable BackupException stallCause) {}

  /** Is called on the event loop. */
  public interface Listener {
    void onProgress(Progress progress);

    /** Reports a failure after which the archiver tries again. */
    void onFailure(String detail);
  }

  /** {@code backlogBytesPerSecond} applies to each node; see {@link BacklogLimiter}. */
  public Archiver(
      EventLoop loop,
      SourceCluster source,
      AsyncArchive archive,
      double backlogBytesPerSecond,
      Listener listener) {
    this.loop = loop;
    this.source = source;
    this.archive = archive;
    this.backlogBytesPerSecond = backlogBytesPerSecond;
    this.listener = listener;
    scrubber = new ChainScrubber(archive, listener::onFailure);
  }

  /** Adds one restore point. It fails once it has made no progress for {@code stallTimeout}. */
  public CompletableFuture<Manifest> createPoint(Duration stallTimeout) {
    lastPoint = null;
    return retryUntil(() -> lastPoint != null, stallTimeout, () -> runRound(null))
        .thenApply(unused -> requireNonNull(lastPoint));
  }

  /** As {@link #createPoint}, until a point has all decisions and writes of the fenced cluster. */
  CompletableFuture<Manifest> createFinalPoint(Duration stallTimeout) {
    return retryUntil(
            () -> lastPoint != null && lastPoint.isFinal(), stallTimeout, () -> runRound(null))
        .thenApply(unused -> requireNonNull(lastPoint));
  }

  /**
   * Completes once the fence is committed. It fails if the cluster is not that of {@code primary}.
   */
  public CompletableFuture<Void> fenceCluster(Origin primary, Duration timeout) {
    CompletableFuture<ClusterFenced> fenced = new CompletableFuture<>();
    return retryUntil(
        fenced::isDone, timeout, () -> source.fenceCluster(primary).thenAccept(fenced::complete));
  }

  private CompletableFuture<Void> retryUntil(
      BooleanSupplier condition, Duration stallTimeout, Supplier<CompletableFuture<Void>> step) {
    progressNanos = loop.getMonotonicNanos();
    return Steps.repeatWhile(
        () -> !condition.getAsBoolean(),
        () ->
            step.get()
                .exceptionallyCompose(
                    failure ->
                        loop.getMonotonicNanos() - progressNanos < stallTimeout.toNanos()
                            ? delayRetry(failure)
                            : CompletableFuture.failedFuture(failure)));
  }

  /**
   * Adds a restore point in each {@code interval}. It ends only with a failure that a retry would
   * repeat.
   */
  public CompletableFuture<Void> runContinuously(Duration interval, @Nullable Duration retention) {
    maxPointAge = interval.multipliedBy(2).plus(MAX_POINT_DELAY);
    return Steps.repeatWhile(
        () -> true,
        () -> {
          long endNanos = loop.getMonotonicNanos() + interval.toNanos();
          lastPoint = null;
          return runRound(retention)
              .thenCompose(
                  unused ->
                      Steps.completeAfter(
                          loop, lastPoint == null ? 0 : endNanos - loop.getMonotonicNanos()))
              .exceptionallyCompose(this::delayRetry);
        });
  }

  private CompletableFuture<Void> runRound(@Nullable Duration retention) {
    if (nextChainCopy.isCompletedExceptionally()) {
      return nextChainCopy;
    }

    long startNanos = loop.getMonotonicNanos();
    return (startNanos >= nextSurveyNanos ? surveyChains(retention) : Steps.completeNow())
        .thenCompose(unused -> requireNonNull(currentWriter).runRound())
        .thenAccept(
            progress -> {
              listener.onProgress(progress);
              if (progress.stallCause() != null) {
                throw progress.stallCause();
              }
              progressNanos = loop.getMonotonicNanos();
              lastPoint = progress.manifest().isRestorable() ? progress.manifest() : null;
              if (lastPoint != null) {
                pointMillis = lastPoint.totals().pointMillis();
                pointNanos = startNanos;
              }
            })
        // Also after a failure, since a new controller knows no restore point.
        .whenComplete((unused, failure) -> reportPoint());
  }

  private void reportPoint() {
    if (pointMillis != 0) {
      source.reportPoint(
          new ReportPoint(
              -1,
              pointMillis,
              maxPointAge.toMillis(),
              backupId,
              archive.getUrl(),
              Duration.ofNanos(loop.getMonotonicNanos() - pointNanos).toMillis(),
              hasFailedDeletion));
    }
  }

  private CompletableFuture<Void> surveyChains(@Nullable Duration retention) {
    long randomBits = loop.getRandom().nextLong();
    // The first survey writes the backup's id, and a refused archiver must write nothing.
    CompletableFuture<?> access = backupId == 0 ? source.checkAccess() : Steps.completeNow();
    return access
        .thenCompose(
            unused ->
                archive.submitCall(
                    blocking -> ChainSurvey.surveyChains(blocking, retention, randomBits)))
        .thenAccept(
            survey -> {
              Duration interval =
                  retention == null
                      ? MAX_SURVEY_INTERVAL
                      : Comparators.min(
                          MAX_SURVEY_INTERVAL, retention.dividedBy(SURVEYS_PER_RETENTION));
              nextSurveyNanos = loop.getMonotonicNanos() + interval.toNanos();
              backupId = survey.backupId();
              if (currentWriter == null || currentWriter.chain != survey.currentChain()) {
                currentWriter = createWriter(survey.currentChain());
              }
              if (survey.nextChain() == 0) {
                nextWriter = null;
              } else if (nextChainCopy.isDone()) {
                startNextChain(createWriter(survey.nextChain()));
              }
              if (!maxPointAge.isZero()) {
                scrubber.checkNextDirectory(survey.currentChain(), randomBits);
              }
              if (retention != null && deletion.isDone()) {
                deleteExpiredChains();
              }
            });
  }

  private ChainWriter createWriter(int chain) {
    return new ChainWriter(
        loop,
        source,
        archive,
        chain,
        backlogBytesPerSecond,
        /* acceptsOtherPoints= */ maxPointAge.isZero(),
        this::checkOrigin);
  }

  /** The current chain gets its restore points meanwhile. */
  private void startNextChain(ChainWriter writer) {
    nextWriter = writer;
    nextChainCopy =
        Steps.repeatWhile(
            () -> writer.equals(nextWriter),
            () ->
                writer
                    .runRound()
                    .thenAccept(
                        progress -> {
                          listener.onProgress(progress);
                          if (progress.manifest().isRestorable()) {
                            nextWriter = null;
                            nextSurveyNanos = Long.MIN_VALUE;
                          }
                        })
                    .exceptionallyCompose(this::delayRetry));
  }

  private void deleteExpiredChains() {
    deletion =
        archive
            .submitCall(
                blocking -> {
                  blocking.deleteExpiredChains();
                  return true;
                })
            .whenComplete(
                (unused, failure) -> {
                  hasFailedDeletion = failure != null;
                  if (failure != null) {
                    listener.onFailure("Cannot delete an expired chain: " + failure);
                  }
                });
  }

  private void checkOrigin(Origin other) {
    if (origin != null && !origin.equals(other)) {
      throw new BackupException(
          ErrorCode.INVALID_REQUEST,
          origin.clusterId().equals(other.clusterId())
              ? "The cluster was restored or recovered since this backup. Keep this backup, and use another URL"
              : "This URL holds a backup of another cluster: the ids are %s and %s"
                  .formatted(origin.clusterId(), other.clusterId()));
    }
    origin = other;
  }

  private CompletableFuture<Void> delayRetry(Throwable failure) {
    Throwable cause = Steps.getCause(failure);
    if (cause instanceof ChainWriter.DamagedChainException) {
      nextWriter = null;
      nextSurveyNanos = Long.MIN_VALUE;
    }
    if (cause instanceof BackupException refusal && refusal.isRetriable()) {
      listener.onFailure(String.valueOf(refusal.getMessage()));
      return Steps.completeAfter(loop, source.getTiming().getRetryDelayNanos());
    } else if (cause instanceof IOException && !(cause instanceof ArchiveException)) {
      listener.onFailure("The store has failed: " + cause);
      return Steps.completeAfter(loop, source.getTiming().getLeaderTimeoutNanos());
    }
    return CompletableFuture.failedFuture(cause);
  }
}
