package io.verdict.server.wal;

import io.verdict.protocol.LatencyHistogram;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.trace.Tracer;
import io.verdict.runtime.Disk;
import io.verdict.runtime.Disk.DiskFullException;
import io.verdict.runtime.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;

/**
 * Group commit: the batches that all loops queued during one fsync form the next frame. Frames are
 * written and synced strictly in turn, which {@link WalFile} relies on.
 *
 * <p>While the loops are so busy that they pace themselves, the frames are paced too. See
 * journal/decisions/fsync-spacing.md.
 */
final class WalWriter {
  /** A frame takes no further batch once it has this size. */
  private static final int FRAME_TARGET_BYTES = 4 << 20;

  private static final int MAX_RETAINED_BUFFER_BYTES = 2 << 20;

  private static final long MAX_FRAME_INTERVAL_NANOS = 2_000_000;
  private static final int LOOP_INTERVALS_PER_FRAME = 4;

  /** A WAL position, and a generation before which no record at or after it is stored. */
  record Location(long generation, long position) {}

  private record Batch(
      List<WalRecord> records,
      long endPosition,
      long queuedNanos,
      long loopIntervalNanos,
      LongConsumer listener) {}

  private final Disk disk;
  private final Worker worker;
  private final WalFilePool filePool;
  private final Clock clock;
  private final LatencyHistogram syncLatency = new LatencyHistogram();
  private final DiskQueueMeter queueMeter;
  private volatile Location syncedLocation;

  // Written while holding the lock on this object.
  private final Queue<Batch> queuedBatches = new ArrayDeque<>();
  private volatile long queuedPosition;
  private boolean commitScheduled;

  // Confined to the worker.
  private final List<Batch> frameBatches = new ArrayList<>();
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private WalFile file;
  private long fileSize;
  private long offset;
  private boolean sealNeeded = true;
  private boolean sealUnsynced;
  private long lastIdleCheckPosition = -1;

  /** Continues at {@code offset} of {@code file}, where everything up to position is synced. */
  WalWriter(
      Disk disk,
      Worker worker,
      WalFilePool filePool,
      Clock clock,
      WalFile file,
      long offset,
      long position)
      throws IOException {
    this.disk = disk;
    this.worker = worker;
    this.filePool = filePool;
    this.clock = clock;
    this.queueMeter = new DiskQueueMeter(clock.getMonotonicNanos());
    this.file = file;
    this.fileSize = file.getSize();
    this.offset = offset;
    this.queuedPosition = position;
    this.syncedLocation = new Location(file.getGeneration(), position);
  }

  /**
   * Queues {@code records} and returns the position after them.
   *
   * @param loopIntervalNanos the pacing interval of the calling loop
   * @param listener is given a synced position that covers them, on the worker
   */
  synchronized long queueBatch(
      List<WalRecord> records, long sizeBytes, long loopIntervalNanos, LongConsumer listener) {
    long endPosition = queuedPosition + sizeBytes;
    queuedPosition = endPosition;
    queuedBatches.add(
        new Batch(records, endPosition, clock.getMonotonicNanos(), loopIntervalNanos, listener));
    if (!commitScheduled) {
      commitScheduled = true;
      worker.submit(this::commitFrame);
    }
    return endPosition;
  }

  long getQueuedPosition() {
    return queuedPosition;
  }

  Location getSyncedLocation() {
    return syncedLocation;
  }

  long getQueueDelayNanos() {
    return queueMeter.getStandingDelayNanos(clock.getMonotonicNanos());
  }

  long getMeanQueueDelayNanos() {
    return queueMeter.getMeanDelayNanos(clock.getMonotonicNanos());
  }

  long getSyncCount() {
    return syncLatency.getCount();
  }

  long getSyncNanos() {
    return syncLatency.getTotalNanos();
  }

  LatencyHistogram getSyncLatency() {
    return syncLatency;
  }

  /** Makes the last seal durable if nothing was written since the previous call. */
  void syncSealIfIdle() {
    if (queuedPosition == syncedLocation.position()) {
      worker.submit(
          () -> {
            writeSeal();
            if (sealUnsynced && lastIdleCheckPosition == queuedPosition) {
              file.sync();
              sealUnsynced = false;
            }
            lastIdleCheckPosition = syncedLocation.position();
          });
    }
  }

  /** Closes the current file. The worker must have been closed. */
  void close() throws IOException {
    file.close();
  }

