package io.verdict.server.raft.core;

import io.verdict.server.raft.Member;
import io.verdict.server.raft.Membership;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses the next single-voter change from a membership towards the target nodes. */
final class MembershipPlanner {
  private final Membership membership;
  private final List<Integer> targetIds;
  private final Map<Integer, Node> nodes = new TreeMap<>();

  /** Whether each reachable node with a full disk holds the committed entries, by node id. */
  private final Map<Integer, Boolean> fullNodes = new TreeMap<>();

  private record Node(Member member, boolean reachable, boolean caughtUp) {}

  MembershipPlanner(Membership membership, int[] targetIds) {
    this.membership = membership;
    this.targetIds = Arrays.stream(targetIds).boxed().toList();
  }

  /** Describes the replica that a node currently has. */
  void addNode(Member member, boolean reachable, boolean caughtUp) {
    nodes.put(member.nodeId(), new Node(member, reachable, caughtUp));
  }

  /** Describes a reachable replica that cannot catch up, because its disk is full. */
  void addFullNode(Member member, boolean hasCommittedEntries) {
    addNode(member, true, false);
    fullNodes.put(member.nodeId(), hasCommittedEntries);
  }

  boolean isTargetReached() {
    return membership.voters().size() == targetIds.size() && areAllTargetsVoters();
  }

  /** Returns the next membership, or null if none could commit now or a learner still lags. */
  @Nullable Membership planNextStep() {
    List<Membership> options = new ArrayList<>();
    for (int nodeId : targetIds) {
      Node node = nodes.get(nodeId);
      if (node != null && node.caughtUp() && !membership.voters().contains(node.member())) {
        int voterIndex = membership.findVoterIndex(nodeId);
        if (voterIndex < 0) {
          options.add(0, membership.addVoter(node.member()));
        } else {
          // The former identity can never answer again, so its removal loses no copy.
          options.add(membership.removeVoter(membership.voters().get(voterIndex), true));
        }
      }
    }
    if (areAllTargetsVoters()) {
      // A reachable copy is given up only when every target has one.
      boolean targetsCaughtUp = targetIds.stream().allMatch(this::isCaughtUp);
      membership.voters().stream()
          .filter(voter -> !targetIds.contains(voter.nodeId()))
          .filter(
              voter ->
                  targetsCaughtUp || !isReachable(voter) || isRemovableBesideFullTargets(voter))
          .sorted(Comparator.comparing(this::isReachable))
          .forEach(voter -> options.add(membership.removeVoter(voter, false)));
    }
    return options.stream()
        .filter(option -> option.hasMajority(this::isReachable))
        .findFirst()
        .orElse(null);
  }

  /**
   * A move that waited for a full target could never free a cluster of full disks. The remaining
   * voters must be able to commit, and to accept writes if the present ones do.
   */
  private boolean isRemovableBesideFullTargets(Member voter) {
    Membership remaining = membership.removeVoter(voter, false);
    Predicate<Member> isWritable = member -> isCaughtUp(member.nodeId());
    return targetIds.stream().allMatch(id -> isCaughtUp(id) || fullNodes.containsKey(id))
        && remaining.hasMajority(
            isWritable.or(member -> fullNodes.getOrDefault(member.nodeId(), false)))
        && (remaining.hasMajority(isWritable) || !membership.hasMajority(isWritable));
  }

  private boolean areAllTargetsVoters() {
    for (int nodeId : targetIds) {
      Node node = nodes.get(nodeId);
      boolean isVoter =
          node == null
              ? membership.findVoterIndex(nodeId) >= 0
              : membership.voters().contains(node.member());
      if (!isVoter) {
        return false;
      }
    }
    return true;
  }

  private boolean isCaughtUp(int nodeId) {
    Node node = nodes.get(nodeId);
    return node != null && node.caughtUp();
  }

  private boolean isReachable(Member member) {
    Node node = nodes.get(member.nodeId());
    return node != null && node.reachable() && node.member().equals(member);
  }
}
