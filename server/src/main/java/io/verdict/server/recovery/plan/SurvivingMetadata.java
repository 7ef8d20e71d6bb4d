package io.verdict.server.recovery.plan;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.server.controller.StoredMetadata;
import io.verdict.server.identity.RestoreMarker;
import io.verdict.server.recovery.inspect.ReplicaSummary;

/**
 * The metadata from which a recovery continues.
 *
 * @param keptIndex the last entry of {@code survivor} that is kept
 * @param image the metadata at {@code keptIndex}
 * @param isOutdated whether committed entries may be lost, so that the brokers' disks may be newer
 */
record SurvivingMetadata(
    ReplicaSummary survivor, long keptIndex, ClusterMetadata image, boolean isOutdated) {
  static SurvivingMetadata selectMetadata(GroupReplicas group) {
    ReplicaSummary survivor = group.selectSurvivor();
    StoredMetadata stored = requireNonNull(survivor.metadata());
    long keptIndex = survivor.lastIndex();
    // A leader has one command in flight, so the lost voters can have overwritten only the last.
    if (!group.hasMajority()
        && stored.lastVersion() > group.findProvenReplica().commitIndex()
        && deletesTopic(stored, stored.lastVersion())) {
      keptIndex = stored.lastVersion() - 1;
    }
    return new SurvivingMetadata(
        survivor,
        keptIndex,
        stored.createImage(keptIndex),
        !group.hasMajority() || stored.isRecoveryIncomplete());
  }

  private static boolean deletesTopic(StoredMetadata stored, long index) {
    MetadataImage after = stored.createImage(index);
    return stored.createImage(index - 1).getTopics().stream()
        .anyMatch(topic -> after.getTopic(topic.topicId()) == null);
  }

  /** Release 0.3 marked a group as unlocated if a broker that its recovery missed could hold it. */
  boolean isPlacementOutdated(int groupId) {
    return isOutdated || image.isGroupUnlocated(groupId);
  }

  /** Returns whether a partition was created after this metadata. */
  boolean isUnknown(int groupId) {
    return image.getPartition(groupId) == null
        && (groupId >= image.getNextGroupId() || image.isGroupUnlocated(groupId));
  }

  boolean isDeleted(int groupId) {
    return GroupIds.isPartition(groupId)
        && image.getPartition(groupId) == null
        && !isUnknown(groupId);
  }

  /** Returns whether the log has no command from after the restore of {@code marker}. */
  boolean precedesRestore(RestoreMarker marker) {

    long version = Math.min(keptIndex, requireNonNull(survivor.metadata()).lastVersion());
    return survivor.getTerm(Math.max(version, survivor.getBaseIndex()))
        <= marker.getLastTerm(GroupIds.METADATA);
  }
}
