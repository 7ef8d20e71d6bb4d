package io.verdict.cli;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.util.concurrent.RateLimiter;
import io.verdict.client.ClusterLoss;
import io.verdict.client.internal.ClientConfig;
import io.verdict.protocol.net.Versions;
import io.verdict.runtime.FileDisk;
import io.verdict.server.backup.archive.Archive;
import io.verdict.server.backup.archive.ArchiveException;
import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.Catalog;
import io.verdict.server.backup.archive.ChainReader;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.ObjectStore;
import io.verdict.server.backup.archive.Promotion;
import io.verdict.server.backup.call.BackupException;
import io.verdict.server.backup.call.Steps;
import io.verdict.server.backup.copy.Archiver;
import io.verdict.server.backup.copy.Failover;
import io.verdict.server.backup.restore.MetadataReader;
import io.verdict.server.backup.restore.NodeRestorer;
import io.verdict.server.backup.restore.RestoredCluster;
import io.verdict.server.backup.restore.StandbyNode;
import io.verdict.server.coordinator.store.RocksDbLibrary;
import io.verdict.server.coordinator.store.RocksDbStoreFactory;
import io.verdict.server.identity.DataDirectory;
import io.verdict.server.wal.StorageConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The subcommands of {@code verdict backup} for a backup in {@code store}. */
record OnlineBackup(ObjectStore store, OutputOptions output) {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration FENCE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

  /** Opens a backup for a command that does not itself repeat every failed call of the store. */
  static OnlineBackup openWithRetries(ArchiveOptions archive, OutputOptions output)
      throws IOException {
    OnlineBackup backup = new OnlineBackup(archive.openStore(), output);
    ProgressPrinter printer = backup.new ProgressPrinter(/* printsPoints= */ false);
    return new OnlineBackup(
        new RetryingStore(backup.store, STALL_TIMEOUT, printer::onFailure), output);
  }

  /** {@code storedBytes} is the size of the point's chain up to it. */
  record PointReport(String point, String time, long storedBytes) {
    PointReport(Manifest point) {
      this(point.id().toString(), Catalog.getTime(point).toString(), point.totals().sizeBytes());
    }

    String formatText() {
      return "%s from %s (%s)".formatted(point, time, formatBytes(storedBytes));
    }
  }

  record ChainReport(long pointCount, PointReport first, PointReport last) {}

  record VerificationReport(
      @JsonUnwrapped PointReport point,
      String clusterId,
      List<Integer> controllerIds,
      List<Integer> brokerIds) {}

  record RestoreReport(
      int nodeId,
      String directory,
      @JsonUnwrapped PointReport point,
      List<Integer> controllerIds,
      List<Integer> brokerIds,
      List<String> consequences) {}

  /** {@code primaryFenced} is null for a node of the standby, which does not know it. */
  record PromotionReport(
      String standby,
      @JsonUnwrapped PointReport point,
      boolean lossless,
      boolean keepsKafkaTransactions,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean primaryFenced) {
    PromotionReport(String standby, RestoredCluster cluster, @Nullable Boolean primaryFenced) {
      this(
          standby,
          new PointReport(cluster.point()),
          cluster.isLossless(),
          cluster.isLossless() && cluster.metadata().getClusterVersion() >= Versions.V5,
          primaryFenced);
    }

    String formatText() {
      String losslessText =
          keepsKafkaTransactions
              ? "Nothing is lost."
              : "Nothing is lost except the open transactions of Kafka producers, such as those of a Flink checkpoint, which cluster version 4 aborts.";
      String fence =
          primaryFenced == null
              ? ""
              : primaryFenced
                  ? " The primary is fenced."
                  : " The primary is not fenced yet, so keep it stopped.";
      return "The standby %s is promoted at the restore point %s from %s.%s %s"
          .formatted(
              standby,
              point.point(),
              point.time(),
              fence,
              lossless ? losslessText : ClusterLoss.ACKNOWLEDGEMENT_NOTICE);
    }
  }

  void createPoint(ClientConfig config, double backlogBytesPerSecond) throws IOException {
    PointReport report =
        new PointReport(
            runArchiverTask(
                config,
                backlogBytesPerSecond,
                new ProgressPrinter(/* printsPoints= */ false),
                archiver -> archiver.createPoint(STALL_TIMEOUT)));
    output.printReport(
        report, () -> "Created the restore point %s.".formatted(report.formatText()));
  }

  void runArchiver(
      ClientConfig config,
      Duration interval,
      @Nullable Duration retention,
      double backlogBytesPerSecond)
      throws IOException {
    runArchiverTask(
        config,
        backlogBytesPerSecond,
        new ProgressPrinter(/* printsPoints= */ true),
        archiver -> archiver.runContinuously(interval, retention));
  }

