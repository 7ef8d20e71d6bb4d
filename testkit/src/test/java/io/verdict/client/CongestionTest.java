package io.verdict.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CongestionTest extends SimulatedClientFixture {
  private final VerdictProducer<String, String> producer = openProducer(Map.of());

  @Test
  void admitsBurstAndRefusesOnlyWhileCallsQueue() {
    cluster.holdFilter = CommitTransaction.class::isInstance;
    List<CompletableFuture<Outcome>> burst = startCommits(500);
    runForMillis(2_000);
    assertThatThrownBy(producer::beginTransaction)
        .isInstanceOfSatisfying(
            RefusedException.class,
            refusal -> assertThat(refusal.getReason()).isEqualTo(Unknown.Reason.OVERLOADED));

    cluster.holdFilter = message -> false;
    cluster.deliverHeldRequests();
    burst.forEach(call -> assertThat(awaitResult(call)).isInstanceOf(Committed.class));
    assertThat(awaitResult(startCommits(1).get(0))).isInstanceOf(Committed.class);
  }

  @Test
  void admitsWhileOtherCallsComplete() {
    cluster.holdFilter = CommitTransaction.class::isInstance;
    startCommits(100);
    runForMillis(100);
    cluster.holdFilter = message -> false;
    for (int round = 0; round < 17; round++) {
      startCommits(20).forEach(call -> assertThat(awaitResult(call)).isInstanceOf(Committed.class));
      runForMillis(100);
    }
  }

  private List<CompletableFuture<Outcome>> startCommits(int callCount) {
    return IntStream.range(0, callCount)
        .mapToObj(index -> producer.commitTransactionAsync(beginWithValue(producer, "value")))
        .toList();
  }
}
