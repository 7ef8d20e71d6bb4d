package io.verdict.testkit.simulator;

import io.verdict.testkit.simulator.Inode.Directory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The unsynced directory changes of a disk. Each change, such as a rename, is atomic. */
final class DirectoryJournal {
  /** A name in a directory, which need not exist. */
  record Entry(Directory directory, String name) {
    @Nullable Inode findInode() {
      return directory.entries.get(name);
    }
  }

  /** Links {@code entry} to {@code inode}, or removes it if {@code inode} is null. */
  record Update(Entry entry, @Nullable Inode inode) {
    private void applyTo(Map<String, Inode> entries) {
      if (inode == null) {
        entries.remove(entry.name);
      } else {
        entries.put(entry.name, inode);
      }
    }
  }

  private final List<List<Update>> changes = new ArrayList<>();

  void applyChange(Update... updates) {
    for (Update update : updates) {
      update.applyTo(update.entry.directory.entries);
    }
    changes.add(List.of(updates));
  }

  /** Persists the changes of {@code directory}, and those that its renames depend on. */
  void syncDirectory(Directory directory) {
    Set<Entry> requiredEntries = new HashSet<>();
    Deque<List<Update>> requiredChanges = new ArrayDeque<>();
    for (int index = changes.size() - 1; index >= 0; index--) {
      List<Update> change = changes.get(index);
      if (change.stream()
          .anyMatch(
              update ->
                  update.entry.directory == directory || requiredEntries.contains(update.entry))) {
        change.forEach(update -> requiredEntries.add(update.entry));
        requiredChanges.addFirst(changes.remove(index));
      }
    }
    requiredChanges.forEach(DirectoryJournal::persistChange);
  }

  /** Persists a random subset of the changes. Only changes of the same entry keep their order. */
  void persistRandomChanges(RandomGenerator random) {
    double lossProbability = random.nextInt(3) / 2.0;
    Set<Entry> staleEntries = new HashSet<>();
    for (List<Update> change : changes) {
      if (random.nextDouble() < lossProbability
          || change.stream().anyMatch(update -> staleEntries.contains(update.entry))) {
        change.forEach(update -> staleEntries.add(update.entry));
      } else {
        persistChange(change);
      }
    }
    changes.clear();
  }

  private static void persistChange(List<Update> change) {
    change.forEach(update -> update.applyTo(update.entry.directory.durableEntries));
  }
}
