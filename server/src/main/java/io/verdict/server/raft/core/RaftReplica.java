package io.verdict.server.raft.core;

import static io.verdict.protocol.net.NodeIdentity.NO_NODE;
import static java.util.Objects.requireNonNull;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.RaftMessage.Append;
import io.verdict.protocol.message.RaftMessage.AppendResponse;
import io.verdict.protocol.message.RaftMessage.Fence;
import io.verdict.protocol.message.RaftMessage.FenceResponse;
import io.verdict.protocol.message.RaftMessage.FetchedEntries;
import io.verdict.protocol.message.RaftMessage.GroupMessage;
import io.verdict.protocol.message.RaftMessage.NewerTerm;
import io.verdict.protocol.message.RaftMessage.ReplicaMissing;
import io.verdict.protocol.message.RaftMessage.Vote;
import io.verdict.protocol.net.Connection;
import io.verdict.server.raft.GroupLog;
import io.verdict.server.raft.LogReader;
import io.verdict.server.raft.Member;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.raft.SnapshotContent;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.raft.context.ReplicaContext;
import io.verdict.server.raft.transfer.LogTransfers;
import io.verdict.server.raft.transfer.RetentionPin;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One replica: its term, and the role that it has in that term. */
public final class RaftReplica implements ReplicaContext {
  private final RaftHost host;
  private final GroupLog storage;
  private final int groupId;
  private final RetentionPin retentionPin;
  private final LogTransfers transfers;

  /** Null only while the state machine, which needs this replica, is being created. */
  private @Nullable ReplicaLog log;

  private LeaderSelection selection = LeaderSelection.Appointment.INSTANCE;
  private Role role = Role.Leaderless.INSTANCE;

  /** Null until the metadata names the voters. */
  private int @Nullable [] targetIds;

  /** Whether the state machine has been told that this replica leads. */
  private boolean serving;

  private long termStartNanos;

  private boolean closed;

  /** Whether this replica is in the host's flush queue. */
  boolean flushScheduled;

  /** Whether this replica is in the host's poll queue. */
  boolean pollScheduled;

  RaftReplica(RaftHost host, GroupLog storage) {
    this.host = host;
    this.storage = storage;
    groupId = storage.getGroupId();
    retentionPin = new RetentionPin(host, this, storage);
    transfers = new LogTransfers(host, this, storage, retentionPin, host.getThrottle());
  }

  void open(StateMachine stateMachine) {
    log = new ReplicaLog(host, this, storage, stateMachine, storage.attach(this));
    log.commitEntries(storage.getRecoveredCommitIndex());
    if (!GroupIds.isPartition(groupId)) {
      selection = new Election(host, this);
      host.schedulePoll(this);
    }
  }

