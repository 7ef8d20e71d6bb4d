package io.verdict.server.backup.source;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.message.BackupMessage.ClusterFenced;
import io.verdict.protocol.message.BackupMessage.Cut;
import io.verdict.protocol.message.BackupMessage.FenceCluster;
import io.verdict.protocol.message.BackupMessage.LogEnds;
import io.verdict.protocol.message.BackupMessage.Refusal;
import io.verdict.protocol.message.BackupMessage.Response;
import io.verdict.protocol.message.BackupMessage.ShardHeld;
import io.verdict.protocol.message.BackupMessage.ShardReleased;
import io.verdict.protocol.message.BackupMessage.TakeCut;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.BackupTiming;
import io.verdict.server.backup.call.BackupCalls;
import io.verdict.server.backup.call.BackupException;
import io.verdict.server.backup.call.Steps;
import io.verdict.server.runtime.HandlerFailures;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MessageDispatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;

/**
 * Takes cuts for archivers, one at a time, and fences the cluster for them. It runs on a
 * controller's first event loop.
 */
public final class CutServer {
  private static final int MAX_WAITING_COUNT = 16;

  private final EventLoop loop;
  private final ClusterClient cluster;
  private final BackupCalls calls;
  private final long generationId;
  private List<WaitingRequest> waitingRequests = new ArrayList<>();
  private boolean isBusy;

  private record WaitingRequest(Connection connection, long requestId) {}

  public CutServer(
      LoopContext context, ClusterClient cluster, long generationId, Runnable requestFence) {
    loop = context.loop();
    this.cluster = cluster;
    this.generationId = generationId;
    calls = new BackupCalls(loop);
    MessageDispatcher dispatcher = context.dispatcher();
    dispatcher.register(TakeCut.class, this::handleRequest);
    dispatcher.register(
        FenceCluster.class,
        (connection, request) -> connection.send(fenceCluster(request, requestFence)));
    dispatcher.register(ShardHeld.class, calls::handleResponse);
    dispatcher.register(ShardReleased.class, calls::handleResponse);
    dispatcher.register(LogEnds.class, calls::handleResponse);
    dispatcher.register(Refusal.class, calls::handleResponse);
    dispatcher.addCloseListener((connection, reason) -> calls.handleClose(connection));
  }

  private void handleRequest(Connection connection, TakeCut request) {
    int version = cluster.getMetadata().getClusterVersion();
    if (!cluster.isMetadataCaughtUp()
        || cluster.getMetadata().getVersion() == 0
        || waitingRequests.size() >= MAX_WAITING_COUNT) {
      connection.send(
          new Refusal(
              request.requestId(),
              ErrorCode.OVERLOADED,
              "The controller is starting, or has too many requests for cuts"));
    } else if (version < Versions.V4) {
      connection.send(
          new Refusal(
              request.requestId(),
              ErrorCode.INVALID_REQUEST,
              "An online backup needs cluster version 4, but the cluster has version " + version));
    } else {
      waitingRequests.add(new WaitingRequest(connection, request.requestId()));
      startNextCut();
    }
  }

  /** A standby has its primary's cluster id, and may have taken its addresses. */
  private Response fenceCluster(FenceCluster request, Runnable requestFence) {
    if (request.generationId() != generationId
        || !request.clusterId().equals(requireNonNull(cluster.getDescription()).clusterId())
        || cluster.getMetadata().getClusterVersion() < Versions.V4) {
      return new Refusal(
          request.requestId(),
          cluster.isMetadataCaughtUp() ? ErrorCode.INVALID_REQUEST : ErrorCode.NO_QUORUM,
          "This cluster is not the primary of that backup, so it is not fenced. Back it up to another URL");
    }

    requestFence.run();
    return cluster.getMetadata().isFenced()
        ? new ClusterFenced(request.requestId())
        : new Refusal(request.requestId(), ErrorCode.NO_QUORUM, "The fence is not committed yet");
  }

  private void startNextCut() {
    if (isBusy || waitingRequests.isEmpty()) {
      return;
    }

    isBusy = true;
    List<WaitingRequest> requests = waitingRequests;
    waitingRequests = new ArrayList<>();
    CutTaker taker = new CutTaker(loop, cluster, calls);
    var unused =
        taker
            .takeCut(generationId)
            .whenComplete(
                (cut, failure) -> {
                  // Outside a future, a broken invariant halts the node.
                  loop.execute(
                      () ->
                          requests.forEach(
                              request ->
                                  request
                                      .connection()
                                      .send(
                                          failure == null
                                              ? new Cut(
                                                  request.requestId(),
                                                  cut.generationId(),
                                                  cut.historyId(),
                                                  cut.isFinal(),
                                                  cut.wallClockMillis(),
                                                  cut.controllerIds(),
                                                  cut.groups(),
                                                  cut.endMillis(),
                                                  cut.leaderRunsByGroupId())
                                              : createRefusal(request, failure))));
                  loop.schedule(
                      new BackupTiming(cluster.getTiming())
                          .getHoldIntervalNanos(taker.getHoldNanos()),
                      () -> {
                        isBusy = false;
                        startNextCut();
                      });
                });
  }

  private static Refusal createRefusal(WaitingRequest request, Throwable failure) {
    if (Steps.getCause(failure) instanceof BackupException refusal) {
      return new Refusal(
          request.requestId(), refusal.getError(), String.valueOf(refusal.getMessage()));
    }

    HandlerFailures.reportFailure(new CompletionException(failure));
    return new Refusal(request.requestId(), ErrorCode.TIMED_OUT, failure.toString());
  }
}
