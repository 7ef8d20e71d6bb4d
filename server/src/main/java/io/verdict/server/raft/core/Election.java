package io.verdict.server.raft.core;

import static io.verdict.protocol.net.NodeIdentity.NO_NODE;

import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.RaftMessage.GroupMessage;
import io.verdict.protocol.message.RaftMessage.HealthReport;
import io.verdict.protocol.message.RaftMessage.Resign;
import io.verdict.protocol.message.RaftMessage.Suspicion;
import io.verdict.protocol.message.RaftMessage.Vote;
import io.verdict.protocol.message.RaftMessage.VoteResponse;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.timing.ElectionTiming;
import io.verdict.server.raft.Member;
import io.verdict.server.raft.health.GroupHealth;
import io.verdict.server.raft.health.LeaderTimeout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a replica of an elected group campaigns, and how it votes.
 *
 * <p>Except after a resignation, a candidate first needs evidence that a majority has lost the
 * leader too, so a follower may act on weak evidence, such as a closed connection. The first
 * successor usually has it from {@link Suspicions} when its timeout ends. Every other campaign
 * starts with a pre-vote, which followers that have heard from a leader recently reject.
 */
final class Election implements LeaderSelection {
  private static final Logger LOG = LoggerFactory.getLogger(Election.class);

  /**
   * How often per term a node postpones its campaign for another; that one may be unable to win.
   */
  private static final int MAX_POSTPONEMENT_COUNT = 4;

  private static final int MAX_BACKOFF_FACTOR = 4;

  private enum Phase {
    IDLE,
    PRE_VOTE,
    VOTE
  }

  private final RaftHost host;
  private final RaftReplica replica;
  private final ReplicaLog log;
  private final ElectionTiming timing;
  private final LeaderTimeout leaderTimeout;
  private final GroupHealth health;
  private final HandoverPolicy handoverPolicy;
  private final Suspicions suspicions;
  private final List<Integer> rejectingNodeIds = new ArrayList<>();
  private final List<Member> grantingMembers = new ArrayList<>();
  private final List<Member> verifiedMembers = new ArrayList<>();
  private Phase phase = Phase.IDLE;
  private String reason = "start";
  private long campaignNanos;
  private long scheduledPollNanos = Long.MAX_VALUE;

  /** From then on a follower suspects its leader, and grants pre-votes. */
  private long leaderLeaseEndNanos;

  /** From then on the first successor may request votes. */
  private long leaderTimeoutEndNanos;

  private long campaignBackoffEndNanos;

  private int postponementCount;

  /** The end of this candidate's log when it requested the votes. */
  private long requestLastIndex;

  /** Lengthens the timeout while syncs are too slow for an election to complete within it. */
  private int leaderlessTermCount;

  /** How much later than the best candidate this node campaigns. */
  private long staggerNanos;

  /** The candidate that has this node's vote, until a leader is known. */
  private int supportedCandidateId = NO_NODE;

  /** The leader that this candidate replaces. Its vote is unlikely, also before any timeout. */
  private int replacedLeaderId = NO_NODE;

  Election(RaftHost host, RaftReplica replica) {
    this.host = host;
    this.replica = replica;
    log = replica.getReplicaLog();
    timing = new ElectionTiming(host.getTiming().timing());
    leaderTimeout = new LeaderTimeout(host, timing);
    health = new GroupHealth(host, replica, timing, leaderTimeout);
    handoverPolicy = new HandoverPolicy(host, replica, health, timing);
    suspicions = new Suspicions(host, replica, health, timing);
    updateStagger();
    long delayNanos =
        replica.getTerm() == 0 ? timing.getFoundingDelayNanos() : health.getTimeoutNanos(NO_NODE);
    setCampaignDelay(health.getRank(host.getNodeId()) == 0 ? 0 : delayNanos);
    host.getPeerMonitor().addListener(this::runHeartbeatRound);
  }

  GroupHealth getHealth() {
    return health;
  }

  HandoverPolicy getHandoverPolicy() {
    return handoverPolicy;
  }

