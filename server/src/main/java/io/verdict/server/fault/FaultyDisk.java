package io.verdict.server.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.fault.Fault;
import io.verdict.runtime.Disk;
import io.verdict.runtime.Disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds stalls, lack of space and power loss to a real disk. */
final class FaultyDisk implements Disk {
  private static final long STALL_POLL_NANOS = MILLISECONDS.toNanos(2);

  private final Disk disk;
  private final Supplier<ActiveFaults> faults;
  private final UndoLog undoLog;

  // The current or next random stall, guarded by this object.
  private Fault.@Nullable FsyncStall stallFault;
  private long stallStartNanos;

  FaultyDisk(Disk disk, Supplier<ActiveFaults> faults) {
    this.disk = disk;
    this.faults = faults;
    undoLog = new UndoLog(disk);
  }

  /** Undoes every unsynced write. Later writes and syncs of other threads never return. */
  void losePower() throws IOException {
    undoLog.undoWrites();
  }

  @Override
  public File openFile(String path) throws IOException {
    return new FaultyFile(path, disk.openFile(path));
  }

  @Override
  public boolean exists(String path) throws IOException {
    return disk.exists(path);
  }

  @Override
  public List<String> listDirectory(String directory) throws IOException {
    return disk.listDirectory(directory);
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    undoLog.renamePath(sourcePath, targetPath);
  }

  @Override
  public void createLink(String sourcePath, String linkPath) throws IOException {
    disk.createLink(sourcePath, linkPath);
  }

  @Override
  public void delete(String path) throws IOException {
    undoLog.deletePath(path);
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    waitForStallEnd();
    disk.syncDirectory(directory);
  }

  @Override
  public long getUsableBytes() throws IOException {
    return faults.get().diskFull ? 0 : disk.getUsableBytes();
  }

  @Override
  public ByteBuffer allocateBuffer(int capacity) {
    return disk.allocateBuffer(capacity);
  }

  void waitForReadStallEnd() {
    while (faults.get().readsStalled) {
      LockSupport.parkNanos(STALL_POLL_NANOS);
    }
  }

  private void waitForStallEnd() {
    for (ActiveFaults active = faults.get();
        active.diskStalled || (active.randomStall != null && isInStall(active.randomStall));
        active = faults.get()) {
      LockSupport.parkNanos(STALL_POLL_NANOS);
    }
  }

  private synchronized boolean isInStall(Fault.FsyncStall fault) {
    long nowNanos = System.nanoTime();
    long stallNanos = MILLISECONDS.toNanos(fault.stallMillis());
    if (!fault.equals(stallFault)) {
      stallFault = fault;
      stallStartNanos = nowNanos + drawGapNanos(fault);
    }
    while (nowNanos - stallStartNanos >= stallNanos) {
      stallStartNanos += stallNanos + drawGapNanos(fault);
    }
    return nowNanos - stallStartNanos >= 0;
  }

  private static long drawGapNanos(Fault.FsyncStall fault) {
    long meanNanos = MILLISECONDS.toNanos(fault.meanIntervalMillis() - fault.stallMillis());
    return (long) (meanNanos * ThreadLocalRandom.current().nextExponential());
  }

  private final class FaultyFile implements File {
    private final String path;
    private final File file;

    FaultyFile(String path, File file) {
      this.path = path;
      this.file = file;
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      if (faults.get().diskFull && position + source.remaining() > file.getSize()) {
        throw new DiskFullException("Cannot write " + path + ": an injected fault fills the disk");
      }
      undoLog.writeBytes(path, file, source, position);
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
      waitForReadStallEnd();
      return file.read(target, position);
    }

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public void truncate(long size) throws IOException {
      undoLog.truncateFile(path, file, size);
    }

    @Override
    public void sync() throws IOException {
      long sequence = undoLog.getLastSequence();
      waitForStallEnd();
      file.sync();
      undoLog.recordSync(path, sequence);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
