package io.verdict.server.raft.core;

import static io.verdict.protocol.net.NodeIdentity.NO_NODE;

import io.verdict.protocol.message.RaftMessage.GroupMessage;
import io.verdict.protocol.message.RaftMessage.HealthReport;
import io.verdict.protocol.message.RaftMessage.Resign;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a replica of an elected group campaigns, and how it votes.
 *
 * <p>Every campaign except a handover starts with a pre-vote, which followers that have heard from
 * a leader recently reject. A follower may therefore start one on weak evidence, such as a closed
 * connection: it succeeds only if a majority has lost the leader too.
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

  /** A pre-vote that arrived just before this node lost the leader too, if it does. */
  private record EarlyPreVote(
      Connection connection, int candidateId, Vote request, long arrivalNanos) {}

  private final RaftHost host;
  private final RaftReplica replica;
  private final ReplicaLog log;
  private final ElectionTiming timing;
  private final LeaderTimeout leaderTimeout;
  private final GroupHealth health;
  private final HandoverPolicy handoverPolicy;
  private final List<Integer> rejectingNodeIds = new ArrayList<>();
  private final List<Member> grantingMembers = new ArrayList<>();
  private Phase phase = Phase.IDLE;
  private String reason = "start";
  private long campaignNanos;
  private long scheduledCampaignNanos = -1;
  private long leaderLeaseEndNanos;
  private long campaignBackoffEndNanos;

  private int postponementCount;

  /** Lengthens the timeout while syncs are too slow for an election to complete within it. */
  private int leaderlessTermCount;

  /** How much later than the best candidate this node campaigns. */
  private long staggerNanos;

  /** The candidate that has this node's vote, until a leader is known. */
  private int supportedCandidateId = NO_NODE;

  private @Nullable EarlyPreVote earlyPreVote;

  Election(RaftHost host, RaftReplica replica) {
    this.host = host;
    this.replica = replica;
    log = replica.getReplicaLog();
    timing = new ElectionTiming(host.getTiming().timing());
    leaderTimeout = new LeaderTimeout(host, timing);
    health = new GroupHealth(host, replica, timing, leaderTimeout);
    handoverPolicy = new HandoverPolicy(host, replica, health, timing);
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
    long timeoutNanos = health.getTimeoutNanos(replica.getLeaderId());
    leaderLeaseEndNanos = nowNanos + timeoutNanos * 3 / 4;
    // The pre-vote changes nothing, so its round trip may overlap the end of the timeout.
    setCampaignDelay(
        timeoutNanos
            - Math.min(health.getQuorumRoundTripNanos(host.getNodeId()), timeoutNanos / 4));
  }

  /** Starts failover without waiting for the timeout. */
  @Override
  public void onLeaderLoss(String lossReason) {
    long nowNanos = host.getNowNanos();
    reason = lossReason;
    leaderLeaseEndNanos = 0;
    supportedCandidateId = NO_NODE;
    setCampaignDelay(0);
    scheduleCampaign(nowNanos);
    EarlyPreVote early = earlyPreVote;
    earlyPreVote = null;
    if (early != null && nowNanos - early.arrivalNanos < timing.getHeartbeatIntervalNanos()) {
      handleVote(early.connection, early.candidateId, early.request);
    }
  }

  /** The periodic poll would start the campaign late, and not in the order of the ranks. */
  private void scheduleCampaign(long nowNanos) {
    if (scheduledCampaignNanos != campaignNanos) {
      scheduledCampaignNanos = campaignNanos;
      host.getLoop().schedule(campaignNanos - nowNanos, () -> poll(host.getNowNanos()));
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
    } else if (message instanceof HealthReport report) {
      health.handleReport(senderId, report);
    } else if (message instanceof Resign resign && resign.term() == replica.getTerm()) {
      handleResign(resign);
    }
  }

  private void handleResign(Resign resign) {
    if (resign.successorId() == host.getNodeId() && isEligible()) {
      reason = "the leader handed over";
      requestVotes();
    } else if (resign.successorId() == host.getNodeId()) {
      // Declining spares the other voters their election timeout.
      leaderLeaseEndNanos = 0;
      Resign declined = new Resign(replica.getGroupId(), replica.getTerm(), NO_NODE);
      replica.getPeerIds().forEach(id -> host.sendToNode(id, replica.getGroupId(), declined));
    } else if (resign.successorId() == NO_NODE) {
      onLeaderLoss("the leader resigned");
      // There is no leader left that a pre-vote would protect.
      if (staggerNanos == 0
          && replica.getTerm() == resign.term()
          && isEligible()
          && host.getStore().getStallNanos() <= timing.getStaggerNanos()) {
        requestVotes();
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
    if (nowNanos >= campaignNanos) {
      requestPreVotes();
    } else if (phase == Phase.PRE_VOTE) {
      sendRequests();
    } else if (campaignNanos - nowNanos < timing.getHeartbeatIntervalNanos()) {
      scheduleCampaign(nowNanos);
    }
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
    restartTimeout();
    sendRequests();
    countVote(replica.getMember());
  }

  private void requestVotes() {
    long term = replica.getTerm() + 1;
    replica.startTerm(term, host.getNodeId());
    phase = Phase.VOTE;
    grantingMembers.clear();
    rejectingNodeIds.clear();
    restartTimeout();
    sendRequests();
    LOG.info("Campaigning: groupId={}, term={}, reason={}", replica.getGroupId(), term, reason);
    host.runAfterSync(
        replica,
        () -> {
          if (phase == Phase.VOTE && replica.getTerm() == term) {
            countVote(replica.getMember());
          }
        });
  }

  private void sendRequests() {
    Vote request =
        new Vote(
            replica.getGroupId(),
            replica.getTerm(),
            phase == Phase.PRE_VOTE,
            log.getLastIndex(),
            log.getLastTerm());
    for (Member voter : log.getMembership().voters()) {
      if (voter.nodeId() != host.getNodeId() && !grantingMembers.contains(voter)) {
        host.sendToNode(voter.nodeId(), replica.getGroupId(), request);
      }
    }
  }

  private void countVote(Member member) {
    grantingMembers.add(member);
    // Without its own synced vote, a restarted leader could be elected again in the same term.
    if (!grantingMembers.contains(replica.getMember())
        || !log.getMembership().hasMajority(grantingMembers::contains)) {
      return;
    }
    if (phase == Phase.PRE_VOTE) {
      requestVotes();
      return;
    }
    LOG.info(
        "Elected: groupId={}, term={}, reason={}", replica.getGroupId(), replica.getTerm(), reason);
    phase = Phase.IDLE;
    leaderlessTermCount = 0;
    handoverPolicy.onLeadershipStart();
    host.countElection();
    replica.becomeLeader();
    log.getStateMachine().onElected();
  }

  private void handleVote(Connection connection, int candidateId, Vote request) {
    int logOrder = log.compareToEnd(request.lastIndex(), request.lastTerm());
    if (request.preVote()) {
      if (host.getNowNanos() < leaderLeaseEndNanos) {
        earlyPreVote = new EarlyPreVote(connection, candidateId, request, host.getNowNanos());
      }
      sendResponse(connection, true, decidePreVote(candidateId, request.term(), logOrder));
      return;
    }
    // The stored vote names a node, not a member, so not even that node gets a second one.
    if (request.term() < replica.getTerm() || replica.hasVoted() || logOrder > 0) {
      sendResponse(connection, false, false);
      return;
    }
    replica.recordVote(candidateId);
    supportedCandidateId = health.isUnresponsive(candidateId) ? NO_NODE : candidateId;
    phase = Phase.IDLE;
    restartTimeout();
    host.runAfterSync(
        replica, () -> sendResponse(connection, false, replica.getTerm() == request.term()));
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
        && postponementCount++ < MAX_POSTPONEMENT_COUNT) {
      long previousCampaignNanos = phase == Phase.IDLE ? campaignNanos : 0;
      phase = Phase.IDLE;
      setCampaignDelay(timing.getPostponementNanos());
      campaignNanos = Math.max(campaignNanos, previousCampaignNanos);
    }
    return true;
  }

  private void sendResponse(Connection connection, boolean preVote, boolean granted) {
    connection.send(
        new VoteResponse(
            replica.getGroupId(),
            replica.getTerm(),
            log.getGeneration(),
            preVote,
            granted,
            host.getStore().getSyncedWalPosition()));
  }

  private void handleVoteResponse(Connection connection, VoteResponse response) {
    host.recordPosition(connection, response.walPosition());
    boolean current =
        response.preVote()
            ? phase == Phase.PRE_VOTE
            : phase == Phase.VOTE && response.term() == replica.getTerm();
    if (current && response.granted()) {
      countVote(Member.createFromPeer(connection, response.generation()));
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
