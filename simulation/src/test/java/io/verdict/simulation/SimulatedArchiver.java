package io.verdict.simulation;

import io.verdict.protocol.net.EventLoop;
import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.ObjectStore;
import io.verdict.server.backup.archive.Origin;
import io.verdict.server.backup.archive.Promotion;
import io.verdict.server.backup.call.Steps;
import io.verdict.server.backup.copy.Archiver;
import io.verdict.server.backup.copy.Failover;
import io.verdict.server.backup.copy.SourceCluster;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The process of {@code verdict backup run} or {@code create}. */
final class SimulatedArchiver implements Archiver.Listener {
  final List<Point> points = new ArrayList<>();
  final List<Manifest> manifests = new ArrayList<>();
  final List<String> failures = new ArrayList<>();
  double backlogBytesPerSecond = Archiver.DEFAULT_BACKLOG_MB_PER_SECOND * 1e6;
  private final RunContext context;
  private final SimulatedCluster cluster;
  private final ObjectStore store;
  private final String host;
  private SimulatedProcess process;
  private long lastRoundNanos;

  /** A restore point whose cut was requested after {@code earliestNanos}. */
  record Point(Manifest manifest, long earliestNanos) {}

  SimulatedArchiver(RunContext context, SimulatedCluster cluster, ObjectStore store, String host) {
    this.context = context;
    this.cluster = cluster;
    this.store = store;
    this.host = host;
  }

  /** Replaces the running process. */
  CompletableFuture<Void> startRun(Duration interval, @Nullable Duration retention) {
    return startProcess(archiver -> archiver.runContinuously(interval, retention));
  }

  CompletableFuture<Manifest> startCreation() {
    return startProcess(archiver -> archiver.createPoint(Duration.ofSeconds(20)));
  }

  CompletableFuture<Promotion> startPromotion(String standbyName, boolean isPlanned) {
    return startProcess(
        archiver -> {
          Failover failover =
              new Failover(
                  process.getLoops().get(0),
                  RestoredBackup.createArchive(process, store),
                  standbyName,
                  Duration.ofSeconds(20),
                  this::onFailure);
          return isPlanned ? failover.promoteAsPlanned(archiver) : failover.promoteWithoutPrimary();
        });
  }

  CompletableFuture<Void> startFence(Origin origin) {
    return startProcess(archiver -> archiver.fenceCluster(origin, Duration.ofSeconds(20)));
  }

  CompletableFuture<Void> startForgetting() {
    return startProcess(unused -> connectToCluster(process.getLoops().get(0)).forgetPoint());
  }

  private SourceCluster connectToCluster(EventLoop loop) {
    return new SourceCluster(
        loop, cluster.nodes.stream().map(node -> node.config.listener()).toList());
  }

  Manifest createPoint() {
    CompletableFuture<Manifest> point = startCreation();
    context.waitUntil("the backup ends", Duration.ofSeconds(60), point::isDone);
    killProcess();
    return point.join();
  }

  SimulatedProcess getProcess() {
    return process;
  }

  void killProcess() {
    if (process != null) {
      process.kill();
    }
  }

  private <T> CompletableFuture<T> startProcess(Function<Archiver, CompletableFuture<T>> action) {
    killProcess();
    SimulatedProcess started = context.simulator.startProcess(host, 1);
    process = started;
    lastRoundNanos = context.getNowNanos();
    EventLoop loop = started.getLoops().get(0);
    return Steps.completeNow()
        .thenComposeAsync(
            unused ->
                action.apply(
                    new Archiver(
                        loop,
                        connectToCluster(loop),
                        new AsyncArchive(loop, started, store),
                        backlogBytesPerSecond,
                        this)),
            loop);
  }

  @Override
  public void onProgress(Archiver.Progress progress) {
    context.writeTrace("%s has written %s", host, progress.manifest().id());
    manifests.add(progress.manifest());
    if (progress.manifest().isRestorable()) {
      points.add(new Point(progress.manifest(), lastRoundNanos));
    }
    lastRoundNanos = context.getNowNanos();
  }

  @Override
  public void onFailure(String detail) {
    context.writeTrace("%s retries: %s", host, detail);
    failures.add(detail);
  }
}
