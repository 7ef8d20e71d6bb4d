package io.verdict.client.internal.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.timing.CreditTiming;
import io.verdict.protocol.timing.Timing;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class CreditAccountTest {
  @Test
  void concurrentReservationsNeverOutlastAnOverload() throws InterruptedException {
    CreditTiming timing = new CreditTiming(Timing.DEFAULT);
    CreditAccount.Conditions conditions = new CreditAccount.Conditions(timing, 1);
    CreditAccount account = new CreditAccount(CreditAccount.Scope.TOTAL, 1, 0);
    AtomicBoolean isStopped = new AtomicBoolean();
    Thread caller =
        new Thread(
            () -> {
              while (!isStopped.get()) {
                account.reserveCredit(1_000);
              }
            });
    caller.start();

    try {
      for (long nowNanos = 1; nowNanos <= 1_000_000; nowNanos++) {
        account.markOverloaded(1);
        account.publishCredit(0, timing);
        account.updateLimit(conditions, nowNanos);
        account.publishCredit(0, timing);
        assertThat(account.isRefusing()).isFalse();
      }
    } finally {
      isStopped.set(true);
      caller.join();
    }
  }
}
