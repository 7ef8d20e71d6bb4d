package io.verdict.protocol.metadata;

import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.SetLeader;
import io.verdict.protocol.metadata.MetadataDelta.SetReplicas;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntArrayList;

/** Collects changes to single partitions and merges those with equal values. */
public final class PartitionChanges {
  private record Placement(
      List<Integer> replicaNodeIds, List<Integer> targetNodeIds, List<ReplicaId> initialVoters) {}

  private record Leader(int nodeId, long incarnationId) {}

  private record Appointments(IntArrayList groupIds, IntArrayList leaderEpochs) {}

  private final Map<Placement, IntArrayList> placements = new LinkedHashMap<>();
  private final Map<Leader, Appointments> leaders = new LinkedHashMap<>();

  public void setReplicas(
      int groupId, int[] replicaNodeIds, int[] targetNodeIds, List<ReplicaId> initialVoters) {
    placements
        .computeIfAbsent(
            new Placement(toList(replicaNodeIds), toList(targetNodeIds), initialVoters),
            unused -> new IntArrayList())
        .addInt(groupId);
  }

  public void setLeader(int groupId, int leaderId, long incarnationId, int leaderEpoch) {
    Appointments appointments =
        leaders.computeIfAbsent(
            new Leader(leaderId, incarnationId),
            unused -> new Appointments(new IntArrayList(), new IntArrayList()));
    appointments.groupIds.addInt(groupId);
    appointments.leaderEpochs.addInt(leaderEpoch);
  }

  /** Sets the placement and the leader that {@code partition} has. */
  public void copyPartition(PartitionMetadata partition) {
    setReplicas(
        partition.groupId(),
        partition.replicaNodeIds(),
        partition.targetNodeIds(),
        partition.initialVoters());
    setLeader(
        partition.groupId(),
        partition.leaderId(),
        partition.leaderIncarnationId(),
        partition.leaderEpoch());
  }

  /** Returns the merged changes, in a new list. */
  public List<Change> toChanges() {
    List<Change> changes = new ArrayList<>();
    placements.forEach(
        (placement, groupIds) ->
            changes.add(
                new SetReplicas(
                    groupIds.toIntArray(),
                    toArray(placement.replicaNodeIds),
                    toArray(placement.targetNodeIds),
                    placement.initialVoters)));
    leaders.forEach(
        (leader, appointments) ->
            changes.add(
                new SetLeader(
                    appointments.groupIds.toIntArray(),
                    appointments.leaderEpochs.toIntArray(),
                    leader.nodeId,
                    leader.incarnationId)));
    return changes;
  }

  private static List<Integer> toList(int[] values) {
    return Arrays.stream(values).boxed().toList();
  }

  private static int[] toArray(List<Integer> values) {
    return values.stream().mapToInt(Integer::intValue).toArray();
  }
}
