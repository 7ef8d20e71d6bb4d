package io.verdict.server.raft.core;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.RaftMessage.Append;
import io.verdict.protocol.message.RaftMessage.AppendResponse;
import io.verdict.protocol.message.RaftMessage.AppendStatus;
import io.verdict.protocol.net.Connection;
import io.verdict.server.raft.Member;
import io.verdict.server.raft.context.LogContext;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * A leader's stream of entries to one follower. While it is probing, it sends empty appends until
 * the follower accepts one; then it pipelines entries until the next rejection or connection loss.
 */
public final class Replicator {

  private static final long NOT_WAITING = -1;

  private final RaftHost host;
  private final RaftReplica replica;
  private final ReplicaLog log;
  private final Leader leader;
  private final int nodeId;

  // The oldest unacknowledged append, if inFlightBytes is positive. There is rarely another, and
  // the queue would cost a cache miss.
  private long oldestInFlightIndex;
  private long oldestInFlightBytes;

  /** For each later unacknowledged append, its last index and then its size in bytes. */
  private final LongArrayQueue laterAppends = new LongArrayQueue(8, Long.MIN_VALUE);

  private long inFlightBytes;
  private @Nullable PeerLink link;

  /** The identity of the latest response, which {@link #matchIndex} belongs to. */
  private @Nullable Member member;

  /** A copy from {@link #member}, which saves each response a cache miss. */
  private long generation;

  private boolean voter;

  /** Whether the follower has answered on the current connection. */
  private boolean responsive;

  private boolean probing;
  private boolean reading;
  private long matchIndex;
  private long nextIndex;
  private long sentCommitIndex;
  private long acknowledgedCommitIndex;
  private long sentSequence;
  private long acknowledgedSequence;

  /** Responses up to this sequence answer appends from before the last rewind. */
  private long rewindSequence;

  private long waitStartNanos = NOT_WAITING;

  Replicator(RaftHost host, RaftReplica replica, Leader leader, int nodeId, long nextIndex) {
    this.host = host;
    this.replica = replica;
    this.log = replica.getReplicaLog();
    this.leader = leader;
    this.nodeId = nodeId;
    this.nextIndex = nextIndex;
    // A connected follower is usually up to date, so a probe would waste a round trip.
    probing = !acquireLink();
  }

  public int getNodeId() {
    return nodeId;
  }

  @Nullable Member getMember() {
    return member;
  }

  public @Nullable PeerLink getLink() {
    return link;
  }

  public boolean isVoter() {
    return voter;
  }

  boolean isInContact() {
    return responsive && link != null && link.isAlive();
  }

  public boolean isHealthy() {
    return responsive && !probing && link != null && link.isHealthy();
  }

  boolean isDiskFull() {
    return link != null && link.isDiskFull();
  }

  public boolean hasSentAllEntries() {
    return !probing && nextIndex > log.getLastIndex();
  }

  long getMatchIndex() {
    return matchIndex;
  }

  long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  long prefetchState() {
    return nodeId + oldestInFlightIndex + waitStartNanos + laterAppends.size();
  }

  void updateVoterStatus() {
    voter = member != null && log.getMembership().voters().contains(member);
  }

  /**
   * Sends what the leader has released and the flow control allows.
   *
   * @param respondNow whether to send an append in any case, and to have it answered immediately
   */
  void sendPending(boolean respondNow) {
    boolean reconnected = link == null && acquireLink();
    if (link == null) {
      return;
    }
    boolean sent = false;
    while (!probing && nextIndex <= leader.getReleasedIndex() && sendCachedEntries(respondNow)) {
      sent = true;
    }
    boolean lacksCommitIndex = !probing && sentCommitIndex < leader.getReleasedCommitIndex();
    if (!sent && (respondNow || reconnected || lacksCommitIndex)) {
      sendEmptyAppend();
    }
  }

  private boolean acquireLink() {
    link = host.getLink(nodeId, replica.getGroupId());
    if (link != null) {
      link.addReplicator(this);
    }
    return link != null;
  }

  /** Changes to a connection that the follower has begun to share, unless a response is due. */
  void moveToSharedLink() {
    PeerLink previous = link;
    if (previous == null || acknowledgedSequence < sentSequence || inFlightBytes > 0) {
      return;
    }
    PeerLink shared = host.getLink(nodeId, replica.getGroupId());
    if (shared != null
        && shared != previous
        && shared.getConnection().getPeer().equals(previous.getConnection().getPeer())) {
      previous.removeReplicator(this);
      shared.addReplicator(this);
      link = shared;
    }
  }

