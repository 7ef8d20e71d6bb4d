package io.verdict.server.recovery.plan;

import io.verdict.server.raft.Member;
import io.verdict.server.raft.Membership;
import io.verdict.server.recovery.inspect.ReplicaSummary;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The inspected replicas of one group. */
record GroupReplicas(int groupId, List<ReplicaSummary> replicas) {
  private static final Comparator<ReplicaSummary> LOG_ORDER =
      Comparator.comparingLong(ReplicaSummary::getLastTerm)
          .thenComparingLong(ReplicaSummary::lastIndex)
          .thenComparing(ReplicaSummary::isVoter)
          .thenComparingLong(ReplicaSummary::commitIndex);

  /** Returns the replicas that have entries or vote, the most up-to-date first. */
  List<ReplicaSummary> listSurvivors() {
    return replicas.stream()
        .filter(replica -> replica.lastIndex() > 0 || replica.isVoter())
        .sorted(LOG_ORDER.reversed())
        .toList();
  }

  boolean hasEntries() {
    return replicas.stream().anyMatch(replica -> replica.lastIndex() > 0);
  }

  /** Returns the latest membership of the most up-to-date log. A log that lags may not know it. */
  Membership getMembership() {
    return listSurvivors().stream()
        .findFirst()
        .map(ReplicaSummary::membership)
        .orElse(new Membership(List.of(), List.of()));
  }

  /**
   * If so, the most up-to-date replica could win an election, so it holds every committed entry.
   */
  boolean hasMajority() {
    return getMembership().hasMajority(this::containsMember);
  }

  boolean containsMember(Member member) {
    return replicas.stream().anyMatch(replica -> replica.member().equals(member));
  }

  List<Integer> listLostNodeIds() {
    return getMembership().voters().stream()
        .filter(voter -> !containsMember(voter))
        .map(Member::nodeId)
        .toList();
  }

  long getMaxTerm() {
    return replicas.stream().mapToLong(ReplicaSummary::currentTerm).max().orElse(0);
  }

  /** Returns the replica with the highest commit index. */
  ReplicaSummary findProvenReplica() {
    return Collections.max(replicas, Comparator.comparingLong(ReplicaSummary::commitIndex));
  }

  /** Returns the most up-to-date survivor that has every entry that any survivor has committed. */
  ReplicaSummary selectSurvivor() {
    return selectSurvivor(listSurvivors());
  }

  /**
   * A log that ends in a later term can still lack such an entry, if that term committed nothing.
   */
  static ReplicaSummary selectSurvivor(List<ReplicaSummary> candidates) {
    return candidates.stream()
        .filter(
            candidate ->
                candidates.stream().allMatch(other -> containsCommittedEntries(candidate, other)))
        .findFirst()
        .orElseThrow();
  }

  static boolean containsCommittedEntries(ReplicaSummary replica, ReplicaSummary other) {
    return replica.containsCommittedEntry(other.commitIndex(), other.getTerm(other.commitIndex()));
  }
}
