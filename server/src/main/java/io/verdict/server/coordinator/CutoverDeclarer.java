package io.verdict.server.coordinator;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.LossMessage.DeclareKeyCutover;
import io.verdict.protocol.message.LossMessage.LossStatus;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Versions;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;

/** Logs the operator's cutover time on a shard's leader. */
final class CutoverDeclarer {
  private final LeaderLog log;
  private final ShardState state;
  private final ClusterMetadata metadata;
  private boolean hasUncommittedCutover;

  CutoverDeclarer(LeaderLog log, ShardState state, ClusterMetadata metadata) {
    this.log = log;
    this.state = state;
    this.metadata = metadata;
  }

  void handleRequest(Connection connection, DeclareKeyCutover request) {
    ErrorCode error =
        metadata.getClusterVersion() < Versions.V4
            ? ErrorCode.INVALID_REQUEST
            : log.getQueryError();
    if (error != ErrorCode.NONE) {
      connection.send(new LossStatus(request.requestId(), error, null));
      return;
    }
    // A count that includes an uncommitted cutover could later stand for another one.
    if (hasUncommittedCutover) {
      log.runAfterCommit(() -> handleRequest(connection, request));
      return;
    }
    int cutoverCount = state.getKeyCutovers().getCutoverCount();
    if (request.expectedCutoverCount() != cutoverCount) {
      connection.send(new LossStatus(request.requestId(), ErrorCode.CONFLICT, null, cutoverCount));
      return;
    }
    hasUncommittedCutover = true;
    log.appendRecord(
        new StateRecord.DeclareKeyCutover(request.ageMillis()),
        index -> {
          hasUncommittedCutover = false;
          connection.send(new LossStatus(request.requestId(), ErrorCode.NONE, null));
        });
  }
}
