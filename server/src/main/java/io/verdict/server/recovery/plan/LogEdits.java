package io.verdict.server.recovery.plan;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.verdict.protocol.log.LogEntry;
import io.verdict.server.identity.DirectoryIdentity;
import io.verdict.server.raft.Member;
import io.verdict.server.raft.Membership;
import io.verdict.server.recovery.inspect.ReplicaSummary;
import io.verdict.server.wal.LogEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Collects each node's edits. A group continues with one replica as its only voter, and no other
 * replica keeps its identity, so no earlier membership can form a majority. The others then rejoin
 * by ordinary membership changes.
 */
final class LogEdits {
  private final RandomGenerator random;
  private final ListMultimap<Integer, LogEdit> editsByNodeId = ArrayListMultimap.create();

  LogEdits(RandomGenerator random) {
    this.random = random;
  }

  List<LogEdit> listEdits(int nodeId) {
    return List.copyOf(editsByNodeId.get(nodeId));
  }

  /**
   * Appends {@code entries} of {@code term} to those of {@code survivor} up to {@code keptIndex}.
   */
  void continueGroup(
      GroupReplicas group,
      ReplicaSummary survivor,
      long keptIndex,
      long term,
      List<LogEntry> entries,
      List<Integer> archivedNodeIds) {
    int groupId = group.groupId();
    for (ReplicaSummary replica : group.replicas()) {
      LogEdit edit;
      if (replica.getNodeId() == survivor.getNodeId()) {
        edit =
            new LogEdit.Continue(
                groupId, keptIndex, appendMembership(entries, survivor.member(), term));
      } else if (archivedNodeIds.contains(replica.getNodeId())) {
        edit = createArchive(replica);
      } else {
        edit = new LogEdit.Demote(groupId, drawGeneration());
      }
      editsByNodeId.put(replica.getNodeId(), edit);
    }
  }

  void createGroup(int groupId, DirectoryIdentity host, long term, List<LogEntry> entries) {
    Member voter = new Member(host.nodeId(), host.directoryId(), drawGeneration());
    editsByNodeId.put(
        host.nodeId(),
        new LogEdit.Create(groupId, voter.generation(), appendMembership(entries, voter, term)));
  }

  /** Continues {@code replica} as the only voter of the unused {@code newGroupId}. */
  void moveReplica(ReplicaSummary replica, int newGroupId, long term, List<LogEntry> entries) {
    editsByNodeId.putAll(
        replica.getNodeId(),
        List.of(
            new LogEdit.Move(replica.groupId(), drawGeneration(), newGroupId),
            new LogEdit.Continue(
                newGroupId,
                replica.lastIndex(),
                appendMembership(entries, replica.member(), term))));
  }

  void demoteReplica(ReplicaSummary replica) {
    editsByNodeId.put(replica.getNodeId(), new LogEdit.Demote(replica.groupId(), drawGeneration()));
  }

  void archiveReplica(ReplicaSummary replica) {
    editsByNodeId.put(replica.getNodeId(), createArchive(replica));
  }

  private LogEdit createArchive(ReplicaSummary replica) {
    return new LogEdit.Archive(
        replica.groupId(),
        drawGeneration(),
        "suspect-group-" + replica.groupId() + "-epoch-" + replica.currentTerm());
  }

  static LogEntry createCommand(long term, byte[] payload) {
    return new LogEntry(term, LogEntry.Type.COMMAND, payload);
  }

  private static List<LogEntry> appendMembership(List<LogEntry> entries, Member voter, long term) {
    List<LogEntry> result = new ArrayList<>(entries);
    result.add(
        new LogEntry(
            term, LogEntry.Type.MEMBERSHIP, new Membership(List.of(voter), List.of()).encode()));
    return result;
  }

  private long drawGeneration() {
    return random.nextLong(1, Long.MAX_VALUE);
  }
}
