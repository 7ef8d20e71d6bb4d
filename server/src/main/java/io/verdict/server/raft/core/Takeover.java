package io.verdict.server.raft.core;

import io.verdict.protocol.message.RaftMessage.Fence;
import io.verdict.protocol.message.RaftMessage.FenceResponse;
import io.verdict.protocol.message.RaftMessage.FetchEntries;
import io.verdict.protocol.message.RaftMessage.FetchedEntries;
import io.verdict.protocol.net.Connection;
import io.verdict.server.raft.Member;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An appointee's work before it may lead: fencing the other replicas and adopting the best log.
 *
 * <p>It ends under the condition that wins a Raft election. A majority of the latest membership in
 * the appointee's log has synced the term, and none of that majority has a more up-to-date log. The
 * condition is evaluated again after each adoption, which may have changed the membership.
 *
 * <p>It may start before the appointment is committed. A fence carries no vote, so only the
 * committed appointment makes the term's leader unique, and the takeover also waits for that.
 */
final class Takeover implements Role {

  private final RaftHost host;
  private final RaftReplica replica;
  private final ReplicaLog log;
  private final Map<Integer, PeerState> peers = new TreeMap<>();
  private boolean termSynced;
  private boolean isAppointed;
  private @Nullable PeerState fetchSource;
  private long fetchDeadlineNanos;

  /** What is known about the replica on another node. */
  private static final class PeerState {
    final int nodeId;
    @Nullable Connection fenceConnection;
    long retryNanos;
    long retryDelayNanos;

    /** Null until the replica is fenced. */
    @Nullable Member member;

    long lastIndex;
    long lastTerm;
    boolean isVerified;

    /** The first index to fetch. */
    long nextIndex;

    /** A response that arrived before the replica was fenced. */
    @Nullable FetchedEntries prefetched;

    /** Whether its log conflicts with a committed entry, although it ends in a later term. */
    boolean diverged;