  private <T> T runArchiverTask(
      ClientConfig config,
      double backlogBytesPerSecond,
      ProgressPrinter progress,
      Function<Archiver, CompletableFuture<T>> task)
      throws IOException {
    try (BackupRuntime runtime = new BackupRuntime()) {
      AsyncArchive archive = runtime.openArchive(store);
      return runtime.runTask(
          () ->
              task.apply(
                  new Archiver(
                      runtime.loop,
                      runtime.connectToCluster(config),
                      archive,
                      backlogBytesPerSecond,
                      progress)));
    }
  }

  void listChains() throws IOException {
    List<ArchiveException> damages = new ArrayList<>();
    List<Catalog.ChainPoints> chains =
        new Catalog(new Archive(store)).listChains((chain, damage) -> damages.add(damage));
    if (chains.isEmpty() && damages.isEmpty()) {
      throw new ArchiveException("The backup has no restore point");
    }

    for (Catalog.ChainPoints chain : chains) {
      ChainReport report =
          new ChainReport(
              chain.last().totals().pointCount(),
              new PointReport(chain.first()),
              new PointReport(chain.last()));
      output.printReport(
          report,
          () ->
              "Chain %d has %d restore points.\n  First: %s\n  Last:  %s"
                  .formatted(
                      chain.last().id().chain(),
                      report.pointCount(),
                      report.first().formatText(),
                      report.last().formatText()));
    }
    if (!damages.isEmpty()) {
      throw damages.get(0);
    }
  }

  void showPoint(Manifest point) {
    PointReport report = new PointReport(point);
    output.printReport(report, report::formatText);
  }

  void verifyPoint(Manifest point) throws IOException {
    try (BackupRuntime runtime = new BackupRuntime()) {
      AsyncArchive archive = runtime.openArchive(store);
      LongConsumer progress = createReadProgress(point);
      ChainReader reader = ChainReader.readAllGroups(archive, point);
      runtime.runTask(
          () ->
              reader.readPieces(
                  piece -> {
                    progress.accept(reader.getReadBytes());
                    return Steps.completeNow();
                  }));
      RestoredCluster cluster =
          runtime.runTask(
              () -> new MetadataReader(archive).readCluster(point, /* isLossless= */ false));
      var report =
          new VerificationReport(
              new PointReport(point),
              point.origin().clusterId().toString(),
              point.controllerIds(),
              cluster.listBrokerIds());
      output.printReport(
          report,
          () ->
              "The restore point %s is intact. It has the controllers %s and the brokers %s."
                  .formatted(
                      report.point().formatText(), report.controllerIds(), report.brokerIds()));
    }
  }

  void restoreNode(Manifest point, int nodeId, Path dataDirectory) throws IOException {
    RestoredCluster cluster;
    try (FileDisk disk = FileDisk.open(dataDirectory)) {
      try {
        cluster =
            writeDirectory(
                nodeId,
                disk,
                createReadProgress(point),
                (archive, target) -> NodeRestorer.restoreNode(archive, point, target));
      } catch (ArchiveException damage) {
        NodeRestorer.discardRestore(disk, point, nodeId);
        throw damage;
      }
    }

    var report =
        new RestoreReport(
            nodeId,
            dataDirectory.toString(),
            new PointReport(point),
            point.controllerIds(),
            cluster.listBrokerIds(),
            List.of(ClusterLoss.ACKNOWLEDGEMENT_NOTICE));
    output.printReport(
        report,
        () ->
            "Restored node %d as of %s. Restore all of the controllers %s and the brokers %s with --point %s before you start any.\n%s"
                .formatted(
                    nodeId,
                    report.point().time(),
                    report.controllerIds(),
                    report.brokerIds(),
                    point.id(),
                    ClusterLoss.ACKNOWLEDGEMENT_NOTICE));
  }

  void followArchive(String standbyName, int nodeId, Path dataDirectory) throws IOException {
    RestoredCluster cluster;
    try (FileDisk disk = FileDisk.open(dataDirectory)) {
      LongConsumer firstProgress =
          createReadProgress(new Catalog(new Archive(store)).findNewestPoint());
      ProgressPrinter printer = new ProgressPrinter(/* printsPoints= */ true);
      LongConsumer progress =
          readBytes -> {
            if (!printer.hasAppliedPoint) {
              firstProgress.accept(readBytes);
            }
          };
      cluster =
          writeDirectory(
              nodeId,
              disk,
              progress,
              (archive, target) ->
                  new StandbyNode(archive, target, standbyName, printer).followArchive());
    }

    var report = new PromotionReport(standbyName, cluster, /* primaryFenced= */ null);
    output.printReport(report, () -> report.formatText() + " Start node %d.".formatted(nodeId));
  }

