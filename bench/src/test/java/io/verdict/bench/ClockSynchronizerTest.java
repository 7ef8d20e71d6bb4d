package io.verdict.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.testkit.history.ClockMapping;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ClockSynchronizerTest {
  private static final int SECOND_COUNT = 120;
  private static final long SECOND_NANOS = 1_000_000_000;

  /** The remote clock's rate changes each second, and delays are asymmetric, at times very long. */
  @Property(tries = 200)
  void uncertaintyBoundsTheErrorAtAllTimes(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double drift = random.nextDouble(-2e-4, 2e-4);
    long[] remoteNanosBySecond = new long[SECOND_COUNT + 2];
    remoteNanosBySecond[0] = random.nextLong(-1L << 60, 1L << 60);
    for (int second = 1; second < remoteNanosBySecond.length; second++) {
      double rate = 1 + drift + random.nextDouble(-2e-4, 2e-4);
      remoteNanosBySecond[second] = remoteNanosBySecond[second - 1] + (long) (SECOND_NANOS * rate);
    }
    ClockSynchronizer synchronizer = new ClockSynchronizer();
    for (int second = 0; second <= SECOND_COUNT; second++) {
      long requestNanos = second * SECOND_NANOS;
      long readNanos = requestNanos + random.nextLong(second % 7 == 3 ? 300_000_000 : 2_000_000);
      synchronizer.addSample(
          requestNanos,
          readRemoteClock(remoteNanosBySecond, readNanos),
          readNanos + random.nextLong(200_000));
    }

    long originNanos = 5 * SECOND_NANOS;
    ClockMapping mapping = synchronizer.createMapping(originNanos);

    assertThat(mapping.uncertaintyNanos()).isLessThan(20_000_000);
    for (long nanos = SECOND_NANOS; nanos < SECOND_COUNT * SECOND_NANOS; nanos += 77_000_000) {
      long mappedNanos = mapping.toRunNanos(readRemoteClock(remoteNanosBySecond, nanos));
      assertThat(Math.abs(mappedNanos - (nanos - originNanos)))
          .isLessThanOrEqualTo(mapping.uncertaintyNanos());
    }
  }

  private static long readRemoteClock(long[] remoteNanosBySecond, long localNanos) {
    int second = (int) (localNanos / SECOND_NANOS);
    long secondLength = remoteNanosBySecond[second + 1] - remoteNanosBySecond[second];
    return remoteNanosBySecond[second] + secondLength * (localNanos % SECOND_NANOS) / SECOND_NANOS;
  }
}
