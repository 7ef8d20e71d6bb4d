package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.OpenTransaction;
import io.verdict.client.OpenTransactionListing;
import io.verdict.client.RecordPosition;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class OpenTransactionReportTest {
  @Test
  void blamesATransactionOnlyWhereItIsNotDeferred() {
    RecordPosition deferred = new RecordPosition("orders", 0, RecordPosition.UNKNOWN_OFFSET);
    RecordPosition blocking = new RecordPosition("stock", 1, 7);

    assertThat(describePositions(deferred).formatText())
        .contains("deferred in orders partition 0")
        .doesNotContain("holding back", "offset -1");
    OpenTransactionReport mixed = describePositions(deferred, blocking);
    assertThat(mixed.formatText()).contains("holding back\n  stock partition 1 offset 7");
    assertThat(mixed.transactions().get(0).partitions()).containsExactly(blocking);
  }

  private static OpenTransactionReport describePositions(RecordPosition... positions) {
    var handle = new TransactionHandle(new UUID(1, 1), new TransactionId(1, 0, 0, 0));
    var open = new OpenTransaction(handle, Duration.ZERO, List.of(positions), 0);
    return OpenTransactionReport.describeListing(
        new OpenTransactionListing(List.of(open), 0, false));
  }
}
