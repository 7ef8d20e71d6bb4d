package io.verdict.server.coordinator;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.message.CoordinatorMessage.TransactionVerification;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;

/**
 * Someone who waits for a transaction's decision.
 *
 * @param inquiringGroupId the partition that inquired, {@link #CLIENT} or {@link #VERIFIER}
 * @param requestId a verifier's request id
 */
record Requester(Connection connection, int inquiringGroupId, long requestId) {
  static final int CLIENT = -1;
  static final int VERIFIER = -2;

  Requester(Connection connection, int inquiringGroupId) {
    this(connection, inquiringGroupId, 0);
  }

  boolean isClient() {
    return inquiringGroupId == CLIENT;
  }

  boolean isPartition() {
    return inquiringGroupId >= 0;
  }

  void sendDecision(TransactionId id, Decision decision, long logTimeMillis) {
    connection.send(
        switch (inquiringGroupId) {
          case CLIENT -> new TransactionStatus(id, ErrorCode.NONE, decision, logTimeMillis);
          case VERIFIER -> new TransactionVerification(requestId, id, ErrorCode.WRITE_REJECTED);
          default -> new PushOutcome(inquiringGroupId, id, decision.isCommitted());
        });
  }

  /** Reports an error, or with NONE an open transaction. A partition is told decisions only. */
  void sendUndecided(TransactionId id, ErrorCode error, long logTimeMillis) {
    if (inquiringGroupId == CLIENT) {
      connection.send(new TransactionStatus(id, error, null, logTimeMillis));
    } else if (inquiringGroupId == VERIFIER) {
      connection.send(new TransactionVerification(requestId, id, error));
    }
  }
}
