package io.verdict.server.wal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DiskQueueMeterTest {
  private static final long BYTES_PER_MILLISECOND = 20_000;

  private final DiskQueueMeter meter = new DiskQueueMeter(0);
  private long nowNanos;
  private long maxDelayMillis;

  @Test
  void reportsAQueueWithinFourFramesAndItsEndAtOnce() {
    recordFrames(1_000, 2);
    recordFrames(4, 82);
    assertThat(getDelayMillis()).isEqualTo(80);

    recordFrames(1, 2);
    assertThat(getDelayMillis()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 1_010, 1_025, 1_049})
  void ignoresAStallAndTheFramesThatItDelayed(int earlierFrameCount) {
    recordFrames(earlierFrameCount, 2);
    recordFrames(1, 300);
    recordFrame(/* intervalMillis= */ 20, /* waitMillis= */ 160, 160 * BYTES_PER_MILLISECOND);
    recordFrames(1, 20);
    recordFrames(100, 2);

    assertThat(maxDelayMillis).isZero();
  }

  @Test
  void ignoresTheLatencyOfASlowDisk() {
    recordFrames(1_000, 60);

    assertThat(maxDelayMillis).isZero();
  }

  @Test
  void ignoresTheWaitOfFewBytes() {
    recordFrames(1_000, 2);
    for (int count = 0; count < 10; count++) {
      recordFrame(/* intervalMillis= */ 80, /* waitMillis= */ 80, /* unsyncedBytes= */ 900);
    }

    assertThat(maxDelayMillis).isZero();
  }

  @Test
  void delayExpiresWithoutFrames() {
    recordFrames(1_000, 2);
    recordFrames(10, 82);
    nowNanos += MILLISECONDS.toNanos(500);

    assertThat(getDelayMillis()).isZero();
  }

  /** Records frames that follow each other without a pause, while batches arrive steadily. */
  private void recordFrames(int frameCount, long syncMillis) {
    for (int count = 0; count < frameCount; count++) {
      recordFrame(syncMillis, syncMillis, syncMillis * BYTES_PER_MILLISECOND);
    }
  }

  private void recordFrame(long intervalMillis, long waitMillis, long unsyncedBytes) {
    nowNanos += MILLISECONDS.toNanos(intervalMillis);
    meter.recordFrame(nowNanos, MILLISECONDS.toNanos(waitMillis), unsyncedBytes);
    maxDelayMillis = Math.max(maxDelayMillis, getDelayMillis());
  }

  private long getDelayMillis() {
    return NANOSECONDS.toMillis(meter.getStandingDelayNanos(nowNanos));
  }
}
