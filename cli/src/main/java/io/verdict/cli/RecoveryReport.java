package io.verdict.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.verdict.client.ClusterLoss;
import io.verdict.protocol.log.GroupIds;
import io.verdict.server.recovery.plan.Findings;
import io.verdict.server.recovery.plan.Findings.AffectedPartition;
import io.verdict.server.recovery.plan.Findings.RecoveredGroup;
import io.verdict.server.recovery.plan.Findings.UndeliveredBatch;
import io.verdict.server.recovery.plan.RecoveryPlan;
import io.verdict.server.recovery.plan.RecoveryPlan.DroppedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The output of {@code verdict recover}.
 *
 * @param applied whether this command stored the plan in a data directory
 */
record RecoveryReport(
    boolean needsRecovery,
    boolean applied,
    @JsonUnwrapped Findings findings,
    List<DroppedTransaction> droppedTransactions,
    List<String> consequences) {
  static RecoveryReport createReport(RecoveryPlan plan, boolean applied) {
    Findings findings = plan.findings();
    List<String> consequences =
        Stream.concat(
                findings.recoveredGroups().stream().map(RecoveredGroup::groupId),
                findings.lostPartitions().stream().map(AffectedPartition::groupId))
            .map(RecoveryReport::describeConsequence)
            .distinct()
            .toList();
    return new RecoveryReport(
        plan.needsRecovery(), applied, findings, plan.listDroppedTransactions(), consequences);
  }

  /** {@code nextStep} ends the text if a recovery is needed. */
  String formatText(String nextStep) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Inspected nodes: %s. Excluded nodes: %s."
            .formatted(findings.nodeIds(), findings.excludedNodeIds()));
    findings.recoveredGroups().forEach(group -> lines.add(describeGroup(group)));
    addLines(
        lines,
        findings.lostPartitions(),
        "has no surviving replica. Its records are lost; it continues empty on brokers");
    addLines(
        lines,
        findings.movedPartitions(),
        "was moved after the surviving metadata; it stays on brokers");
    addLines(
        lines,
        findings.unknownPartitions(),
        "is the new name of a partition that the surviving metadata lacks; it stays on brokers");
    findings
        .suspendedSettings()
        .forEach(
            (topic, settings) ->
                lines.add("Topic %s no longer deletes by %s.".formatted(topic, settings)));
    lines.addAll(describeBatches(findings.undeliveredBatches()));
    for (DroppedTransaction dropped : droppedTransactions) {
      lines.add(
          "Dropped: the deferred records of transaction %s in group %d. If it committed, consumers may have read them from a lost replica."
              .formatted(dropped.handle(), dropped.groupId()));
    }
    findings
        .defects()
        .forEach(defect -> lines.add(defect + ", so its records and markers were not examined."));
    lines.addAll(consequences);
    lines.add(
        needsRecovery
            ? nextStep
            : "Every group has a majority of its voters among the inspected nodes, so none needs a recovery."
                + " Start each excluded node with an empty data directory. The contents of segments and key stores were not verified.");
    return String.join("\n", lines);
  }

  static List<String> describeBatches(List<UndeliveredBatch> batches) {
    return batches.stream().map(RecoveryReport::describeBatch).toList();
  }

  private static String describeBatch(UndeliveredBatch batch) {
    return "Undelivered: %d records at offset %d of %s, with keys %s, of transaction %s%s."
        .formatted(
            batch.recordCount(),
            batch.baseOffset(),
            batch.topic() == null
                ? "group " + batch.groupId()
                : "partition %d of %s".formatted(batch.partition(), batch.topic()),
            batch.recordKeys().stream().map(RecoveryReport::quoteText).toList(),
            batch.handle(),
            batch.idempotencyKey() == null
                ? ""
                : " with idempotency key " + quoteText(batch.idempotencyKey()));
  }

  private static String quoteText(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }

  private static String describeGroup(RecoveredGroup group) {
    return "Group %d (%s) lost nodes %s. It continues from node %d, whose log ends at index %d and is proven up to index %d.%s%s"
        .formatted(
            group.groupId(),
            group.name(),
            group.lostNodeIds(),
            group.nodeId(),
            group.lastIndex(),
            group.provenIndex(),
            group.incomplete()
                ? " That replica may lack compacted records, so keys of any age may be lost, unless its former-group-* directories have them."
                : "",
            group.archivedNodeIds().isEmpty()
                ? ""
                : " Nodes %s lack compacted records that it has, so they move their replicas to suspect-group-*."
                    .formatted(group.archivedNodeIds()));
  }

  private static void addLines(
      List<String> lines, List<AffectedPartition> partitions, String predicate) {
    for (AffectedPartition partition : partitions) {
      lines.add(
          "Partition %d of %s (group %d) %s %s."
              .formatted(
                  partition.partition(),
                  partition.topic(),
                  partition.groupId(),
                  predicate,
                  partition.nodeIds()));
    }
  }

  private static String describeConsequence(int groupId) {
    if (groupId == GroupIds.METADATA) {
      return "Metadata log: the latest topics, settings, users and ACLs may be lost, so retention"
          + " and compaction stop until you set them again with `verdict topic alter`."
          + " A topic that only the excluded nodes knew is lost, and is not listed.";
    }
    return GroupIds.isPartition(groupId)
        ? "Partitions: the latest records may be lost, so a committed transaction may be"
            + " incomplete. `verdict audit` names those that the surviving logs prove. New records get far higher offsets."
        : "State log: the latest decisions, keys and epochs may be lost, so a handle may"
            + " get the error OUTCOME_LOST. An undelivered transaction may have been answered COMMITTED,"
            + " and consumers may have read it before the failure. Restart every producer, and"
            + " reconcile the last checkouts before the failure. "
            + ClusterLoss.ACKNOWLEDGEMENT_NOTICE;
  }
}
