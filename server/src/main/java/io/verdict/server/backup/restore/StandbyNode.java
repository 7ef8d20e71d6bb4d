package io.verdict.server.backup.restore;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.runtime.Disk;
import io.verdict.server.backup.archive.Archive;
import io.verdict.server.backup.archive.ArchiveException;
import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.Catalog;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.Origin;
import io.verdict.server.backup.archive.Promoter;
import io.verdict.server.backup.archive.Promotion;
import io.verdict.server.backup.archive.StandbyRegistry;
import io.verdict.server.backup.call.Steps;
import io.verdict.server.identity.RestoreInProgress;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one node's data directory close to an archive's newest restore point, and completes it at
 * the promotion. It stays one point behind, so it never has an entry that the promotion must
 * rewrite. It is confined to its event loop.
 */
public final class StandbyNode {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(500);

  /** A listing costs far more than the read of the next manifest, and only finds a new chain. */
  private static final long LISTING_INTERVAL_NANOS = SECONDS.toNanos(10);

  private final AsyncArchive archive;
  private final NodeRestorer.Target target;
  private final String standbyName;
  private final Listener listener;
  private final MetadataReader metadata;
  private @Nullable NodeRestorer restorer;
  private @Nullable Manifest newestPoint;
  private @Nullable RestoredCluster promotedCluster;
  private int answeredProbeNumber;
  private long nextListingNanos = Long.MIN_VALUE;

  /** Is called on the event loop. */
  public interface Listener {
    void onApplied(Manifest point);

    /** Reports a failure after which the standby tries again. */
    void onFailure(String detail);
  }

  public StandbyNode(
      AsyncArchive archive, NodeRestorer.Target target, String standbyName, Listener listener) {
    this.archive = archive;
    this.target = target;
    this.standbyName = standbyName;
    this.listener = listener;
    metadata = new MetadataReader(archive);
  }

  /** Completes once this standby is promoted, and a node can start on the directory. */
  public CompletableFuture<RestoredCluster> followArchive() {
    long randomBits = target.loop().getRandom().nextLong();
    return archive
        .submitCall(blocking -> registerNode(blocking, randomBits))
        .thenCompose(
            registration -> {
              archive.requireBackup(registration.marker().backupId());
              return NodeRestorer.openDirectory(
                  archive, target, registration.origin(), registration.marker());
            })
        .thenCompose(
            opened -> {
              restorer = opened;
              return Steps.repeatWhile(
                  () -> promotedCluster == null,
                  () -> pollArchive().exceptionallyCompose(this::delayRetry));
            })
        .thenApply(unused -> requireNonNull(promotedCluster));
  }

  /**
   * A directory that is filled after the promotion could replace one that has served since. Its
   * cluster would then have lost that work without declaring it.
   */
  private Registration registerNode(Archive blocking, long randomBits) throws IOException {
    StandbyRegistry registry = new StandbyRegistry(blocking, standbyName);
    Origin origin = new Catalog(blocking).findNewestPoint().origin();
    String purpose = "the standby " + standbyName;
    RestoreInProgress marker =
        NodeRestorer.createMarker(
            target.nodeId(), purpose, origin, blocking.readOrCreateId(randomBits));
    RestoreInProgress stored = RestoreInProgress.FILE.readOptionalRecord(target.disk());
    if (stored == null && blocking.findPromotion().isPresent()) {
      throw new ArchiveException(
          "A standby of this backup is already promoted. Start this node with `verdict server`, or use `verdict backup restore` for a new cluster");
    } else if (stored == null || stored.equals(marker)) {
      registry.registerNode(target.nodeId());
    } else if (stored.equals(NodeRestorer.createMarker(target.nodeId(), purpose, origin, 0))
        && registry.listNodes().contains(target.nodeId())) {
      // Release 0.4 stored no id, but registered the node in the backup that it began to follow.
      RestoreInProgress.FILE.writeRecord(target.disk(), marker);
    }
    return new Registration(origin, marker);
  }

  private record Registration(Origin origin, RestoreInProgress marker) {}

  private CompletableFuture<Void> pollArchive() {
    return archive
        .submitCall(Archive::findPromotion)
        .thenCompose(
            promotion ->
                promotion.isPresent()
                    ? completePromotion(promotion.get())
                    : followAndAnswerProbe().exceptionallyCompose(this::awaitIntactChain));
  }

  /** A standby that has been current waits for the archiver, which replaces a damaged chain. */
  private CompletableFuture<Void> awaitIntactChain(Throwable failure) {
    if (newestPoint == null || !(Steps.getCause(failure) instanceof ArchiveException damage)) {
      return CompletableFuture.failedFuture(failure);
    }

    nextListingNanos = Long.MIN_VALUE;
    return archive
        .submitCall(
            blocking -> {
              blocking.checkBackupId();
              return String.valueOf(damage.getMessage());
            })
        .thenAccept(listener::onFailure)
        .thenCompose(unused -> Steps.completeAfter(target.loop(), POLL_NANOS));
  }