  /** Candidates start in the successors' order, without gaps for nodes that cannot succeed. */
  private void updateStagger() {
    Comparator<Integer> order = health.getSuccessorOrder();
    List<Integer> earlierIds =
        log.getMembership().voters().stream()
            .map(Member::nodeId)
            .filter(nodeId -> nodeId != replica.getLeaderId() && !health.isUnresponsive(nodeId))
            .filter(nodeId -> order.compare(nodeId, host.getNodeId()) < 0)
            .toList();
    staggerNanos = earlierIds.size() * timing.getStaggerNanos();
    if (isImpaired(host.getNodeId()) && !earlierIds.stream().allMatch(this::isImpaired)) {
      staggerNanos += 2 * timing.getPostponementNanos();
    }
  }

  private boolean isImpaired(int nodeId) {
    return health.getImpairment(nodeId) != null;
  }

  private void setCampaignDelay(long delayNanos) {
    campaignNanos = host.getNowNanos() + delayNanos + staggerNanos;
  }

  private void restartTimeout() {
    long delayNanos =
        timing.getCampaignTimeoutNanos()
            * Math.max(1, Math.min(leaderlessTermCount, MAX_BACKOFF_FACTOR));
    setCampaignDelay(delayNanos + host.getLoop().getRandom().nextLong(delayNanos / 2));
  }

  @Override
  public void onLeaderContact() {
    phase = Phase.IDLE;
    reason = "the leader was silent";
    leaderlessTermCount = 0;
    postponementCount = 0;
    supportedCandidateId = NO_NODE;
    long nowNanos = host.getNowNanos();
    leaderTimeout.recordLeaderContact();
    suspicions.withdrawOwnSuspicion();
    long timeoutNanos = health.getTimeoutNanos(replica.getLeaderId());
    // A suspicion changes nothing, so it may travel during the end of the timeout.
    leaderLeaseEndNanos = nowNanos + timeoutNanos - timing.getSuspicionLeadNanos();
    leaderTimeoutEndNanos = nowNanos + timeoutNanos;
    setCampaignDelay(timeoutNanos);
  }

  /** Starts failover without waiting for the timeout. */
  @Override
  public void onLeaderLoss(String lossReason) {
    reason = lossReason;
    leaderLeaseEndNanos = 0;
    leaderTimeoutEndNanos = 0;
    supportedCandidateId = NO_NODE;
    setCampaignDelay(0);
    schedulePoll(host.getNowNanos());
  }

  /** The periodic poll would act late, and start the campaigns out of the order of the ranks. */
  private void schedulePoll(long pollNanos) {
    long nowNanos = host.getNowNanos();
    if (pollNanos < scheduledPollNanos
        && pollNanos - nowNanos < timing.getHeartbeatIntervalNanos()) {
      scheduledPollNanos = pollNanos;
      host.getLoop()
          .schedule(
              pollNanos - nowNanos,
              () -> {
                scheduledPollNanos = Long.MAX_VALUE;
                poll(host.getNowNanos());
              });
    }
  }

  @Override
  public void onTermChange() {
    if (replica.getTerm() > 1) {
      boolean wasLeaderSilent =
          leaderLeaseEndNanos != 0 && host.getNowNanos() >= leaderLeaseEndNanos;
      leaderTimeout.startGracePeriod(wasLeaderSilent);
    }
    phase = Phase.IDLE;
    leaderLeaseEndNanos = 0;
    postponementCount = 0;
    supportedCandidateId = NO_NODE;
    leaderlessTermCount++;
  }

  @Override
  public void onLeadershipEnd() {
    reason = "no successor was elected";
    restartTimeout();
  }

  @Override
  public void handleMessage(Connection connection, int senderId, GroupMessage message) {
    if (message instanceof Vote vote) {
      handleVote(connection, senderId, vote);
    } else if (message instanceof VoteResponse response) {
      handleVoteResponse(connection, response);
    } else if (message instanceof Suspicion suspicion) {
      suspicions.recordSuspicion(senderId, suspicion);
      poll(host.getNowNanos());
    } else if (message instanceof HealthReport report) {
      health.handleReport(senderId, report);
    } else if (message instanceof Resign resign && resign.term() == replica.getTerm()) {
      handleResign(senderId, resign);
    }
  }

