package io.verdict.server.backup.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BackupMessage.Cut;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.Origin;
import io.verdict.server.backup.archive.PointId;
import io.verdict.server.backup.call.BackupException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Extends one chain, by one round of copying at a time. It keeps no state that the archive lacks,
 * so it can continue after any failure.
 */
final class ChainWriter {
  final int chain;
  private final EventLoop loop;
  private final SourceCluster source;
  private final AsyncArchive archive;
  private final BacklogLimiter limiter;
  private final boolean acceptsOtherPoints;
  private final Consumer<Origin> originCheck;

  /** Null unless the last round has written it. */
  private @Nullable Manifest lastManifest;

  /**
   * The first number that a round since the last success found unused. A higher one has a later
   * cut.
   */
  private long firstAttemptedNumber = Long.MAX_VALUE;

  /** With {@code acceptsOtherPoints}, a round may report a later point of a faster archiver. */
  ChainWriter(
      EventLoop loop,
      SourceCluster source,
      AsyncArchive archive,
      int chain,
      double backlogBytesPerSecond,
      boolean acceptsOtherPoints,
      Consumer<Origin> originCheck) {
    this.loop = loop;
    this.source = source;
    this.archive = archive;
    this.chain = chain;
    this.acceptsOtherPoints = acceptsOtherPoints;
    limiter = new BacklogLimiter(loop, backlogBytesPerSecond);
    this.originCheck = originCheck;
  }

  CompletableFuture<Archiver.Progress> runRound() {
    Manifest known = lastManifest;
    lastManifest = null;
    CompletableFuture<Optional<Manifest>> previous =
        known != null
            ? completedFuture(Optional.of(known))
            : archive.submitCall(blocking -> Optional.ofNullable(blocking.findLastManifest(chain)));
    return previous.thenCompose(manifest -> extendChain(manifest.orElse(null)));
  }

  private CompletableFuture<Archiver.Progress> extendChain(@Nullable Manifest previous) {
    if (previous != null && previous.isClosed()) {
      return fencePrimary(previous.origin());
    } else if (previous != null
        && previous.isRestorable()
        && previous.id().number() > firstAttemptedNumber) {
      firstAttemptedNumber = Long.MAX_VALUE;
      return completedFuture(new Archiver.Progress(previous, 0));
    }
    return source.takeCut().thenCompose(cut -> copyCut(previous, cut));
  }

  /** A promotion that could not reach the primary leaves that to its archiver. */
  private CompletableFuture<Archiver.Progress> fencePrimary(Origin origin) {
    return source
        .fenceCluster(origin)
        .thenCompose(
            fenced ->
                CompletableFuture.failedFuture(
                    new BackupException(
                        ErrorCode.INVALID_REQUEST,
                        "A standby of this backup was promoted, so this cluster is now fenced. Stop its nodes")));
  }

  private CompletableFuture<Archiver.Progress> copyCut(@Nullable Manifest previous, Cut cut) {
    originCheck.accept(source.getOrigin(cut));
    if (previous != null) {
      originCheck.accept(previous.origin());
    }

    PointId id = new PointId(chain, previous == null ? 1 : previous.id().number() + 1);
    if (acceptsOtherPoints) {
      firstAttemptedNumber = Math.min(firstAttemptedNumber, id.number());
    }
    CopyRound round =
        new CopyRound(
            loop,
            source,
            archive,
            limiter,
            cut,
            id,
            previous == null ? List.of() : previous.groups());
    return round
        .copyGroups()
        .thenCompose(
            unused -> {
              if (round.hasDiverged()) {
                throw new BackupException(
                    ErrorCode.INVALID_REQUEST,
                    "The cluster lacks entries that this backup holds, so it was rolled back. Keep this backup, and use another URL");
              }

              Manifest manifest =
                  round.createManifest(previous == null ? Manifest.Totals.NONE : previous.totals());
              BackupException readFailure = round.getReadFailure();
              if (readFailure != null && manifest.objects().isEmpty()) {
                throw readFailure;
              }
              return writeManifest(manifest)
                  .thenApply(
                      written -> new Archiver.Progress(manifest, round.countMissingEntries()));
            });
  }

  private CompletableFuture<Void> writeManifest(Manifest manifest) {
    return archive
        .submitCall(blocking -> blocking.writeManifest(manifest))
        .thenAccept(
            isOwn -> {
              if (!isOwn) {
                throw new BackupException(
                    ErrorCode.CONFLICT,
                    "Another archiver has written the manifest " + manifest.id());
              }
              lastManifest = manifest;
              firstAttemptedNumber = Long.MAX_VALUE;
            });
  }
}
