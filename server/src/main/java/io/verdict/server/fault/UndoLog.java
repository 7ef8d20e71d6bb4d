package io.verdict.server.fault;

import io.verdict.runtime.Disk;
import io.verdict.runtime.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Changes files, and keeps what each unsynced change replaced. A killed process leaves its writes
 * in the page cache, so a power loss has to undo them. Directory changes count as durable at once.
 */
final class UndoLog {
  /** The state before one change: {@code bytes} at {@code position}, and the file's size. */
  private record Entry(long sequence, long position, ByteBuffer bytes, long fileSize) {}

  private final Disk disk;
  private final NavigableMap<String, Deque<Entry>> entriesByPath = new ConcurrentSkipListMap<>();
  private final AtomicLong lastSequence = new AtomicLong();

  /** Changes share it. A power loss takes it exclusively and never releases it. */
  private final ReadWriteLock powerLock = new ReentrantReadWriteLock();

  UndoLog(Disk disk) {
    this.disk = disk;
  }

  long getLastSequence() {
    return lastSequence.get();
  }

  void writeBytes(String path, Disk.File file, ByteBuffer source, long position)
      throws IOException {
    changeFile(path, file, position, source.remaining(), () -> file.write(source, position));
  }

  void truncateFile(String path, Disk.File file, long size) throws IOException {
    changeFile(path, file, size, Long.MAX_VALUE, () -> file.truncate(size));
  }

  /** Makes the changes up to {@code sequence} permanent; the sync started after them. */
  void recordSync(String path, long sequence) throws IOException {
    runWhilePowered(
        () -> {
          Deque<Entry> entries = entriesByPath.get(path);
          if (entries != null) {
            entries.removeIf(entry -> entry.sequence() <= sequence);
          }
        });
  }

  void renamePath(String sourcePath, String targetPath) throws IOException {
    runWhilePowered(
        () -> {
          disk.rename(sourcePath, targetPath);
          entriesByPath.remove(targetPath);
          Deque<Entry> entries = removeEntries(sourcePath);
          if (!entries.isEmpty()) {
            entriesByPath.put(targetPath, entries);
          }
        });
  }

  void deletePath(String path) throws IOException {
    runWhilePowered(
        () -> {
          disk.delete(path);
          removeEntries(path);
        });
  }

  @SuppressWarnings("LockNotBeforeTry") // The process is about to end.
  void undoWrites() throws IOException {
    powerLock.writeLock().lock();
    for (Map.Entry<String, Deque<Entry>> unsynced : entriesByPath.entrySet()) {
      Deque<Entry> entries = unsynced.getValue();
      if (!entries.isEmpty() && disk.exists(unsynced.getKey())) {
        try (Disk.File file = disk.openFile(unsynced.getKey())) {
          for (Entry entry = entries.pollLast(); entry != null; entry = entries.pollLast()) {
            file.write(entry.bytes(), entry.position());
            file.truncate(entry.fileSize());
          }
        }
      }
    }
  }

  private void changeFile(
      String path, Disk.File file, long position, long length, Worker.Task change)
      throws IOException {
    runWhilePowered(
        () -> {
          long fileSize = file.getSize();
          long replacedBytes = Math.max(0, Math.min(length, fileSize - position));
          ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(replacedBytes));
          file.read(bytes, position);
          try {
            change.run();
          } finally {
            entriesByPath
                .computeIfAbsent(path, key -> new ConcurrentLinkedDeque<>())
                .add(new Entry(lastSequence.incrementAndGet(), position, bytes.flip(), fileSize));
          }
        });
  }

  /** Returns the entries of the file {@code path}, and discards those of any file below it. */
  private Deque<Entry> removeEntries(String path) {
    entriesByPath.subMap(path + "/", path + "/" + Character.MAX_VALUE).clear();
    Deque<Entry> entries = entriesByPath.remove(path);
    return entries == null ? new ConcurrentLinkedDeque<>() : entries;
  }

  private void runWhilePowered(Worker.Task task) throws IOException {
    powerLock.readLock().lock();
    try {
      task.run();
    } finally {
      powerLock.readLock().unlock();
    }
  }
}
