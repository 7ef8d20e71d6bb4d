package io.verdict.server.recovery;

import io.verdict.protocol.transaction.TransactionId;
import io.verdict.runtime.Disk;
import io.verdict.server.identity.DirectoryIdentity;
import io.verdict.server.recovery.apply.PlanApplier;
import io.verdict.server.recovery.inspect.NodeInspector;
import io.verdict.server.recovery.inspect.NodeSummary;
import io.verdict.server.recovery.plan.InspectedCluster;
import io.verdict.server.recovery.plan.RecoveryPlan;
import io.verdict.server.recovery.plan.RecoveryPlanner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * All steps of a recovery, for stopped nodes whose data directories are on one machine. It blocks.
 */
public record LocalRecovery(
    List<? extends Disk> disks, Set<Integer> excludedNodeIds, Set<Integer> importedNodeIds) {
  public LocalRecovery(List<? extends Disk> disks, Set<Integer> excludedNodeIds) {
    this(disks, excludedNodeIds, Set.of());
  }

  /** Changes nothing. */
  public RecoveryPlan createPlan(long wallClockMillis, RandomGenerator random) throws IOException {
    InspectedCluster cluster = inspectNodes(List.of());
    List<TransactionId> unsettledIds = cluster.listUnsettledIds();
    return RecoveryPlanner.createPlan(
        unsettledIds.isEmpty() ? cluster : inspectNodes(unsettledIds), wallClockMillis, random);
  }

  /** If the plan recovers nothing, this removes an earlier one, which would discard entries. */
  public void applyPlan(RecoveryPlan plan) throws IOException {
    for (Disk disk : disks) {
      if (plan.needsRecovery() && !isExcluded(disk)) {
        PlanApplier.applyPlan(disk, plan);
      } else {
        PlanApplier.cancelPlan(disk);
      }
    }
  }

  private InspectedCluster inspectNodes(List<TransactionId> searchedIds) throws IOException {
    List<NodeSummary> summaries = new ArrayList<>();
    for (Disk disk : disks) {
      if (!isExcluded(disk)) {
        summaries.add(NodeInspector.inspectNode(disk, searchedIds));
      }
    }
    return new InspectedCluster(summaries, excludedNodeIds, importedNodeIds);
  }

  private boolean isExcluded(Disk disk) throws IOException {
    return excludedNodeIds.contains(DirectoryIdentity.FILE.readRequiredRecord(disk).nodeId());
  }
}
