package io.verdict.server.http;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.security.CertificateStatus;
import io.verdict.protocol.security.TlsContext;
import io.verdict.server.coordinator.Coordinator;
import io.verdict.server.partition.Broker;
import io.verdict.server.raft.core.RaftHost;
import io.verdict.server.runtime.Futures;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.wal.NodeStorage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a node's state from other threads, by tasks on its event loops. */
public final class ObservedNode {
  private static final long LOOP_TIMEOUT_SECONDS = 5;

  private final CompletableFuture<List<Loop>> servingLoops;
  private final Supplier<NodeStorage> storage;
  private final @Nullable TlsContext tls;
  private final CompletableFuture<ControllerClocks> controllerClocks;

  /** Its queue is bounded by the limit on pending requests. */
  private final Executor completionExecutor =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("http-query", true));

  /**
   * The components of one event loop; {@code broker} and {@code coordinator} are null without their
   * role.
   */
  public record Loop(
      LoopContext context,
      RaftHost raft,
      @Nullable Broker broker,
      @Nullable Coordinator coordinator) {}

  /** {@code tls} is null for a node without TLS. */
  public ObservedNode(
      CompletableFuture<List<Loop>> servingLoops,
      Supplier<NodeStorage> storage,
      @Nullable TlsContext tls) {
    this.servingLoops = servingLoops;
    this.storage = storage;
    this.tls = tls;
    controllerClocks = createOnFirstLoop(ControllerClocks::new);
  }

  /** Creates a component of loop 0 once the node serves. */
  <T> CompletableFuture<T> createOnFirstLoop(Function<LoopContext, T> factory) {
    return servingLoops
        .thenApply(loops -> loops.get(0).context())
        .thenCompose(
            context -> CompletableFuture.supplyAsync(() -> factory.apply(context), context.loop()));
  }

  @Nullable CertificateStatus getCertificateStatus() {
    return tls == null ? null : tls.getCertificateStatus();
  }

  RequestClock readClock(Request request) {
    if (!controllerClocks.isDone()) {
      throw createStartupError();
    }
    ControllerClocks clocks = controllerClocks.join();
    return new RequestClock(
        clocks.getLocalMillis(),
        clocks.isReady() ? clocks.getMedianMillis() : null,
        request.headers().get("Date"));
  }

  boolean isServing() {
    return servingLoops.isDone();
  }

  List<Loop> getLoops() {
    if (!isServing()) {
      throw createStartupError();
    }
    return servingLoops.join();
  }

  NodeIdentity getIdentity() {
    return getLoops().get(0).context().identity();
  }

  boolean isController() {
    return getLoops().get(0).coordinator() != null;
  }

  /** Runs {@code action} once the node serves, if it is a controller. */
  @SuppressWarnings("FutureReturnValueIgnored") // A node that fails to start exits.
  void runIfController(Runnable action) {
    servingLoops.thenRun(
        () -> {
          if (isController()) {
            action.run();
          }
        });
  }

  NodeStorage getStorage() {
    return storage.get();
  }

  <T> CompletableFuture<T> queryFirstLoop(Function<Loop, T> query) {
    return queryLoop(getLoops().get(0), query);
  }

  <T> CompletableFuture<T> queryMetadata(Function<ClusterMetadata, T> query) {
    return queryFirstLoop(loop -> query.apply(loop.context().cluster().getMetadata()));
  }

  <T> CompletableFuture<List<T>> queryAllLoops(Function<Loop, T> query) {
    return Futures.collectResults(getLoops().stream().map(loop -> queryLoop(loop, query)).toList());
  }

  /** Completes on another thread, so that dependent stages do not delay the event loop. */
  private <T> CompletableFuture<T> queryLoop(Loop loop, Function<Loop, T> query) {
    return CompletableFuture.supplyAsync(() -> query.apply(loop), loop.context().loop())
        .orTimeout(LOOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .whenCompleteAsync((result, failure) -> {}, completionExecutor);
  }

  private static HttpError createStartupError() {
    return HttpError.createUnavailable("The node is waiting for its startup check");
  }
}
