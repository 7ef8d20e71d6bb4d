package io.verdict.server.backup.source;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.message.BackupMessage.ForgetPoint;
import io.verdict.protocol.message.BackupMessage.PointForgotten;
import io.verdict.protocol.message.BackupMessage.Refusal;
import io.verdict.protocol.message.BackupMessage.ReportPoint;
import io.verdict.protocol.message.HealthMessage.BackupAge;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.runtime.Disk;
import io.verdict.runtime.Worker;
import io.verdict.server.identity.RecordFile;
import io.verdict.server.runtime.LoopContext;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the newest restore point of each backup that an archiver has reported to one event
 * loop. They age by the monotonic clock. It also stores them, so that a stopped archiver stays
 * overdue after a restart of the node.
 */
public final class PointTracker {
  private static final Logger LOG = LoggerFactory.getLogger(PointTracker.class);
  private static final RecordFile<Point> FILE =
      new RecordFile<>("backup-point", Codec.of(Point.class));

  /** After a restart, the age may be too high by this much until the next report. */
  private static final long STORE_INTERVAL_MILLIS = SECONDS.toMillis(10);

  private static final int MAX_PENDING_WRITE_COUNT = 2;
  private static final int MAX_BACKUP_COUNT = 64;
  private static final int MAX_URL_LENGTH = 256;

  private final EventLoop loop;
  private final Disk disk;
  private final Worker worker;
  private final Map<Long, Backup> backupsById = new TreeMap<>();
  private Map<Long, Backup> storedBackupsById;
  private int pendingWriteCount;

  /** The stored form. Release 0.4 has only the first two components, which describe one backup. */
  public record Point(
      long wallClockMillis, long maxAgeMillis, @TaggedField(0) List<Backup> backups) {}

  /**
   * As in {@link ReportPoint}.
   *
   * @param pointMillis by the wall clock on the disk, and by the monotonic clock on the heap
   */
  public record Backup(
      long id,
      String url,
      long pointMillis,
      long maxAgeMillis,
      @TaggedField(0) boolean hasFailedDeletion) {
    Backup shiftTime(long offsetMillis) {
      return new Backup(id, url, pointMillis + offsetMillis, maxAgeMillis, hasFailedDeletion);
    }
  }

  /** {@code storedPoint} is the result of {@link #readPoint}. */
  public PointTracker(LoopContext context, Disk disk, Worker worker, Point storedPoint) {
    loop = context.loop();
    this.disk = disk;
    this.worker = worker;
    for (Backup backup :
        storedPoint.backups().isEmpty() && storedPoint.wallClockMillis() > 0
            ? List.of(
                new Backup(
                    0,
                    "",
                    storedPoint.wallClockMillis(),
                    storedPoint.maxAgeMillis(),
                    /* hasFailedDeletion= */ false))
            : storedPoint.backups()) {
      backupsById.put(
          backup.id(),
          backup.shiftTime(
              getNowMillis() - Math.max(backup.pointMillis(), loop.getWallClockMillis())));
    }
    storedBackupsById = Map.copyOf(backupsById);
    context.dispatcher().register(ReportPoint.class, (connection, report) -> recordPoint(report));
    context.dispatcher().register(ForgetPoint.class, this::forgetPoint);
  }

  /** It blocks. */
  public static Point readPoint(Disk disk) throws IOException {
    Point stored = FILE.readRecord(disk);
    return stored == null ? new Point(0, 0, List.of()) : stored;
  }

  public List<BackupAge> listAges(boolean includesUrls) {
    return backupsById.values().stream()
        .map(
            backup ->
                new BackupAge(
                    getNowMillis() - backup.pointMillis(),
                    backup.maxAgeMillis(),
                    backup.id(),
                    includesUrls ? backup.url() : "",
                    backup.hasFailedDeletion()))
        .toList();
  }

  private long getNowMillis() {
    return NANOSECONDS.toMillis(loop.getMonotonicNanos());
  }

  private void recordPoint(ReportPoint report) {
    long id = report.backupId();
    long ageMillis =
        id == 0 ? loop.getWallClockMillis() - report.wallClockMillis() : report.ageMillis();
    long pointMillis = getNowMillis() - Math.max(0, ageMillis);
    Backup known = backupsById.get(id);
    if (known == null && report.maxAgeMillis() > 0) {
      backupsById.remove(0L); // Its archiver may have been upgraded. If not, it reports again.
    }
    // A single restore point says nothing about the continuous archiver of the same backup.
    Backup schedule = report.maxAgeMillis() > 0 ? null : known;
    Backup reported =
        new Backup(
            id,
            Ascii.truncate(
                CharMatcher.javaIsoControl().replaceFrom(report.url(), '?'), MAX_URL_LENGTH, "..."),
            known == null ? pointMillis : Math.max(pointMillis, known.pointMillis()),
            schedule == null ? report.maxAgeMillis() : schedule.maxAgeMillis(),
            schedule == null ? report.hasFailedDeletion() : schedule.hasFailedDeletion());
    backupsById.put(id, reported);
    if (backupsById.size() > MAX_BACKUP_COUNT) {
      backupsById.remove(
          Collections.min(
                  backupsById.values(),
                  Comparator.comparing((Backup backup) -> backup.maxAgeMillis() > 0)
                      .thenComparingLong(Backup::pointMillis))
              .id());
    }

    Backup stored = storedBackupsById.get(id);
    if (pendingWriteCount == 0
        && (stored == null
            || reported.maxAgeMillis() != stored.maxAgeMillis()
            || reported.pointMillis() - stored.pointMillis() >= STORE_INTERVAL_MILLIS)) {
      storePoints();
    }
  }

  private void storePoints() {
    storedBackupsById = Map.copyOf(backupsById);
    long wallClockMillis = loop.getWallClockMillis();
    BackupAge summary = BackupAge.selectSummary(listAges(/* includesUrls= */ false)).orElseThrow();
    Point point =
        new Point(
            wallClockMillis - summary.ageMillis(),
            summary.maxAgeMillis(),
            backupsById.values().stream()
                .map(backup -> backup.shiftTime(wallClockMillis - getNowMillis()))
                .toList());
    submitWrite(() -> writePoint(point), () -> {});
  }

  private void writePoint(Point point) throws IOException {
    try {
      FILE.writeRecord(disk, point);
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
    backupsById.clear();
    storedBackupsById = Map.of();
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
