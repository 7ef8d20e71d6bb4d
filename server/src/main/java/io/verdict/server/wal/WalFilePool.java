package io.verdict.server.wal;

import io.verdict.runtime.Disk;
import io.verdict.runtime.Disk.DiskFullException;
import io.verdict.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the next WAL generations on its own worker, from files that a checkpoint has freed or
 * else by pre-writing. An fsync that changes neither size nor allocation needs no journal commit.
 */
final class WalFilePool {
  static final String TEMPORARY_PATH = WalFile.DIRECTORY + "/next.tmp";
  private static final int SPARE_FILE_COUNT = 2;

  private final Disk disk;
  private final Worker worker;
  private final StorageConfig config;
  private final long tagSeed;
  private final Queue<Long> spareGenerations = new ConcurrentLinkedQueue<>();

  // Confined to the worker.
  private final Queue<Long> freeGenerations = new ArrayDeque<>();
  private long firstLiveGeneration;
  private long nextGeneration;

  /** Sorts the existing files into free, live up to {@code tailGeneration}, and spare. */
  WalFilePool(
      Disk disk,
      Worker worker,
      StorageConfig config,
      long tagSeed,
      long firstLiveGeneration,
      long tailGeneration)
      throws IOException {
    this.disk = disk;
    this.worker = worker;
    this.config = config;
    this.tagSeed = tagSeed;
    this.firstLiveGeneration = firstLiveGeneration;
    for (long generation : WalFile.listGenerations(disk)) {
      if (generation < firstLiveGeneration) {
        freeGenerations.add(generation);
      } else if (generation > tailGeneration) {
        spareGenerations.add(generation);
      }
      nextGeneration = generation + 1;
    }
  }

  /** Returns the next generation, or null if it is not prepared yet. */
  @Nullable WalFile takeSpareFile() throws IOException {
    Long generation = spareGenerations.poll();
    if (generation == null) {
      return null;
    }
    requestSpareFiles();
    return WalFile.openFile(disk, generation);
  }

  void requestSpareFiles() {
    if (spareGenerations.size() < SPARE_FILE_COUNT) {
      worker.submit(this::prepareSpareFiles);
    }
  }

  /** Frees the generations below {@code generation}, which a durable checkpoint starts from. */
  void releaseFilesBefore(long generation) {
    worker.submit(
        () -> {
          while (firstLiveGeneration < generation) {
            freeGenerations.add(firstLiveGeneration++);
          }
          long maxFreeFileCount = 2 * config.checkpointBytes() / config.walFileBytes() + 1;
          while (freeGenerations.size() > maxFreeFileCount) {
            disk.delete(WalFile.getPath(freeGenerations.remove()));
          }
          prepareSpareFiles();
        });
  }

  private void prepareSpareFiles() throws IOException {
    while (spareGenerations.size() < SPARE_FILE_COUNT) {
      Long freeGeneration = freeGenerations.poll();
      String sourcePath = freeGeneration == null ? TEMPORARY_PATH : WalFile.getPath(freeGeneration);
      try {
        WalFile.prepareFile(
            disk, sourcePath, nextGeneration, tagSeed + nextGeneration, config.walFileBytes());
      } catch (DiskFullException e) {
        // A checkpoint needs the space more, and the request is repeated periodically.
        disk.delete(sourcePath);
        return;
      }
      spareGenerations.add(nextGeneration++);
    }
  }
}
