package io.verdict.cli.warmup;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.verdict.protocol.log.GroupIds;
import io.verdict.server.node.Node;
import io.verdict.server.node.NodeConfig.Role;
import io.verdict.server.node.NodeLoop;
import io.verdict.server.node.SecuritySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link ScratchLoad} beside an idle node, which serves meanwhile. Real traffic ends it,
 * because that needs the processors, and compiles the same code. That is not true of a controller
 * that only follows, whose leader's code would stay cold until it gets a shard at full load.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final int COMMIT_COUNT = 20_000;
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(20);

  /** Also covers the start of the scratch cluster and of its clients. */
  private static final Duration TOTAL_TIMEOUT = Duration.ofSeconds(35);

  /** A restarted node of a loaded cluster has traffic by then. */
  private static final Duration START_DELAY = Duration.ofSeconds(1);

  /** Lets a restarted controller of a loaded cluster catch up first. */
  private static final Duration CATCH_UP_DELAY = Duration.ofSeconds(3);

  /** A node that has logged this much since it began to serve is not idle. */
  private static final long MAX_WAL_BYTES = 64 << 10;

  /** With less of either, the node must not share it. */
  private static final long MIN_USABLE_BYTES = 4L << 30;

  private static final long MIN_HEAP_BYTES = 320 << 20;

  private final Node node;
  private final Set<Role> roles;
  private final SecuritySettings security;
  private final Path dataDirectory;
  private final Path scratchDirectory;
  private final CompletableFuture<Throwable> scratchFailure = new CompletableFuture<>();
  private long startWalPosition;

  public WarmUp(Node node, Set<Role> roles, SecuritySettings security, Path dataDirectory) {
    this.node = node;
    this.roles = roles;
    this.security = security;
    this.dataDirectory = dataDirectory;
    scratchDirectory = dataDirectory.resolve("warm-up");
  }

  /** Returns when the warm-up has ended and freed its resources. Its failure is only logged. */
  public void runWarmUp() throws InterruptedException {
    node.setWarmingUp(true);
    FutureTask<Integer> task = new FutureTask<>(this::runLoad);
    new Thread(task, ScratchLogFilter.THREAD_NAME_PREFIX).start();
    try {
      LOG.info("The warm-up made {} commits on scratch data", task.get());
    } catch (ExecutionException failure) {
      LOG.warn("The warm-up failed, so the first commits will be slower", failure.getCause());
    }
    node.setWarmingUp(false);
  }

  /** Returns the number of commits. */
  private int runLoad()
      throws ExecutionException, IOException, InterruptedException, TimeoutException {
    var unused = node.getServingLoops().join();
    startWalPosition = node.getStorage().getSyncedWalPosition();
    if (dataDirectory.toFile().getUsableSpace() < MIN_USABLE_BYTES
        || Runtime.getRuntime().maxMemory() < MIN_HEAP_BYTES) {
      return 0;
    }
    Thread.sleep(START_DELAY.toMillis());
    if (hasTraffic() && isFollowingController()) {
      Thread.sleep(CATCH_UP_DELAY.toMillis());
    }
    if (!shouldContinue()) {
      return 0;
    }
    long deadlineNanos = System.nanoTime() + TOTAL_TIMEOUT.toNanos();
    try (Closer resources = Closer.create()) {
      resources.register(this::deleteScratchDirectory);
      var cluster =
          new ScratchCluster(
              roles, security, scratchDirectory, resources, scratchFailure::complete);
      var load = new ScratchLoad(cluster.createClientProperties(), deadlineNanos, resources);
      var faults = new ScratchFaults(cluster);
      long endNanos = Math.min(deadlineNanos, System.nanoTime() + LOAD_TIMEOUT.toNanos());
      while ((load.getCommitCount() < COMMIT_COUNT || !faults.isComplete())
          && System.nanoTime() < endNanos
          && shouldContinue()) {
        if (!faults.isComplete()) {
          faults.runStep();
          load.startSlowTransaction();
        }
        load.runStep();
      }
      return load.getCommitCount();
    }
  }

  private boolean shouldContinue() throws IOException {
    if (scratchFailure.isDone()) {
      throw new IOException("A scratch node has failed", scratchFailure.join());
    }
    return !hasTraffic() || isFollowingController();
  }

  private boolean hasTraffic() {
    return node.getStorage().getSyncedWalPosition() - startWalPosition >= MAX_WAL_BYTES;
  }

  private boolean isFollowingController() {
    return !roles.contains(Role.BROKER)
        && node.getServingLoops().join().stream().noneMatch(WarmUp::leadsShard);
  }

  private static boolean leadsShard(NodeLoop loop) {
    return CompletableFuture.supplyAsync(
            () ->
                loop.raft().listLedGroups().stream()
                    .anyMatch(group -> group.groupId() != GroupIds.METADATA),
            loop.context().loop())
        .join();
  }

  /** An exit during a warm-up leaves its files behind. */
  public void deleteScratchDirectory() throws IOException {
    if (Files.exists(scratchDirectory)) {
      MoreFiles.deleteRecursively(scratchDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
