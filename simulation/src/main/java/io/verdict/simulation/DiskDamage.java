package io.verdict.simulation;

import io.verdict.runtime.Disk;
import io.verdict.server.raft.Replica;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The faults that destroy durable data. They stay within the documented limits: one node is damaged
 * at a time, and a node that restarts with an old or corrupt disk can reach its witnesses.
 */
final class DiskDamage {
  /** Covers a position report and the saving of the witness file. */
  private static final Duration WITNESS_DELAY = Duration.ofMillis(1_500);

  private static final String SEGMENT_MAGIC = "VSEG";

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final Map<Integer, SimulatedNode.Backup> backupsByNodeId = new TreeMap<>();
  private final Set<Long> usedDirectoryIds = new HashSet<>();

  /** A corrupt segment stays a risk until it is read, so all later damage goes to its node. */
  private @Nullable SimulatedNode corruptNode;

  DiskDamage(RunContext context, SimulatedCluster cluster) {
    this.context = context;
    this.cluster = cluster;
    context.scheduleRepeating(Duration.ofMillis(250), this::checkRecovery);
  }

  private void checkRecovery() {
    cluster.nodes.forEach(each -> usedDirectoryIds.add(each.getDirectoryId()));
    SimulatedNode node = cluster.damagedNode;
    if (node != null && node.isServing() && cluster.isFullyReplicated()) {
      context.writeTrace("%s has recovered from its damage", node);
      cluster.damagedNode = null;
    }
  }

  /** Returns {@code candidate}, or the node that must be damaged in its place, or null if none. */
  @Nullable SimulatedNode selectTarget(SimulatedNode candidate) {
    SimulatedNode target =
        Objects.requireNonNullElse(
            cluster.damagedNode, Objects.requireNonNullElse(corruptNode, candidate));
    return target.isController() && cluster.controllers.size() == 1 ? null : target;
  }

  void eraseDisk(SimulatedNode node) {
    cluster.damagedNode = node;
    node.eraseDisk();
  }

  /** Takes a backup the first time, and restores it the next. All other faults must have ended. */
  void rollBackDisk(SimulatedNode node) {
    SimulatedNode.Backup backup = backupsByNodeId.remove(node.getNodeId());
    if (backup == null) {
      backup = node.createBackup();
      backupsByNodeId.put(node.getNodeId(), backup);
      context.simulator.runFor(context.drawDuration(1, 3_000));
    }
    SimulatedNode.Backup restoredBackup = backup;
    Set<Long> earlierDirectoryIds = Set.copyOf(usedDirectoryIds);
    node.expectHalt("old copy");
    restartWithWitnesses(node, () -> node.restoreBackup(restoredBackup));
    if (earlierDirectoryIds.contains(node.getDirectoryId())) {
      // The rollback had no witness. Another backup may be one, and would then destroy the
      // majority: see journal/bugs/recovery/old-copy-discards-a-current-disk.md.
      backupsByNodeId.clear();
    }
  }

  /** Inverts a byte of a random file, or of segment heads. All other faults must have ended. */
  void corruptDisk(SimulatedNode node) {
    corruptNode = node;
    node.expectHalt("old copy");
    if (context.drawEvent(0.2)) {
      corruptOldestHeads(node);
    } else if (context.random.nextBoolean()) {
      corruptFile(node, "segments/");
    } else {
      restartWithWitnesses(
          node,
          () -> {
            node.killProcess();
            corruptFile(node, context.drawElement(List.of("", "wal/", "checkpoint/")));
          });
    }
  }

  /** Damages both copies of the head of each group's oldest segment. */
  void corruptOldestHeads(SimulatedNode node) {
    for (int groupId : cluster.getGroupIds()) {
      String path = findOldestSegment(node, groupId);
      if (path == null) {
        continue;
      }
      ByteBuffer contents;
      try (Disk.File file = node.disk.openFile(path)) {
        contents = ByteBuffer.allocate((int) file.getSize());
        file.read(contents, 0);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      context.writeTrace("corrupt both heads of %s on %s", path, node);
      String text = new String(contents.array(), StandardCharsets.ISO_8859_1);
      Pattern.compile(SEGMENT_MAGIC)
          .matcher(text)
          .results()
          .limit(2)
          .forEach(match -> node.disk.corruptByte(path, match.start()));
    }
  }

  /** Returns the path of the oldest segment that the running {@code node} retains, or null. */
  static @Nullable String findOldestSegment(SimulatedNode node, int groupId) {
    Replica replica = node.findReplica(groupId);
    if (replica == null) {
      return null;
    }
    String prefix = "segments/%d-%d-".formatted(groupId, replica.getLogReader().getBaseIndex());
    return node.disk.listFiles().stream()
        .filter(p -> p.startsWith(prefix))
        .findFirst()
        .orElse(null);
  }

  private void corruptFile(SimulatedNode node, String prefix) {
    List<String> paths = node.disk.listFiles().stream().filter(p -> p.startsWith(prefix)).toList();
    if (paths.isEmpty()) {
      return;
    }
    String path = context.drawElement(paths);
    try (Disk.File file = node.disk.openFile(path)) {
      if (file.getSize() > 0) {
        long position = context.random.nextLong(file.getSize());
        context.writeTrace("corrupt byte %d of %s on %s", position, path, node);
        node.disk.corruptByte(path, position);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void restartWithWitnesses(SimulatedNode node, Runnable damage) {
    waitUntilAllServe();
    context.simulator.runFor(WITNESS_DELAY);
    cluster.damagedNode = node;
    damage.run();
    waitUntilAllServe();
  }

  private void waitUntilAllServe() {
    context.waitUntil(
        "all nodes serve",
        Duration.ofSeconds(10),
        () -> {
          cluster.startNodes();
          return cluster.nodes.stream().allMatch(SimulatedNode::isServing);
        });
  }
}
