package io.verdict.server.backup.copy;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BackupMessage;
import io.verdict.protocol.message.BackupMessage.ClusterFenced;
import io.verdict.protocol.message.BackupMessage.Cut;
import io.verdict.protocol.message.BackupMessage.FenceCluster;
import io.verdict.protocol.message.BackupMessage.ForgetPoint;
import io.verdict.protocol.message.BackupMessage.LogPages;
import io.verdict.protocol.message.BackupMessage.PointForgotten;
import io.verdict.protocol.message.BackupMessage.ReadLogs;
import io.verdict.protocol.message.BackupMessage.ReportPoint;
import io.verdict.protocol.message.BackupMessage.Response;
import io.verdict.protocol.message.BackupMessage.TakeCut;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.BackupTiming;
import io.verdict.server.backup.archive.Origin;
import io.verdict.server.backup.call.BackupCalls;
import io.verdict.server.backup.call.BackupException;
import io.verdict.server.backup.call.Steps;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** An archiver's connections to its cluster. It is confined to its event loop. */
public final class SourceCluster implements AutoCloseable {
  private final EventLoop loop;
  private final BackupCalls calls;
  private final ClusterClient cluster;

  public SourceCluster(EventLoop loop, List<Address> bootstrapAddresses) {
    this.loop = loop;
    calls = new BackupCalls(loop);
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onMessage(Connection connection, Message message) {
            if (message instanceof Response response) {
              calls.handleResponse(connection, response);
            }
          }

          @Override
          public void onClose(Connection connection, CloseReason reason, String detail) {
            calls.handleClose(connection);
          }
        };
    cluster = new ClusterClient(loop, bootstrapAddresses, handler, ClusterClient.Role.CLIENT);
  }

  @Override
  public void close() {
    cluster.close();
  }

  BackupTiming getTiming() {
    return new BackupTiming(cluster.getTiming());
  }

  /** From cluster version 5 on, no standby of release 0.4 can follow the cluster. */
  boolean allowsCompressedManifests() {
    return cluster.getMetadata().getClusterVersion() >= Versions.V5;
  }

  Origin getOrigin(Cut cut) {
    ClusterDescription description = requireNonNull(cluster.getDescription());
    return new Origin(
        description.clusterId(), description.shardCount(), cut.generationId(), cut.historyId());
  }

  /** A cut, and the connection to the controller that has taken it. */
  record TakenCut(Cut cut, int nodeId, Connection connection) {}

  CompletableFuture<TakenCut> takeCut() {
    return findMetadataLeader()
        .thenCompose(
            leaderId ->
                connectToNode(leaderId, GroupIds.METADATA)
                    .thenCompose(
                        connection ->
                            sendRequest(connection, leaderId, TakeCut::new, Cut.class)
                                .thenApply(
                                    cut ->
                                        new TakenCut(cut, leaderId, requireNonNull(connection)))));
  }

  /** Fails unless the cut's controller still runs, so that no rollback has followed the cut. */
  CompletableFuture<LogPages> confirmCut(TakenCut taken) {
    return sendRequest(
        taken.connection(),
        taken.nodeId(),
        requestId -> new ReadLogs(requestId, List.of()),
        LogPages.class);
  }

  /** Fails unless the cluster is reachable, and lets this client copy it. */
  CompletableFuture<LogPages> checkAccess() {
    return findMetadataLeader()
        .thenCompose(
            leaderId ->
                sendRequest(
                    leaderId,
                    GroupIds.METADATA,
                    requestId -> new ReadLogs(requestId, List.of()),
                    LogPages.class));
  }

  CompletableFuture<ClusterFenced> fenceCluster(Origin origin) {
    return findMetadataLeader()
        .thenCompose(
            leaderId ->
                sendRequest(
                    leaderId,
                    GroupIds.METADATA,
                    requestId ->
                        new FenceCluster(requestId, origin.clusterId(), origin.generationId()),
                    ClusterFenced.class));
  }

  private CompletableFuture<Integer> findMetadataLeader() {
    return waitUntil(() -> cluster.getLeaderId(GroupIds.METADATA) != NodeIdentity.NO_NODE)
        .thenApply(
            unused -> {
              int leaderId = cluster.getLeaderId(GroupIds.METADATA);
              if (leaderId == NodeIdentity.NO_NODE) {
                throw createUnreachableFailure();
              }
              return leaderId;
            });
  }

  /** Tells the connected controllers. The next report repeats a lost one. */
  void reportPoint(ReportPoint report) {
    ClusterDescription description = cluster.getDescription();
    for (var controller :
        description == null
            ? List.<ClusterDescription.Controller>of()
            : description.controllers()) {
      Connection connection = cluster.getConnection(controller.nodeId(), GroupIds.METADATA);
      if (connection != null && connection.supportsVersion(Versions.V4)) {
        connection.send(report);
      }
    }
  }

  /** Makes every controller forget the reported restore point. It fails unless all answer. */
  public CompletableFuture<Void> forgetPoint() {
    return waitUntil(() -> cluster.getDescription() != null)
        .thenCompose(
            unused -> {
              ClusterDescription description = cluster.getDescription();
              return description == null
                  ? CompletableFuture.failedFuture(createUnreachableFailure())
                  : Steps.runForEach(
                      description.controllers(),
                      Integer.MAX_VALUE,
                      controller ->
                          sendRequest(
                              controller.nodeId(),
                              GroupIds.METADATA,
                              ForgetPoint::new,
                              PointForgotten.class));
            });
  }

  private BackupException createUnreachableFailure() {
    return new BackupException(
        ErrorCode.NO_QUORUM,
        "No metadata leader is reachable: "
            + Objects.requireNonNullElse(cluster.getLastConnectionError(), "none has answered"));
  }

  /** Reports the index of the event loop that owns each group on {@code nodeId}. */
  CompletableFuture<IntUnaryOperator> findLoops(int nodeId, int anyGroupId) {
    return connectToNode(nodeId, anyGroupId)
        .thenApply(
            connection -> {
              int loopCount = connection == null ? 1 : connection.getPeer().loopCount();
              return groupId -> GroupIds.getLoopIndex(groupId, loopCount);
            });
  }

  <T extends Response> CompletableFuture<T> sendRequest(
      int nodeId, int groupId, LongFunction<BackupMessage> createRequest, Class<T> responseType) {
    return connectToNode(nodeId, groupId)
        .thenCompose(connection -> sendRequest(connection, nodeId, createRequest, responseType));
  }

  private <T extends Response> CompletableFuture<T> sendRequest(
      @Nullable Connection connection,
      int nodeId,
      LongFunction<BackupMessage> createRequest,
      Class<T> responseType) {
    return calls.sendRequest(
        connection, nodeId, getTiming().getRequestTimeoutNanos(), createRequest, responseType);
  }

  /** A client's pool returns only open connections. */
  private CompletableFuture<@Nullable Connection> connectToNode(int nodeId, int groupId) {
    return waitUntil(() -> cluster.getConnection(nodeId, groupId) != null)
        .thenApply(unused -> cluster.getConnection(nodeId, groupId));
  }

  /** Also completes at a timeout. */
  private CompletableFuture<Void> waitUntil(BooleanSupplier condition) {
    long deadlineNanos = loop.getMonotonicNanos() + getTiming().getLeaderTimeoutNanos();
    return Steps.repeatWhile(
        () -> !condition.getAsBoolean() && loop.getMonotonicNanos() < deadlineNanos,
        () -> Steps.completeAfter(loop, getTiming().getRetryDelayNanos() / 4));
  }
}
