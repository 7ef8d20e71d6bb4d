package io.verdict.server.coordinator;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.LossMessage.DeclareKeyCutover;
import io.verdict.protocol.message.LossMessage.LossStatus;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Versions;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.state.LeaderLog;

/** Logs the operator's cutover time on a shard's leader. */
record CutoverDeclarer(LeaderLog log, ClusterMetadata metadata) {
  void handleRequest(Connection connection, DeclareKeyCutover request) {
    ErrorCode error =
        metadata.getClusterVersion() < Versions.V4
            ? ErrorCode.INVALID_REQUEST
            : log.getQueryError();
    if (error != ErrorCode.NONE) {
      connection.send(new LossStatus(request.requestId(), error, null));
      return;
    }
    log.appendRecord(
        new StateRecord.DeclareKeyCutover(request.ageMillis()),
        index -> connection.send(new LossStatus(request.requestId(), ErrorCode.NONE, null)));
  }
}
