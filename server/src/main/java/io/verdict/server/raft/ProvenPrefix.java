package io.verdict.server.raft;

import com.google.common.primitives.Ints;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.log.ReplicaId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;

/**
 * The entries of a stopped group that every later leader holds, whichever replicas start first. The
 * group that continued after a backup may have overwritten any other entry.
 */
public final class ProvenPrefix {
  private final Membership membership;
  private final List<StoppedReplica> voters;

  /** That of the most up-to-date log. An idle group's stored commit indexes may precede it. */
  private final Membership latestMembership;

  /** Whether every voter is known, so that no entry after the prefix can have been committed. */
  private final boolean isComplete;

  private StoppedReplica holder;
  private long lastIndex;

  /** The end of a log; both indexes are between its stored commit index and last index. */
  public record LogEnd(long commitIndex, long lastIndex) {}

  /**
   * One replica's stored log.
   *
   * @param entries those after the snapshot
   * @param terms maps an index to its term, or to -1 outside the log
   */
  public record StoppedReplica(
      ReplicaId id,
      long currentTerm,
      long commitIndex,
      Snapshot snapshot,
      List<LogEntry> entries,
      LongUnaryOperator terms) {
    public long getTerm(long index) {
      return terms.applyAsLong(index);
    }

    public long getLastIndex() {
      return snapshot.index() + entries.size();
    }

    public Member getMember() {
      return new Member(
          id.nodeId(), id.directoryId(), SnapshotContent.decode(snapshot).generation());
    }

    public Membership readLatestMembership() {
      return readMemberships().lastEntry().getValue();
    }

    public byte[] readSnapshotState() {
      return SnapshotContent.decode(snapshot).state();
    }

    /** Passes each command after the snapshot, with its index. */
    public void visitCommands(ObjLongConsumer<byte[]> visitor) {
      long index = snapshot.index();
      for (LogEntry entry : entries) {
        index++;
        if (entry.type() == LogEntry.Type.COMMAND) {
          visitor.accept(entry.payload(), index);
        }
      }
    }

    private NavigableMap<Long, Membership> readMemberships() {
      NavigableMap<Long, Membership> memberships = new TreeMap<>();
      long index = snapshot.index();
      memberships.put(index, SnapshotContent.decode(snapshot).membership());
      for (LogEntry entry : entries) {
        index++;
        if (entry.type() == LogEntry.Type.MEMBERSHIP) {
          memberships.put(index, Membership.decode(entry.payload()));
        }
      }
      return memberships;
    }
  }

  /** Examines one or more replicas of one group, which were all stopped at one time. */
  public ProvenPrefix(List<StoppedReplica> replicas) {
    holder = Collections.max(replicas, Comparator.comparingLong(StoppedReplica::commitIndex));
    lastIndex = holder.commitIndex();
    membership = holder.readMemberships().headMap(lastIndex, true).lastEntry().getValue();
    Comparator<StoppedReplica> logOrder =
        Comparator.<StoppedReplica>comparingLong(replica -> replica.getTerm(replica.getLastIndex()))
            .thenComparingLong(StoppedReplica::getLastIndex);
    latestMembership = Collections.max(replicas, logOrder).readLatestMembership();
    List<Member> members = membership.voters();
    voters = replicas.stream().filter(replica -> members.contains(replica.getMember())).toList();
    boolean isMembershipStable = true;
    for (StoppedReplica replica : replicas) {
      isMembershipStable &=
          replica.readMemberships().tailMap(lastIndex, false).values().stream()
              .allMatch(membership::equals);
    }
    isComplete = isMembershipStable && !members.isEmpty() && voters.size() == members.size();
    if (isMembershipStable) {
      voters.forEach(this::extendPrefix);
    }
  }

  /** Returns the end for the log of {@code replica} that commits its part of the prefix. */
  public LogEnd getLogEnd(StoppedReplica replica) {
    long index = Math.min(lastIndex, replica.getLastIndex());
    while (index > replica.commitIndex() && replica.getTerm(index) != holder.getTerm(index)) {
      index--;
    }
    return new LogEnd(index, isComplete ? index : replica.getLastIndex());
  }

  public long getLastIndex() {
    return lastIndex;
  }

  public long getLastTerm() {
    return holder.getTerm(lastIndex);
  }

  public boolean isComplete() {
    return isComplete;
  }

  public List<Integer> listVoterNodeIds() {
    return membership.voters().stream().map(Member::nodeId).toList();
  }

  /** Returns whether the node of {@code id} is a member, but does not vote with that directory. */
  public boolean isMismatchedMember(ReplicaId id) {
    return Ints.contains(latestMembership.getNodeIds(), id.nodeId())
        && !latestMembership.getReplicaIds().contains(id);
  }

  /**
   * Passes the state machine's snapshot, and then each later command of the prefix with its index.
   */
  public void replayPrefix(Consumer<byte[]> onSnapshot, ObjLongConsumer<byte[]> onCommand) {
    onSnapshot.accept(holder.readSnapshotState());
    holder.visitCommands(
        (command, index) -> {
          if (index <= lastIndex) {
            onCommand.accept(command, index);
          }
        });
  }

  private void extendPrefix(StoppedReplica replica) {
    for (long index = replica.getLastIndex(); index > lastIndex; index--) {
      if (isProven(index, replica.getTerm(index))) {
        holder = replica;
        lastIndex = index;
      }
    }
  }

  /** A majority of holders is not enough, since it would elect a log that ends in a later term. */
  private boolean isProven(long index, long term) {
    List<StoppedReplica> holders =
        voters.stream().filter(voter -> voter.getTerm(index) == term).toList();
    if (!isComplete) {
      return holders.stream().filter(voter -> voter.currentTerm() == term).count()
          >= membership.getMajorityCount();
    }
    return holders.size() >= membership.getMajorityCount()
        && voters.stream()
            .allMatch(
                voter -> voter.getTerm(voter.getLastIndex()) <= term || holders.contains(voter));
  }
}