  private void commitFrame() throws IOException {
    long startNanos = clock.getMonotonicNanos();
    long startPosition = syncedLocation.position();
    // The batches of an attempt that ran out of space are still there.
    if (frameBatches.isEmpty()) {
      takeBatches(startPosition + FRAME_TARGET_BYTES);
    }
    long endPosition = frameBatches.get(frameBatches.size() - 1).endPosition();
    if (endPosition > startPosition) {
      queueMeter.recordFrame(
          startNanos,
          startNanos - frameBatches.get(0).queuedNanos(),
          queuedPosition - startPosition);
      writeAndSyncFrame(startPosition, Math.toIntExact(endPosition - startPosition));
      syncedLocation = new Location(file.getGeneration(), endPosition);
    }
    long loopIntervalNanos = 0;
    LongConsumer previousListener = null;
    for (Batch batch : frameBatches) {
      loopIntervalNanos = Math.max(loopIntervalNanos, batch.loopIntervalNanos());
      if (!batch.listener().equals(previousListener)) {
        batch.listener().accept(endPosition);
        previousListener = batch.listener();
      }
    }
    frameBatches.clear();
    // A full frame shows a backlog, which must not wait.
    long frameBytes = endPosition - startPosition;
    if (loopIntervalNanos > 0 && frameBytes > 0 && frameBytes < FRAME_TARGET_BYTES) {
      long nextFrameNanos =
          startNanos
              + Math.min(LOOP_INTERVALS_PER_FRAME * loopIntervalNanos, MAX_FRAME_INTERVAL_NANOS);
      worker.submit(() -> worker.pauseFor(nextFrameNanos - clock.getMonotonicNanos()));
      worker.submit(this::continueOrSeal);
    } else {
      continueOrSeal();
    }
  }

  private void continueOrSeal() throws IOException {
    if (!scheduleNextCommit()) {
      writeSeal();
    }
  }

  private synchronized void takeBatches(long targetPosition) {
    Batch batch;
    do {
      batch = queuedBatches.remove();
      frameBatches.add(batch);
    } while (!queuedBatches.isEmpty() && batch.endPosition() < targetPosition);
  }

  private synchronized boolean scheduleNextCommit() {
    commitScheduled = !queuedBatches.isEmpty();
    if (commitScheduled) {
      worker.submit(this::commitFrame);
    }
    return commitScheduled;
  }

  private void writeAndSyncFrame(long position, int recordBytes) throws IOException {
    long startNanos = clock.getMonotonicNanos();
    int frameBytes = WalFile.getFrameSize(recordBytes);
    if (offset + frameBytes + WalFile.SEAL_BYTES > fileSize) {
      switchToSpareFile();
    }
    ByteBuffer frame = startFrame(frameBytes);
    for (Batch batch : frameBatches) {
      for (WalRecord walRecord : batch.records()) {
        walRecord.encodeTo(frame);
      }
    }
    file.writeFrame(frame, position, offset);
    file.sync();
    offset += frameBytes;
    sealNeeded = true;
    long durationNanos = clock.getMonotonicNanos() - startNanos;
    syncLatency.recordDuration(durationNanos);
    Tracer.recordFsync(durationNanos);
  }

  /** Without a spare file the current one grows, which is slower but never waits. */
  private void switchToSpareFile() throws IOException {
    WalFile spareFile = offset > WalFile.FIRST_FRAME_OFFSET ? filePool.takeSpareFile() : null;
    if (spareFile != null) {
      file.close();
      file = spareFile;
      fileSize = spareFile.getSize();
      offset = WalFile.FIRST_FRAME_OFFSET;
    }
  }

  private void writeSeal() throws IOException {
    if (!sealNeeded) {
      return;
    }
    try {
      file.writeFrame(startFrame(WalFile.SEAL_BYTES), syncedLocation.position(), offset);
    } catch (DiskFullException e) {
      return; // The next frame or idle check gives the same proof.
    }
    offset += WalFile.SEAL_BYTES;
    sealNeeded = false;
    sealUnsynced = true;
  }

  private ByteBuffer startFrame(int frameBytes) {
    if (frameBytes > buffer.capacity() && frameBytes <= MAX_RETAINED_BUFFER_BYTES) {
      buffer = disk.allocateBuffer(Math.min(2 * frameBytes, MAX_RETAINED_BUFFER_BYTES));
    }
    ByteBuffer frame = frameBytes <= buffer.capacity() ? buffer : ByteBuffer.allocate(frameBytes);
    return frame.clear().position(WalFile.FRAME_HEADER_BYTES);
  }
}
