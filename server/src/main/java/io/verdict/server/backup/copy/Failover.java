package io.verdict.server.backup.copy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Versions;
import io.verdict.server.backup.archive.ArchiveException;
import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.Catalog;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.PointId;
import io.verdict.server.backup.archive.Promoter;
import io.verdict.server.backup.archive.Promotion;
import io.verdict.server.backup.archive.StandbyRegistry;
import io.verdict.server.backup.call.Steps;
import io.verdict.server.backup.restore.MetadataReader;
import io.verdict.server.backup.restore.RestoredCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Promotes a standby, and fences the primary cluster. Repeating it after a failure continues it. It
 * is confined to its event loop.
 */
public record Failover(
    EventLoop loop,
    AsyncArchive archive,
    String standbyName,
    Duration stallTimeout,
    Consumer<String> onRetry) {
  /** From the first irreversible step on, only the completion lets any cluster accept writes. */
  private static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

  private static final long POLL_NANOS = MILLISECONDS.toNanos(200);

  /** Fences the primary first, so that the last restore point has all that it has answered. */
  public CompletableFuture<Promotion> promoteAsPlanned(Archiver archiver) {
    return callArchive(blocking -> new Promoter(blocking).isClosed())
        .thenCompose(
            isClosed ->
                // A first restore point shows that the cluster and the store work, before anything
                // is irreversible.
                (isClosed
                        ? findLastPoint()
                        : findLastPoint().thenCompose(unused -> archiver.createPoint(stallTimeout)))
                    .thenCompose(
                        point ->
                            readCluster(point)
                                .thenCompose(
                                    cluster -> {
                                      if (!isClosed) {
                                        checkClusterVersion(cluster.metadata());
                                      }
                                      return checkStandby(cluster);
                                    })
                                .thenCompose(
                                    checkedId ->
                                        archiver
                                            .fenceCluster(point.origin(), NO_TIMEOUT)
                                            .thenApply(unused -> checkedId)))
                    .thenCompose(
                        checkedId ->
                            completeAfterFence(
                                checkedId,
                                isClosed
                                    ? Steps.completeNow()
                                    : archiver.createFinalPoint(NO_TIMEOUT))))
        .thenApply(this::checkName);
  }

  /** The primary's archiver fences it when it next reaches the store. */
  public CompletableFuture<Promotion> promoteWithoutPrimary() {
    return findLastPoint()
        .thenCompose(this::readCluster)
        .thenCompose(this::checkStandby)
        .thenCompose(this::storePromotion)
        .thenApply(this::checkName);
  }

  private CompletableFuture<Promotion> completeAfterFence(
      PointId checkedId, CompletableFuture<?> finalPoint) {
    return finalPoint
        .thenCompose(unused -> storePromotion(checkedId))
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    new IOException(
                        "The primary is fenced, but the standby is not promoted. Repeat this command. Cause: "
                            + Steps.getCause(failure).getMessage(),
                        failure)));
  }

  private CompletableFuture<Manifest> findLastPoint() {
    return callArchive(blocking -> new Catalog(blocking).findNewestPoint());
  }

  private CompletableFuture<Promotion> storePromotion(PointId checkedId) {
    return callArchive(
        blocking -> new Promoter(blocking).promoteStandby(standbyName, checkedId), Long.MAX_VALUE);
  }

  private Promotion checkName(Promotion promotion) {
    if (!promotion.standbyName().equals(standbyName)) {
      throw new CompletionException(
          new ArchiveException(
              "The standby %s is already promoted".formatted(promotion.standbyName())));
    }
    return promotion;
  }

  private CompletableFuture<RestoredCluster> readCluster(Manifest point) {
    MetadataReader metadata = new MetadataReader(archive);
    return retryStep(
        () -> metadata.readCluster(point, /* isLossless= */ false), getDeadlineNanos());
  }

  /**
   * A transaction can begin between any check and the fence, so the open ones do not decide this.
   * An earlier fence cannot be lifted, so its promotion must complete.
   */
  private static void checkClusterVersion(ClusterMetadata metadata) {
    if (metadata.getClusterVersion() < Versions.V5 && !metadata.isFenced()) {
      throw new IllegalArgumentException(
          "A planned promotion needs cluster version %d, since version %d would abort the open transactions of Kafka producers, such as those of a completed Flink checkpoint. The primary is not fenced. Upgrade the standby, the archiver and then the primary to release 0.5, unset cluster.version.max, and repeat this command"
              .formatted(Versions.V5, metadata.getClusterVersion()));
    }
  }

  /**
   * Refuses a standby unless its running and current nodes are a majority of every group, and the
   * store has the objects that they lack. Returns the restore point up to which that holds.
   */
  private CompletableFuture<PointId> checkStandby(RestoredCluster cluster) {
    return callArchive(blocking -> new StandbyRegistry(blocking, standbyName).listNodes())
        .thenAccept(
            nodeIds -> checkMajority(cluster, nodeIds, "has the nodes %s".formatted(nodeIds)))
        .thenCompose(unused -> callArchive(blocking -> new Promoter(blocking).checkSelectedPoint()))
        .thenCompose(checkedId -> probeStandby(cluster).thenApply(unused -> checkedId));
  }

  private CompletableFuture<Void> probeStandby(RestoredCluster cluster) {
    return callArchive(blocking -> new StandbyRegistry(blocking, standbyName).writeProbe())
        .thenCompose(probeNumber -> awaitAnswers(cluster, probeNumber, getDeadlineNanos()));
  }

  /**
   * The nodes stop answering at a promotion, which an earlier run of this command may have stored.
   */
  private CompletableFuture<Void> awaitAnswers(
      RestoredCluster cluster, int probeNumber, long deadlineNanos) {
    return callArchive(
            blocking ->
                new Answers(
                    new StandbyRegistry(blocking, standbyName).listAnswers(probeNumber),
                    blocking.findPromotion().isPresent()))
        .thenCompose(
            answers -> {
              if (answers.isPromoted() || cluster.hasEveryMajority(answers.nodeIds())) {
                return Steps.completeNow();
              } else if (loop.getMonotonicNanos() > deadlineNanos) {
                checkMajority(
                    cluster,
                    answers.nodeIds(),
                    "is stopped or behind: within %d s, the last restore points were applied by the nodes %s"
                        .formatted(stallTimeout.toSeconds(), answers.nodeIds()));
              }
              return Steps.completeAfter(loop, POLL_NANOS)
                  .thenCompose(unused -> awaitAnswers(cluster, probeNumber, deadlineNanos));
            });
  }

  private record Answers(List<Integer> nodeIds, boolean isPromoted) {}

  private void checkMajority(RestoredCluster cluster, List<Integer> nodeIds, String finding) {
    if (!cluster.hasEveryMajority(nodeIds)) {
      throw new IllegalArgumentException(
          "The standby %s %s, which are no majority of every group of the controllers %s and the brokers %s. Run `verdict backup follow` for each, and repeat this command"
              .formatted(
                  standbyName, finding, cluster.point().controllerIds(), cluster.listBrokerIds()));
    }
  }

  /** Repeats {@code call} while the store fails, for at most {@code stallTimeout}. */
  private <T> CompletableFuture<T> callArchive(AsyncArchive.Call<T> call) {
    return callArchive(call, getDeadlineNanos());
  }

  private <T> CompletableFuture<T> callArchive(AsyncArchive.Call<T> call, long deadlineNanos) {
    return retryStep(() -> archive.submitCall(call), deadlineNanos);
  }

  private <T> CompletableFuture<T> retryStep(
      Supplier<CompletableFuture<T>> step, long deadlineNanos) {
    return step.get()
        .exceptionallyCompose(
            failure -> {
              Throwable cause = Steps.getCause(failure);
              if (!(cause instanceof IOException)
                  || cause instanceof ArchiveException
                  || loop.getMonotonicNanos() > deadlineNanos) {
                return CompletableFuture.failedFuture(failure);
              }
              onRetry.accept("The store has failed: " + cause);
              return Steps.completeAfter(loop, POLL_NANOS)
                  .thenCompose(unused -> retryStep(step, deadlineNanos));
            });
  }

  private long getDeadlineNanos() {
    return loop.getMonotonicNanos() + stallTimeout.toNanos();
  }
}