  /**
   * Without {@code isPrimaryStopped}, it needs {@code config}. Otherwise it uses one to fence the
   * primary afterwards.
   */
  void promoteStandby(String standbyName, boolean isPrimaryStopped, @Nullable ClientConfig config)
      throws IOException {
    try (BackupRuntime runtime = new BackupRuntime()) {
      AsyncArchive archive = runtime.openArchive(store);
      ProgressPrinter printer = new ProgressPrinter(/* printsPoints= */ false);
      Failover failover =
          new Failover(runtime.loop, archive, standbyName, STALL_TIMEOUT, printer::onFailure);
      Supplier<Archiver> createArchiver =
          () ->
              new Archiver(
                  runtime.loop,
                  runtime.connectToCluster(requireNonNull(config)),
                  archive,
                  /* backlogBytesPerSecond= */ Double.POSITIVE_INFINITY,
                  printer);
      Promotion promotion =
          runtime.runTask(
              () ->
                  isPrimaryStopped
                      ? failover.promoteWithoutPrimary()
                      : failover.promoteAsPlanned(createArchiver.get()));
      Manifest point = new Archive(store).readManifest(promotion.point());
      boolean isFenced = !isPrimaryStopped || point.isFinal();
      if (!isFenced && config != null) {
        try {
          runtime.runTask(() -> createArchiver.get().fenceCluster(point.origin(), FENCE_TIMEOUT));
          isFenced = true;
        } catch (BackupException failure) {
          printProgress("Cannot fence the primary: " + failure.getMessage());
        }
      }

      RestoredCluster cluster =
          runtime.runTask(
              () -> new MetadataReader(archive).readCluster(point, promotion.isLossless()));
      var report = new PromotionReport(standbyName, cluster, isFenced);
      output.printReport(report, report::formatText);
    }
  }

  private RestoredCluster writeDirectory(
      int nodeId,
      FileDisk disk,
      LongConsumer progress,
      BiFunction<AsyncArchive, NodeRestorer.Target, CompletableFuture<RestoredCluster>> task)
      throws IOException {
    RocksDbLibrary.loadLibrary(disk.getRoot());
    try (RocksDbStoreFactory keyStores =
            new RocksDbStoreFactory(
                disk.getRoot().resolve(DataDirectory.STATE_DIRECTORY),
                RocksDbStoreFactory.DEFAULT_MEMORY_BYTES);
        BackupRuntime runtime = new BackupRuntime()) {
      var target =
          new NodeRestorer.Target(
              nodeId,
              disk,
              keyStores,
              StorageConfig.DEFAULT,
              runtime.loop,
              runtime.workers,
              progress);
      return runtime.runTask(() -> task.apply(runtime.openArchive(store), target));
    }
  }

  private LongConsumer createReadProgress(Manifest point) {
    RateLimiter reports = RateLimiter.create(1.0 / REPORT_INTERVAL.toSeconds());
    reports.acquire();
    return readBytes -> {
      if (reports.tryAcquire()) {
        printProgress(
            "Read %s of at most %s."
                .formatted(formatBytes(readBytes), formatBytes(point.totals().sizeBytes())));
      }
    };
  }

  private void printProgress(String text) {
    PrintWriter error = output.command.commandLine().getErr();
    error.println(text);
    error.flush();
  }

  private static String formatBytes(long sizeBytes) {
    return String.format(Locale.ROOT, "%,.1f MB", sizeBytes / 1e6);
  }

  /** Prints at most one line of each kind in each {@link #REPORT_INTERVAL}. */
  private final class ProgressPrinter implements Archiver.Listener, StandbyNode.Listener {
    private boolean hasAppliedPoint;
    private final boolean printsPoints;
    private final RateLimiter points = RateLimiter.create(1.0 / REPORT_INTERVAL.toSeconds());
    private final RateLimiter copies = RateLimiter.create(points.getRate());
    private final RateLimiter failures = RateLimiter.create(points.getRate());

    ProgressPrinter(boolean printsPoints) {
      this.printsPoints = printsPoints;
    }

    @Override
    public void onProgress(Archiver.Progress progress) {
      Manifest manifest = progress.manifest();
      if (manifest.isRestorable() && printsPoints && points.tryAcquire()) {
        PointReport report = new PointReport(manifest);
        output.printReport(
            report, () -> "The newest restore point is %s.".formatted(report.formatText()));
      } else if (!manifest.isRestorable() && copies.tryAcquire()) {
        printProgress(
            "Chain %d has %s. It lacks %d log entries, and the keys of %d shards."
                .formatted(
                    manifest.id().chain(),
                    formatBytes(manifest.totals().sizeBytes()),
                    progress.missingEntryCount(),
                    manifest.groups().stream().filter(copy -> copy.scan() != null).count()));
      }
    }

    @Override
    public void onApplied(Manifest point) {
      hasAppliedPoint = true;
      if (points.tryAcquire()) {
        PointReport report = new PointReport(point);
        output.printReport(
            report, () -> "Applied the restore point %s.".formatted(report.formatText()));
      }
    }

    @Override
    public void onFailure(String detail) {
      if (failures.tryAcquire()) {
        printProgress("Retrying: " + detail);
      }
    }
  }
}
