package io.verdict.server.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.timing.CreditTiming;
import io.verdict.protocol.timing.Timing;
import org.junit.jupiter.api.Test;

class CreditFeedbackTest {
  private final CreditTiming timing = new CreditTiming(Timing.DEFAULT);
  private final CreditFeedback feedback = new CreditFeedback(timing);

  @Test
  void ignoresASingleSample() {
    assertThat(addSamples(100, 1)).isEqualTo(timing.getMaxCreditNanos());
  }

  @Test
  void keepsTheFullCreditBelowTheTarget() {
    assertThat(addSamples(0.9, 100)).isEqualTo(timing.getMaxCreditNanos());
  }

  @Test
  void fallsWithAStandingQueueAndReturnsWithoutIt() {
    assertThat(addSamples(2, 3)).isEqualTo(timing.getMinCreditNanos());
    assertThat(addSamples(0, 21)).isEqualTo(timing.getMaxCreditNanos());
  }

  @Test
  void settlesAboveALatencyThatItDoesNotKnow() {
    long latencyNanos = MILLISECONDS.toNanos(700);
    long creditNanos = addSamples(2, 3);

    // Only the credit beyond the latency is a queue, whose target is 300 ms.
    for (int index = 0; index < 100; index++) {
      double load = Math.max(0, creditNanos - latencyNanos) / (double) MILLISECONDS.toNanos(300);
      creditNanos = addSamples(load, 1);
    }

    assertThat(creditNanos).isBetween(latencyNanos, latencyNanos + MILLISECONDS.toNanos(300));
  }

  private long addSamples(double load, int sampleCount) {
    long creditNanos = 0;
    for (int index = 0; index < sampleCount; index++) {
      creditNanos = feedback.updateCreditNanos(load);
    }
    return creditNanos;
  }
}