  private void handleResign(int senderId, Resign resign) {
    if (resign.successorId() == host.getNodeId() && isEligible()) {
      reason = "the leader handed over";
      handoverPolicy.recordHandover(senderId);
      requestVotes(/* acceptsEntries= */ false);
    } else if (resign.successorId() == host.getNodeId()) {
      // Declining spares the other voters their election timeout.
      leaderLeaseEndNanos = 0;
      Resign declined = new Resign(replica.getGroupId(), replica.getTerm(), NO_NODE);
      replica.getPeerIds().forEach(id -> host.sendToNode(id, replica.getGroupId(), declined));
    } else if (resign.successorId() == NO_NODE) {
      onLeaderLoss("the leader resigned");
      // There is no leader left to protect, and without impairments all agree on the order.
      if (staggerNanos == 0 && canLead() && health.getImpairments().isEmpty()) {
        requestVotes(/* acceptsEntries= */ false);
      }
    } else {
      leaderLeaseEndNanos = 0;
    }
  }

  private void runHeartbeatRound() {
    if (replica.isClosed()) {
      return;
    }
    long nowNanos = host.getNowNanos();
    List<Integer> peerIds = replica.getPeerIds();
    health.updateHealth(peerIds);
    handoverPolicy.observeLeader(nowNanos);
    updateStagger();
    Leader leader = replica.getLeader();
    if (leader != null) {
      leader.getReplicators().forEach(replicator -> replicator.sendPending(true));
      handoverPolicy.checkLeadership(leader, nowNanos);
    } else if (health.isUnresponsive(supportedCandidateId)) {
      onLeaderLoss("the candidate was silent");
    } else {
      poll(nowNanos);
    }
  }

  @Override
  public void poll(long nowNanos) {
    if (replica.isClosed() || replica.getLeader() != null) {
      return;
    }
    // A voter that the majority waits for may have failed meanwhile.
    if (phase != Phase.IDLE && advanceCampaign()) {
      return;
    }
    if (replica.getLeaderId() != NO_NODE && checkSuspicions(nowNanos)) {
      requestVotes(/* acceptsEntries= */ true);
    } else if (nowNanos >= campaignNanos) {
      requestPreVotes();
    } else if (phase == Phase.PRE_VOTE) {
      sendRequests(/* acceptsEntries= */ false);
    } else {
      schedulePoll(campaignNanos);
    }
  }

  /** Returns whether this follower must request votes without a pre-vote. */
  private boolean checkSuspicions(long nowNanos) {
    if (nowNanos < leaderLeaseEndNanos) {
      schedulePoll(leaderLeaseEndNanos);
      return false;
    }
    suspicions.sendOwnSuspicion(canLead() && canAddEntries());
    if (nowNanos < leaderTimeoutEndNanos) {
      schedulePoll(leaderTimeoutEndNanos);
      return false;
    }
    if (postponementCount == 0 && suspicions.hasPeerSuspicion()) {
      // A pre-vote would compete with the first successor.
      postponeCampaign();
    }
    schedulePoll(suspicions.getNextCheckNanos());
    return suspicions.isFirstSuccessor();
  }

  /** A snapshot could replace the log that the entries continue. */
  private boolean canAddEntries() {
    return !host.getStore().isDiskFull()
        && !log.isBacklogged()
        && !replica.getTransfers().isDownloadingSnapshot();
  }

  private boolean canLead() {
    return isEligible() && host.getStore().getStallNanos() <= timing.getStaggerNanos();
  }

  private boolean isEligible() {
    // A voter whose removal is not committed may have the only log that can win.
    Member member = replica.getMember();
    return (log.getMembership().voters().contains(member)
            || log.getCommittedMembership().voters().contains(member))
        && host.getNowNanos() >= campaignBackoffEndNanos
        && !host.isStopping();
  }

