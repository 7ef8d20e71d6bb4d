package io.verdict.server.coordinator;

import java.util.concurrent.TimeUnit;

/** The rate of a shard's key commits over the last one to two days. It is not replicated. */
final class KeyRateMeter {
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  private long keyCount;
  private long nowMillis;
  private Sample older;
  private Sample newer;

  private record Sample(long runningTimeMillis, long keyCount) {}

  KeyRateMeter(long runningTimeMillis) {
    nowMillis = runningTimeMillis;
    older = new Sample(nowMillis, 0);
    newer = older;
  }

  void countKey() {
    keyCount++;
  }

  /** Takes the log's time, so that a replay does not look like a burst. */
  void advanceTime(long runningTimeMillis) {
    nowMillis = runningTimeMillis;
    if (nowMillis - newer.runningTimeMillis() >= DAY_MILLIS) {
      older = newer;
      newer = new Sample(nowMillis, keyCount);
    }
  }

  double getKeysPerDay() {
    return (double) (keyCount - older.keyCount())
        * DAY_MILLIS
        / Math.max(1, nowMillis - older.runningTimeMillis());
  }
}
