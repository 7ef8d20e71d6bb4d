package io.verdict.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.AbortTransaction;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionStatus;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdminTest extends SimulatedClientFixture {
  private final VerdictAdmin admin = openAdmin();
  private final TransactionHandle handle =
      new TransactionHandle(ScriptedCluster.CLUSTER_ID, new TransactionId(1, 0, 1, 0));

  @Test
  void anOpenStatusNeverAnswersAResolve() {
    cluster.holdFilter = message -> message instanceof AbortTransaction;
    CompletableFuture<FinalOutcome> first = admin.resolveOutcomeAsync(handle);
    CompletableFuture<FinalOutcome> second = admin.resolveOutcomeAsync(handle);

    assertThat(awaitResult(admin.getStatusAsync(handle)).state())
        .isEqualTo(TransactionStatus.State.OPEN);
    assertThat(first).isNotDone();

    cluster.deliverHeldRequests();
    assertThat(awaitResult(first)).isInstanceOf(Aborted.class).isEqualTo(awaitResult(second));
    assertThat(awaitResult(admin.getStatusAsync(handle)).abortReason())
        .isEqualTo(AbortReason.RESOLVED);
  }

  @Test
  void rejectsForeignHandlesWithoutAsking() {
    Handle otherCluster = new TransactionHandle(new UUID(9, 9), handle.transactionId());
    Handle otherShard = new TransactionHandle(handle.clusterId(), new TransactionId(1, 0, 2, 0));

    assertThatThrownBy(() -> awaitResult(admin.resolveOutcomeAsync(otherCluster)))
        .hasMessageContaining("belongs to cluster");
    assertThatThrownBy(() -> awaitResult(admin.resolveOutcomeAsync(otherShard)))
        .hasMessageContaining("names shard 2");
    assertThat(cluster.getRequests(AbortTransaction.class)).isEmpty();
  }

  @Test
  void reportsAnExpiredKeyHandleAsAnError() {
    cluster.errorInjector = message -> ErrorCode.EXPIRED;

    assertThatThrownBy(
            () ->
                awaitResult(admin.resolveOutcomeAsync(new KeyHandle(handle.clusterId(), "key", 1))))
        .hasCauseInstanceOf(VerdictException.class)
        .hasMessageContaining("may have been committed");
  }

  @Test
  void stopsResendingAfterItsTimeout() {
    cluster.errorInjector = message -> ErrorCode.NO_QUORUM;

    assertThatThrownBy(() -> awaitResult(admin.resolveOutcomeAsync(handle)))
        .hasMessageContaining("No answer from the leader of state log shard 1");

    runForMillis(50);
    int requestCount = cluster.getRequests(AbortTransaction.class).size();
    runForMillis(3_000);
    assertThat(requestCount).isGreaterThan(1);
    assertThat(cluster.getRequests(AbortTransaction.class)).hasSize(requestCount);
  }

  @Test
  void describesAClusterWithoutAQuorum() {
    cluster.hasQuorum = false;

    ClusterStatus status = awaitResult(admin.describeClusterAsync());

    assertThat(status.hasQuorum()).isFalse();
    assertThat(status.getNodeIds()).containsExactly(1);
  }

  @Test
  void closeFailsPendingAndLaterCalls() {
    CompletableFuture<FinalOutcome> pending = admin.resolveOutcomeAsync(handle);

    awaitResult(admin.closeAsync());

    assertThat(pending).isCompletedExceptionally();
    assertThat(admin.listTopicsAsync()).isCompletedExceptionally();
  }

  @Test
  void statusAfterADecisionIgnoresAnEarlierCallsResponse() {
    awaitResult(admin.listTopicsAsync());
    simulator.getNetwork().setDelay(Duration.ofMillis(40), Duration.ofMillis(40));
    CompletableFuture<TransactionStatus> earlier = admin.getStatusAsync(handle);
    waitUntil(() -> !cluster.getRequests(GetTransactionStatus.class).isEmpty());
    cluster.decisions.put(handle.transactionId(), new Decision.Commit(1));

    assertThat(awaitResult(admin.getStatusAsync(handle)).state())
        .isEqualTo(TransactionStatus.State.COMMITTED);
    assertThat(awaitResult(earlier).state()).isEqualTo(TransactionStatus.State.OPEN);
  }
}