  private void requestPreVotes() {
    // A candidate cannot win before its own sync, so it lets a node with a working disk go first.
    boolean isOverdue = host.getNowNanos() - campaignNanos >= timing.getPostponementNanos();
    long maxStallNanos = isOverdue ? timing.getPostponementNanos() : timing.getStaggerNanos();
    if (!isEligible() || host.getStore().getStallNanos() > maxStallNanos) {
      return;
    }
    phase = Phase.PRE_VOTE;
    grantingMembers.clear();
    verifiedMembers.clear();
    restartTimeout();
    sendRequests(/* acceptsEntries= */ false);
    countOwnVote();
  }

  private void requestVotes(boolean acceptsEntries) {
    long term = replica.getTerm() + 1;
    replacedLeaderId = replica.getLeaderId();
    replica.startTerm(term, host.getNodeId());
    phase = Phase.VOTE;
    grantingMembers.clear();
    verifiedMembers.clear();
    rejectingNodeIds.clear();
    requestLastIndex = log.getLastIndex();
    restartTimeout();
    sendRequests(acceptsEntries);
    LOG.info("Campaigning: groupId={}, term={}, reason={}", replica.getGroupId(), term, reason);
    log.getStateMachine().onCandidacy();
    host.runAfterSync(
        replica,
        () -> {
          if (phase == Phase.VOTE && replica.getTerm() == term) {
            countOwnVote();
          }
        });
  }

  private void sendRequests(boolean acceptsEntries) {
    Vote request =
        new Vote(
            replica.getGroupId(),
            replica.getTerm(),
            phase == Phase.PRE_VOTE,
            log.getLastIndex(),
            log.getLastTerm(),
            acceptsEntries);
    for (Member voter : log.getMembership().voters()) {
      if (voter.nodeId() != host.getNodeId() && !grantingMembers.contains(voter)) {
        host.sendToNode(voter.nodeId(), replica.getGroupId(), request);
      }
    }
  }

  private void countOwnVote() {
    countVote(replica.getMember(), log.getRollbackGuard().isVerified());
  }

  private void countVote(Member member, boolean isVerified) {
    grantingMembers.add(member);
    if (isVerified) {
      verifiedMembers.add(member);
    }
    advanceCampaign();
  }

  /** A voter whose log is ahead grants no vote, and so keeps an unverified majority waiting. */
  private boolean hasSafeMajority() {
    return log.getRollbackGuard()
        .hasSafeMajority(
            replica.getTerm() + (phase == Phase.PRE_VOTE ? 1 : 0),
            grantingMembers::contains,
            verifiedMembers::contains,
            voter -> grantingMembers.stream().anyMatch(other -> other.nodeId() == voter.nodeId()));
  }

  /** Returns whether the phase has ended. */
  private boolean advanceCampaign() {
    // Without its own synced vote, a restarted leader could be elected again in the same term.
    if (!grantingMembers.contains(replica.getMember()) || !hasSafeMajority()) {
      return false;
    }
    if (phase == Phase.PRE_VOTE) {
      requestVotes(/* acceptsEntries= */ false);
      return true;
    }
    LOG.info(
        "Elected: groupId={}, term={}, reason={}", replica.getGroupId(), replica.getTerm(), reason);
    phase = Phase.IDLE;
    leaderlessTermCount = 0;
    handoverPolicy.onLeadershipStart();
    host.countElection();
    replica.becomeLeader();
    log.getStateMachine().onElected();
    return true;
  }

  private void handleVote(Connection connection, int candidateId, Vote request) {
    int logOrder = log.compareToEnd(request.lastIndex(), request.lastTerm());
    if (request.preVote()) {
      sendResponse(
          connection, true, decidePreVote(candidateId, request.term(), logOrder), List.of());
      return;
    }
    List<LogEntry> entries = logOrder > 0 ? readMissingEntries(request) : List.of();
    boolean isCovered = logOrder <= 0 || !entries.isEmpty();
    // The stored vote names a node, not a member, so not even that node gets a second one.
    if (request.term() < replica.getTerm() || replica.hasVoted() || !isCovered) {
      sendResponse(connection, false, false, List.of());
      return;
    }
    replica.recordVote(candidateId);
    supportedCandidateId = health.isUnresponsive(candidateId) ? NO_NODE : candidateId;
    phase = Phase.IDLE;
    restartTimeout();
    host.runAfterSync(
        replica,
        () -> sendResponse(connection, false, replica.getTerm() == request.term(), entries));
  }

