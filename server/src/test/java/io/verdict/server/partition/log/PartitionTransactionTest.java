package io.verdict.server.partition.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.transaction.TransactionId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionTransactionTest {
  /** A record with a value of 100 bytes has a body of 104 bytes, and takes 110 in a batch. */
  @ParameterizedTest
  @CsvSource({
    "true, 1280, 220061, 2000, false",
    "false, 1280, 220061, 2000, true",
    "true, 1600, 220061, 2000, true",
    "true, 45000, 16061, 2000, true",
    "true, 269, 1000072, 1, true"
  })
  void sizeLimitExcludesTheFramingOfNativeRecords(
      boolean isNative, int batchCount, int batchBytes, int recordCount, boolean isExceeded) {
    PartitionTransaction transaction =
        new PartitionTransaction(
            new TransactionId(7, 1, 0, 0), isNative, new long[] {0}, /* openNanos= */ 0);

    for (int index = 0; index < batchCount; index++) {
      transaction.addBatchSize(batchBytes, recordCount);
    }

    assertThat(transaction.exceedsSizeLimit()).isEqualTo(isExceeded);
  }
}