  private CompletableFuture<Void> followAndAnswerProbe() {
    int knownNumber = answeredProbeNumber;
    return archive
        .submitCall(
            blocking -> new StandbyRegistry(blocking, standbyName).findLastProbe(knownNumber))
        .thenCompose(
            probeNumber ->
                probeNumber == knownNumber
                    ? followPoints(/* isProbed= */ false)
                    : followPoints(/* isProbed= */ true)
                        .thenCompose(unused -> answerProbe(probeNumber)));
  }

  /**
   * A node can be ahead of a store that has lost its last objects, until the archiver refills it.
   */
  private CompletableFuture<Void> answerProbe(int probeNumber) {
    return archive
        .submitCall(blocking -> new Promoter(blocking).selectPoint())
        .thenApply(requireNonNull(restorer)::isBeyond)
        .thenCompose(
            isBeyond ->
                archive.submitCall(
                    blocking -> {
                      if (isBeyond) {
                        throw new IOException(
                            "It has lost restore points that this node has applied");
                      }
                      new StandbyRegistry(blocking, standbyName)
                          .answerProbe(probeNumber, target.nodeId());
                      return probeNumber;
                    }))
        .thenAccept(number -> answeredProbeNumber = number);
  }

  private CompletableFuture<Void> followPoints(boolean isProbed) {
    boolean isListingDue = isProbed || target.loop().getMonotonicNanos() >= nextListingNanos;
    Manifest known = isListingDue ? null : newestPoint;
    if (isListingDue) {
      nextListingNanos = target.loop().getMonotonicNanos() + LISTING_INTERVAL_NANOS;
    }

    return archive
        .submitCall(
            blocking ->
                known == null
                    ? new Catalog(blocking).findNewestPoint()
                    : new Catalog(blocking).findLastPoint(known))
        .thenCompose(
            point ->
                newestPoint != null && point.id().equals(newestPoint.id())
                    ? Steps.completeAfter(target.loop(), isProbed ? 0 : POLL_NANOS)
                    : archive
                        .submitCall(blocking -> new Catalog(blocking).findPreviousPoint(point))
                        .thenCompose(
                            previous ->
                                previous
                                    .filter(earlier -> !metadata.isBeyond(earlier))
                                    .map(this::applyPoint)
                                    .orElseGet(Steps::completeNow))
                        .thenRun(() -> newestPoint = point));
  }

  private CompletableFuture<Void> applyPoint(Manifest point) {
    return metadata
        .readCluster(point, /* isLossless= */ false)
        .thenCompose(requireNonNull(restorer)::followCluster)
        .thenRun(() -> listener.onApplied(point));
  }

  private CompletableFuture<Void> completePromotion(Promotion promotion) {
    if (!promotion.standbyName().equals(standbyName)) {
      return CompletableFuture.failedFuture(
          new ArchiveException(
              "The standby %s was promoted, and not %s"
                  .formatted(promotion.standbyName(), standbyName)));
    }

    return archive
        .submitCall(blocking -> blocking.readManifest(promotion.point()))
        .thenCompose(
            point ->
                (metadata.isBeyond(point) ? new MetadataReader(archive) : metadata)
                    .readCluster(point, promotion.isLossless()))
        .thenCompose(
            cluster ->
                beginCompletion(cluster)
                    .thenCompose(requireNonNull(restorer)::completeDirectory)
                    .thenRun(() -> promotedCluster = cluster));
  }

  /**
   * Only a majority has answered the probe, so this node can be ahead of the promotion. The
   * completion passes that point too, so the stored generation tells a later run that it has begun.
   */
  private CompletableFuture<RestoredCluster> beginCompletion(RestoredCluster cluster) {
    boolean isBeyond = requireNonNull(restorer).isBeyond(cluster.point());
    return archive.submitCall(
        unused -> {
          if (isBeyond && !cluster.hasGeneration(target.disk())) {
            throw new ArchiveException(
                "The standby was promoted at the restore point %s, but node %d has applied later entries, which the store has lost. Start this node with an empty data directory"
                    .formatted(cluster.point().id(), target.nodeId()));
          }
          cluster.writeGeneration(target.disk());
          return cluster;
        });
  }

  private CompletableFuture<Void> delayRetry(Throwable failure) {
    Throwable cause = Steps.getCause(failure);
    if (!(cause instanceof IOException)
        || cause instanceof ArchiveException
        || cause instanceof Disk.DiskFullException) {
      return CompletableFuture.failedFuture(cause);
    }

    listener.onFailure("The store has failed: " + cause);
    return Steps.completeAfter(target.loop(), POLL_NANOS);
  }
}