  /**
   * Returns the entries that make a candidate's log equal to this one, or none if it cannot get all
   * of them. Two logs that end in the same term are prefixes of the log of that term's leader.
   */
  private List<LogEntry> readMissingEntries(Vote request) {
    if (!request.acceptsEntries()
        || request.lastTerm() != log.getLastTerm()
        || request.lastIndex() < log.getBaseIndex()) {
      return List.of();
    }
    List<LogEntry> entries =
        log.getCachedEntries(request.lastIndex() + 1, host.getConfig().maxMessageBytes());
    return request.lastIndex() + entries.size() == log.getLastIndex() ? entries : List.of();
  }

  private boolean decidePreVote(int candidateId, long candidateTerm, int logOrder) {
    long nowNanos = host.getNowNanos();
    if (replica.getLeader() != null
        || nowNanos < leaderLeaseEndNanos
        || candidateTerm < replica.getTerm()) {
      return false;
    }
    if (logOrder > 0) {
      if (phase == Phase.IDLE
          && postponementCount == 0
          && replica.getLeaderId() != NO_NODE
          && !isImpaired(host.getNodeId())) {
        requestPreVotes();
      }
      return false;
    }
    // Of two simultaneous candidates only one continues, which avoids a split vote.
    boolean outranked =
        logOrder < 0 || health.getSuccessorOrder().compare(candidateId, host.getNodeId()) < 0;
    if ((phase == Phase.IDLE || (phase == Phase.PRE_VOTE && outranked))
        && postponementCount < MAX_POSTPONEMENT_COUNT) {
      postponeCampaign();
    }
    return true;
  }

  private void postponeCampaign() {
    long previousCampaignNanos = phase == Phase.IDLE ? campaignNanos : 0;
    postponementCount++;
    phase = Phase.IDLE;
    setCampaignDelay(timing.getPostponementNanos());
    campaignNanos = Math.max(campaignNanos, previousCampaignNanos);
  }

  private void sendResponse(
      Connection connection, boolean preVote, boolean granted, List<LogEntry> entries) {
    connection.send(
        new VoteResponse(
            replica.getGroupId(),
            replica.getTerm(),
            log.getGeneration(),
            preVote,
            granted,
            host.getStore().getSyncedWalPosition(),
            entries,
            !log.getRollbackGuard().isVerified()));
  }

  private void handleVoteResponse(Connection connection, VoteResponse response) {
    host.recordPosition(connection, response.walPosition());
    boolean current =
        response.preVote()
            ? phase == Phase.PRE_VOTE
            : phase == Phase.VOTE && response.term() == replica.getTerm();
    if (current && response.granted()) {
      log.mergeEntries(requestLastIndex, response.entries());
      countVote(Member.createFromPeer(connection, response.generation()), !response.isUnverified());
    } else if (current && phase == Phase.VOTE) {
      countRejection(Member.createFromPeer(connection, response.generation()).nodeId());
    }
  }

  /** Repeats a lost election early, but late enough to hear from a winner first. */
  private void countRejection(int nodeId) {
    rejectingNodeIds.add(nodeId);
    boolean mayWin =
        log.getMembership()
            .hasMajority(
                voter ->
                    !rejectingNodeIds.contains(voter.nodeId())
                        && voter.nodeId() != replacedLeaderId
                        && !health.isUnresponsive(voter.nodeId()));
    if (!mayWin && leaderlessTermCount <= 1) {
      setCampaignDelay(timing.getPostponementNanos());
    }
  }

  /** Stops leading without a successor, and leaves the next election to the other voters. */
  void deposeLeader() {
    Leader leader = replica.getLeader();
    if (leader == null) {
      return;
    }
    handoverPolicy.resign(leader, NO_NODE, "it was deposed");
    campaignBackoffEndNanos = host.getNowNanos() + 2 * timing.getCampaignTimeoutNanos();
  }
}
