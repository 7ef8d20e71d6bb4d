package io.verdict.server.coordinator.decision;

import static io.verdict.server.coordinator.Decisions.assertAborted;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.CoordinatorMessage.CloseProducer;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionStatus;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.coordinator.CoordinatorFixture;
import io.verdict.server.coordinator.SimulatedControllers.ControllerHost;
import io.verdict.server.coordinator.format.OutcomePage;
import io.verdict.server.raft.LogReader;
import io.verdict.server.wal.StorageConfig;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The log index in the status of an earlier decision. */
class LogIndexTest extends CoordinatorFixture {
  private final Map<TransactionId, Decision> decisions = new LinkedHashMap<>();

  @Test
  void commitHasItsIndexWhileTheLogRetainsItsEntry() {
    // Enough to retain half a page of decisions.
    startCluster(
        StorageConfig.TINY,
        new CoordinatorConfig(
            KEY_RETENTION, RESOLVE_WINDOW, IDLE_TIMEOUT, 1_000, 200_000, 28 << 10));
    decideTransactions(3 * OutcomePage.SIZE + 5);
    assertRetainedIndexes();

    cluster.restartAllAfterPowerLoss();
    assertRetainedIndexes();

    ControllerHost rebuilt = cluster.waitForLeader(0);
    rebuilt.process.kill();
    rebuilt.eraseData();
    rebuilt.startNode();
    simulator.runUntil(() -> rebuilt.isLeader(0), Duration.ofSeconds(60));
    assertRetainedIndexes();

    openProducer(TRANSACTIONAL_ID);
    assertRetainedIndexes();
  }

  @Test
  void indexesOfCommitsAreDeletedWithTheLog() {
    decideTransactions(4 * OutcomePage.SIZE);
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(getStatus(createId(0, 1)).decision())
        .isEqualTo(new Decision.Commit(Decision.UNKNOWN_INDEX));
    assertThat(getStatus(createId(0, 0)).decision().logIndex()).as("an abort").isPositive();
  }

  @Test
  void fencedTransactionHasTheIndexAtWhichItsEpochClosed() {
    long earlierIndex = commitTransaction(createId(0, 0), null).logIndex();
    long laterIndex =
        commitTransaction(createId(openProducer(TRANSACTIONAL_ID), 0, 0), null).logIndex();

    Decision fenced = getStatus(createId(0, 1)).decision();

    assertThat(assertAborted(fenced).reason()).isEqualTo(AbortReason.FENCED);
    assertThat(fenced.logIndex()).isStrictlyBetween(earlierIndex, laterIndex);
  }

  @Test
  void statusThatJoinsAFencedCommitHasTheFinalIndex() {
    TransactionId id = createId(HOME_SHARD, 0);

    List<TransactionStatus> statuses =
        exchangeMessages(
            HOME_SHARD,
            TransactionStatus.class,
            new CloseProducer(producer.producerId(), producer.epoch()),
            createCommit(id, null),
            new GetTransactionStatus(id));

    assertThat(assertAborted(statuses.get(0).decision()).reason()).isEqualTo(AbortReason.FENCED);
    assertThat(statuses.get(0).decision()).isEqualTo(getStatus(id).decision());
  }

  private void decideTransactions(int count) {
    for (long sequence = 0; sequence < count; sequence++) {
      TransactionId id = createId(0, sequence);
      decisions.put(id, sequence % 100 == 0 ? resolveTransaction(id) : commitTransaction(id, null));
    }
  }

  private void assertRetainedIndexes() {
    LogReader log = cluster.waitForLeader(0).getReplica(0).getLogReader();
    assertThat(log.getBaseIndex())
        .isPositive()
        .isLessThan(2L * OutcomePage.SIZE + OutcomePage.SIZE / 2);
    decisions.forEach(
        (id, expected) -> {
          Decision reported = getStatus(id).decision();
          if (expected.logIndex() > log.getBaseIndex() || !expected.isCommitted()) {
            assertThat(reported).as("%s", id).isEqualTo(expected);
          }
        });
  }
}
