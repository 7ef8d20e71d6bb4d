package io.verdict.server.raft.core;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.RaftMessage.AppendResponse;
import io.verdict.protocol.net.Connection;
import io.verdict.server.raft.Member;
import io.verdict.server.raft.Membership;
import io.verdict.server.raft.context.LogContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's role as the leader of one term, whether it was elected or appointed. */
public final class Leader implements Role {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
  private static final byte[] EMPTY_PAYLOAD = {};

  /** Each group keeps this fraction of the uncommitted limit when stuck groups have used it up. */
  private static final int MIN_SHARE_DIVISOR = 1024;

  /** The committed entries that a follower may lack under load and still count as caught up. */
  private static final int MAX_HEALTHY_LAG = 256;

  private final RaftHost host;
  private final RaftReplica replica;
  private final ReplicaLog log;

  private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();

  // Every write reads these, and each further object would cost it a cache miss.
  private Replicator[] replicators = {};
  private int majorityCount;
  private boolean hasConfirmations;

  /** The index of this term's first entry. */
  private final long termStartIndex;

  private final long startNanos;
  private final SettledIndex settledIndex;

  private boolean voter;
  private long sequence;
  private long uncommittedBytes;

  /** The last index and the commit index at the last flush. Later ones wait for the next flush. */
  private long releasedIndex;

  private long releasedCommitIndex;

  /** Whether a poll since the last flush found something that was not released. */
  private boolean releaseDue;

  private boolean confirmationRequested;
  private boolean membershipMayDiffer;
  private long polledCommitIndex;
  private long commitProgressNanos;
  private boolean commitStalled;

  /** A request that a majority must answer with a sequence above {@code sequence}. */
  private record Confirmation(long sequence, Consumer<Boolean> callback) {}

  Leader(RaftHost host, RaftReplica replica) {
    this.host = host;
    this.replica = replica;
    log = replica.getReplicaLog();
    termStartIndex = log.getLastIndex() + 1;
    startNanos = host.getNowNanos();
    commitProgressNanos = startNanos;
    polledCommitIndex = log.getCommitIndex();
    settledIndex =
        new SettledIndex(host.getTiming().getReplicaLagNanos(), termStartIndex, startNanos);
  }

  /** Appends the first entry of the term. */
  void start() {
    updateReplicators();
    byte[] firstCommand = log.getStateMachine().createFirstCommand();
    if (firstCommand != null) {
      appendEntry(LogEntry.Type.COMMAND, firstCommand);
    }
    // The first entry of a log tells the founding membership to replicas that join later.
    if (termStartIndex == 1) {
      appendEntry(LogEntry.Type.MEMBERSHIP, log.getMembership().encode());
    } else {
      appendEntry(LogEntry.Type.NO_OP, EMPTY_PAYLOAD);
    }
    host.scheduleFlush(replica);
  }

  public long getStartNanos() {
    return startNanos;
  }

  long getTermStartIndex() {
    return termStartIndex;
  }

  long getReleasedIndex() {
    return releasedIndex;
  }

  long getReleasedCommitIndex() {
    return releasedCommitIndex;
  }

  long getSequence() {
    return sequence;
  }

  long allocateSequence() {
    return ++sequence;
  }

  public List<Replicator> getReplicators() {
    return List.of(replicators);
  }

  public @Nullable Replicator findReplicator(int nodeId) {
    for (Replicator replicator : replicators) {
      if (replicator.getNodeId() == nodeId) {
        return replicator;
      }
    }
    return null;
  }

  /** Replicates to exactly the voters and the target nodes. */
  void updateReplicators() {
    List<Integer> peerIds = replica.getPeerIds();
    List<Replicator> nextReplicators = new ArrayList<>();
    for (Replicator replicator : replicators) {
      if (peerIds.contains(replicator.getNodeId())) {
        nextReplicators.add(replicator);
      } else {
        replicator.close();
      }
    }
    for (int nodeId : peerIds) {
      if (findReplicator(nodeId) == null) {
        // A follower often lacks the end of the log, and a rejection would cost a round trip.
        nextReplicators.add(new Replicator(host, replica, this, nodeId, log.getCommitIndex() + 1));
      }
    }
    replicators = nextReplicators.toArray(Replicator[]::new);
    nextReplicators.forEach(Replicator::updateVoterStatus);
    majorityCount = log.getMembership().getMajorityCount();
    voter = log.getMembership().voters().contains(replica.getMember());
    onFollowerIdentityChange();
  }

