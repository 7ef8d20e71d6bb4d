package io.verdict.server.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.recovery.plan.RecoveryPlan;
import io.verdict.server.wal.LogEdit;
import io.verdict.server.wal.OfflineLogEditor;
import io.verdict.server.wal.OfflineLogReader;
import io.verdict.testkit.simulator.SimulatedDisk;
import io.verdict.testkit.simulator.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;

/** Recoveries for the tests whose fixtures have no operator. Every node must be stopped. */
public final class StoppedDisks {
  private StoppedDisks() {}

  public static void recoverCluster(
      Simulator simulator, List<SimulatedDisk> disks, Set<Integer> excludedNodeIds) {
    long wallClockMillis =
        simulator.startProcess("operator", 1).getLoops().get(0).getWallClockMillis();
    LocalRecovery recovery = new LocalRecovery(disks, excludedNodeIds);
    try {
      RecoveryPlan plan = recovery.createPlan(wallClockMillis, simulator.getRandom());
      assertThat(plan.needsRecovery()).isTrue();
      recovery.applyPlan(plan);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Empties every replica of one partition, and then recovers. */
  public static void recreatePartition(
      Simulator simulator, List<SimulatedDisk> disks, int groupId) {
    try {
      for (SimulatedDisk disk : disks) {
        if (OfflineLogReader.open(disk).getLogs().stream()
            .anyMatch(log -> log.groupId() == groupId)) {
          OfflineLogEditor.applyEdits(
              disk, List.of(new LogEdit.Archive(groupId, /* generation= */ 1, "lost-" + groupId)));
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    recoverCluster(simulator, disks, Set.of());
  }
}