  void close() {
    closed = true;
    serving = false;
    if (role instanceof Follower follower) {
      follower.getConnection().send(new ReplicaMissing(groupId, getTerm()));
    }
    endRole();
    transfers.cancelSnapshotDownload();
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  @Override
  public ReplicaLog getReplicaLog() {
    return requireNonNull(log);
  }

  public @Nullable Leader getLeader() {
    return role instanceof Leader leader ? leader : null;
  }

  LogTransfers getTransfers() {
    return transfers;
  }

  @Override
  public boolean isQuorumWaitingFor(int nodeId) {
    return role instanceof Leader leader
        ? leader.isQuorumWaitingFor(nodeId)
        : !(role instanceof Follower);
  }

  @Override
  public void schedulePoll() {
    host.schedulePoll(this);
  }

  RetentionPin getRetentionPin() {
    return retentionPin;
  }

  @Override
  public Member getMember() {
    return new Member(host.getNodeId(), host.getDirectoryId(), getReplicaLog().getGeneration());
  }

  int[] getTargetIds() {
    return targetIds != null ? targetIds : getReplicaLog().getMembership().getNodeIds();
  }

  @Override
  public List<Integer> getPeerIds() {
    IntStream voterIds = getReplicaLog().getMembership().voters().stream().mapToInt(Member::nodeId);
    return IntStream.concat(voterIds, Arrays.stream(getTargetIds()))
        .filter(nodeId -> nodeId != host.getNodeId())
        .distinct()
        .boxed()
        .toList();
  }

  void handleMessage(Connection connection, int senderId, GroupMessage message) {
    addStagedEntries();
    if (message.term() > getTerm() && !(message instanceof Vote vote && vote.preVote())) {
      startTerm(message.term(), NO_NODE);
    }
    if (closed) {
      return;
    }
    if (message.term() == getTerm()) {
      handleCurrentTermMessage(connection, senderId, message);
    } else if (message instanceof Append || message instanceof Fence) {
      connection.send(new NewerTerm(groupId, getTerm()));
    }
    if (!(message instanceof Append || message instanceof AppendResponse)) {
      selection.handleMessage(connection, senderId, message);
      transfers.handleMessage(connection, senderId, message);
      if (message instanceof FetchedEntries response && role instanceof Takeover takeover) {
        takeover.handleEntries(senderId, response);
      }
    }
  }

  private void handleCurrentTermMessage(Connection connection, int senderId, GroupMessage message) {
    if (message instanceof Append append) {
      followLeader(connection, senderId).handleAppend(connection, append);
    } else if (message instanceof AppendResponse response && role instanceof Leader leader) {
      leader.handleResponse(connection, senderId, response);
    } else if (message instanceof ReplicaMissing && role instanceof Leader leader) {
      Replicator replicator = leader.findReplicator(senderId);
      if (replicator != null) {
        replicator.handleReplicaMissing();
        host.schedulePoll(this);
      }
    } else if (message instanceof Fence fence) {
      host.runAfterSync(this, () -> answerFence(connection, fence));
    } else if (message instanceof FenceResponse response && role instanceof Takeover takeover) {
      takeover.handleFenceResponse(connection, senderId, response);
    }
  }

  private Follower followLeader(Connection connection, int leaderId) {
    if (role instanceof Role.Leaderless || isAwaitingAppointment()) {
      Follower follower = new Follower(host, this, leaderId, connection);
      role = follower;
      host.getBatchReceiver().addFollower(groupId, follower);
    }
    InvariantViolation.check(
        role instanceof Follower follower && follower.getLeaderId() == leaderId,
        "Two leaders in one term: groupId=%d, term=%d, secondLeaderId=%d",
        groupId,
        getTerm(),
        leaderId);
    selection.onLeaderContact();
    return (Follower) role;
  }

  private void answerFence(Connection connection, Fence fence) {
    if (fence.term() == getTerm()) {
      ReplicaLog replicaLog = getReplicaLog();
      connection.send(
          new FenceResponse(
              groupId,
              fence.term(),
              replicaLog.getGeneration(),
              replicaLog.getLastIndex(),
              replicaLog.getLastTerm(),
              host.getStore().getSyncedWalPosition(),
              !replicaLog.getRollbackGuard().isVerified()));
    }
  }

  void handleConnectionClose(Connection connection) {
    if (role instanceof Follower follower && follower.getConnection().equals(connection)) {
      selection.onLeaderLoss("the leader's connection closed");
    }
  }

  /** Enters a later term. The caller waits for a sync if it makes a promise about that term. */
  void startTerm(long term, int votedFor) {
    termStartNanos = host.getLoop().getMonotonicNanos();
    storage.setTermAndVote(term, votedFor);
    if (role instanceof Follower follower) {
      // An idle leader sends no append that could be rejected.
      follower.getConnection().send(new NewerTerm(groupId, term));
    }
    selection.onTermChange();
    endRole();
  }

  boolean hasVoted() {
    return storage.getVotedFor() != NO_NODE;
  }

  void recordVote(int nodeId) {
    storage.setTermAndVote(getTerm(), nodeId);
  }

  private void endRole() {
    if (role instanceof Follower follower) {
      follower.close();
      host.getBatchReceiver().removeFollower(groupId);
    }
    stopLeading();
    role = Role.Leaderless.INSTANCE;
  }

  void becomeLeader() {
    endRole();
    transfers.cancelSnapshotDownload();
    getReplicaLog().getRollbackGuard().markVerified();
    Leader leader = new Leader(host, this);
    role = leader;
    leader.start();
  }

  public void stopLeading() {
    if (!(role instanceof Leader leader)) {
      return;
    }
    leader.close();
    role = Role.Leaderless.INSTANCE;
    selection.onLeadershipEnd();
    if (serving) {
      serving = false;
      getReplicaLog().getStateMachine().onLeadershipLost();
    }
  }

  void onEntryApplied(long index, LogEntry entry) {
    if (role instanceof Leader leader) {
      leader.onEntryApplied(index, entry);
      if (index == leader.getTermStartIndex()) {
        serving = true;
        getReplicaLog().getStateMachine().onLeadershipGained();
      }
    }
  }

  void onEntriesSynced() {
    if (role instanceof Leader leader) {
      leader.advanceCommitIndex();
    } else if (role instanceof Follower follower) {
      follower.onEntriesSynced();
    }
  }

  void flush() {
    if (role instanceof Leader leader) {
      leader.flush();
    } else {
      getReplicaLog().syncEntries();
    }
  }

  /** Does the periodic work. Returns false once there is none left. */
  boolean poll(long nowNanos) {
    if (role instanceof Takeover takeover) {
      takeover.poll(nowNanos);
    }
    selection.poll(nowNanos);
    boolean replicating = role instanceof Leader leader && leader.poll(nowNanos);
    return transfers.poll(nowNanos)
        || replicating
        || role instanceof Takeover
        || selection instanceof Election;
  }

  @Override
  public void onSnapshotDownloaded() {
    transfers.cancelSnapshotDownload();
    if (role instanceof Takeover takeover) {
      takeover.advanceTakeover();
    }
  }

  /** Runs {@code action} outside the caller's stack, which may be that of the state machine. */
  private void runDeferred(Runnable action) {
    host.getLoop()
        .runBeforeFlush(
            () -> {
              if (!closed) {
                action.run();
              }
            });
  }

  /** Only for a group that elects its leaders. */
  Election getElection() {
    return (Election) selection;
  }

  @Override
  public void transferLeadership(int nodeId) {
    runDeferred(
        () -> {
          if (selection instanceof Election election && role instanceof Leader leader) {
            election.getHandoverPolicy().startHandover(leader, nodeId, "a transfer was requested");
          }
        });
  }

  @Override
  public void acceptAppointment(long term) {
    InvariantViolation.check(
        selection instanceof LeaderSelection.Appointment,
        "Appointment in elected groupId=%d",
        groupId);
    runDeferred(
        () -> {
          // The synced vote keeps a restarted leader from using its term for different entries.
          if (term > getTerm() || (term == getTerm() && !hasVoted())) {
            startTakeover(term);
          }
          if (term == getTerm() && role instanceof Takeover takeover) {
            takeover.confirmAppointment();
          }
        });
  }

  @Override
  public void prepareAppointment(long term) {
    runDeferred(
        () -> {
          if (term > getTerm()) {
            startTakeover(term);
          }
        });
  }

  @Override
  public boolean isAwaitingAppointment() {
    return role instanceof Takeover takeover && !takeover.isAppointed();
  }

  private void startTakeover(long term) {
    startTerm(term, host.getNodeId());
    if (closed) {
      return;
    }
    Takeover started = new Takeover(host, this);
    role = started;
    host.runAfterSync(
        this,
        () -> {
          if (started.equals(role)) {
            started.onTermSynced();
          }
        });
    host.schedulePoll(this);
    started.advanceTakeover();
  }

  @Override
  public void observeAppointment(long term) {
    runDeferred(
        () -> {
          if (term > getTerm()) {
            startTerm(term, NO_NODE);
          } else if (term == getTerm() && isAwaitingAppointment()) {
            endRole();
          }
        });
  }

  @Override
  public void setTargetVoters(int[] nodeIds) {
    InvariantViolation.check(nodeIds.length > 0, "No target voters for groupId=%d", groupId);
    int[] sortedIds = Arrays.stream(nodeIds).sorted().distinct().toArray();
    if (!Arrays.equals(sortedIds, targetIds)) {
      targetIds = sortedIds;
      host.getPeerMonitor().invalidatePeers();
      if (role instanceof Leader leader) {
        leader.updateReplicators();
      }
    }
  }

  @Override
  public int getGroupId() {
    return groupId;
  }

  @Override
  public long getTerm() {
    return storage.getCurrentTerm();
  }

  @Override
  public long getTermStartNanos() {
    return termStartNanos;
  }

  @Override
  public int getLeaderId() {
    if (role instanceof Leader) {
      return host.getNodeId();
    }
    return role instanceof Follower follower ? follower.getLeaderId() : NO_NODE;
  }

  @Override
  public boolean isLeader() {
    return serving;
  }

  @Override
  public boolean hasQuorum() {
    return serving && ((Leader) role).hasQuorum();
  }

  @Override
  public long getCatchUpIndex() {
    return role instanceof Leader leader ? leader.getCatchUpIndex() : 0;
  }

  @Override
  public boolean isCutOff() {
    return role instanceof Leader leader
        ? !leader.isInContactWithMajority()
        : !host.getPeerMonitor().reachesMajority(getPeerIds());
  }

  @Override
  public boolean isPeerUnheard(int nodeId) {
    // Another loop's round may have reported the silence up to one interval earlier.
    long minSilenceNanos =
        host.getTiming().getSuspicionNanos() - host.getTiming().getProbeIntervalNanos();
    return nodeId != host.getNodeId()
        && (host.getOpenConnection(nodeId, groupId) == null
            || host.getPeerMonitor().getSilenceNanos(nodeId) >= minSilenceNanos);
  }

  @Override
  public ErrorCode getAppendError() {
    return serving ? ((Leader) role).getAppendError() : ErrorCode.NOT_LEADER;
  }

  @Override
  public boolean lacksMajorityWithSpace() {
    return role instanceof Leader leader && leader.lacksMajorityWithSpace();
  }

  @Override
  public void invalidateSnapshot() {
    storage.invalidateSnapshot();
  }

  @Override
  public boolean isDiskFull() {
    return host.getStore().isDiskFull();
  }

  @Override
  public boolean hasReserveForCopy() {
    return host.getStore().hasReserveForCopy();
  }

  @Override
  public long appendEntry(byte[] payload) {
    host.scheduleFlush(this);
    return appendEntryLazily(payload);
  }

  @Override
  public long appendEntryLazily(byte[] payload) {
    InvariantViolation.check(
        role instanceof Leader, "Append on a replica that does not lead: groupId=%d", groupId);
    return ((Leader) role).appendEntry(LogEntry.Type.COMMAND, payload);
  }

  @Override
  public long prefetchAppend() {
    return storage.prefetchAppend()
        + (role instanceof Leader leader ? leader.prefetchReplication() : 0);
  }

  /** Prefetches what a follower's acknowledgement of {@code matchIndex} reads. */
  long prefetchAcknowledgement(long matchIndex) {
    return role instanceof Leader leader
        ? storage.getCurrentTerm()
            + leader.prefetchReplication()
            + getReplicaLog().prefetchCommit(matchIndex)
        : 0;
  }

  @Override
  public long getLastIndex() {
    addStagedEntries();
    return storage.getLastIndex();
  }

  @Override
  public long getAppliedIndex() {
    return log == null ? 0 : log.getCommitIndex();
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    if (serving) {
      ((Leader) role).confirmLeadership(callback);
    } else {
      host.getLoop().runBeforeFlush(() -> callback.accept(false));
    }
  }

  @Override
  public List<ReplicaId> getVoters() {
    return getReplicaLog().getCommittedMembership().getReplicaIds();
  }

  @Override
  public List<ReplicaId> getLatestVotersIfVoter() {
    return getReplicaLog().getLatestVotersWith(getMember());
  }

  @Override
  public long getMaxEntryTerm(long index) {
    return storage.getTerm(Math.max(index, storage.getBaseIndex()));
  }

  @Override
  public long getSyncedIndex() {
    return getReplicaLog().getSyncedIndex();
  }

  @Override
  public long getReplicaLag(int nodeId) {
    if (!(role instanceof Leader leader)) {
      return -1;
    }
    Replicator replicator = leader.findReplicator(nodeId);
    if (replicator == null || !replicator.isInContact()) {
      return nodeId == host.getNodeId() ? 0 : -1;
    }
    return Math.max(0, getAppliedIndex() - replicator.getMatchIndex());
  }

  @Override
  public boolean isInSync(int nodeId) {
    if (!(role instanceof Leader leader)) {
      return false;
    }
    Replicator replicator = leader.findReplicator(nodeId);
    return replicator == null ? nodeId == host.getNodeId() : leader.isInSync(replicator);
  }

  @Override
  public LogReader getLogReader() {
    return retentionPin;
  }

  @Override
  public void requestPeerBaseIndexes(LongConsumer callback) {
    transfers.requestBaseIndexes(getPeerIds(), callback);
  }

  @Override
  public void requestLeaderStartOffset(LongConsumer callback) {
    if (role instanceof Follower follower) {
      transfers.requestStartOffset(follower.getLeaderId(), callback);
    }
  }

  @Override
  public void readSegmentState(long baseIndex, Consumer<byte @Nullable []> callback) {
    storage.readSegmentSnapshot(
        baseIndex,
        snapshot ->
            callback.accept(snapshot == null ? null : SnapshotContent.decode(snapshot).state()));
  }

  @Override
  public Snapshot createSnapshot() {
    return getReplicaLog().createSnapshot();
  }

  @Override
  public void addStagedEntries() {
    if (role instanceof Follower follower) {
      follower.addStagedEntries();
    }
  }

  @Override
  public void flushExternalState(Runnable onDurable) {
    StateMachine.ExternalState externalState = getReplicaLog().getStateMachine().getExternalState();
    if (externalState == null) {
      onDurable.run();
    } else {
      externalState.flush(onDurable);
    }
  }

  @Override
  public void onCorruption(long firstIndex, long lastIndex) {
    transfers.repairEntries(firstIndex, lastIndex);
  }
}