  private boolean sendCachedEntries(boolean respondNow) {
    PeerLink currentLink = requireNonNull(link);
    if (reading || inFlightBytes >= host.getConfig().maxFollowerInFlightBytes()) {
      return false;
    }
    if (nextIndex <= log.getBaseIndex()) {
      rewindNextIndex(log.getBaseIndex());
      return false;
    }
    if (!currentLink.hasCapacity()) {
      currentLink.waitForCapacity(this);
      return false;
    }
    List<LogEntry> entries = log.getCachedEntries(nextIndex, host.getConfig().maxMessageBytes());
    if (!entries.isEmpty()) {
      sendAppend(entries, respondNow, leader.usesDiskReserve());
    } else if (hasCatchUpCapacity()) {
      reading = true;
      host.getThrottle().submitRead(this::readFromDisk, replica, nodeId);
    }
    return !entries.isEmpty();
  }

  private boolean hasCatchUpCapacity() {
    return link != null
        && (replica.isQuorumWaitingFor(nodeId) ? link.hasCapacity() : link.hasCatchUpCapacity());
  }

  private void readFromDisk(IntConsumer onComplete) {
    if (probing || !hasCatchUpCapacity()) {
      reading = false;
      onComplete.accept(0);
      return;
    }
    long firstIndex = nextIndex;
    replica.getRetentionPin().renewPin();
    replica
        .getLogReader()
        .readEntries(
            firstIndex,
            host.getConfig().maxMessageBytes(),
            range -> {
              reading = false;
              onComplete.accept(range == null ? 0 : LogContext.getSizeBytes(range.entries()));
              if (probing || nextIndex != firstIndex) {
                return;
              }
              if (range == null || firstIndex <= log.getBaseIndex()) {
                rewindNextIndex(firstIndex - 1);
              } else {
                sendAppend(range.entries(), false, usesReserveForCatchUp());
                sendPending(false);
              }
            });
  }

  private boolean usesReserveForCatchUp() {
    return replica.getGroupId() == GroupIds.METADATA
        || (leader.usesDiskReserve() && leader.isQuorumWaitingFor(nodeId));
  }

  private void sendEmptyAppend() {
    if (nextIndex <= log.getBaseIndex()) {
      rewindNextIndex(log.getBaseIndex());
    }
    sendAppend(List.of(), true, leader.usesDiskReserve());
  }

  private void sendAppend(List<LogEntry> entries, boolean respondNow, boolean usesReserve) {
    PeerLink currentLink = requireNonNull(link);
    long previousIndex = nextIndex - 1;
    sentCommitIndex = log.getCommitIndex();
    sentSequence = leader.allocateSequence();
    int sizeBytes = LogContext.getSizeBytes(entries);
    boolean startsAtBase = previousIndex == log.getBaseIndex();
    AppendBatcher batcher = currentLink.getBatcher();
    if (batcher != null
        && !respondNow
        && !startsAtBase
        && !usesReserve
        && fitsBatch(entries, sizeBytes)) {
      batcher.addAppend(
          replica.getGroupId(),
          replica.getTerm(),
          sentSequence,
          previousIndex,
          sentCommitIndex,
          entries,
          sizeBytes);
    } else {
      currentLink.sendAppend(
          new Append(
              replica.getGroupId(),
              replica.getTerm(),
              sentSequence,
              previousIndex,
              log.getTerm(previousIndex),
              sentCommitIndex,
              respondNow,
              startsAtBase,
              usesReserve,
              entries));
    }
    if (!entries.isEmpty()) {
      nextIndex += entries.size();
      if (inFlightBytes == 0) {
        oldestInFlightIndex = nextIndex - 1;
        oldestInFlightBytes = sizeBytes;
      } else {
        laterAppends.addLong(nextIndex - 1);
        laterAppends.addLong(sizeBytes);
      }
      inFlightBytes += sizeBytes;
      currentLink.addInFlightBytes(sizeBytes);
    }
  }

  /** An elected group is never batched, since its followers must apply entries at once. */
  private boolean fitsBatch(List<LogEntry> entries, int sizeBytes) {
    for (int i = 0; i < entries.size(); i++) {
      if (entries.get(i).type() != LogEntry.Type.COMMAND) {
        return false;
      }
    }
    return !entries.isEmpty()
        && sizeBytes <= AppendBatcher.MAX_APPEND_BYTES
        && nextIndex > leader.getTermStartIndex()
        && GroupIds.isPartition(replica.getGroupId());
  }

