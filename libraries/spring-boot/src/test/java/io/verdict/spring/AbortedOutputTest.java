package io.verdict.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.kafka.listener.BatchListenerFailedException;

class AbortedOutputTest {
  @Test
  void redeliversABatchAfterAnUnrelatedCommit() {
    assertThat(redeliversWholeBatch(1, 21, 20)).isTrue();
  }

  @Test
  void repeatsNoRecordWithOneTransactionPerRecord() {
    assertThat(redeliversWholeBatch(20, 3, 20)).isFalse();
  }

  @Test
  void repeatsNoRecordIfOnlyOneSendAborted() {
    assertThat(redeliversWholeBatch(7, 1, 20)).isFalse();
  }

  @Test
  @ExpectedToFail("The counts equal those of one transaction with two sends per record")
  void redeliversTheFirstRecordAfterAnUnrelatedCommit() {
    assertThat(redeliversWholeBatch(1, 2, 1)).isTrue();
  }

  @Test
  @ExpectedToFail("The counts equal those of a transaction for three records")
  void repeatsNoRecordIfSomeRecordsHaveNoTransaction() {
    assertThat(redeliversWholeBatch(18, 3, 20)).isFalse();
  }

  /** Uses a new thread, which has a new {@link ListenerCall}. */
  private static boolean redeliversWholeBatch(
      int commitCount, int abortedSendCount, int namedIndex) {
    var failure =
        new BatchListenerFailedException(
            "Failed", new TransactionAbortableException("No quorum"), namedIndex);
    return CompletableFuture.supplyAsync(
            () -> {
              ListenerCall call = ListenerCall.getCurrentCall();
              call.hasBegunTransaction = true;
              for (int index = 0; index < commitCount; index++) {
                call.uncommittedSendCount++;
                call.recordCommit(1);
              }
              call.uncommittedSendCount += abortedSendCount;
              return AbortedOutput.mayIncludeEarlierRecords(failure, ConsumerRecords.empty());
            },
            task -> new Thread(task).start())
        .join();
  }
}