  void onFollowerIdentityChange() {
    membershipMayDiffer = true;
    host.schedulePoll(replica);
  }

  long appendEntry(LogEntry.Type type, byte[] payload) {
    LogEntry entry = new LogEntry(replica.getTerm(), type, payload);
    addUncommittedBytes(LogContext.getSizeBytes(entry));
    host.schedulePoll(replica);
    return log.appendEntry(entry);
  }

  /** Sends and syncs everything that was appended or committed so far. */
  public void flush() {
    releasedIndex = log.getLastIndex();
    releasedCommitIndex = log.getCommitIndex();
    releaseDue = false;
    log.syncEntries();
    boolean respondNow = confirmationRequested;
    confirmationRequested = false;
    for (Replicator replicator : replicators) {
      replicator.sendPending(respondNow);
    }
    completeConfirmations();
  }

  void handleResponse(Connection connection, int nodeId, AppendResponse response) {
    Replicator replicator = findReplicator(nodeId);
    if (replicator != null) {
      replicator.handleResponse(connection, response);
      host.schedulePoll(replica);
      advanceCommitIndex();
      completeConfirmations();
    }
  }

  long prefetchReplication() {
    long sum = sequence + commitProgressNanos + log.getSyncedIndex();
    for (Replicator replicator : replicators) {
      sum += replicator.prefetchState();
    }
    return sum;
  }

  void advanceCommitIndex() {
    // Only an entry of this term commits by being counted.
    long floorIndex = Math.max(log.getCommitIndex(), termStartIndex - 1);
    long index = raiseToMajorityIndex(floorIndex, log.getSyncedIndex());
    for (Replicator replicator : replicators) {
      index = raiseToMajorityIndex(index, replicator.getMatchIndex());
    }
    if (index > floorIndex) {
      commitStalled = false;
      log.commitEntries(index);
      host.schedulePoll(replica);
      if (replica.getGroupId() == GroupIds.METADATA) {
        // Brokers learn appointments from any controller, so failover waits for this index.
        host.scheduleFlush(replica);
      }
    }
  }

  /** Returns the last index that a majority stores, if that is too low to commit, or else 0. */
  long getCatchUpIndex() {
    long index = raiseToMajorityIndex(0, log.getSyncedIndex());
    for (Replicator replicator : replicators) {
      index = raiseToMajorityIndex(index, replicator.getMatchIndex());
    }
    return index < Math.max(log.getCommitIndex(), termStartIndex) ? index : 0;
  }

  private long raiseToMajorityIndex(long index, long candidateIndex) {
    if (candidateIndex <= index) {
      return index;
    }
    int voterCount = voter && log.getSyncedIndex() >= candidateIndex ? 1 : 0;
    for (Replicator replicator : replicators) {
      voterCount += replicator.isVoter() && replicator.getMatchIndex() >= candidateIndex ? 1 : 0;
    }
    return voterCount >= majorityCount ? candidateIndex : index;
  }

  void onEntryApplied(long index, LogEntry entry) {
    if (index >= termStartIndex) {
      addUncommittedBytes(-LogContext.getSizeBytes(entry));
    }
  }

  private void addUncommittedBytes(long deltaBytes) {
    uncommittedBytes += deltaBytes;
    host.addUncommittedBytes(deltaBytes);
  }

  /** Returns whether this replica and the followers that meet {@code condition} are a majority. */
  private boolean hasMajority(Predicate<Replicator> condition) {
    int voterCount = voter ? 1 : 0;
    for (Replicator replicator : replicators) {
      voterCount += replicator.isVoter() && condition.test(replicator) ? 1 : 0;
    }
    return voterCount >= majorityCount;
  }