  void handleResponse(Connection connection, AppendResponse response) {
    PeerLink currentLink = link;
    if (currentLink == null || !currentLink.getConnection().equals(connection)) {
      return;
    }
    currentLink.recordResponse(response.walPosition());
    if (!responsive || member == null || generation != response.generation()) {
      setMember(Member.createFromPeer(connection, response.generation()));
    }
    if (response.matchIndex() >= nextIndex) {
      InvariantViolation.check(
          response.matchIndex() <= log.getLastIndex(),
          "Follower is ahead of its leader: groupId=%d, nodeId=%d, matchIndex=%d, lastIndex=%d",
          replica.getGroupId(),
          nodeId,
          response.matchIndex(),
          log.getLastIndex());
    }
    responsive = true;
    acknowledgedSequence = Math.max(acknowledgedSequence, response.sequence());
    acknowledgedCommitIndex = response.commitIndex();
    matchIndex = Math.max(matchIndex, response.matchIndex());
    nextIndex = Math.max(nextIndex, matchIndex + 1);
    releaseAppendsThrough(matchIndex);
    if (response.sequence() > rewindSequence) {
      handleStatus(response);
    }
    currentLink.resumeBlockedReplicators();
  }

  private void handleStatus(AppendResponse response) {
    if (response.status() == AppendStatus.ACCEPTED) {
      probing = false;
      waitStartNanos = NOT_WAITING;
      if (nextIndex <= leader.getReleasedIndex()) {
        sendPending(false);
      }
      return;
    }
    long previousNextIndex = nextIndex;
    rewindNextIndex(Math.max(response.retryIndex(), log.getBaseIndex()));
    // Otherwise the follower is busy or is downloading a snapshot, and a poll retries.
    if (response.status() == AppendStatus.MISMATCH && nextIndex < previousNextIndex) {
      sendEmptyAppend();
    } else if (response.status() == AppendStatus.BUSY && !isDiskFull()) {
      // No message was lost, and a backlog often ends within milliseconds.
      waitStartNanos = host.getNowNanos() - host.getTiming().getRetryDelayNanos();
    }
  }

  private void setMember(Member newMember) {
    if (!newMember.equals(member)) {
      member = newMember;
      generation = newMember.generation();
      matchIndex = 0;
      updateVoterStatus();
      leader.onFollowerIdentityChange();
    }
  }

  void handleReplicaMissing() {
    responsive = false;
    rewindNextIndex(nextIndex - 1);
  }

  void handleConnectionLoss() {
    close();
    host.schedulePoll(replica);
  }

  /** Detaches from the connection. Only a later {@link #sendPending} connects again. */
  void close() {
    rewindNextIndex(nextIndex - 1);
    responsive = false;
    if (link != null) {
      link.removeReplicator(this);
      link = null;
    }
  }

  private void rewindNextIndex(long previousIndex) {
    probing = true;
    nextIndex = Math.max(previousIndex, matchIndex) + 1;
    rewindSequence = leader.getSequence();
    releaseAppendsThrough(Long.MAX_VALUE);
  }

  private void releaseAppendsThrough(long index) {
    while (inFlightBytes > 0 && oldestInFlightIndex <= index) {
      inFlightBytes -= oldestInFlightBytes;
      requireNonNull(link).addInFlightBytes(-oldestInFlightBytes);
      if (inFlightBytes > 0) {
        oldestInFlightIndex = laterAppends.pollLong();
        oldestInFlightBytes = laterAppends.pollLong();
      }
    }
  }

  /** Reconnects and retries. Returns whether the follower still lacks something. */
  boolean poll(long nowNanos) {
    if (responsive
        && !probing
        && matchIndex >= leader.getReleasedIndex()
        && acknowledgedCommitIndex >= leader.getReleasedCommitIndex()) {
      waitStartNanos = NOT_WAITING;
      return false;
    }
    if (reading) {
      replica.getRetentionPin().renewPin(); // The read may wait for longer than a pin lasts.
    }
    if (waitStartNanos == NOT_WAITING) {
      waitStartNanos = nowNanos;
    }
    // An empty append detects whether a message was lost.
    boolean retry =
        nowNanos - waitStartNanos >= host.getTiming().getRetryDelayNanos()
            && link != null
            && link.isAlive();
    if (retry) {
      waitStartNanos = nowNanos;
    }
    sendPending(retry);
    return true;
  }
}
