package io.verdict.server.raft;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.log.ReplicaId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A group's configuration. It takes effect when it is appended, and differs from its predecessor by
 * one voter. Learners are not part of it: they are the leader's target nodes that do not vote yet.
 *
 * @param voters at most one per node, sorted by node id
 * @param rejoiningNodeIds nodes whose former identity was removed and whose new one is still to be
 *     added; they remain targets if the leader changes in between
 */
public record Membership(List<Member> voters, List<Integer> rejoiningNodeIds) {
  private static final Codec<Payload> CODEC = Codec.of(Payload.class);

  /** The format of a membership entry. The tag is its version. */
  sealed interface Payload {
    @Tag(1)
    record Version1(Membership membership) implements Payload {}
  }

  public Membership {
    voters = voters.stream().sorted(Comparator.comparingInt(Member::nodeId)).toList();
  }

  public static Membership decode(byte[] payload) {
    return ((Payload.Version1) CODEC.decode(payload)).membership();
  }

  public byte[] encode() {
    return CODEC.encode(new Payload.Version1(this));
  }

  public int getMajorityCount() {
    return voters.size() / 2 + 1;
  }

  public boolean hasMajority(Predicate<Member> condition) {
    return voters.stream().filter(condition).count() >= getMajorityCount();
  }

  /** Returns the index of {@code nodeId} in the voters, or -1. */
  public int findVoterIndex(int nodeId) {
    for (int i = 0; i < voters.size(); i++) {
      if (voters.get(i).nodeId() == nodeId) {
        return i;
      }
    }
    return -1;
  }

  /**
   * Returns 0 for a group's preferred leader. Consecutive groups prefer consecutive nodes. Further
   * ranks alternate between both sides of that node, so that two failures burden two survivors.
   * That holds among the voters of equal priority, which follow those of a higher one.
   */
  public int getRank(int nodeId, int groupId, IntUnaryOperator getPriority) {
    int voterIndex = findVoterIndex(nodeId);
    if (voterIndex < 0) {
      return voters.size();
    }
    int priority = getPriority.applyAsInt(nodeId);
    int higherCount = 0;
    int equalCount = 0;
    int equalIndex = 0;
    for (int index = 0; index < voters.size(); index++) {
      int otherPriority = getPriority.applyAsInt(voters.get(index).nodeId());
      higherCount += otherPriority > priority ? 1 : 0;
      equalCount += otherPriority == priority ? 1 : 0;
      equalIndex += otherPriority == priority && index < voterIndex ? 1 : 0;
    }
    int distance = Math.floorMod(equalIndex - groupId, equalCount);
    return higherCount + Math.max(0, Math.min(2 * distance - 1, 2 * (equalCount - distance)));
  }

  public List<ReplicaId> getReplicaIds() {
    return voters.stream()
        .map(voter -> new ReplicaId(voter.nodeId(), voter.directoryId()))
        .toList();
  }

  public int[] getNodeIds() {
    return IntStream.concat(
            voters.stream().mapToInt(Member::nodeId), rejoiningNodeIds.stream().mapToInt(id -> id))
        .toArray();
  }

  public Membership addVoter(Member member) {
    List<Member> newVoters = new ArrayList<>(voters);
    newVoters.add(member);
    return new Membership(
        newVoters, rejoiningNodeIds.stream().filter(id -> id != member.nodeId()).toList());
  }

  public Membership removeVoter(Member member, boolean rejoins) {
    List<Integer> newRejoiningNodeIds = new ArrayList<>(rejoiningNodeIds);
    if (rejoins) {
      newRejoiningNodeIds.add(member.nodeId());
    }
    return new Membership(
        voters.stream().filter(voter -> !voter.equals(member)).toList(), newRejoiningNodeIds);
  }
}