    PeerState(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  Takeover(RaftHost host, RaftReplica replica) {
    this.host = host;
    this.replica = replica;
    log = replica.getReplicaLog();
  }

  void onTermSynced() {
    termSynced = true;
    advanceTakeover();
  }

  boolean isAppointed() {
    return isAppointed;
  }

  void confirmAppointment() {
    isAppointed = true;
    advanceTakeover();
  }

  void poll(long nowNanos) {
    if (fetchSource != null && nowNanos >= fetchDeadlineNanos) {
      // The source may have failed. It is fenced again, and meanwhile another one can be chosen.
      fetchSource.member = null;
      fetchSource = null;
    }
    advanceTakeover();
  }

  void advanceTakeover() {
    if (isAppointed && termSynced && hasSafeMajority()) {
      replica.becomeLeader();
      return;
    }
    sendFences();
    if (fetchSource == null && !host.getStore().isBacklogged()) {
      PeerState source = findBestSource();
      if (source != null && !replica.getTransfers().isDownloadingSnapshot()) {
        fetchEntries(source);
      }
    }
  }

  private boolean hasSafeMajority() {
    return log.getRollbackGuard()
        .hasSafeMajority(
            replica.getTerm(), this::isFencedAndCovered, this::isVerified, this::hasAnswered);
  }

  private boolean isVerified(Member voter) {
    PeerState peer = peers.get(voter.nodeId());
    return peer == null ? log.getRollbackGuard().isVerified() : peer.isVerified;
  }

  private boolean hasAnswered(Member voter) {
    PeerState peer = peers.get(voter.nodeId());
    return voter.nodeId() == host.getNodeId()
        || (peer != null && peer.member != null && !isSource(peer));
  }

  private boolean isFencedAndCovered(Member voter) {
    PeerState peer = peers.get(voter.nodeId());
    return voter.equals(replica.getMember())
        || (peer != null
            && voter.equals(peer.member)
            && log.compareToEnd(peer.lastIndex, peer.lastTerm) >= 0);
  }

  /** Target nodes are fenced too, since they hold the later memberships that this log may lack. */
  private void sendFences() {
    long nowNanos = host.getNowNanos();
    for (int nodeId : replica.getPeerIds()) {
      PeerState peer = peers.computeIfAbsent(nodeId, PeerState::new);
      Connection connection = host.getOpenConnection(nodeId, replica.getGroupId());
      if (connection == null) {
        continue;
      }
      // After a reconnect the node may have another identity.
      if (!connection.equals(peer.fenceConnection)) {
        peer.fenceConnection = connection;
        peer.member = null;
        peer.retryNanos = nowNanos;
        prefetchEntries(peer, connection);
      }
      if (peer.member == null && nowNanos >= peer.retryNanos) {
        peer.retryDelayNanos =
            Math.max(
                host.getTiming().getProbeIntervalNanos(),
                2 * Math.min(peer.retryDelayNanos, host.getTiming().getRetryDelayNanos()));
        peer.retryNanos = nowNanos + peer.retryDelayNanos;
        connection.send(new Fence(replica.getGroupId(), replica.getTerm()));
      }
    }
  }

  /** Under load a replica is often a few entries ahead, so this saves a round trip. */
  private void prefetchEntries(PeerState peer, Connection connection) {
    peer.nextIndex = log.getLastIndex() + 1;
    peer.prefetched = null;
    connection.send(new FetchEntries(replica.getGroupId(), replica.getTerm(), peer.nextIndex));
  }

  void handleFenceResponse(Connection connection, int nodeId, FenceResponse response) {
    host.recordPosition(connection, response.walPosition());
    PeerState peer = peers.get(nodeId);
    if (peer != null && connection.equals(peer.fenceConnection)) {
      peer.member = Member.createFromPeer(connection, response.generation());
      peer.lastIndex = response.lastIndex();
      peer.lastTerm = response.lastTerm();
      peer.isVerified = !response.isUnverified();
      FetchedEntries prefetched = peer.prefetched;
      peer.prefetched = null;
      if (prefetched != null
          && !prefetched.entries().isEmpty()
          && !host.getStore().isBacklogged()) {
        handleEntries(nodeId, prefetched);
      } else {
        advanceTakeover();
      }
    }
  }

  private @Nullable PeerState findBestSource() {
    return peers.values().stream()
        .filter(this::isSource)
        .max(
            Comparator.<PeerState>comparingLong(peer -> peer.lastTerm)
                .thenComparingLong(peer -> peer.lastIndex))
        .orElse(null);
  }

  private boolean isSource(PeerState peer) {
    return peer.member != null
        && !peer.diverged
        && peer.lastIndex > log.getCommitIndex()
        && log.compareToEnd(peer.lastIndex, peer.lastTerm) < 0;
  }

  private void fetchEntries(PeerState source) {
    source.nextIndex =
        Math.max(log.getCommitIndex() + 1, Math.min(source.nextIndex, source.lastIndex));
    fetchSource = source;
    fetchDeadlineNanos = host.getNowNanos() + host.getTiming().getFetchTimeoutNanos();
    host.sendToNode(
        source.nodeId,
        replica.getGroupId(),
        new FetchEntries(replica.getGroupId(), replica.getTerm(), source.nextIndex));
  }

  void handleEntries(int nodeId, FetchedEntries response) {
    PeerState source = peers.get(nodeId);
    if (source == null || response.previousIndex() != source.nextIndex - 1) {
      return;
    }
    if (source.equals(fetchSource)) {
      fetchSource = null;
    }
    if (source.member == null) {
      source.prefetched = response;
      return;
    }
    // Entries may be truncated only in favor of a log that is more up to date at this moment.
    if (log.compareToEnd(response.lastIndex(), response.lastTerm()) < 0
        && response.previousIndex() < response.lastIndex()) {
      adoptEntries(source, response);
    } else {
      source.member = null;
    }
    if (!replica.isClosed()) {
      advanceTakeover();
    }
  }

  private void adoptEntries(PeerState source, FetchedEntries response) {
    long previousIndex = response.previousIndex();
    if (previousIndex < log.getCommitIndex()) {
      return;
    }
    if (response.entries().isEmpty()) {
      replica.getTransfers().downloadSnapshot(source.nodeId);
    } else if (previousIndex <= log.getLastIndex()
        && log.getTerm(previousIndex) == response.previousTerm()) {
      long lastIndex = previousIndex + response.entries().size();
      source.nextIndex = lastIndex + 1;
      log.getRollbackGuard().restartWait();
      log.mergeEntries(previousIndex, response.entries());
      log.syncEntries();
      log.commitEntries(Math.min(response.commitIndex(), lastIndex));
    } else {
      source.diverged = previousIndex == log.getCommitIndex();
      source.nextIndex = log.getCommitIndex() + 1;
    }
  }
}
