package io.verdict.server.backup.copy;

import io.verdict.server.backup.archive.ArchiveException;
import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.Catalog;
import io.verdict.server.backup.archive.Promoter;
import io.verdict.server.backup.archive.Promotion;
import io.verdict.server.backup.restore.MetadataReader;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/**
 * Promotes a standby, and fences the primary cluster. Repeating it after a failure continues it. It
 * is confined to its event loop.
 */
public record Failover(AsyncArchive archive, String standbyName, Duration stallTimeout) {
  /** Fences the primary first, so that the last restore point has all that it has answered. */
  public CompletableFuture<Promotion> promoteAsPlanned(Archiver archiver) {
    return archive
        .submitCall(blocking -> new Promoter(blocking).isClosed())
        .thenCompose(
            isClosed ->
                isClosed
                    ? archive
                        .submitCall(blocking -> new Catalog(blocking).findPoint(Instant.MAX))
                        .thenCompose(point -> archiver.fenceCluster(point.origin(), stallTimeout))
                    // A first restore point shows that the cluster and the store work, before
                    // anything is irreversible.
                    : checkStandby()
                        .thenCompose(unused -> archiver.createPoint(stallTimeout))
                        .thenCompose(point -> archiver.fenceCluster(point.origin(), stallTimeout))
                        .thenCompose(unused -> archiver.createFinalPoint(stallTimeout))
                        .thenRun(() -> {}))
        .thenCompose(unused -> storePromotion());
  }

  /** The primary's archiver fences it when it next reaches the store. */
  public CompletableFuture<Promotion> promoteWithoutPrimary() {
    return checkStandby().thenCompose(unused -> storePromotion());
  }

  private CompletableFuture<Promotion> storePromotion() {
    return archive.submitCall(
        blocking -> {
          Promotion promotion = new Promoter(blocking).promoteStandby(standbyName);
          if (!promotion.standbyName().equals(standbyName)) {
            throw new ArchiveException(
                "The standby %s is already promoted".formatted(promotion.standbyName()));
          }
          return promotion;
        });
  }

  /** Refuses a standby in which some group would have no majority, as one with a mistyped name. */
  private CompletableFuture<Void> checkStandby() {
    return archive
        .submitCall(blocking -> new Catalog(blocking).findPoint(Instant.MAX))
        .thenCompose(
            point -> new MetadataReader(archive).readCluster(point, /* isLossless= */ false))
        .thenCompose(
            cluster ->
                archive
                    .submitCall(blocking -> blocking.listStandbyNodes(standbyName))
                    .thenAccept(
                        nodeIds -> {
                          if (!cluster.hasEveryMajority(nodeIds)) {
                            throw new IllegalArgumentException(
                                "The standby %s has the nodes %s, which are no majority of every group of the controllers %s and the brokers %s. Run `verdict backup follow` for each"
                                    .formatted(
                                        standbyName,
                                        nodeIds,
                                        cluster.point().controllerIds(),
                                        cluster.listBrokerIds()));
                          }
                        }));
  }
}
