package io.verdict.server.coordinator.decision;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.NumberedStatus;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.message.CoordinatorMessage.RegistrationResult;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.message.CoordinatorMessage.TransactionVerification;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import org.jspecify.annotations.Nullable;

/** Someone who waits for a transaction's decision. */
public sealed interface Requester {
  Connection connection();

  void sendDecision(TransactionId id, Decision decision, long logTimeMillis);

  /** Reports an error, or with NONE an open transaction. */
  void sendUndecided(TransactionId id, ErrorCode error, long logTimeMillis);

  /**
   * A producer or admin client, or a node that acts for one.
   *
   * @param requestId null unless it expects a {@link NumberedStatus}
   */
  record Client(Connection connection, @Nullable Long requestId) implements Requester {
    Client(Connection connection) {
      this(connection, null);
    }

    @Override
    public void sendDecision(TransactionId id, Decision decision, long logTimeMillis) {
      sendStatus(new TransactionStatus(id, ErrorCode.NONE, decision, logTimeMillis));
    }

    @Override
    public void sendUndecided(TransactionId id, ErrorCode error, long logTimeMillis) {
      sendStatus(new TransactionStatus(id, error, null, logTimeMillis));
    }

    private void sendStatus(TransactionStatus status) {
      connection.send(requestId == null ? status : new NumberedStatus(requestId, status));
    }
  }

  /** The leader of a partition that holds the transaction's records. */
  record Partition(Connection connection, int groupId) implements Requester {
    @Override
    public void sendDecision(TransactionId id, Decision decision, long logTimeMillis) {
      connection.send(new PushOutcome(groupId, id, decision.isCommitted()));
    }

    /** Sends nothing, since a partition repeats its inquiry until it has a decision. */
    @Override
    public void sendUndecided(TransactionId id, ErrorCode error, long logTimeMillis) {}
  }

  /** The shard's own leader, which is neither authorized nor answered. */
  record Local() implements Requester {
    @Override
    public Connection connection() {
      throw new IllegalStateException("A local requester has no connection");
    }

    @Override
    public void sendDecision(TransactionId id, Decision decision, long logTimeMillis) {}

    @Override
    public void sendUndecided(TransactionId id, ErrorCode error, long logTimeMillis) {}
  }

  /** A broker that registers a Kafka transaction. */
  record Registrant(Connection connection, long requestId) implements Requester {
    @Override
    public void sendDecision(TransactionId id, Decision decision, long logTimeMillis) {
      connection.send(
          new RegistrationResult(
              requestId, decision.isCommitted() ? ErrorCode.CONFLICT : ErrorCode.WRITE_REJECTED));
    }

    @Override
    public void sendUndecided(TransactionId id, ErrorCode error, long logTimeMillis) {
      connection.send(new RegistrationResult(requestId, error));
    }
  }

  /** A broker that asks whether the transaction may still be written to. */
  record Verifier(Connection connection, long requestId) implements Requester {
    @Override
    public void sendDecision(TransactionId id, Decision decision, long logTimeMillis) {
      connection.send(new TransactionVerification(requestId, id, ErrorCode.WRITE_REJECTED));
    }

    @Override
    public void sendUndecided(TransactionId id, ErrorCode error, long logTimeMillis) {
      connection.send(new TransactionVerification(requestId, id, error));
    }
  }
}