  public boolean isInContactWithMajority() {
    return hasMajority(Replicator::isInContact);
  }

  boolean hasQuorum() {
    // An elected leader with a stalled disk hands over; an appointed one must be replaced.
    boolean needsReplacement = host.isDiskStalled() && GroupIds.isPartition(replica.getGroupId());
    return !commitStalled && !needsReplacement && isInContactWithMajority();
  }

  private boolean lacksDiskSpace() {
    return host.getStore().isDiskFull()
        || !hasMajority(replicator -> replicator.isInContact() && !replicator.isDiskFull());
  }

  private boolean isNewTerm() {
    return host.getNowNanos() - startNanos < host.getTiming().getContactTimeoutNanos();
  }

  boolean lacksMajorityWithSpace() {
    return (isNewTerm() || hasQuorum()) && !mayMajorityHaveSpace();
  }

  /** If so, another leader will take over or a follower will answer, and a retry may succeed. */
  private boolean mayMajorityHaveSpace() {
    boolean isNewTerm = isNewTerm();
    int voterCount = voter && !host.getStore().isDiskFull() ? 1 : 0;
    for (Replicator replicator : replicators) {
      // A new leader has not heard from every follower yet.
      boolean mayVote =
          isNewTerm
              ? log.getMembership().findVoterIndex(replicator.getNodeId()) >= 0
              : replicator.isVoter() && replicator.isInContact();
      voterCount += mayVote && !replicator.isDiskFull() ? 1 : 0;
    }
    return voterCount >= majorityCount;
  }

  /**
   * Returns whether full followers must accept entries. Space is freed through the metadata log,
   * and a leader that refuses new work appends only what completes earlier work.
   */
  boolean usesDiskReserve() {
    return replica.getGroupId() == GroupIds.METADATA || lacksDiskSpace();
  }

  ErrorCode getAppendError() {
    if (!hasQuorum()) {
      return ErrorCode.NO_QUORUM;
    }
    if (replica.getGroupId() != GroupIds.METADATA && lacksDiskSpace()) {
      return mayMajorityHaveSpace() ? ErrorCode.OVERLOADED : ErrorCode.DISK_FULL;
    }
    long maxBytes = host.getConfig().maxUncommittedBytes();
    boolean exceedsLimit =
        host.getUncommittedBytes() >= maxBytes && uncommittedBytes > maxBytes / MIN_SHARE_DIVISOR;
    return exceedsLimit || log.isBacklogged() ? ErrorCode.OVERLOADED : ErrorCode.NONE;
  }

  void confirmLeadership(Consumer<Boolean> callback) {
    confirmations.add(new Confirmation(sequence, callback));
    hasConfirmations = true;
    confirmationRequested = true;
    host.scheduleFlush(replica);
    host.schedulePoll(replica);
  }

  private void completeConfirmations() {
    while (hasConfirmations) {
      long requestSequence = confirmations.element().sequence();
      if (!hasMajority(replicator -> replicator.getAcknowledgedSequence() > requestSequence)) {
        return;
      }
      removeConfirmation().accept(true);
    }
  }

  private Consumer<Boolean> removeConfirmation() {
    Consumer<Boolean> callback = confirmations.remove().callback();
    hasConfirmations = !confirmations.isEmpty();
    return callback;
  }

  private void failConfirmations() {
    while (hasConfirmations) {
      Consumer<Boolean> callback = removeConfirmation();
      host.getLoop().runBeforeFlush(() -> callback.accept(false));
    }
  }

