package io.verdict.testkit.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A file or directory of a {@link SimulatedDisk}, with a visible and a durable state. */
sealed interface Inode {
  long getUsedBytes();

  /** Returns a deep copy of the visible state, all of it durable. */
  Inode createCopy();

  /** Applies a random part of the unsynced writes, and makes the durable state visible. */
  void recoverFromCrash(RandomGenerator random);

  final class Directory implements Inode {
    final TreeMap<String, Inode> entries = new TreeMap<>();
    final TreeMap<String, Inode> durableEntries = new TreeMap<>();

    @Override
    public long getUsedBytes() {
      return entries.values().stream().mapToLong(Inode::getUsedBytes).sum();
    }

    @Override
    public Directory createCopy() {
      Directory copy = new Directory();
      entries.forEach((name, inode) -> copy.entries.put(name, inode.createCopy()));
      copy.durableEntries.putAll(copy.entries);
      return copy;
    }

    @Override
    public void recoverFromCrash(RandomGenerator random) {
      entries.clear();
      entries.putAll(durableEntries);
      entries.values().forEach(inode -> inode.recoverFromCrash(random));
    }
  }

  final class RegularFile implements Inode {
    private static final int SECTOR_BYTES = 512;
    private static final double[] SURVIVAL_PROBABILITIES = {0, 0.5, 0.9, 1};

    private sealed interface Change {}

    private record Write(long position, byte[] bytes) implements Change {}

    private record Truncate(long size) implements Change {}

    private final List<Change> unsyncedChanges = new ArrayList<>();
    private SparseBytes contents = new SparseBytes();
    private SparseBytes durableContents = new SparseBytes();

    SparseBytes getContents() {
      return contents;
    }

    void write(long position, byte[] bytes) {
      contents.write(position, bytes, 0, bytes.length);
      unsyncedChanges.add(new Write(position, bytes));
    }

    void truncate(long size) {
      if (size < contents.getSize()) {
        contents.setSize(size);
        unsyncedChanges.add(new Truncate(size));
      }
    }

    void invertByte(long position) {
      contents.invertByte(position);
      durableContents.invertByte(position);
    }

    void sync() {
      for (Change change : unsyncedChanges) {
        if (change instanceof Write write) {
          durableContents.write(write.position, write.bytes, 0, write.bytes.length);
          durableContents.shareEqualPages(contents, write.position, write.bytes.length);
        } else if (change instanceof Truncate truncate) {
          durableContents.setSize(truncate.size);
        }
      }
      unsyncedChanges.clear();
    }

    /** Persists some sectors of the unsynced writes. The others stay visible, but never persist. */
    void syncPartially(RandomGenerator random) {
      double probability = SURVIVAL_PROBABILITIES[random.nextInt(SURVIVAL_PROBABILITIES.length)];
      for (Change change : unsyncedChanges) {
        if (change instanceof Write write) {
          persistRandomSectors(write, probability, random);
        } else if (change instanceof Truncate truncate && random.nextDouble() < probability) {
          durableContents.setSize(truncate.size);
        }
      }
      unsyncedChanges.clear();
    }

    @Override
    public long getUsedBytes() {
      return contents.getSize();
    }

    @Override
    public RegularFile createCopy() {
      RegularFile copy = new RegularFile();
      copy.contents = contents.createCopy();
      copy.durableContents = contents.createCopy();
      return copy;
    }

    @Override
    public void recoverFromCrash(RandomGenerator random) {
      syncPartially(random);
      contents = durableContents.createCopy();
    }

    private void persistRandomSectors(Write write, double probability, RandomGenerator random) {
      for (int offset = 0; offset < write.bytes.length; ) {
        long position = write.position + offset;
        int byteCount =
            (int) Math.min(SECTOR_BYTES - position % SECTOR_BYTES, write.bytes.length - offset);
        if (random.nextDouble() < probability) {
          durableContents.write(position, write.bytes, offset, byteCount);
        }
        offset += byteCount;
      }
      // The new size can reach the disk without the data.
      long endPosition = write.position + write.bytes.length;
      if (endPosition > durableContents.getSize() && random.nextDouble() < probability) {
        durableContents.setSize(endPosition);
      }
    }
  }
}
