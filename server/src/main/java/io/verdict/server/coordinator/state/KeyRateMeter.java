package io.verdict.server.coordinator.state;

import java.util.concurrent.TimeUnit;

/** The rate of a shard's key commits over the last one to two days. It is not replicated. */
public final class KeyRateMeter {
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  private long keyCount;
  private long nowMillis;
  private Sample older;
  private Sample newer;

  private record Sample(long runningTimeMillis, long keyCount) {}

  public KeyRateMeter(long runningTimeMillis) {
    nowMillis = runningTimeMillis;
    older = new Sample(nowMillis, 0);
    newer = older;
  }

  public void countKeys(int count) {
    keyCount += count;
  }

  /** Takes the log's time, so that a replay does not look like a burst. */
  public void advanceTime(long runningTimeMillis) {
    nowMillis = runningTimeMillis;
    if (nowMillis - newer.runningTimeMillis() >= DAY_MILLIS) {
      older = newer;
      newer = new Sample(nowMillis, keyCount);
    }
  }

  public double getKeysPerDay() {
    return (double) (keyCount - older.keyCount())
        * DAY_MILLIS
        / Math.max(1, nowMillis - older.runningTimeMillis());
  }
}
