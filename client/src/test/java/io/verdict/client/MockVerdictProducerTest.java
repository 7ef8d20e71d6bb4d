package io.verdict.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Handle;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class MockVerdictProducerTest {
  private static final List<ProducerRecord<String, String>> RECORDS =
      List.of(new ProducerRecord<>("orders", "order-1", "2 x sku-7"));

  private final MockVerdictProducer<String, String> mock = new MockVerdictProducer<>();

  @Test
  void commitsOnceWhenADroppedResponseIsRetried() {
    mock.dropNextCommitResponse();

    Unknown unknown = (Unknown) mock.commitRecords("order-1", RECORDS);
    Committed retry = (Committed) mock.commitRecords("order-1", RECORDS);

    assertThat(retry.duplicate()).isTrue();
    assertThat(mock.resolveOutcome(Handle.parse(unknown.handle().toString())))
        .isEqualTo(new Committed(retry.handle(), false, 0, List.of()));
    assertThat(mock.getCommittedRecords()).isEqualTo(RECORDS);
  }

  @Test
  void closesTheKeyWhenADroppedRequestIsResolved() {
    mock.dropNextCommitRequest(Unknown.Reason.NO_QUORUM);

    Unknown unknown = (Unknown) mock.commitRecords("order-1", RECORDS);

    assertThat(unknown.reason()).isEqualTo(Unknown.Reason.NO_QUORUM);
    assertThat(mock.resolveOutcome(unknown.handle())).isInstanceOf(Aborted.class);
    assertThat(((Aborted) mock.commitRecords("order-1", RECORDS)).reason())
        .isEqualTo(AbortReason.KEY_CLOSED);
    assertThat(mock.getCommittedRecords()).isEmpty();
  }

  @Test
  void neverAbortsACommittedKey() {
    mock.commitRecords("order-1", RECORDS);
    mock.abortNextCommit(AbortReason.KEY_CLOSED);
    mock.abortNextCommit(AbortReason.KEY_CLOSED);

    assertThat(mock.commitRecords("order-1", RECORDS)).isInstanceOf(Committed.class);
    assertThat(mock.commitRecords("order-2", RECORDS)).isInstanceOf(Aborted.class);
  }
}
