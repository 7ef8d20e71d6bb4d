package io.verdict.server.recovery.plan;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a plan that the operator reads.
 *
 * @param lostPartitions those without a surviving replica, which continue empty
 * @param movedPartitions those whose reassignment the surviving metadata lacks
 * @param unknownPartitions those that the surviving metadata lacks, under their new names
 * @param suspendedSettings the former values of the retention settings, by topic name
 * @param defects the files that the inspections could not read
 */
public record Findings(
    List<Integer> nodeIds,
    List<Integer> excludedNodeIds,
    List<RecoveredGroup> recoveredGroups,
    List<AffectedPartition> lostPartitions,
    List<AffectedPartition> movedPartitions,
    List<AffectedPartition> unknownPartitions,
    Map<String, Map<String, String>> suspendedSettings,
    List<UndeliveredBatch> undeliveredBatches,
    List<String> defects) {
  /** Starts the name of each topic with imported replicas, or with {@code unknownPartitions}. */
  public static final String RECOVERED_TOPIC_PREFIX = "__recovered-";

  /**
   * A group that has lost its majority, and continues from the replica on {@code nodeId}.
   *
   * @param provenIndex the last entry that is known to be committed
   * @param incomplete whether that replica was still copying compacted records
   * @param archivedNodeIds the nodes whose replicas lack compacted records that it has, or conflict
   *     with it
   */
  public record RecoveredGroup(
      int groupId,
      String name,
      int nodeId,
      long provenIndex,
      long lastIndex,
      List<Integer> lostNodeIds,
      boolean incomplete,
      List<Integer> archivedNodeIds) {}

  /** A partition, and the brokers on which it continues. */
  public record AffectedPartition(
      int groupId, String topic, int partition, List<Integer> nodeIds) {}

  /**
   * Records that no consumer gets from now on, because nothing proves that their transaction
   * committed.
   *
   * @param idempotencyKey null unless an unproven commit names it
   * @param topic null if the metadata has no such partition
   */
  public record UndeliveredBatch(
      String handle,
      @Nullable String idempotencyKey,
      int groupId,
      @Nullable String topic,
      int partition,
      long baseOffset,
      int recordCount,
      List<String> recordKeys) {}
}
