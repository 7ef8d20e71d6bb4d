package io.verdict.server.partition.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage.ProducerPing;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.BrokerConfig;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.partition.RecordingConnection;
import io.verdict.server.partition.ScriptedProducer;
import io.verdict.server.runtime.MemoryUse;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The registry keeps live producers, whatever their connections do, and evicts the others. */
class ProducerRegistryTest {
  private static final long RECHECK_MILLIS =
      BrokerConfig.DEFAULT.producerRecheckInterval().toMillis();

  private final BrokerFixture fixture = new BrokerFixture();
  private final ScriptedProducer producer = new ScriptedProducer(fixture, 7, 1);

  @Test
  void lateRequestAndCloseOfAnAbandonedConnectionAbortNothing() {
    TransactionId id = producer.writeValues("a").transactionId();
    RecordingConnection abandoned = new RecordingConnection(null, Peer.ANONYMOUS);
    abandoned.deliverMessage(fixture.getLeaderNode(), new ProducerPing(7, 1));
    fixture.runForMillis(1);

    abandoned.close();
    fixture.runForMillis(500);
    assertThat(fixture.shard.abortReasons).isEmpty();

    producer.getConnection().close();
    fixture.runForMillis(400);
    assertThat(fixture.shard.abortReasons).isEqualTo(Map.of(id, AbortReason.PRODUCER_LOST));
  }

  @Test
  void idleProducersAreEvictedForANewOne() {
    fixture.restartWithLimit(MemoryUse.PRODUCER_CHECKS, 100L * ProducerRegistry.PRODUCER_BYTES);
    RecordingConnection connection = new RecordingConnection(null, Peer.ANONYMOUS);
    for (int index = 0; index < 200; index++) {
      connection.deliverMessage(fixture.getLeaderNode(), new ProducerPing(100L + index, 1));
      fixture.runForMillis(1);
    }
    assertThat(fixture.shard.checkCount).isEqualTo(100);
    assertThat(producer.sendAndWait(producer.createWrite("a")).error())
        .isEqualTo(ErrorCode.OVERLOADED);
    fixture.runForMillis(20_000);
    connection.close();

    producer.commitValues("a");

    assertThat(fixture.readValues()).containsExactly("a");
  }

  @Test
  void sweepDropsAFencedProducerBeforeItsAnswerCanBeEvicted() {
    producer.commitValues("a");
    fixture.runForMillis(1_000);
    fixture.shard.producerErrors.put(new ProducerEpoch(7, 1), ErrorCode.PRODUCER_FENCED);
    fixture.changeLeader(1);
    int checkCount = fixture.shard.checkCount;
    fixture.simulator.runUntil(
        () -> fixture.shard.checkCount > checkCount, Duration.ofMillis(2 * RECHECK_MILLIS));

    fixture.runForMillis(4_000);

    assertThat(fixture.getLeader().getState().sequences.getSize()).isZero();
  }

  @Test
  void producerWithAnExpiredAnswerKeepsItsTransaction() {
    fixture.runForMillis(10_000);
    producer.commitValues("a");
    fixture.changeLeader(1);
    fixture.runForMillis(5 * RECHECK_MILLIS - 14_000);
    fixture.changeLeader(0);

    producer.writeValues("b");
    for (int count = 0; count < 8; count++) {
      producer.sendMessage(new ProducerPing(7, 1));
      fixture.runForMillis(1_700);
    }

    assertThat(fixture.shard.abortReasons).isEmpty();
  }

  @Test
  void checksOnlyTheProducersThatNoListHasNamed() {
    writeFromListedProducers(200);
    assertThat(fixture.shard.checkCount).isEqualTo(16);
    assertThat(fixture.shard.listCount).isEqualTo(1);

    producer.commitValues("unlisted");
    assertThat(fixture.shard.checkCount).isEqualTo(17);
  }

  @Test
  void listsRenewOpenEpochsAndACheckFindsAFencedOne() {
    writeFromListedProducers(200);
    fixture.shard.listedProducerIds = Arrays.copyOf(fixture.shard.listedProducerIds, 199);
    fixture.shard.producerErrors.put(
        new ProducerEpoch(getListedId(199), 1), ErrorCode.PRODUCER_FENCED);

    fixture.runForMillis(3 * RECHECK_MILLIS);

    assertThat(fixture.shard.checkCount).isEqualTo(17);
    ScriptedProducer fenced = new ScriptedProducer(fixture, getListedId(199), 1);
    assertThat(fenced.sendAndWait(fenced.createWrite("a")).error())
        .isEqualTo(ErrorCode.PRODUCER_FENCED);
  }

  @Test
  void listLeavesMemoryForUnlistedProducers() {
    fixture.restartWithLimit(MemoryUse.PRODUCER_CHECKS, 100L * ProducerRegistry.PRODUCER_BYTES);
    writeFromListedProducers(20);

    producer.commitValues("unlisted");

    assertThat(fixture.readValues()).hasSize(21);
  }

  private void writeFromListedProducers(int count) {
    fixture.shard.listedProducerIds =
        IntStream.range(0, 200).mapToLong(ProducerRegistryTest::getListedId).toArray();
    for (int index = 0; index < count; index++) {
      new ScriptedProducer(fixture, getListedId(index), 1).commitValues("listed");
    }
  }

  /** All have one home shard. */
  private static long getListedId(int index) {
    return 1_000L * (index + 1);
  }
}
