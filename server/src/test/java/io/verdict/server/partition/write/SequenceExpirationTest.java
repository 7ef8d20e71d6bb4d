package io.verdict.server.partition.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.BrokerMessage.WriteResponse;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.Timing;
import io.verdict.protocol.transaction.WriteSequences;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.partition.ScriptedProducer;
import io.verdict.server.partition.log.StateAccount;
import io.verdict.server.runtime.MemoryUse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lower bound replaces the sequence state of idle native producers. */
class SequenceExpirationTest {
  private static final long EXPIRATION_MILLIS = 5_000;

  private final BrokerFixture fixture = new BrokerFixture();
  private final ScriptedProducer producer = new ScriptedProducer(fixture, 7, 1);

  @BeforeEach
  void limitMemoryToTwoProducers() {
    fixture.restartWithLimit(MemoryUse.SEQUENCES, 2L * StateAccount.SEQUENCE_BYTES);
  }

  @Test
  void rejectsARetransmissionAfterTheExpirationAlsoAfterRestartAndFailover() {
    Write write = commitWrite(getCurrentSequence(), "a");
    fixture.runForMillis(EXPIRATION_MILLIS);

    assertThat(fixture.nodes)
        .extracting(node -> node.getUsedBytes(MemoryUse.SEQUENCES))
        .containsOnly(0L);
    assertThat(producer.sendAndWait(write).error()).isEqualTo(ErrorCode.SEQUENCE_EXPIRED);
    // A checkpoint stores the bound.
    fixture.runForMillis(600_000);
    fixture.restartAllNodes();
    fixture.moveLeaderToSpareNode();
    WriteResponse response = producer.sendAndWait(write);
    assertThat(response.error()).isEqualTo(ErrorCode.SEQUENCE_EXPIRED);

    commitWrite(response.baseOffset(), "b");
    assertThat(producer.sendAndWait(write).error()).isEqualTo(ErrorCode.WRITE_REJECTED);
    assertThat(fixture.readValues()).containsExactly("a", "b");
  }

  @Test
  void rejectsASkippedWriteAfterTheExpiration() {
    long sequence = getCurrentSequence();
    commitWrite(sequence + 1, "later");
    fixture.runForMillis(EXPIRATION_MILLIS);

    assertThat(producer.sendAndWait(createWrite(sequence, "abandoned")).error())
        .isEqualTo(ErrorCode.SEQUENCE_EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rejectsARetransmissionWhoseSuccessorHasALowerOrTimedSequence(boolean isTimed) {
    long sequence = getCurrentSequence();
    Write write = commitWrite(isTimed ? sequence + 1_000 : 0, "a");
    commitWrite(new ScriptedProducer(fixture, 7, 2), sequence, "b");
    fixture.runForMillis(EXPIRATION_MILLIS);

    assertThat(producer.sendAndWait(write).error()).isEqualTo(ErrorCode.PRODUCER_FENCED);
  }

  @Test
  void rejectsARetransmissionAfterADelayedWriteOfAnEarlierEpoch() {
    Write write = commitWrite(getCurrentSequence(), "a");
    fixture.runForMillis(EXPIRATION_MILLIS);
    new ScriptedProducer(fixture, 7, 0).writeValues("delayed");

    assertThat(producer.sendAndWait(write).error()).isEqualTo(ErrorCode.SEQUENCE_EXPIRED);
  }

  @Test
  void keepsTheStateOfAnOpenTransaction() {
    Write write = createWrite(getCurrentSequence(), "a");
    producer.sendAndWait(write);
    producer.pingForMillis(EXPIRATION_MILLIS);

    assertThat(producer.sendAndWait(write).error()).isEqualTo(ErrorCode.NONE);
    assertThat(fixture.getLeader().getLogEndOffset()).isEqualTo(1);
  }

  @Test
  void keepsTheStateOfABusyProducerWhoseSequencesFallBehindTheLogTime() {
    long firstSequence = getCurrentSequence();
    for (int index = 0; index < EXPIRATION_MILLIS / 250; index++) {
      commitWrite(firstSequence + index, "a");
      fixture.runForMillis(250);
    }

    assertThat(fixture.getLeader().getState().getMinTimedSequence()).isZero();
  }

  @Test
  void sequenceAheadOfTheLogTimeDoesNotRaiseTheBound() {
    commitWrite(getCurrentSequence() * 2, "a");
    fixture.runForMillis(EXPIRATION_MILLIS);

    assertThat(fixture.getLeader().getState().getMinTimedSequence()).isZero();
  }

  @Test
  void keepsTheStateOfAClientThatCountsFromZero() {
    Write write = producer.commitValues("a");
    fixture.runForMillis(EXPIRATION_MILLIS);

    assertThat(producer.sendAndWait(write).error()).isEqualTo(ErrorCode.NONE);
    assertThat(fixture.readValues()).containsExactly("a");
  }

  @Test
  void keepsEveryStateBelowClusterVersion4() {
    fixture.publishChanges(new MetadataDelta.SetClusterSettings(Versions.V3, Timing.DEFAULT));
    Write write = commitWrite(getCurrentSequence(), "a");
    fixture.runForMillis(EXPIRATION_MILLIS);

    assertThat(producer.sendAndWait(write).error()).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void locatesAWriteAfterTheExpiration() {
    Write write = commitWrite(getCurrentSequence(), "a");
    fixture.runForMillis(EXPIRATION_MILLIS);

    assertThat(producer.locateWrite(write, /* baseOffset= */ -1)).isZero();
  }

  private long getCurrentSequence() {
    return WriteSequences.fromLogTime(fixture.shard.getLogTimeMillis());
  }

  private Write createWrite(long sequence, String value) {
    return producer.createWrite(sequence, sequence, BrokerFixture.createBatch(value));
  }

  private Write commitWrite(long sequence, String value) {
    return commitWrite(producer, sequence, value);
  }

  private Write commitWrite(ScriptedProducer writer, long sequence, String value) {
    Write write = writer.createWrite(sequence, sequence, BrokerFixture.createBatch(value));
    assertThat(writer.sendAndWait(write).error()).isEqualTo(ErrorCode.NONE);
    fixture.shard.pushOutcome(write.transactionId(), true);
    return write;
  }
}
