package io.verdict.server.backup.source;

import io.verdict.protocol.message.BackupMessage.ReportPoint;
import io.verdict.protocol.message.HealthMessage;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.runtime.LoopContext;
import org.jspecify.annotations.Nullable;

/** Remembers the newest restore point that an archiver has reported to one event loop. */
public final class PointTracker {
  private final EventLoop loop;
  private long pointMillis;
  private long maxAgeMillis;

  public PointTracker(LoopContext context) {
    loop = context.loop();
    context
        .dispatcher()
        .register(
            ReportPoint.class,
            (connection, report) -> {
              pointMillis = report.wallClockMillis();
              maxAgeMillis = report.maxAgeMillis() > 0 ? report.maxAgeMillis() : maxAgeMillis;
            });
  }

  /** Returns null before the first report. */
  public HealthMessage.@Nullable BackupAge getAge() {
    return pointMillis <= 0
        ? null
        : new HealthMessage.BackupAge(
            Math.max(0, loop.getWallClockMillis() - pointMillis), maxAgeMillis);
  }
}
