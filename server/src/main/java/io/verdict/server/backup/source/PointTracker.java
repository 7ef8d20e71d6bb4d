package io.verdict.server.backup.source;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.message.BackupMessage.ForgetPoint;
import io.verdict.protocol.message.BackupMessage.PointForgotten;
import io.verdict.protocol.message.BackupMessage.Refusal;
import io.verdict.protocol.message.BackupMessage.ReportPoint;
import io.verdict.protocol.message.HealthMessage;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.runtime.Disk;
import io.verdict.runtime.Worker;
import io.verdict.server.identity.RecordFile;
import io.verdict.server.runtime.LoopContext;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the newest restore point that an archiver has reported to one event loop. It also
 * stores it, so that a stopped archiver stays overdue after a restart of the node.
 */
public final class PointTracker {
  private static final Logger LOG = LoggerFactory.getLogger(PointTracker.class);
  private static final RecordFile<Point> FILE =
      new RecordFile<>("backup-point", Codec.of(Point.class));
  private static final Point NO_POINT = new Point(0, 0);

  /** After a restart, the age may be too high by this much until the next report. */
  private static final long STORE_INTERVAL_MILLIS = SECONDS.toMillis(10);

  private static final int MAX_PENDING_WRITE_COUNT = 2;

  private final EventLoop loop;
  private final Disk disk;
  private final Worker worker;
  private Point point;
  private Point storedPoint;
  private int pendingWriteCount;

  /** As in {@link ReportPoint}. */
  public record Point(long wallClockMillis, long maxAgeMillis) {}

  /** {@code storedPoint} is the result of {@link #readPoint}. */
  public PointTracker(LoopContext context, Disk disk, Worker worker, Point storedPoint) {
    loop = context.loop();
    this.disk = disk;
    this.worker = worker;
    this.storedPoint = storedPoint;
    point = storedPoint;
    context.dispatcher().register(ReportPoint.class, (connection, report) -> recordPoint(report));
    context.dispatcher().register(ForgetPoint.class, this::forgetPoint);
  }

  /** It blocks. */
  public static Point readPoint(Disk disk) throws IOException {
    Point stored = FILE.readRecord(disk);
    return stored == null ? NO_POINT : stored;
  }

  /** Returns null before the first report. */
  public HealthMessage.@Nullable BackupAge getAge() {
    return point.wallClockMillis() <= 0
        ? null
        : new HealthMessage.BackupAge(
            Math.max(0, loop.getWallClockMillis() - point.wallClockMillis()), point.maxAgeMillis());
  }

  private void recordPoint(ReportPoint report) {
    Point reported =
        new Point(
            report.wallClockMillis(),
            report.maxAgeMillis() > 0 ? report.maxAgeMillis() : point.maxAgeMillis());
    point = reported;
    if (pendingWriteCount == 0
        && (reported.maxAgeMillis() != storedPoint.maxAgeMillis()
            || Math.abs(reported.wallClockMillis() - storedPoint.wallClockMillis())
                >= STORE_INTERVAL_MILLIS)) {
      storedPoint = reported;
      submitWrite(() -> writePoint(reported), () -> {});
    }
  }

  private void writePoint(Point reported) throws IOException {
    try {
      FILE.writeRecord(disk, reported);
    } catch (Disk.DiskFullException full) {
      LOG.warn("Cannot store the time of the newest restore point: {}", full.getMessage());
    }
  }

  private void forgetPoint(Connection connection, ForgetPoint request) {
    if (pendingWriteCount >= MAX_PENDING_WRITE_COUNT) {
      connection.send(
          new Refusal(request.requestId(), ErrorCode.OVERLOADED, "A controller's disk is slow"));
      return;
    }
    point = NO_POINT;
    storedPoint = NO_POINT;
    submitWrite(
        () -> FILE.deleteRecord(disk),
        () -> connection.send(new PointForgotten(request.requestId())));
  }

  private void submitWrite(Worker.Task write, Runnable onDurable) {
    pendingWriteCount++;
    worker.submit(
        () -> {
          write.run();
          loop.execute(
              () -> {
                pendingWriteCount--;
                onDurable.run();
              });
        });
  }
}