  /** Does the periodic work. Returns false once the group is idle. */
  boolean poll(long nowNanos) {
    boolean active = false;
    for (Replicator replicator : replicators) {
      active |= replicator.poll(nowNanos);
    }
    if (membershipMayDiffer && replica.isLeader() && log.isMembershipCommitted()) {
      changeMembership();
    }
    if (hasConfirmations) {
      if (!isInContactWithMajority()) {
        failConfirmations();
      }
      confirmationRequested = true;
      host.scheduleFlush(replica);
    }
    long commitIndex = log.getCommitIndex();
    if (releasedIndex < log.getLastIndex() || releasedCommitIndex < commitIndex) {
      // Under load, an entry that is appended before the next poll makes this flush unnecessary.
      if (releaseDue) {
        host.scheduleFlush(replica);
      }
      releaseDue = true;
      active = true;
    }
    detectCommitStall(nowNanos, commitIndex);
    settledIndex.recordCommitIndex(commitIndex, nowNanos);
    return active || membershipMayDiffer || commitIndex < releasedIndex || confirmationRequested;
  }

  private void detectCommitStall(long nowNanos, long commitIndex) {
    if (commitIndex >= releasedIndex) {
      commitProgressNanos = Long.MAX_VALUE;
    } else if (commitIndex > polledCommitIndex || commitProgressNanos == Long.MAX_VALUE) {
      commitProgressNanos = nowNanos;
    }
    commitStalled = nowNanos - commitProgressNanos >= host.getTiming().getStallTimeoutNanos();
    polledCommitIndex = commitIndex;
  }

  /** Returns whether a follower holds everything that was committed at the previous poll. */
  public boolean isCaughtUp(Replicator replicator) {
    return replicator.isHealthy() && hasCommittedEntries(replicator);
  }

  private boolean hasCommittedEntries(Replicator replicator) {
    return replicator.getMatchIndex() >= Math.max(polledCommitIndex, termStartIndex);
  }

  /** Returns whether {@code nodeId} is a voter, and no majority is caught up. */
  boolean isQuorumWaitingFor(int nodeId) {
    Replicator replicator = findReplicator(nodeId);
    return replicator != null && replicator.isVoter() && !hasMajority(this::isCaughtUp);
  }

  /** Returns whether the voters are the targets, and none lacks more than recent entries. */
  boolean isFullyReplicated() {
    return voter
        && log.isMembershipCommitted()
        && Arrays.stream(replicators)
            .allMatch(replicator -> replicator.isVoter() && isInSync(replicator));
  }

  /** Unlike {@link #isCaughtUp}, this tolerates the delays of a healthy follower. */
  boolean isInSync(Replicator replicator) {
    return replicator.isHealthy()
        && replicator.getMatchIndex() >= settledIndex.getIndex(host.getNowNanos())
        && replicator.getMatchIndex() >= log.getCommitIndex() - MAX_HEALTHY_LAG;
  }

  private void changeMembership() {
    Membership membership = log.getMembership();
    // A partition's targets are replicated, but an elected group's are this node's configuration.
    boolean areTargetsAgreed =
        GroupIds.isPartition(replica.getGroupId()) || membership.hasMajority(host::agreesOnTargets);
    MembershipPlanner planner =
        new MembershipPlanner(
            membership, areTargetsAgreed ? replica.getTargetIds() : membership.getNodeIds());
    planner.addNode(replica.getMember(), true, true);
    for (Replicator replicator : replicators) {
      Member member = replicator.getMember();
      if (member != null) {
        if (replicator.isInContact() && replicator.isDiskFull()) {
          planner.addFullNode(member, hasCommittedEntries(replicator));
        } else {
          planner.addNode(member, replicator.isInContact(), isCaughtUp(replicator));
        }
      }
    }
    membershipMayDiffer = !areTargetsAgreed || !planner.isTargetReached();
    Membership next = membershipMayDiffer ? planner.planNextStep() : null;
    if (next != null) {
      appendMembership(next);
    }
  }

  void appendMembership(Membership next) {
    LOG.info("Changing membership: groupId={}, voters={}", replica.getGroupId(), next.voters());
    appendEntry(LogEntry.Type.MEMBERSHIP, next.encode());
    updateReplicators();
    host.scheduleFlush(replica);
  }

  void close() {
    getReplicators().forEach(Replicator::close);
    replicators = new Replicator[0];
    addUncommittedBytes(-uncommittedBytes);
    failConfirmations();
  }
}
