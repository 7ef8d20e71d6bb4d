package io.verdict.protocol.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.GatewayMessage.CommitPart;
import io.verdict.protocol.message.GatewayMessage.ReturnAddress;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.message.TraceMessage.Stage;
import io.verdict.protocol.message.TraceMessage.TraceEvent;
import io.verdict.protocol.transaction.TransactionId;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TracerTest {
  @AfterEach
  void stopSampling() {
    Tracer.takeEvents(0);
  }

  @Test
  void followsSampledWritesByOffset() {
    Tracer.takeEvents(10);
    for (int sequence = 0; sequence < 1_000; sequence++) {
      Tracer.recordDurableWrite(new TransactionId(1, 0, 0, sequence), 7, sequence);
    }
    List<Long> hashes = Tracer.takeEvents(10).stream().map(TraceEvent::transactionHash).toList();
    assertThat(hashes).hasSizeBetween(70, 130).doesNotHaveDuplicates();

    Tracer.recordOffset(Stage.READABLE, 7, 0);
    Tracer.recordOffset(Stage.READABLE, 8, 1_000);
    assertThat(Tracer.takeEvents(10)).isEmpty();
    Tracer.recordOffset(Stage.READABLE, 7, 1_000);
    assertThat(Tracer.takeEvents(10)).map(TraceEvent::transactionHash).isEqualTo(hashes);
  }

  @Test
  void findsTheTransactionOfAForwardedWrite() {
    Write write = new Write(300, new TransactionId(1L << 60, 2, 3, 4), 5, 5, 6, new byte[100]);
    byte[] encoded =
        MessageCodec.INSTANCE.encode(
            new VotingWrite(write, new CommitPart(0, 1, new byte[9]), new ReturnAddress(0, 0, 0)));

    assertThat(WritePrefix.decodeWrite(encoded).transactionId()).isEqualTo(write.transactionId());
    assertThat(WritePrefix.decodeWrite(MessageCodec.INSTANCE.encode(write)).groupId())
        .isEqualTo(300);
    assertThat(WritePrefix.decodeWrite(Arrays.copyOf(encoded, 5))).isNull();
  }

  @Test
  void boundsEventsThatNobodyTakes() {
    Tracer.takeEvents(10);
    for (int sequence = 0; sequence < 20 * Tracer.MAX_EVENT_COUNT; sequence++) {
      Tracer.recordStage(Stage.DECIDED, new TransactionId(1, 0, 0, sequence));
    }

    assertThat(Tracer.takeEvents(0)).hasSize(Tracer.MAX_EVENT_COUNT);
  }
}
