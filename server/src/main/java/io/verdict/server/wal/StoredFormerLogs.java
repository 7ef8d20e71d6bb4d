package io.verdict.server.wal;

import io.verdict.protocol.net.EventLoop;
import io.verdict.runtime.Disk;
import io.verdict.server.raft.FormerLogs;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The former logs of one group, each a {@link LogArchive}. It is confined to the group's loop. */
final class StoredFormerLogs implements FormerLogs {
  private static final String PREFIX = "former-group-";
  private static final String PARTIAL_DIRECTORY = PREFIX + "partial";
  private static final Pattern NAME = Pattern.compile(PREFIX + "(\\d{1,9})-(\\d{1,9})");

  private final StoredLog log;
  private final EventLoop loop;
  private final SegmentStore segmentStore;
  private final NavigableSet<Integer> numbers = new TreeSet<>();
  private int nextNumber;

  StoredFormerLogs(StoredLog log, EventLoop loop, SegmentStore segmentStore) {
    this.log = log;
    this.loop = loop;
    this.segmentStore = segmentStore;
  }

  /** Gives each log its stored former logs, and deletes those that have none or are incomplete. */
  static void loadLogs(Disk disk, Map<Integer, StoredLog> logsByGroupId) throws IOException {
    disk.delete(PARTIAL_DIRECTORY);
    for (String name : disk.listDirectory("")) {
      Matcher matcher = NAME.matcher(name);
      if (matcher.matches()) {
        StoredLog log = logsByGroupId.get(Integer.parseInt(matcher.group(1)));
        if (log == null) {
          deleteDirectory(disk, name);
        } else {
          log.getFormerLogs().addNumber(Integer.parseInt(matcher.group(2)));
        }
      }
    }
  }

  /** Gives the former logs of {@code groupId} to {@code newGroupId}, on a stopped node. */
  static void moveLogs(Disk disk, int groupId, int newGroupId) throws IOException {
    for (String name : disk.listDirectory("")) {
      Matcher matcher = NAME.matcher(name);
      if (matcher.matches() && Integer.parseInt(matcher.group(1)) == groupId) {
        disk.rename(name, getName(newGroupId, Integer.parseInt(matcher.group(2))));
      }
    }
    disk.syncDirectory("");
  }

  private void addNumber(int number) {
    numbers.add(number);
    nextNumber = Math.max(nextNumber, number + 1);
  }

  @Override
  public boolean isEmpty() {
    return numbers.isEmpty();
  }

  @Override
  public void addCurrentLog(long snapshotTerm, Runnable onDurable) {
    GroupState current = log.createState(/* walPosition= */ 0);
    // A log that ends in the snapshot's term is a prefix of the committed one.
    GroupState state =
        log.getTerm(log.getLastIndex()) == snapshotTerm
            ? current.withCommitIndex(log.getLastIndex())
            : current;
    int number = nextNumber++;
    String name = getName(number);
    Disk disk = segmentStore.getDisk();
    segmentStore.runAfterQueuedWrites(
        () -> {
          disk.delete(name);
          LogArchive.writeArchive(disk, PARTIAL_DIRECTORY, state);
          disk.rename(PARTIAL_DIRECTORY, name);
          disk.syncDirectory("");
          loop.execute(
              () -> {
                addNumber(number);
                if (log.isDeleted()) {
                  deleteLogs();
                }
                onDurable.run();
              });
        });
  }

  @Override
  public List<Disk> listDirectories() {
    return numbers.descendingSet().stream()
        .<Disk>map(number -> new Subdirectory(segmentStore.getDisk(), getName(number)))
        .toList();
  }

  /** The oldest goes first, because without the newer ones it would serve overwritten values. */
  @Override
  public void deleteLogs() {
    for (int number : numbers) {
      String name = getName(number);
      segmentStore.runAfterQueuedWrites(() -> deleteDirectory(segmentStore.getDisk(), name));
    }
    numbers.clear();
  }

  private static void deleteDirectory(Disk disk, String name) throws IOException {
    disk.delete(name);
    disk.syncDirectory("");
  }

  private String getName(int number) {
    return getName(log.getGroupId(), number);
  }

  private static String getName(int groupId, int number) {
    return PREFIX + groupId + "-" + number;
  }
}
