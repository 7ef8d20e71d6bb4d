package io.verdict.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.server.partition.write.SequenceRules;
import io.verdict.server.wal.StorageConfig;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Large writes outside transactions, and the copying for a new replica, yield to commits. All times
 * are simulated.
 */
class CommitPriorityTest {
  private static final String LARGE_VALUE = "x".repeat(200_000);

  private final BrokerFixture fixture = new BrokerFixture();
  private final ScriptedProducer producer = new ScriptedProducer(fixture, 7, 1);
  private final List<Long> baseOffsets = new ArrayList<>();
  private final List<String> storedLabels = new ArrayList<>();

  @BeforeEach
  void useProductionStorage() {
    fixture.restartWithProductionStorage();
  }

  @Test
  void bulkWritesAreNotPacedWithoutCommits() {
    appendBatches(20, LARGE_VALUE, "bulk");
    fixture.runForMillis(100);

    assertThat(storedLabels).hasSize(20);
  }

  @Test
  void commitsPassBulkWritesWhichKeepTheirOrder() {
    commitForMillis(200);
    appendBatches(20, LARGE_VALUE, "bulk");
    appendBatches(1, "small", "small");

    commitForMillis(100);
    assertThat(storedLabels).hasSizeBetween(3, 7);

    commitForMillis(500);
    assertThat(storedLabels).hasSize(21).endsWith("small");
    assertThat(baseOffsets).isSorted();
  }

  @Test
  void smallWriteIsNotPaced() {
    commitForMillis(200);
    appendBatches(1_000, "x".repeat(3_000), "small");

    commitForMillis(100);

    assertThat(storedLabels).hasSize(1_000);
  }

  @Test
  void queueHoldsAtMost16Mebibytes() {
    commitForMillis(200);
    appendBatches(100, LARGE_VALUE, "bulk");

    commitForMillis(100);

    assertThat(storedLabels).hasSizeBetween(17, 25);
  }

  @Test
  void newReplicaIsCopiedAtThePacedRate() {
    appendBatches(200, LARGE_VALUE, "bulk");
    fixture.runForMillis(30_000);
    // This cache holds few of those batches.
    fixture.nodes.forEach(node -> node.storageConfig = StorageConfig.createForHeap(32 << 20));
    fixture.restartAllNodes();
    commitForMillis(200);
    int[] nodeIds = {0, 1, 2, 3};
    fixture.publishChanges(
        new MetadataDelta.SetReplicas(
            new int[] {BrokerFixture.GROUP_ID}, nodeIds, nodeIds, List.of()));

    commitForMillis(600);
    assertThat(fixture.nodes.get(3).findPartition().getLogEndOffset()).isBetween(20L, 80L);

    fixture.runUntil(() -> fixture.getLeader().getReplica().getVoters().size() == 4);
  }

  private void appendBatches(int batchCount, String value, String label) {
    BrokerProcess node = fixture.getLeaderNode();
    node.execute(
        () -> {
          for (int count = 0; count < batchCount; count++) {
            node.getBroker()
                .getWriteHandler()
                .appendKafkaBatch(
                    BrokerFixture.GROUP_ID,
                    BrokerFixture.createBatch(value),
                    new SequenceRules(false, false),
                    (error, baseOffset) -> {
                      assertThat(error).isEqualTo(ErrorCode.NONE);
                      baseOffsets.add(baseOffset);
                      storedLabels.add(label);
                    });
          }
        });
  }

  private void commitForMillis(long millis) {
    long endNanos = fixture.simulator.getNowNanos() + millis * 1_000_000;
    while (fixture.simulator.getNowNanos() < endNanos) {
      Write write = producer.createWrite("order");
      producer.sendMessage(write);
      fixture.shard.decideOutcome(write.transactionId(), true);
      fixture.runForMillis(2);
    }
  }
}
