package io.verdict.server.recovery.plan;

import io.verdict.protocol.codec.Codec;
import io.verdict.server.identity.RecordFile;
import io.verdict.server.identity.StagedRecovery;
import java.util.Map;
import java.util.UUID;

/**
 * What a recovery changes, and what it loses.
 *
 * @param partsByNodeId empty if every group has a majority
 */
public record RecoveryPlan(
    UUID clusterId, Map<Integer, StagedRecovery> partsByNodeId, Findings findings) {
  public static final RecordFile<RecoveryPlan> FILE =
      new RecordFile<>("recovery-plan", Codec.of(RecoveryPlan.class));

  public boolean needsRecovery() {
    return !partsByNodeId.isEmpty();
  }
}
