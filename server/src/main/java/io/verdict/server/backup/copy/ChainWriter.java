package io.verdict.server.backup.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.backup.archive.Archive;
import io.verdict.server.backup.archive.ArchiveException;
import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.Origin;
import io.verdict.server.backup.archive.PointId;
import io.verdict.server.backup.call.BackupException;
import io.verdict.server.backup.call.Steps;
import io.verdict.server.backup.copy.SourceCluster.TakenCut;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Extends one chain, by one round of copying at a time. It keeps no state that the archive lacks,
 * so it can continue after any failure. It extends or reports a manifest only after it has found
 * that the store has its objects and its predecessor.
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

  /** The connection that brought the cut of {@link #lastManifest}. No rollback leaves it open. */
  private @Nullable Connection lastConnection;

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

  /** The chain lacks an object, and is marked as damaged. */
  static final class DamagedChainException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedChainException(PointId id) {
      super(
          "The manifest %s lacks an object or its predecessor, so a new chain begins"
              .formatted(id));
    }
  }

  CompletableFuture<Archiver.Progress> runRound() {
    Manifest known = lastManifest;
    Connection knownConnection = lastConnection;
    lastManifest = null;
    lastConnection = null;
    return known != null
        ? extendChain(known, knownConnection)
        : archive
            .submitCall(blocking -> Optional.ofNullable(blocking.findLastManifest(chain)))
            .thenCompose(manifest -> resumeChain(manifest.orElse(null)));
  }

  private CompletableFuture<Archiver.Progress> resumeChain(@Nullable Manifest previous) {
    if (previous == null) {
      return extendChain(null, null);
    } else if (previous.isClosed()) {
      return fencePrimary(previous.origin());
    }

    return checkStore(
            previous,
            blocking -> {
              long number = previous.id().number();
              return number == 1
                  || blocking.findManifest(previous.id().withNumber(number - 1)) != null;
            })
        .thenCompose(
            unused -> {
              if (previous.isRestorable() && previous.id().number() > firstAttemptedNumber) {
                firstAttemptedNumber = Long.MAX_VALUE;
                return completedFuture(new Archiver.Progress(previous, 0, null));
              }
              return extendChain(previous, null);
            });
  }

  /** Unless the cut comes from {@code knownConnection}, the cluster may have been rolled back. */
  private CompletableFuture<Archiver.Progress> extendChain(
      @Nullable Manifest previous, @Nullable Connection knownConnection) {
    // A standby may have applied the earlier chain, whose history a full copy must continue too.
    boolean needsEarlierChain = previous == null || previous.totals().pointCount() == 0;
    return archive
        .submitCall(
            blocking ->
                needsEarlierChain ? findEarlierManifest(blocking) : Optional.<Manifest>empty())
        .thenCompose(
            earlier ->
                source
                    .takeCut()
                    .thenCompose(
                        taken -> {
                          List<Manifest> known =
                              Stream.concat(earlier.stream(), Stream.ofNullable(previous)).toList();
                          known.forEach(manifest -> originCheck.accept(manifest.origin()));
                          originCheck.accept(source.getOrigin(taken.cut()));
                          return Steps.runForEach(
                                  taken.connection().equals(knownConnection) ? List.of() : known,
                                  1,
                                  new HistoryCheck(source, taken.cut())::checkManifest)
                              .thenCompose(unused -> copyCut(previous, taken));
                        }));
  }

  /** Returns the last manifest of the last earlier chain that has an intact one. */
  private Optional<Manifest> findEarlierManifest(Archive blocking) throws IOException {
    for (int other : Lists.reverse(blocking.listChains())) {
      try {
        Manifest last = other < chain ? blocking.findLastManifest(other) : null;
        if (last != null) {
          return Optional.of(last);
        }
      } catch (ArchiveException damage) {
        // That may be why this chain has begun.
      }
    }
    return Optional.empty();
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

  private CompletableFuture<Archiver.Progress> copyCut(
      @Nullable Manifest previous, TakenCut taken) {
    PointId id = new PointId(chain, previous == null ? 1 : previous.id().number() + 1);
    if (acceptsOtherPoints) {
      firstAttemptedNumber = Math.min(firstAttemptedNumber, id.number());
    }
    CopyRound round = new CopyRound(loop, source, archive, limiter, taken.cut(), id, previous);
    return round
        .copyGroups()
        .thenCompose(
            unused -> {
              if (round.hasDiverged()) {
                throw HistoryCheck.createRollbackFailure();
              }

              Manifest manifest = round.createManifest();
              BackupException readFailure = round.getReadFailure();
              if (readFailure != null && manifest.objects().isEmpty()) {
                throw readFailure;
              }
              return source
                  .confirmCut(taken)
                  .thenCompose(confirmed -> archive.submitCall(Archive::isMarkedClosed))
                  .thenCompose(
                      isClosed ->
                          isClosed
                              ? fencePrimary(manifest.origin())
                              : writeManifest(previous, manifest)
                                  .thenApply(
                                      written -> {
                                        lastManifest = manifest;
                                        lastConnection = taken.connection();
                                        firstAttemptedNumber = Long.MAX_VALUE;
                                        return new Archiver.Progress(
                                            manifest,
                                            round.countMissingEntries(),
                                            round.hasReducedBacklog() ? null : readFailure);
                                      }));
            });
  }

  /** If the store has lost the end of the chain, the next round continues from what remains. */
  private CompletableFuture<Void> writeManifest(@Nullable Manifest previous, Manifest manifest) {
    boolean isCompressed = source.allowsCompressedManifests();
    AsyncArchive.Call<Boolean> hasPredecessor =
        blocking -> previous == null || blocking.hasManifest(previous);
    return archive
        .submitCall(
            blocking -> {
              if (!hasPredecessor.runCall(blocking)) {
                throw new IOException("It has lost the manifest before " + manifest.id());
              }
              return blocking.writeManifest(manifest, isCompressed);
            })
        .thenCompose(
            isOwn -> {
              if (!isOwn) {
                throw new BackupException(
                    ErrorCode.CONFLICT,
                    "Another archiver has written the manifest " + manifest.id());
              }
              return checkStore(manifest, hasPredecessor);
            });
  }

  /** It follows the write of {@code manifest}, since a store may fail over directly before that. */
  private CompletableFuture<Void> checkStore(
      Manifest manifest, AsyncArchive.Call<Boolean> hasPredecessor) {
    List<AsyncArchive.Call<Boolean>> checks = new ArrayList<>(List.of(hasPredecessor));
    manifest
        .objects()
        .forEach(object -> checks.add(blocking -> blocking.hasObject(manifest.id(), object)));
    return Steps.runForEach(
        checks,
        Integer.MAX_VALUE,
        check ->
            archive.submitCall(
                blocking -> {
                  if (check.runCall(blocking)) {
                    return true;
                  } else if (!blocking.hasManifest(manifest)) {
                    throw new IOException("It has lost the manifest " + manifest.id());
                  }
                  blocking.markDamaged(chain);
                  throw new DamagedChainException(manifest.id());
                }));
  }
}
