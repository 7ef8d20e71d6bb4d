package io.verdict.server.raft;

import static io.verdict.protocol.net.NodeIdentity.NO_NODE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.message.RaftMessage.Resign;
import io.verdict.protocol.message.RaftMessage.Vote;
import io.verdict.protocol.message.RaftMessage.VoteResponse;
import io.verdict.protocol.net.Connection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a replica of an elected group campaigns, how it votes, and when it stops leading.
 *
 * <p>Every campaign except a handover starts with a pre-vote, which followers that have heard from
 * a leader recently reject. A follower may therefore start one on weak evidence, such as a closed
 * connection: it succeeds only if a majority has lost the leader too.
 */
final class Election {
  private static final Logger LOG = LoggerFactory.getLogger(Election.class);

  /** The delay between the campaigns of nodes of consecutive rank. */
  private static final long STAGGER_NANOS = MILLISECONDS.toNanos(30);

  /** How long the other nodes of a new group wait for the preferred one to start. */
  private static final long FOUNDING_DELAY_NANOS = SECONDS.toNanos(3);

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
  private final long timeoutNanos;
  private final List<Member> grantingMembers = new ArrayList<>();
  private Phase phase = Phase.IDLE;
  private String reason = "start";
  private long campaignNanos;
  private long scheduledCampaignNanos = -1;
  private long leaderLeaseEndNanos;
  private long abstentionEndNanos;
  private int postponementCount;

  /** Lengthens the timeout while syncs are too slow for an election to complete within it. */
  private int leaderlessTermCount;

  private long majorityContactNanos;
  private int successorId = NO_NODE;
  private long handoverEndNanos;

  /** When this leader last saw free space on its disk. */
  private long diskSpaceNanos;

  Election(RaftHost host, RaftReplica replica) {
    this.host = host;
    this.replica = replica;
    log = replica.getReplicaLog();
    timeoutNanos = host.getConfig().electionTimeoutNanos();
    long delayNanos = replica.getTerm() == 0 ? FOUNDING_DELAY_NANOS : timeoutNanos;
    setCampaignDelay(getRank(host.getNodeId()) == 0 ? 0 : delayNanos);
  }

  /** Returns 0 for the group's preferred leader. Consecutive groups prefer different nodes. */
  private int getRank(int nodeId) {
    Membership membership = log.getMembership();
    int voterIndex = membership.findVoterIndex(nodeId);
    int voterCount = membership.voters().size();
    return voterIndex < 0
        ? voterCount
        : Math.floorMod(voterIndex - replica.getGroupId(), voterCount);
  }

  private void setCampaignDelay(long delayNanos) {
    campaignNanos = host.getNowNanos() + delayNanos + getRank(host.getNodeId()) * STAGGER_NANOS;
  }

  private void restartTimeout() {
    long delayNanos = timeoutNanos * Math.max(1, Math.min(leaderlessTermCount, MAX_BACKOFF_FACTOR));
    setCampaignDelay(delayNanos + host.getLoop().getRandom().nextLong(delayNanos / 2));
  }

  void onLeaderContact() {
    phase = Phase.IDLE;
    reason = "the leader was silent";
    leaderlessTermCount = 0;
    postponementCount = 0;
    leaderLeaseEndNanos = host.getNowNanos() + timeoutNanos * 2 / 3;
    setCampaignDelay(timeoutNanos);
  }

  /** Starts failover without waiting for the timeout. */
  void onLeaderLoss(String lossReason) {
    reason = lossReason;
    leaderLeaseEndNanos = 0;
    setCampaignDelay(0);
    scheduleCampaign(host.getNowNanos());
  }

  /** The periodic poll would start the campaign late, and not in the order of the ranks. */
  private void scheduleCampaign(long nowNanos) {
    if (scheduledCampaignNanos != campaignNanos) {
      scheduledCampaignNanos = campaignNanos;
      host.getLoop().schedule(campaignNanos - nowNanos, host::pollReplicas);
    }
  }

  void onTermChange() {
    phase = Phase.IDLE;
    leaderLeaseEndNanos = 0;
    postponementCount = 0;
    leaderlessTermCount++;
  }

  void onLeadershipEnd() {
    successorId = NO_NODE;
    reason = "no successor was elected";
    restartTimeout();
  }

