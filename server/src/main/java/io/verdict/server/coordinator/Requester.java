package io.verdict.server.coordinator;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;

/**
 * Someone who waits for a transaction's decision.
 *
 * @param inquiringGroupId the partition that inquired, or {@link #CLIENT}
 */
record Requester(Connection connection, int inquiringGroupId) {
  static final int CLIENT = -1;

  boolean isPartition() {
    return inquiringGroupId != CLIENT;
  }

  void sendDecision(TransactionId id, Decision decision, long logTimeMillis) {
    connection.send(
        isPartition()
            ? new PushOutcome(inquiringGroupId, id, decision.isCommitted())
            : new TransactionStatus(id, ErrorCode.NONE, decision, logTimeMillis));
  }

  /** Reports an error, or with NONE an open transaction. A partition is told decisions only. */
  void sendUndecided(TransactionId id, ErrorCode error, long logTimeMillis) {
    if (!isPartition()) {
      connection.send(new TransactionStatus(id, error, null, logTimeMillis));
    }
  }
}
