package io.verdict.server.recovery.apply;

import io.verdict.runtime.Disk;
import io.verdict.server.identity.DirectoryIdentity;
import io.verdict.server.identity.GenerationFile;
import io.verdict.server.identity.StagedRecovery;
import io.verdict.server.recovery.plan.RecoveryPlan;
import io.verdict.server.wal.OfflineLogReader;
import java.io.IOException;

/**
 * Stages a plan on a stopped node, by one atomic rename. Every method blocks, and can be repeated.
 */
public final class PlanApplier {
  private PlanApplier() {}

  /**
   * Throws unless the directory is as it was inspected. Returns false if it has activated the plan.
   */
  public static boolean checkApplicable(Disk disk, RecoveryPlan plan) throws IOException {
    DirectoryIdentity identity = DirectoryIdentity.FILE.readRequiredRecord(disk);
    StagedRecovery part = findPart(identity, plan);
    long generationId = GenerationFile.readGeneration(disk).id();
    if (generationId == part.generation().id()) {
      return false;
    }
    // An imported broker has an earlier ancestor than the other nodes.
    if (!part.generation().ancestorIds().contains(generationId)) {
      throw new IOException(
          "Node %d has started generation %x of another plan, so this plan is obsolete"
              .formatted(identity.nodeId(), generationId));
    }
    if (identity.suspect()
        || identity.directoryId() != part.directoryId()
        || OfflineLogReader.open(disk).getWalPosition() != part.walPosition()) {
      throw new IOException(
          ("The data directory of node %d has changed since it was inspected. Stop every node, and plan the"
                  + " recovery again")
              .formatted(identity.nodeId()));
    }
    return true;
  }

  /** Replaces any plan that the node has not activated, and keeps a copy for the reconciliation. */
  public static void applyPlan(Disk disk, RecoveryPlan plan) throws IOException {
    if (checkApplicable(disk, plan)) {
      RecoveryPlan.FILE.writeRecord(disk, plan);
      StagedRecovery.FILE.writeRecord(
          disk, findPart(DirectoryIdentity.FILE.readRequiredRecord(disk), plan));
    }
  }

  /** Removes a plan that the node has not activated, and returns whether it had one. */
  public static boolean cancelPlan(Disk disk) throws IOException {
    StagedRecovery staged = StagedRecovery.FILE.readOptionalRecord(disk);
    if (staged == null || staged.isActivating(disk)) {
      return false;
    }
    RecoveryPlan.FILE.deleteRecord(disk);
    StagedRecovery.FILE.deleteRecord(disk);
    return true;
  }

  private static StagedRecovery findPart(DirectoryIdentity identity, RecoveryPlan plan)
      throws IOException {
    if (identity.founding() == null || !identity.founding().clusterId().equals(plan.clusterId())) {
      throw new IOException(
          "Node %d does not belong to the plan's cluster %s"
              .formatted(identity.nodeId(), plan.clusterId()));
    }
    StagedRecovery part = plan.partsByNodeId().get(identity.nodeId());
    if (part == null) {
      throw new IOException(
          "The plan does not include node %d. Start that node with an empty data directory"
              .formatted(identity.nodeId()));
    }
    return part;
  }
}