  void handleResign(Resign resign) {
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
    } else {
      leaderLeaseEndNanos = 0;
    }
  }

  void poll(long nowNanos) {
    Leader leader = replica.getLeader();
    if (leader != null) {
      pollLeadership(leader, nowNanos);
    } else if (nowNanos >= campaignNanos) {
      requestPreVotes();
    } else if (phase == Phase.PRE_VOTE) {
      sendRequests();
    } else {
      // Connections are opened in advance, so that a campaign does not wait for handshakes.
      replica.getPeerIds().forEach(nodeId -> host.getOpenConnection(nodeId, replica.getGroupId()));
      if (campaignNanos - nowNanos < RaftHost.POLL_INTERVAL_NANOS) {
        scheduleCampaign(nowNanos);
      }
    }
  }

  private boolean isEligible() {
    // A voter whose removal is not committed may have the only log that can win.
    Member member = replica.getMember();
    return (log.getMembership().voters().contains(member)
            || log.getCommittedMembership().voters().contains(member))
        && host.getNowNanos() >= abstentionEndNanos
        && !host.isStopping();
  }

  private void requestPreVotes() {
    // A candidate cannot win before its own sync, so it lets a node with a working disk go first.
    if (!isEligible() || host.getStore().getStallNanos() > timeoutNanos / 8) {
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
    majorityContactNanos = host.getNowNanos() + timeoutNanos;
    host.countElection();
    replica.becomeLeader();
  }

  void handleVote(Connection connection, int candidateId, Vote request) {
    int logOrder = log.compareToEnd(request.lastIndex(), request.lastTerm());
    if (request.preVote()) {
      sendResponse(connection, true, decidePreVote(candidateId, request.term(), logOrder));
      return;
    }
    // The stored vote names a node, not a member, so not even that node gets a second one.
    if (request.term() < replica.getTerm() || replica.hasVoted() || logOrder > 0) {
      sendResponse(connection, false, false);
      return;
    }
    replica.recordVote(candidateId);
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
      if (phase == Phase.IDLE && postponementCount == 0 && replica.getLeaderId() != NO_NODE) {
        requestPreVotes();
      }
      return false;
    }
    // Of two simultaneous candidates only one continues, which avoids a split vote.
    boolean outranked = logOrder < 0 || getRank(candidateId) < getRank(host.getNodeId());
    if ((phase == Phase.IDLE || (phase == Phase.PRE_VOTE && outranked))
        && postponementCount++ < MAX_POSTPONEMENT_COUNT) {
      long previousCampaignNanos = phase == Phase.IDLE ? campaignNanos : 0;
      phase = Phase.IDLE;
      setCampaignDelay(timeoutNanos / 3);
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

  void handleVoteResponse(Connection connection, VoteResponse response) {
    host.recordPosition(connection, response.walPosition());
    boolean current =
        response.preVote()
            ? phase == Phase.PRE_VOTE
            : phase == Phase.VOTE && response.term() == replica.getTerm();
    if (current && response.granted()) {
      countVote(Member.createFromPeer(connection, response.generation()));
    }
  }

  private void pollLeadership(Leader leader, long nowNanos) {
    if (!host.getStore().isDiskFull()) {
      diskSpaceNanos = nowNanos;
    }
    if (leader.isInContactWithMajority()) {
      majorityContactNanos = nowNanos;
    } else if (nowNanos - majorityContactNanos >= timeoutNanos / 2) {
      resign(leader, NO_NODE, "it lost contact with a majority");
      return;
    }
    for (Replicator replicator : leader.getReplicators()) {
      replicator.sendPending(true);
    }
    if (successorId != NO_NODE) {
      continueHandover(leader);
    } else if (host.isDiskStalled()) {
      startHandover(leader, NO_NODE, "its disk is stalled");
    } else if (nowNanos - Math.max(leader.getStartNanos(), diskSpaceNanos) >= timeoutNanos) {
      // Heartbeats have by now shown which followers are full too; a new link does not know it.
      startHandover(leader, NO_NODE, "its disk is full");
    } else if (!log.getCommittedMembership().voters().contains(replica.getMember())
        && log.isMembershipCommitted()) {
      startHandover(leader, NO_NODE, "it is no longer a voter");
    } else {
      rebalanceLeadership(leader, nowNanos);
    }
  }

  private void rebalanceLeadership(Leader leader, long nowNanos) {
    for (Replicator replicator : leader.getReplicators()) {
      PeerLink link = replicator.getLink();
      long delayNanos = host.getConfig().rebalanceDelayNanos();
      if (link != null
          && getRank(replicator.getNodeId()) == 0
          && log.getMembership().rejoiningNodeIds().isEmpty()
          && nowNanos - link.getHealthySinceNanos() >= delayNanos
          && nowNanos - leader.getStartNanos() >= delayNanos) {
        startHandover(leader, replicator.getNodeId(), "the preferred leader is healthy");
        return;
      }
    }
  }

  /** Hands over to {@code nodeId}, or to the best follower if -1, provided that it is caught up. */
  void startHandover(Leader leader, int nodeId, String handoverReason) {
    Replicator successor =
        leader.getReplicators().stream()
            .filter(replicator -> nodeId == NO_NODE || replicator.getNodeId() == nodeId)
            .filter(replicator -> replicator.isVoter() && replicator.isHealthy())
            .filter(replicator -> nodeId != NO_NODE || leader.isCaughtUp(replicator))
            .max(Comparator.comparingLong(Replicator::getMatchIndex))
            .orElse(null);
    if (successor != null) {
      successorId = successor.getNodeId();
      reason = handoverReason;
      handoverEndNanos = host.getNowNanos() + timeoutNanos;
      continueHandover(leader);
    }
  }

  private void continueHandover(Leader leader) {
    leader.flush();
    Replicator successor = leader.findReplicator(successorId);
    if (successor != null && successor.hasSentAllEntries() && leader.isCaughtUp(successor)) {
      // The connection is ordered, so the successor has the whole log when it campaigns.
      resign(leader, successorId, reason);
    } else if (host.getNowNanos() >= handoverEndNanos) {
      successorId = NO_NODE;
    }
  }

  /** Stops leading without a successor, and leaves the next election to the other voters. */
  void deposeLeader(Leader leader) {
    resign(leader, NO_NODE, "it was deposed");
    abstentionEndNanos = host.getNowNanos() + 2 * timeoutNanos;
  }

  private void resign(Leader leader, int nextLeaderId, String resignReason) {
    LOG.info(
        "Resigning: groupId={}, term={}, successorId={}, reason={}",
        replica.getGroupId(),
        replica.getTerm(),
        nextLeaderId,
        resignReason);
    for (Replicator replicator : leader.getReplicators()) {
      PeerLink link = replicator.getLink();
      if (link != null) {
        link.getConnection()
            .send(new Resign(replica.getGroupId(), replica.getTerm(), nextLeaderId));
      }
    }
    replica.stopLeading();
  }
}
